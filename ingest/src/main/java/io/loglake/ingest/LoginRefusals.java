package io.loglake.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import org.apache.kafka.common.errors.AuthenticationException;

/** An admin call goes to an arbitrary broker, so its retry may pass after a refused login. */
final class LoginRefusals {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private LoginRefusals() {}

  static boolean isRefusal(LogLakeException exception) {
    return exception.getCause() instanceof AuthenticationException;
  }

  /** Returns false at once if no time is left before {@code deadlineNanos}. */
  static boolean waitForRetry(long deadlineNanos) {
    if (deadlineNanos - System.nanoTime() < RETRY_DELAY.toNanos()) {
      return false;
    }
    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    return true;
  }
}
