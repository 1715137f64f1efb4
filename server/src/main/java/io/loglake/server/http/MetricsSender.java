package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.loglake.core.ByteBudget;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;

/** Sends a node's metrics in bounded memory, however many clients stop reading them. */
final class MetricsSender {
  private static final long MAX_SENDING_BYTES = 32 << 20;

  private final PrometheusMeterRegistry registry;
  private final ByteBudget budget = new ByteBudget(MAX_SENDING_BYTES);

  MetricsSender(PrometheusMeterRegistry registry) {
    this.registry = registry;
  }

  void sendMetrics(HttpExchange exchange) throws IOException {
    byte[] body = encodeAndReserve();
    try {
      HttpResponses.sendBytes(exchange, 200, "text/plain; version=0.0.4; charset=utf-8", body);
    } finally {
      budget.release(body.length);
    }
  }

  /** The size is known only afterwards, so one request encodes at a time. */
  private synchronized byte[] encodeAndReserve() {
    byte[] body = registry.scrape().getBytes(UTF_8);
    if (!budget.tryReserve(body.length)) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Too many clients are reading the metrics: maxSendingBytes=" + MAX_SENDING_BYTES);
    }
    return body;
  }
}
