package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;

/** The run-time checks that the SQL planner inserts when it rewrites a subquery as a join. */
final class PlannerChecks {
  private PlannerChecks() {}

  static void register(ScalarRegistry registry) {
    registry.addBinary(
        "check_set_size(bigint, bigint) bigint",
        (rowCount, limit) -> {
          if (rowCount > limit) {
            throw new LogLakeException(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "a set-returning function with column arguments returned %d rows for one input row; the limit is %d"
                    .formatted(rowCount, limit));
          }
          return rowCount;
        });
  }
}
