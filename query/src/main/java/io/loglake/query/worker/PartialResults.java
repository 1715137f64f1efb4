package io.loglake.query.worker;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.HashPartitioner;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the outputs of a fragment and applies its combine plan whenever they have doubled. Not
 * thread-safe.
 */
public final class PartialResults {
  private static final int MIN_COMBINE_ROW_COUNT = 1 << 17;

  private final PlanNode combinePlan;
  private List<Batch> batches = new ArrayList<>();
  private long rowCount;
  private long sizeBytes;
  private long combinedRowCount;

  PartialResults(PlanNode combinePlan) {
    this.combinePlan = combinePlan;
  }

  /** Applies {@code combinePlan} to {@code batches}, and reserves memory for the result. */
  public static List<Batch> combineBatches(
      PlanNode combinePlan, List<Batch> batches, QueryContext context) {
    PartialResults results = new PartialResults(combinePlan);
    batches.forEach(batch -> results.addBatch(batch, context));
    results.combine(context);
    return results.batches;
  }

  void addBatch(Batch batch, QueryContext context) {
    long batchBytes = batch.getSizeBytes();
    context.reserveMemory(batchBytes);
    sizeBytes += batchBytes;
    batches.add(batch);
    rowCount += batch.rowCount();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void combineIfLarge(QueryContext context) {
    // The output of the first step is already combined.
    combinedRowCount = combinedRowCount == 0 ? rowCount : combinedRowCount;
    if (rowCount >= Math.max(MIN_COMBINE_ROW_COUNT, 4 * combinedRowCount)) {
      combine(context);
    }
  }

  /** Takes over the rows of {@code other} together with their memory reservation. */
  void addAll(PartialResults other) {
    batches.addAll(other.batches);
    rowCount += other.rowCount;
    sizeBytes += other.sizeBytes;
    other.batches.clear();
  }

  /**
   * Skips a large aggregation that would not halve its rows, because the next stage combines them
   * anyway.
   */
  void combine(QueryContext context) {
    if (rowCount >= MIN_COMBINE_ROW_COUNT && combinePlan instanceof PlanNode.Aggregate aggregate) {
      combinedRowCount = HashPartitioner.estimateKeyCount(batches, aggregate.groupColumns());
      if (2 * combinedRowCount > rowCount) {
        return;
      }
    }
    Deque<Batch> inputs = new ArrayDeque<>(batches);
    // A sort reserves the rows that it has read, so they must not count here too.
    BatchStream input =
        () -> {
          Batch batch = inputs.poll();
          context.releaseMemory(batch == null ? 0 : batch.getSizeBytes());
          return batch;
        };
    batches = new ArrayList<>();
    rowCount = 0;
    sizeBytes = 0;
    try (BatchStream rows =
        Engine.execute(
            combinePlan, node -> node instanceof PlanNode.Input ? input : null, context)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        addBatch(batch, context);
      }
    }
    context.releaseMemory(Protocol.computeSizeBytes(List.copyOf(inputs)));
    combinedRowCount = rowCount;
  }

  /** Moves the rows to {@code consumer}, which may block. A batch stays reserved until its turn. */
  void drainBatches(QueryContext context, Consumer<Batch> consumer) {
    Collections.reverse(batches);
    while (!batches.isEmpty()) {
      context.releaseMemory(batches.getLast().getSizeBytes());
      consumer.accept(batches.removeLast());
    }
    rowCount = 0;
    sizeBytes = 0;
  }
}
