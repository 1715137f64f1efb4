package io.loglake.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.LdapAccounts;
import io.loglake.sql.UserIdentity;
import io.loglake.sql.querylog.LoginAttempt;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks users' passwords for the SQL and HTTP listeners. Thread-safe; lookups may block. */
public final class Authenticator {
  public static final String ADMIN_USER = "admin";

  private final ScramVerifier adminVerifier;
  private final ScramVerifier unmatchableVerifier =
      ScramVerifier.create(UUID.randomUUID().toString());
  private final Function<String, Optional<Credential>> storedCredentials;
  private final Consumer<LoginAttempt> failureRecorder;
  private final @Nullable LdapLogins ldapLogins;
  private final HashFunction keyedHash;
  private final Cache<HashCode, Boolean> acceptedCredentials =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  /** Creates an authenticator without an LDAP directory. */
  public Authenticator(
      String adminPassword,
      Function<String, Optional<Credential>> storedCredentials,
      Consumer<LoginAttempt> failureRecorder) {
    this(adminPassword, storedCredentials, failureRecorder, null);
  }

  /** {@code storedCredentials} returns the current state of a user in the catalog, or throws. */
  public Authenticator(
      String adminPassword,
      Function<String, Optional<Credential>> storedCredentials,
      Consumer<LoginAttempt> failureRecorder,
      @Nullable LdapLogins ldapLogins) {
    this.ldapLogins = ldapLogins;
    this.failureRecorder = failureRecorder;
    this.adminVerifier = ScramVerifier.create(adminPassword);
    this.storedCredentials = storedCredentials;
    this.keyedHash = Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /**
   * For an unknown user, returns a verifier that no password matches, so that a client cannot tell
   * which users exist.
   */
  public Credential getCredential(String userName) {
    return findCredential(userName)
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

  private Optional<Credential> findCredential(String userName) {
    return userName.equals(ADMIN_USER)
        ? Optional.of(new Credential(UserIdentity.ADMIN, adminVerifier))
        : storedCredentials
            .apply(userName)
            .filter(credential -> credential.verifier() != null || isLdapEnabled());
  }

  public boolean isLdapEnabled() {
    return ldapLogins != null;
  }

  /** Returns whether the directory, and no local password, decides a login as {@code userName}. */
  public boolean usesLdap(String userName) {
    return isLdapEnabled() && findCredential(userName).map(Credential::verifier).isEmpty();
  }

  /** Checks a password with the directory, if {@link #usesLdap}. No result is cached. */
  public Optional<Credential> verifyLdapPassword(String userName, String password) {
    return ldapLogins == null || !usesLdap(userName)
        ? Optional.empty()
        : ldapLogins.authenticateUser(userName, password).map(user -> new Credential(user, null));
  }

  /** See {@link LdapLogins#registerLogin}. */
  public Runnable registerLdapLogin(UserIdentity user, String password, Runnable refusalHandler) {
    return Objects.requireNonNull(ldapLogins).registerLogin(user, password, refusalHandler);
  }

  /** Returns the user to whom the query log attributes a failed login as {@code userName}. */
  public UserIdentity resolveLoginName(String userName) {
    return getCredential(usesLdap(userName) ? LdapAccounts.normalizeName(userName) : userName)
        .user();
  }

  /**
   * Checks a local user's plain password. Accepted ones are cached, because key derivation takes
   * milliseconds.
   */
  public Optional<Credential> verifyPassword(String userName, String password) {
    // With a directory, the SQL handshake shows who has a local password, so timing hides nothing.
    Credential credential =
        isLdapEnabled() ? findCredential(userName).orElse(null) : getCredential(userName);
    if (credential == null || !(credential.verifier() instanceof ScramVerifier verifier)) {
      return Optional.empty();
    }
    HashCode cacheKey = keyedHash.hashString(verifier.format() + password, UTF_8);
    if (acceptedCredentials.getIfPresent(cacheKey) == null) {
      if (!verifier.matchesPassword(password)) {
        return Optional.empty();
      }
      acceptedCredentials.put(cacheKey, true);
    }
    return Optional.of(credential);
  }

  /** Adds a failed login to the query log. Does not block. */
  public void recordFailure(
      @Nullable UserIdentity user, String clientAddress, String applicationName) {
    failureRecorder.accept(
        new LoginAttempt(
            user == null ? null : user.name(),
            user == null ? 0 : user.userId(),
            clientAddress,
            applicationName));
  }

  /** Returns the IP address of a client, without its port. */
  public static String formatAddress(SocketAddress address) {
    return address instanceof InetSocketAddress socket
        ? InetAddresses.toAddrString(socket.getAddress())
        : String.valueOf(address);
  }

  public static LogLakeException createLoginFailure(String userName) {
    return new LogLakeException(
        ErrorCode.INVALID_PASSWORD,
        "password authentication failed for user \"%s\"".formatted(userName));
  }
}
