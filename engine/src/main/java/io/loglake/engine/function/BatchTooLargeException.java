package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/**
 * A function's values for one batch would take too much memory. The caller may retry with fewer
 * rows.
 */
public final class BatchTooLargeException extends LogLakeException {
  private static final long serialVersionUID = 1L;
  private static final long MAX_BYTES = 48 << 20;

  private BatchTooLargeException(long bytes) {
    super(
        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
        "Function values of one batch of rows are too large: bytes=%d, maxBytes=%d"
            .formatted(bytes, MAX_BYTES));
  }

  public static void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new BatchTooLargeException(bytes);
    }
  }
}
