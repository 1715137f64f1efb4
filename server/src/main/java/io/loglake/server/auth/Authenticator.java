package io.loglake.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** Checks users' passwords for the SQL and HTTP listeners. Thread-safe; never blocks. */
public final class Authenticator {
  public static final String ADMIN_USER = "admin";

  private final ScramVerifier adminVerifier;
  private final ScramVerifier unmatchableVerifier =
      ScramVerifier.create(UUID.randomUUID().toString());
  private final Function<String, Optional<ScramVerifier>> storedVerifiers;
  private final HashFunction keyedHash;
  private final Cache<HashCode, Boolean> acceptedCredentials =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  /** {@code storedVerifiers} looks up the users made by CREATE USER. */
  public Authenticator(
      String adminPassword, Function<String, Optional<ScramVerifier>> storedVerifiers) {
    this.adminVerifier = ScramVerifier.create(adminPassword);
    this.storedVerifiers = storedVerifiers;
    this.keyedHash = Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /**
   * For an unknown user, returns a verifier that no password matches, so that a client cannot tell
   * which users exist.
   */
  public ScramVerifier getVerifier(String userName) {
    if (userName.equals(ADMIN_USER)) {
      return adminVerifier;
    }
    return storedVerifiers
        .apply(userName)
        .orElseGet(
            () -> {
              byte[] salt = Arrays.copyOf(keyedHash.hashString(userName, UTF_8).asBytes(), 16);
              return new ScramVerifier(
                  unmatchableVerifier.iterationCount(),
                  Base64.getEncoder().encodeToString(salt),
                  unmatchableVerifier.storedKey(),
                  unmatchableVerifier.serverKey());
            });
  }

  /**
   * Checks a plain password. Accepted ones are cached, because key derivation takes milliseconds.
   */
  public boolean isPasswordValid(String userName, String password) {
    ScramVerifier verifier = getVerifier(userName);
    HashCode cacheKey = keyedHash.hashString(verifier.format() + password, UTF_8);
    if (acceptedCredentials.getIfPresent(cacheKey) == null) {
      if (!verifier.matchesPassword(password)) {
        return false;
      }
      acceptedCredentials.put(cacheKey, true);
    }
    return true;
  }

  public static LogLakeException createLoginFailure(String userName) {
    return new LogLakeException(
        ErrorCode.INVALID_PASSWORD,
        "password authentication failed for user \"%s\"".formatted(userName));
  }
}
