package io.loglake.catalog.protocol;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Exponential backoff with jitter, so that a thousand nodes do not overload a catalog that has no
 * leader.
 */
public final class RetryDelays {
  static final Duration MIN_DELAY = Duration.ofMillis(100);

  private RetryDelays() {}

  /**
   * Returns the delay after {@code failureCount} consecutive failures: between half of its limit
   * and the limit.
   */
  public static Duration computeDelay(int failureCount, Duration maxDelay) {
    long limitMillis =
        Math.min(maxDelay.toMillis(), MIN_DELAY.toMillis() << Math.min(failureCount - 1, 16));
    return Duration.ofMillis(
        ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis + 1));
  }
}
