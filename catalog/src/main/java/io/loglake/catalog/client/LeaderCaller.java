package io.loglake.catalog.client;

import io.loglake.catalog.protocol.RetryDelays;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs operations on the leader, and finds it again after a failure. Thread-safe. */
final class LeaderCaller {
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);

  private final String nodeId;
  private final ReadQueue reads;
  private final Duration requestTimeout;
  private volatile @Nullable String leaderAddress;
  private volatile boolean isClosed;

  /** Ends the retries of an operation, whatever the code of {@link #getFailure}. */
  static final class AbortedOperationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final LogLakeException failure;

    AbortedOperationException(LogLakeException failure) {
      super(failure);
      this.failure = failure;
    }

    LogLakeException getFailure() {
      return failure;
    }
  }

  LeaderCaller(String nodeId, ReadQueue reads, Duration requestTimeout) {
    this.nodeId = nodeId;
    this.reads = reads;
    this.requestTimeout = requestTimeout;
  }

  @Nullable String findLeaderAddress() {
    return leaderAddress;
  }

  void setLeaderAddress(String address) {
    leaderAddress = address;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Makes every later attempt throw {@code UNAVAILABLE}. */
  void close() {
    isClosed = true;
  }

  <T> T retryOnLeader(Function<String, T> operation) {
    return retryUntilTimeout(requestTimeout, () -> callLeader(requestTimeout, operation));
  }

  <T> T callLeader(Duration discoveryTimeout, Function<String, T> operation) {
    String leader = leaderAddress;
    while (leader == null) {
      reads.awaitRead(discoveryTimeout);
      leader = leaderAddress;
    }
    try {
      return operation.apply(leader);
    } catch (LogLakeException exception) {
      if (isRetryable(exception) && leader.equals(leaderAddress)) {
        leaderAddress = null;
        var _ = reads.requestRead();
      }
      throw exception;
    }
  }

  <T> T retryUntilTimeout(Duration timeout, Supplier<T> operation) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    LogLakeException failure = null;
    for (int attemptCount = 1; ; attemptCount++) {
      Duration delay = RetryDelays.computeDelay(attemptCount, MAX_RETRY_DELAY);
      if (isClosed) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, "The catalog client is closed: nodeId=" + nodeId);
      }
      try {
        return operation.get();
      } catch (LogLakeException exception) {
        if (!isRetryable(exception)) {
          throw exception;
        }
        // The last attempt may have almost no time, and must not hide why the others failed.
        if (failure == null || !(exception.getCause() instanceof TimeoutException)) {
          failure = exception;
        }
        if (System.nanoTime() + delay.toNanos() - deadlineNanos >= 0) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
        }
      }
      try {
        Thread.sleep(delay);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw LogLakeException.from(exception);
      }
    }
  }

  /** A member that is starting or stopping can fail with an internal error, or cancel a call. */
  private static boolean isRetryable(LogLakeException exception) {
    return exception.getErrorCode() == ErrorCode.UNAVAILABLE
        || exception.getErrorCode() == ErrorCode.INTERNAL_ERROR
        || (exception.getErrorCode() == ErrorCode.QUERY_CANCELED
            && !Thread.currentThread().isInterrupted());
  }
}
