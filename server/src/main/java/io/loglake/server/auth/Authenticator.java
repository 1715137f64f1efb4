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
import io.loglake.sql.UserIdentity;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** Checks users' passwords for the SQL and HTTP listeners. Thread-safe; lookups may block. */
public final class Authenticator {
  public static final String ADMIN_USER = "admin";

  private final ScramVerifier adminVerifier;
  private final ScramVerifier unmatchableVerifier =
      ScramVerifier.create(UUID.randomUUID().toString());
  private final Function<String, Optional<Credential>> storedCredentials;
  private final HashFunction keyedHash;
  private final Cache<HashCode, Boolean> acceptedCredentials =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  /**
   * {@code storedCredentials} returns the current state of a user made by CREATE USER, or throws.
   */
  public Authenticator(
      String adminPassword, Function<String, Optional<Credential>> storedCredentials) {
    this.adminVerifier = ScramVerifier.create(adminPassword);
    this.storedCredentials = storedCredentials;
    this.keyedHash = Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /**
   * For an unknown user, returns a verifier that no password matches, so that a client cannot tell
   * which users exist.
   */
  public Credential getCredential(String userName) {
    if (userName.equals(ADMIN_USER)) {
      return new Credential(UserIdentity.ADMIN, adminVerifier);
    }
    return storedCredentials
        .apply(userName)
        .orElseGet(
            () -> {
              byte[] salt = Arrays.copyOf(keyedHash.hashString(userName, UTF_8).asBytes(), 16);
              return new Credential(
                  new UserIdentity(userName, 0),
                  new ScramVerifier(
                      unmatchableVerifier.iterationCount(),
                      Base64.getEncoder().encodeToString(salt),
                      unmatchableVerifier.storedKey(),
                      unmatchableVerifier.serverKey()));
            });
  }

  /**
   * Checks a plain password. Accepted ones are cached, because key derivation takes milliseconds.
   */
  public Optional<Credential> verifyPassword(String userName, String password) {
    Credential credential = getCredential(userName);
    ScramVerifier verifier = credential.verifier();
    HashCode cacheKey = keyedHash.hashString(verifier.format() + password, UTF_8);
    if (acceptedCredentials.getIfPresent(cacheKey) == null) {
      if (!verifier.matchesPassword(password)) {
        return Optional.empty();
      }
      acceptedCredentials.put(cacheKey, true);
    }
    return Optional.of(credential);
  }

  public static LogLakeException createLoginFailure(String userName) {
    return new LogLakeException(
        ErrorCode.INVALID_PASSWORD,
        "password authentication failed for user \"%s\"".formatted(userName));
  }
}
