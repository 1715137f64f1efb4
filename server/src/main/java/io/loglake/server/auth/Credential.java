package io.loglake.server.auth;

import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.UserIdentity;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A user and its password verifier, from one version of the account.
 *
 * @param verifier null for a user of the LDAP directory
 */
public record Credential(UserIdentity user, @Nullable ScramVerifier verifier) {
  /** Returns text that changes with a local password, for the signatures of tokens and S3 keys. */
  public String formatPasswordState() {
    return verifier == null ? "ldap" : verifier.format();
  }

  /**
   * Returns the lifetime of the user's session tokens and S3 keys. These cannot be checked against
   * a directory, so they expire early for its users.
   */
  public Duration getTokenLifetime() {
    return Duration.ofHours(verifier == null ? 1 : 12);
  }
}
