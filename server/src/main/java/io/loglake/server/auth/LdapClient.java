package io.loglake.server.auth;

import com.google.common.base.Throwables;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.LdapAccounts;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds to the directory as a user and reads that user's groups, on a new connection each time.
 * Thread-safe.
 */
public final class LdapClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LdapClient.class);
  private static final int MAX_CONNECTION_COUNT = 64;

  /** The results with which servers refuse a wrong name or password, or a locked account. */
  private static final Set<ResultCode> REFUSAL_CODES =
      Set.of(
          ResultCode.INVALID_CREDENTIALS,
          ResultCode.NO_SUCH_OBJECT,
          ResultCode.INVALID_DN_SYNTAX,
          ResultCode.INAPPROPRIATE_AUTHENTICATION,
          ResultCode.UNWILLING_TO_PERFORM,
          ResultCode.CONSTRAINT_VIOLATION);

  private final LdapOptions options;
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          MAX_CONNECTION_COUNT, Thread.ofVirtual().name("ldap-client").factory());

  public LdapClient(LdapOptions options) {
    this.options = options;
  }

  /**
   * Returns the names of the groups of {@code userName}, which is in lower case, or empty if the
   * directory refuses the login. Throws {@code UNAVAILABLE} after any other failure, or at {@code
   * auth.ldap_timeout}.
   */
  public Optional<Set<String>> authenticateUser(String userName, String password) {
    // A server may accept a bind with an empty password as an anonymous one.
    if (password.isEmpty()) {
      return Optional.empty();
    }
    Future<Optional<Set<String>>> result = executor.submit(() -> runLogin(userName, password));
    try {
      return result.get(options.timeout().toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException exception) {
      if (exception instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      // The interrupt of a virtual thread closes the socket on which it blocks.
      result.cancel(true);
      LOG.warn(
          "An LDAP login failed: url={}, cause={}",
          options.url(),
          Throwables.getRootCause(exception).toString());
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The LDAP directory cannot verify the password; the node's log has the cause");
    }
  }

  private Optional<Set<String>> runLogin(String userName, String password) throws LDAPException {
    LDAPConnectionOptions connectionOptions = new LDAPConnectionOptions();
    connectionOptions.setUseSynchronousMode(true);
    connectionOptions.setConnectTimeoutMillis(Math.toIntExact(options.timeout().toMillis()));
    connectionOptions.setResponseTimeoutMillis(options.timeout().toMillis());
    try (LDAPConnection connection =
        new LDAPConnection(
            options.usesStartTls() ? null : options.tlsSocketFactory(),
            connectionOptions,
            options.url().getHost(),
            options.url().getPort())) {
      if (options.usesStartTls()) {
        var result =
            connection.processExtendedOperation(
                new StartTLSExtendedRequest(options.tlsSocketFactory()));
        if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result);
        }
      }
      String userDn = options.createUserDn(userName).toString();
      if (!bindUser(connection, userDn, password)) {
        return Optional.empty();
      }
      SearchResultEntry entry = connection.getEntry(userDn, SearchRequest.NO_ATTRIBUTES);
      if (entry == null) {
        throw new LDAPException(ResultCode.NO_SUCH_OBJECT, "A user cannot read its own entry");
      }
      // A directory also ignores spaces and Unicode variants, which would name a second account.
      return entry.getRDN() instanceof RDN rdn
              && LdapAccounts.normalizeName(rdn.getAttributeValues()[0])
                  .equals(LdapAccounts.normalizeName(options.formatUserValue(userName)))
          ? Optional.of(fetchGroupNames(connection, userDn))
          : Optional.empty();
    }
  }

  private static boolean bindUser(LDAPConnection connection, String userDn, String password)
      throws LDAPException {
    try {
      connection.bind(userDn, password);
      return true;
    } catch (LDAPException exception) {
      if (REFUSAL_CODES.contains(exception.getResultCode())) {
        return false;
      }
      throw exception;
    }
  }

  private Set<String> fetchGroupNames(LDAPConnection connection, String userDn)
      throws LDAPException {
    if (options.groupBase().isNullDN()) {
      return Set.of();
    }
    Filter filter =
        Filter.createANDFilter(
            Filter.createEqualityFilter("objectClass", "groupOfNames"),
            Filter.createEqualityFilter("member", userDn));
    return connection
        .search(options.groupBase().toString(), SearchScope.SUB, filter, "cn")
        .getSearchEntries()
        .stream()
        .flatMap(group -> Stream.ofNullable(group.getAttributeValues("cn")).flatMap(Stream::of))
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
