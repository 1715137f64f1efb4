package io.loglake.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Signed tokens that the console stores instead of a password. A token is valid on every node until
 * it expires, its user is dropped, or that user's password changes. Thread-safe.
 */
public final class SessionTokens {
  /** The user name in hexadecimal, the expiration time in epoch seconds, and the signature. */
  private static final Pattern TOKEN =
      Pattern.compile("((?:[0-9a-f]{2})++)\\.([0-9]{1,18})\\.[0-9a-f]{64}");

  private final Authenticator authenticator;
  private final HashFunction signer;
  private final String adminPassword;
  private final InstantSource clock;

  public SessionTokens(
      Authenticator authenticator,
      String clusterSecret,
      String adminPassword,
      InstantSource clock) {
    this.authenticator = authenticator;
    this.signer = Hashing.hmacSha256(("session-token:" + clusterSecret).getBytes(UTF_8));
    this.adminPassword = adminPassword;
    this.clock = clock;
  }

  public String createToken(Credential credential) {
    return formatToken(
        credential, clock.instant().plus(credential.getTokenLifetime()).getEpochSecond());
  }

  /** Returns the current credential of the user of {@code token}, or empty if it is not valid. */
  public Optional<Credential> verifyToken(String token) {
    Matcher matcher = TOKEN.matcher(token);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    long expirationSeconds = Long.parseLong(matcher.group(2));
    Credential credential =
        authenticator.getCredential(new String(HexFormat.of().parseHex(matcher.group(1)), UTF_8));
    boolean isAuthentic =
        MessageDigest.isEqual(
            formatToken(credential, expirationSeconds).getBytes(UTF_8), token.getBytes(UTF_8));
    return isAuthentic && clock.instant().getEpochSecond() < expirationSeconds
        ? Optional.of(credential)
        : Optional.empty();
  }

  private String formatToken(Credential credential, long expirationSeconds) {
    String userName = credential.user().name();
    String claims = HexFormat.of().formatHex(userName.getBytes(UTF_8)) + "." + expirationSeconds;
    // The verifier of admin has a different salt in each process.
    String passwordState =
        userName.equals(Authenticator.ADMIN_USER)
            ? adminPassword
            : credential.formatPasswordState();
    String message = claims + "." + credential.user().userId() + "." + passwordState;
    return claims + "." + signer.hashString(message, UTF_8);
  }
}
