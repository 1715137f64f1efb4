package io.loglake.catalog.state;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object whose name states which catalog history owns a storage id. A catalog commits a claim
 * before it stores it, so a stored claim that it does not know comes from another history.
 */
public record Claim(long number, String token) {
  private static final Pattern PATH = Pattern.compile(".*/00(\\d{18})-(\\w+)\\.claim");

  public static String getPrefix(String storageId) {
    return ObjectPaths.CLAIM_PREFIX + storageId + "/";
  }

  public static Optional<Claim> parsePath(String path) {
    Matcher matcher = PATH.matcher(path);
    return matcher.matches()
        ? Optional.of(new Claim(Long.parseLong(matcher.group(1)), matcher.group(2)))
        : Optional.empty();
  }

  public String formatPath(String storageId) {
    return getPrefix(storageId) + String.format(Locale.ROOT, "%020d-%s.claim", number, token);
  }
}
