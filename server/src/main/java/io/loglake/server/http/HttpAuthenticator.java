package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.auth.Authenticator;
import java.util.Base64;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Authenticates requests by {@code Basic} credentials or by {@code Bearer user:password}. */
public final class HttpAuthenticator {
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "(?i)Basic +((?:[a-z0-9+/]{4}){0,1024}+(?:[a-z0-9+/]{2}==|[a-z0-9+/]{3}=)?)|Bearer +(.+)");

  private final Authenticator authenticator;

  public HttpAuthenticator(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Returns the name of the request's user, or throws. */
  public String authenticateUser(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    // Browsers send this header. They get no challenge, so they never cache and resend a password.
    String fetchSite = headers.getFirst("Sec-Fetch-Site");
    if ("cross-site".equals(fetchSite) || "same-site".equals(fetchSite)) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE, "Requests from pages of another origin are refused");
    }
    Matcher matcher =
        AUTHORIZATION.matcher(Objects.requireNonNullElse(headers.getFirst("Authorization"), ""));
    String credentials = "";
    if (matcher.matches()) {
      credentials =
          matcher.group(1) == null
              ? matcher.group(2)
              : new String(Base64.getDecoder().decode(matcher.group(1)), UTF_8);
    }
    String[] parts = credentials.split(":", 2);
    if (parts.length == 2 && authenticator.isPasswordValid(parts[0], parts[1])) {
      return parts[0];
    }
    if (fetchSite == null && !headers.containsKey("X-Requested-With")) {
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
