package io.loglake.scan.ordered;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ScanScope;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The output of a {@link KeyedPlan} for one shard. A split has no output until it is complete, so
 * one that fails is computed again by the generic engine, which needs less memory and raises only
 * the errors of selected rows.
 */
final class SplitStream implements BatchStream {
  private final ScanScope scope;
  private final Shard shard;
  private final KeyedPlan plan;
  private final Function<BucketRange, BatchStream> fallback;
  private final MemoryAccount memory;

  private @Nullable SplitCursor cursor;
  private BatchStream output = BatchStream.of(List.of());

  /** The buckets before this one have been passed to {@link #output}. */
  private int endBucket;

  /**
   * The consecutive failures. Each doubles the splits of the next fallback, which has a high fixed
   * cost.
   */
  private int failureCount;

  /** {@code fallback} opens the same rows for a part of the shard. */
  SplitStream(
      ScanScope scope, Shard shard, KeyedPlan plan, Function<BucketRange, BatchStream> fallback) {
    this.scope = scope;
    this.shard = shard;
    this.plan = plan;
    this.fallback = fallback;
    memory = MemoryAccount.createForKernel(scope.context());
    endBucket = shard.buckets().start();
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      if (output.readBatch() instanceof Batch batch) {
        return batch;
      }
      closeOutput();
      if (endBucket == shard.buckets().end()) {
        return null;
      }
      output = openNextSplit();
    }
  }

  private BatchStream openNextSplit() {
    int firstBucket = endBucket;
    Runnable releasePermit = plan.isStreamed ? scope.context().acquireSplitPermit() : () -> {};
    try {
      // If the cursor fails, the fallback gets all remaining buckets.
      endBucket = shard.buckets().end();
      if (cursor == null) {
        cursor =
            plan.isStreamed
                ? new StreamedSplits(scope, plan.scans, shard)
                : new CachedSplits(plan.scans, shard, scope.context());
      }
      endBucket = cursor.advance();
      KeyedRows rows =
          endBucket == firstBucket ? KeyedRows.EMPTY : plan.root.readRows(cursor, null, memory);
      failureCount = rows.getRowCount() == 0 ? failureCount : 0;
      return BatchStream.of(
          rows.getRowCount() == 0
              ? List.of()
              : rows.splitRows(
                  plan.outputColumns,
                  plan.isAggregated
                      ? KeyedOperator.MAX_CHUNK_ROWS
                      : Batches.computeRowLimit(rows.batch())));
    } catch (RuntimeException failure) {
      recordFailure(failure);
    } finally {
      releasePermit.run();
    }
    return openFallback(firstBucket);
  }

  /** Throws {@code failure} unless the generic engine may avoid it. */
  private void recordFailure(RuntimeException failure) {
    scope.context().checkCanceled();
    ErrorCode code = LogLakeException.from(failure).getErrorCode();
    if (KernelDriver.findDeclineReason(failure) instanceof Counter reason) {
      scope.context().addCount(reason, 1);
    } else if (code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE) {
      // The other paths pin one segment at a time, and can do without some unreadable files.
      endBucket = shard.buckets().end();
    } else {
      throw failure;
    }
  }

  private BatchStream openFallback(int firstBucket) {
    memory.close();
    int skippedCount = (1 << failureCount++) - 1;
    while (cursor != null && skippedCount-- > 0 && endBucket < shard.buckets().end()) {
      endBucket = cursor.advance();
    }
    if (endBucket == shard.buckets().end()) {
      closeCursor();
    }
    return fallback.apply(new BucketRange(firstBucket, endBucket));
  }

  private void closeOutput() {
    output.close();
    output = BatchStream.of(List.of());
    memory.releaseUsed();
  }

  private void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  @Override
  public void close() {
    endBucket = shard.buckets().end();
    try (memory) {
      closeCursor();
      closeOutput();
    }
  }
}
