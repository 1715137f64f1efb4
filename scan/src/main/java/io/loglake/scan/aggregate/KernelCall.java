package io.loglake.scan.aggregate;

import io.loglake.core.table.Column;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.scan.task.ScanTask;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Classifies an aggregate call.
 *
 * @param column the argument of {@link Kind#STATISTIC}
 */
record KernelCall(Kind kind, @Nullable Column column) {
  enum Kind {
    ROW_COUNT,
    KEY_COUNT,
    /** One of the functions of {@link ColumnStatistics}. */
    STATISTIC,
    OTHER
  }

  /** Ignores the FILTER clause. */
  static KernelCall match(ScanTask task, AggregateCall call) {
    boolean isCount = call.function().equals("count");
    Column column =
        call.arguments().size() == 1
            ? task.pipeline.findColumn(task.pipeline.outputs().get(call.arguments().getFirst()))
            : null;
    if (isCount
        && !call.distinct()
        && (call.arguments().isEmpty() || (column != null && !column.nullable()))) {
      return new KernelCall(Kind.ROW_COUNT, null);
    }
    if (isCount
        && call.distinct()
        && column != null
        && column.fieldId() == task.schema.bucketFieldId()) {
      return new KernelCall(Kind.KEY_COUNT, null);
    }
    if (column == null
        || !column.type().isLongBacked()
        || call.distinct()
        || !Set.of("count", "sum", "min", "max").contains(call.function())) {
      return new KernelCall(Kind.OTHER, null);
    }
    return new KernelCall(Kind.STATISTIC, column);
  }
}
