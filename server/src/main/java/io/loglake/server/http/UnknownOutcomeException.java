package io.loglake.server.http;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.function.Supplier;

/** The failure of a write that may have taken effect, so that its request must not be repeated. */
final class UnknownOutcomeException extends LogLakeException {
  private UnknownOutcomeException(LogLakeException cause) {
    super(cause.getErrorCode(), String.valueOf(cause.getMessage()), cause);
  }

  static <T> T runWrite(Supplier<T> write) {
    try {
      return write.get();
    } catch (RuntimeException failure) {
      LogLakeException error = LogLakeException.from(failure);
      throw error.getErrorCode() == ErrorCode.UNAVAILABLE
          ? new UnknownOutcomeException(error)
          : error;
    }
  }
}
