package io.loglake.scan.aggregate;

import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanTask;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code min} or {@code max} of the time column. It reads one row of a range, and none if the
 * bounds of its run cannot change the result.
 */
final class TimeExtremum implements Measure {
  private final MemoryAccount memory;
  private final boolean isMaximum;

  /**
   * By group, the largest {@link #convertTime converted} time, or {@code Long.MIN_VALUE}, which
   * also stands for NULL.
   */
  private long[] extremes = new long[0];

  private int[] candidates = new int[0];
  private long[] candidateTimes = new long[0];
  private @Nullable SegmentReader boundReader;

  TimeExtremum(AggregateCall call, MemoryAccount memory) {
    this.memory = memory;
    isMaximum = call.function().equals("max");
  }

  static boolean matches(ScanTask task, AggregateCall call) {
    return Set.of("min", "max").contains(call.function())
        && task.pipeline.isColumn(
            task.pipeline.outputs().get(call.arguments().getFirst()), task.schema.timeFieldId());
  }

  @Override
  public void bind(KeyOrdinals ordinals, SegmentReader reader) {
    boundReader = reader;
  }

  @Override
  public void ensureGroups(int groupLimit) {
    int oldLength = extremes.length;
    extremes = memory.grow(extremes, groupLimit);
    Arrays.fill(extremes, oldLength, extremes.length, Long.MIN_VALUE);
  }

  @Override
  public void addBatch(RangeBatch batch) {
    SegmentReader reader = Objects.requireNonNull(boundReader);
    candidates = memory.grow(candidates, batch.count);
    candidateTimes = memory.grow(candidateTimes, batch.count);
    int count = listCandidates(batch, reader.getRuns());
    if (count > 0) {
      readCandidates(batch, count, reader.getRuns(), reader.getTimes());
    }
    for (int index = 0; index < count; index++) {
      int group = batch.groups[candidates[index]];
      extremes[group] = Math.max(extremes[group], candidateTimes[index]);
    }
  }

  private int listCandidates(RangeBatch batch, Runs runs) {
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      long bound =
          isMaximum ? runs.getMaxTime(batch.runs[index]) : -runs.getMinTime(batch.runs[index]);
      candidates[count] = index;
      // Adds 1 if the bound may be larger. The difference of halves cannot overflow.
      count += (int) (~((bound >> 1) - (extremes[batch.groups[index]] >> 1)) >>> 63);
    }
    return count;
  }

  private void readCandidates(RangeBatch batch, int count, Runs runs, TimeColumn times) {
    for (int index = 0; index < count; index++) {
      int range = candidates[index];
      int row =
          isMaximum && !batch.isPerRow
              ? (batch.rows[range] | 63) - Long.numberOfLeadingZeros(batch.masks[range])
              : batch.rows[range];
      candidateTimes[index] =
          convertTime(runs.getMinTime(batch.runs[range]) + times.getOffset(row));
    }
  }

  /** Negates a time for {@code min}, in both directions. {@code Long.MIN_VALUE} stays as it is. */
  private long convertTime(long time) {
    return isMaximum ? time : -time;
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    long[] times = new long[count];
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = extremes[start + index] == Long.MIN_VALUE;
      times[index] = nulls[index] ? 0 : convertTime(extremes[start + index]);
    }
    return new LongVector(times, nulls, count);
  }
}
