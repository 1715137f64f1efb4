package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import org.jspecify.annotations.Nullable;

/** Skips {@code offset} rows and ends after {@code limit} more. */
final class LimitOperator extends Operator {
  private long skipCount;
  private long remainingCount;

  LimitOperator(BatchStream input, long offset, long limit, QueryContext context) {
    super(input, context);
    skipCount = offset;
    remainingCount = limit < 0 ? Long.MAX_VALUE : limit;
  }

  @Override
  @Nullable Batch computeBatch() {
    Batch batch = remainingCount == 0 ? null : input.readBatch();
    if (batch == null) {
      return null;
    }
    int start = (int) Math.min(skipCount, batch.rowCount());
    int count = (int) Math.min(remainingCount, batch.rowCount() - start);
    skipCount -= start;
    remainingCount -= count;
    return Batches.slice(batch, start, count);
  }
}
