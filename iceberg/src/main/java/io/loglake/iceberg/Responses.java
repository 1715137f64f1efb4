package io.loglake.iceberg;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.Set;

/** Writes HTTP responses. */
final class Responses {
  private Responses() {}

  /** Sends the headers, and returns whether a body of {@code length} bytes must follow. */
  static boolean sendHeaders(HttpExchange exchange, int status, String contentType, long length)
      throws IOException {
    boolean hasBody = length > 0 && !exchange.getRequestMethod().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Content-Length", Long.toString(length));
    exchange.sendResponseHeaders(status, hasBody ? length : -1);
    return hasBody;
  }

  static void sendBody(HttpExchange exchange, int status, String contentType, byte[] body)
      throws IOException {
    if (sendHeaders(exchange, status, contentType, body.length)) {
      exchange.getResponseBody().write(body);
    }
  }

  static boolean isRead(HttpExchange exchange) {
    return Set.of("GET", "HEAD").contains(exchange.getRequestMethod());
  }
}
