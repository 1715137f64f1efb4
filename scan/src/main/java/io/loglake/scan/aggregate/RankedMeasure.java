package io.loglake.scan.aggregate;

import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.Numbers;
import io.loglake.scan.aggregate.TopGroupFilter.NullRank;
import io.loglake.scan.filter.KernelDeclinedException;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Presents the count or sum by which a top-N orders to a {@link TopGroupFilter}, as a count of
 * whole units. Not thread-safe.
 */
final class RankedMeasure implements TopGroupFilter.RankedCounts {
  final TopGroupFilter filter;
  private final AggregateCall call;
  private final Measure measure;
  private final NullRank nullRank;
  private final MemoryAccount memory;

  /** For {@link NullRank#FIRST_IF_FILTERED}, the rows of each group that pass the FILTER clause. */
  private final RowCount filteredRows;

  /** For a sum, the mean of the first groups. It is fixed once rows are omitted. */
  private double unit = 1;

  private double[] weights = new double[0];
  private int[] weightsInUnits = new int[0];
  private double[] sums = new double[0];

  RankedMeasure(AggregateCall call, NullRank nullRank, Measure measure, MemoryAccount memory) {
    this.call = call;
    this.nullRank = nullRank;
    this.measure = measure;
    this.memory = memory;
    filter = new TopGroupFilter(call, this, memory);
    filteredRows = new RowCount(memory);
  }

  /** Returns the measures that need the rows that pass the FILTER clause. */
  List<Measure> listMeasures() {
    return nullRank == NullRank.FIRST_IF_FILTERED
        ? List.of(measure, filteredRows)
        : List.of(measure);
  }

  /** Implements {@link Grouping.RangeSelector}. {@code clause} applies the FILTER clause. */
  int selectRanges(RangeBatch batch, int[] hashes, UnaryOperator<RangeBatch> clause) {
    if (measure instanceof CountMeasure && batch.isPerRow && call.filterColumn() < 0) {
      return filter.selectRanges(batch, hashes);
    }
    for (int index = 0; index < batch.count; index++) {
      batch.groups[index] = index;
    }
    RangeBatch rows = clause.apply(batch);
    weights = memory.grow(weights, batch.count);
    weightsInUnits = memory.grow(weightsInUnits, batch.count);
    // No counter absorbs a range without a value if its group might rank first.
    Arrays.fill(weights, 0, batch.count, nullRank == NullRank.FIRST ? Double.POSITIVE_INFINITY : 0);
    for (int index = 0; index < rows.count && nullRank == NullRank.FIRST_IF_FILTERED; index++) {
      weights[rows.groups[index]] = Double.POSITIVE_INFINITY;
    }
    if (rows.count > 0) {
      measure.writeWeights(rows, weights);
    }
    for (int index = 0; index < batch.count; index++) {
      weightsInUnits[index] = (int) Math.ceil(weights[index] / unit);
    }
    return filter.selectRanges(batch, hashes, weightsInUnits);
  }

  @Override
  public long findLargestCount(int groupCount, int rank) {
    listMeasures().forEach(listed -> listed.ensureGroups(groupCount));
    if (!(measure instanceof CountMeasure)) {
      readSums(groupCount);
    }
    return TopGroupFilter.findLargestCount(this::getCount, groupCount, rank);
  }

  /**
   * Returns the bounds as rows of {@code aggregate}, with NULL for its other calls, or null if the
   * groups are exact and all to be returned.
   */
  @Nullable Batch tryCreateBounds(PlanNode.Aggregate aggregate, Grouping grouping) {
    int groupCount = grouping.getGroupLimit();
    long cutoff = filter.chooseCutoff(groupCount, () -> unit, memory.getContext());
    if (cutoff == 0) {
      return null;
    }
    int[] groups =
        IntStream.range(0, groupCount).filter(group -> getCount(group) > cutoff).toArray();
    List<ColumnVector> columns = grouping.decodeGroups(groups);
    for (AggregateCall output : aggregate.calls()) {
      columns.add(
          Vectors.createVector(
              output.type(),
              Arrays.stream(groups)
                  .<@Nullable Object>mapToObj(
                      group -> output.equals(call) ? computeExcess(getCount(group), cutoff) : null)
                  .toList()));
    }
    return new Batch(columns, groups.length);
  }

  private @Nullable Object computeExcess(long count, long cutoff) {
    double excess =
        count == TopGroupFilter.UNBOUNDED_COUNT
            ? Double.POSITIVE_INFINITY
            : unit * (count - cutoff);
    if (call.type().kind() == TypeKind.DOUBLE) {
      return excess;
    }
    return Double.isInfinite(excess)
        ? null
        : call.type().isLongBacked()
            ? (Object) (long) Math.ceil(excess)
            : BigDecimal.valueOf(excess);
  }

  private long getCount(int group) {
    if (measure instanceof CountMeasure count) {
      return count.counts[group];
    }
    if (Double.isInfinite(sums[group])) {
      return TopGroupFilter.UNBOUNDED_COUNT;
    }
    long count = (long) Math.ceil(sums[group] / unit);
    if (count >= TopGroupFilter.UNBOUNDED_COUNT) {
      throw new KernelDeclinedException(Counter.DECLINED_OVERFLOW, "a sum has too many units");
    }
    return count;
  }

  /** Sets {@link #sums} to non-negative upper bounds. */
  private void readSums(int groupCount) {
    sums = memory.grow(sums, groupCount);
    for (int start = 0; start < groupCount; start += Batches.MAX_ROW_COUNT) {
      ColumnVector results =
          measure.getResults(start, Math.min(Batches.MAX_ROW_COUNT, groupCount - start));
      for (int index = 0; index < results.size(); index++) {
        boolean isNullFirst =
            nullRank == NullRank.FIRST
                || (nullRank == NullRank.FIRST_IF_FILTERED
                    && filteredRows.counts[start + index] > 0);
        sums[start + index] =
            !results.isNull(index)
                ? Numbers.getUpperBound(results, index)
                : isNullFirst ? Double.POSITIVE_INFINITY : 0;
      }
    }
    if (!filter.omitsRows()) {
      unit =
          Math.max(
              Double.MIN_NORMAL,
              Arrays.stream(sums, 0, groupCount)
                  .filter(Double::isFinite)
                  .map(sum -> sum / groupCount)
                  .sum());
    }
  }
}
