package io.loglake.catalog.client;

import io.loglake.catalog.protocol.CatalogProtocol.Deadline;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/** The attempts to submit one request, any of which may have been applied. Not thread-safe. */
final class SubmissionAttempts {
  /** Leaves a wide margin for the error of a client's estimate of the catalog time. */
  private static final long MAX_RESEND_MILLIS = CatalogStateMachine.RESULT_RETENTION_MILLIS / 2;

  private long firstDeadlineMillis = Long.MAX_VALUE;
  private int attemptCount;

  /**
   * Throws {@code UNAVAILABLE} if the catalog may have forgotten the first attempt by {@code
   * deadline}, as after a pause of this process. It would then apply the request twice.
   */
  void recordAttempt(Deadline deadline) {
    firstDeadlineMillis = Math.min(firstDeadlineMillis, deadline.catalogTimeMillis());
    long elapsedMillis = deadline.catalogTimeMillis() - firstDeadlineMillis;
    if (elapsedMillis > MAX_RESEND_MILLIS) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The change may have taken effect, and is too old to be sent again: elapsedMillis="
              + elapsedMillis);
    }
    attemptCount++;
  }

  /** Returns {@code failure} as {@code UNAVAILABLE}, unless it shows that nothing was applied. */
  LogLakeException convertFailure(LogLakeException failure) {
    boolean isRefusal =
        attemptCount == 1 && failure.getErrorCode() == ErrorCode.PROGRAM_LIMIT_EXCEEDED;
    return attemptCount == 0 || isRefusal || failure.getErrorCode() == ErrorCode.UNAVAILABLE
        ? failure
        : new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The change may have taken effect: " + failure.getMessage(),
            failure);
  }
}
