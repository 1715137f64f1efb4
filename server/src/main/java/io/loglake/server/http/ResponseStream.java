package io.loglake.server.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.time.Duration;

/** A response body that bounds its connection's memory and detects a client that stops reading. */
final class ResponseStream extends FilterOutputStream {
  /** Until a connection closes, the JDK's server keeps a buffer of twice its largest write. */
  private static final int MAX_WRITE_BYTES = 8 << 10;

  private final HttpExchange exchange;
  private final Thread handlerThread = Thread.currentThread();
  private volatile long lastProgressNanos = System.nanoTime();

  ResponseStream(HttpExchange exchange) {
    super(exchange.getResponseBody());
    this.exchange = exchange;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; writtenBytes += MAX_WRITE_BYTES) {
      out.write(bytes, offset + writtenBytes, Math.min(MAX_WRITE_BYTES, length - writtenBytes));
      lastProgressNanos = System.nanoTime();
    }
  }

  /** Closes the connection if a started response has made no progress for {@code timeout}. */
  void disconnectIfStalled(Duration timeout) {
    if (exchange.getResponseCode() < 0) {
      lastProgressNanos = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNanos > timeout.toNanos()) {
      // The exchange hides its channel, but an interrupt closes a channel that blocks.
      handlerThread.interrupt();
    }
  }
}
