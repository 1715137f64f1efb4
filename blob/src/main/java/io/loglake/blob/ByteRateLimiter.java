package io.loglake.blob;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.core.LogLakeException;

/** Limits a byte rate. Unlike {@link RateLimiter#acquire}, an interrupt ends its wait. */
final class ByteRateLimiter {
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final RateLimiter limiter;

  ByteRateLimiter(long bytesPerSecond) {
    limiter = RateLimiter.create((double) bytesPerSecond);
  }

  void acquireBytes(int byteCount) {
    try {
      while (!limiter.tryAcquire(Math.max(1, byteCount))) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
  }
}
