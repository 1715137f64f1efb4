package io.loglake.server.http;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.URL;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files, which hold no data. */
public final class ConsoleAssets implements HttpHandler {
  private static final Pattern ASSET_PATH = Pattern.compile("/([a-z-]+\\.(html|css|js|svg))");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Matcher matcher = ASSET_PATH.matcher(path.equals("/") ? "/index.html" : path);
    URL resource =
        matcher.matches() ? ConsoleAssets.class.getResource("/console/" + matcher.group(1)) : null;
    if (resource == null) {
      HttpResponses.sendNotFound(exchange);
      return;
    }
    if (!HttpListener.READ_METHODS.contains(exchange.getRequestMethod())) {
      HttpResponses.sendMethodNotAllowed(exchange, HttpListener.READ_METHODS);
      return;
    }
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy",
            "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'");
    HttpResponses.sendBytes(
        exchange,
        200,
        CONTENT_TYPES.get(matcher.group(2)) + "; charset=utf-8",
        Resources.toByteArray(resource));
  }
}
