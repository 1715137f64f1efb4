package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.auth.Credential;
import io.loglake.server.auth.SessionTokens;
import io.loglake.sql.UserIdentity;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates requests by {@code Basic} credentials, {@code Bearer user:password} or {@code
 * Session token}.
 */
public final class HttpAuthenticator {
  static final String APPLICATION_NAME = "http";

  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "(?is)Basic +((?:[a-z0-9+/]{4}){0,1024}+(?:[a-z0-9+/]{2}==|[a-z0-9+/]{3}=)?)|Bearer +(.+)");

  private static final String SESSION_PREFIX = "Session ";

  private final Authenticator authenticator;
  private final SessionTokens sessionTokens;

  public HttpAuthenticator(Authenticator authenticator, SessionTokens sessionTokens) {
    this.sessionTokens = sessionTokens;
    this.authenticator = authenticator;
  }

  private static boolean isCrossOrigin(Headers headers) {
    // Browsers send this header only to HTTPS and loopback addresses.
    String fetchSite = headers.getFirst("Sec-Fetch-Site");
    if (fetchSite != null) {
      return fetchSite.equals("cross-site") || fetchSite.equals("same-site");
    }
    // A proxy may rewrite Host. A page of another origin can send this header only after a CORS
    // preflight, which is never granted.
    if (headers.containsKey("X-Requested-With")) {
      return false;
    }
    // Every POST of a browser has Origin, which is "null" if the page hides it.
    String page = headers.getFirst(headers.containsKey("Origin") ? "Origin" : "Referer");
    String host = Objects.requireNonNullElse(headers.getFirst("Host"), "");
    return page != null && !page.matches("(?i)https?://" + Pattern.quote(host) + "(/.*)?");
  }

  /**
   * Both the user name and the password may contain colons, so each one may be the separator. The
   * directory gets only the text before the first as a name, because it may log names.
   */
  private Optional<Credential> verifyCredentials(String credentials) {
    for (int separatorIndex = credentials.indexOf(':');
        separatorIndex >= 0 && separatorIndex <= UserIdentity.MAX_NAME_LENGTH;
        separatorIndex = credentials.indexOf(':', separatorIndex + 1)) {
      Optional<Credential> credential =
          authenticator.verifyPassword(
              credentials.substring(0, separatorIndex), credentials.substring(separatorIndex + 1));
      if (credential.isPresent()) {
        return credential;
      }
    }
    String[] parts = credentials.split(":", 2);
    return parts.length == 2
        ? authenticator.verifyLdapPassword(parts[0], parts[1])
        : Optional.empty();
  }

  /** Returns the Authorization header. Throws if the request is from a page of another origin. */
  private static String readAuthorization(Headers headers) {
    if (isCrossOrigin(headers)) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE, "Requests from pages of another origin are refused");
    }
    return Objects.requireNonNullElse(headers.getFirst("Authorization"), "");
  }

  /** Serves {@code POST /v1/session}. It needs the password, so a token cannot renew itself. */
  public void createSession(HttpExchange exchange) throws IOException {
    Credential credential = authenticatePassword(exchange);
    byte[] body = Json.encode(Map.of("token", sessionTokens.createToken(credential)));
    HttpResponses.sendBytes(exchange, 200, HttpResponses.JSON_TYPE, body);
  }

  /** Returns the credential of the request's user, or throws. */
  public Credential authenticateUser(HttpExchange exchange) {
    String authorization = readAuthorization(exchange.getRequestHeaders());
    if (!authorization.startsWith(SESSION_PREFIX)) {
      return authenticatePassword(exchange);
    }
    return sessionTokens
        .verifyToken(authorization.substring(SESSION_PREFIX.length()))
        .orElseThrow(
            () -> {
              recordFailure(exchange, null);
              return new LogLakeException(
                  ErrorCode.INVALID_PASSWORD, "The session has expired or is not valid");
            });
  }

  /** Adds a failed login to the query log. {@code userName} is null if the request names none. */
  public void recordFailure(HttpExchange exchange, @Nullable String userName) {
    authenticator.recordFailure(
        userName == null ? null : authenticator.resolveLoginName(userName),
        Authenticator.formatAddress(exchange.getRemoteAddress()),
        APPLICATION_NAME);
  }

  private Credential authenticatePassword(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    Matcher matcher = AUTHORIZATION.matcher(readAuthorization(headers));
    String credentials = "";
    if (matcher.matches()) {
      // The HTTP server maps each byte of a header to one character.
      credentials =
          new String(
              matcher.group(1) == null
                  ? matcher.group(2).getBytes(ISO_8859_1)
                  : Base64.getDecoder().decode(matcher.group(1)),
              UTF_8);
    }
    String[] parts = credentials.split(":", 2);
    Optional<Credential> credential = verifyCredentials(credentials);
    if (credential.isPresent()) {
      return credential.get();
    }
    // Many clients send their first request without credentials, to get the challenge.
    if (headers.containsKey("Authorization")) {
      recordFailure(exchange, parts.length == 2 ? parts[0] : null);
    }
    // A known browser gets no challenge, so that it does not cache and resend a password.
    if (!headers.containsKey("Sec-Fetch-Site") && !headers.containsKey("X-Requested-With")) {
      exchange
          .getResponseHeaders()
          .set("WWW-Authenticate", "Basic realm=\"LogLake\", charset=\"UTF-8\"");
    }
    throw parts.length == 2
        ? Authenticator.createLoginFailure(parts[0])
        : new LogLakeException(
            ErrorCode.INVALID_PASSWORD, "The request needs a user name and password (HTTP Basic)");
  }
}
