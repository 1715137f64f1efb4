package io.loglake.sql.plan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.function.PlannerChecks;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the error messages that can quote a value. A view's own expressions read the rows,
 * columns and tables that it hides, and can fail on any of them.
 */
public final class ErrorRedaction {
  private ErrorRedaction() {}

  /** Returns the rows of {@code opener}, whose failures quote no value. */
  public static BatchStream openRedacted(Supplier<BatchStream> opener) {
    BatchStream rows = runRedacted(opener);
    return new BatchStream() {
      @Override
      public @Nullable Batch readBatch() {
        try {
          return rows.readBatch();
        } catch (RuntimeException failure) {
          throw redactFailure(failure);
        }
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  static <T> T runRedacted(Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException failure) {
      throw redactFailure(failure);
    }
  }

  /** Returns an exception with the error code of {@code failure}, and no value in its message. */
  public static RuntimeException redactFailure(RuntimeException failure) {
    ErrorCode code = LogLakeException.from(failure).getErrorCode();
    return PlannerChecks.isEvaluationError(code) || code == ErrorCode.INTERNAL_ERROR
        ? new LogLakeException(
            code,
            code.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + " (details are omitted, because the statement reads a view of tables that are"
                + " not granted to this user)",
            failure)
        : failure;
  }
}
