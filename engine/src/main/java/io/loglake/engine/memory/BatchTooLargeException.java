package io.loglake.engine.memory;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/**
 * A function's values for one batch would take too much memory. The caller may retry with fewer
 * rows.
 */
public final class BatchTooLargeException extends LogLakeException {
  private static final long serialVersionUID = 1L;
  private static final long MAX_BYTES = 48 << 20;
  private static final long ELEMENT_BYTES = 56;

  BatchTooLargeException(long bytes, long maxBytes) {
    super(
        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
        "Function values of one batch of rows are too large: bytes=%d, maxBytes=%d"
            .formatted(bytes, maxBytes));
  }

  /** Call before a function's values grow to {@code bytes}. May wait for other threads. */
  public static void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new BatchTooLargeException(bytes, MAX_BYTES);
    }
    ValueScope.reserveResult(bytes);
  }

  /** Call before an array grows to {@code elementCount} boxed elements. */
  public static void checkElementCount(long elementCount) {
    checkSize(ELEMENT_BYTES * elementCount);
  }
}
