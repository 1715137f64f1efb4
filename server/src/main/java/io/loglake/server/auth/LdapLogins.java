package io.loglake.server.auth;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.loglake.catalog.Catalog;
import io.loglake.core.LogLakeException;
import io.loglake.sql.LdapAccounts;
import io.loglake.sql.UserAccount;
import io.loglake.sql.UserIdentity;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs in directory users, and repeats the logins of their open connections. Thread-safe. */
public final class LdapLogins {
  private static final Logger LOG = LoggerFactory.getLogger(LdapLogins.class);

  private final LdapClient client;
  private final Supplier<? extends Catalog> catalog;

  /**
   * Connections with one password share a check, because failed binds can lock an account. Guarded
   * by this.
   */
  private final SetMultimap<Login, Runnable> refusalHandlers = HashMultimap.create();

  private record Login(UserIdentity user, String password) {
    /** Omits the password. */
    @Override
    public String toString() {
      return user.toString();
    }
  }

  public LdapLogins(LdapClient client, Supplier<? extends Catalog> catalog) {
    this.client = client;
    this.catalog = catalog;
  }

  /**
   * Returns the account of {@code loginName}, with the roles of its current groups, or empty if the
   * login is refused. Blocks; throws {@code UNAVAILABLE} without the directory or the catalog.
   */
  Optional<UserIdentity> authenticateUser(String loginName, String password) {
    return authenticateUser(loginName, password, true);
  }

  private Optional<UserIdentity> authenticateUser(
      String loginName, String password, boolean createsAccount) {
    String name = LdapAccounts.normalizeName(loginName);
    // The directory must not get the password of a local user.
    if (!LdapAccounts.isValidName(name)
        || findAccount(name).filter(account -> !account.isLdapUser()).isPresent()) {
      return Optional.empty();
    }
    return client
        .authenticateUser(name, password)
        .flatMap(
            groupNames ->
                LdapAccounts.synchronizeAccount(catalog.get(), name, groupNames, createsAccount));
  }

  /**
   * Runs {@code refusalHandler} when {@link #recheckLogins} finds that the login is no longer
   * valid. Returns the action that ends the registration.
   */
  public synchronized Runnable registerLogin(
      UserIdentity user, String password, Runnable refusalHandler) {
    Login login = new Login(user, password);
    refusalHandlers.put(login, refusalHandler);
    return () -> unregisterLogin(login, refusalHandler);
  }

  /** Updates the roles of the registered logins. A login that cannot be checked stays valid. */
  public void recheckLogins() {
    for (Login login : listLogins()) {
      try {
        if (!Thread.currentThread().isInterrupted() && !isStillValid(login)) {
          removeHandlers(login).forEach(Runnable::run);
        }
      } catch (LogLakeException exception) {
        LOG.info("Cannot recheck an LDAP login: {}", exception.getMessage());
      }
    }
  }

  /** Creates no account, because DROP USER can commit while the directory answers. */
  private boolean isStillValid(Login login) {
    Optional<UserIdentity> expected = Optional.of(login.user());
    return findAccount(login.user().name()).map(UserAccount::getIdentity).equals(expected)
        && authenticateUser(login.user().name(), login.password(), false).equals(expected);
  }

  private Optional<UserAccount> findAccount(String name) {
    return UserAccount.findLatestUser(catalog.get(), name);
  }

  private synchronized List<Login> listLogins() {
    return List.copyOf(refusalHandlers.keySet());
  }

  private synchronized List<Runnable> removeHandlers(Login login) {
    return List.copyOf(refusalHandlers.removeAll(login));
  }

  private synchronized void unregisterLogin(Login login, Runnable refusalHandler) {
    refusalHandlers.remove(login, refusalHandler);
  }
}
