package io.loglake.scan.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.scan.filter.KernelDeclinedException;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a partial aggregate with very many groups return only upper bounds of one count, for a top-N
 * by that count. The coordinator then computes the groups with the largest bounds in a second scan.
 *
 * <p>Groups hash to counters. Each counter absorbs rows up to a limit, and only further rows get a
 * group, so rare groups are never created and every count is too low by at most that limit. At the
 * end, the output has the groups with the largest counts, less a cutoff. The count of any group is
 * then at most its output, or 0 without one, plus {@link Counter#OMITTED_COUNT}. Not thread-safe.
 */
public final class TopGroupFilter implements Grouping.RangeSelector {
  /** Fewer groups cost less to send and merge than a second scan. */
  private static final int MIN_GROUP_COUNT = 1 << 14;

  /** This many groups justify a second scan of any size, because of their memory. */
  public static final int MAX_EXACT_GROUP_COUNT = 1 << 18;

  /**
   * The ranges to group, and the rows to filter, that cost a second scan as much as sending one
   * group.
   */
  private static final int RANGES_PER_GROUP = 128;

  private static final int ROWS_PER_GROUP = 1024;

  /**
   * The limit stays below the expected N-th count divided by this, so that the bounds exclude most
   * groups.
   */
  private static final int LIMIT_DIVISOR = 4;

  /** Counts up to this occur by chance among very many groups. */
  private static final int NOISE_COUNT = 2;

  /** Stands for the count of a group that ranks first whatever the others have. */
  static final long UNBOUNDED_COUNT = 1L << 52;

  private static final int FIRST_LIMIT = 16;
  private static final int MAX_COUNTER_COUNT = 1 << 22;

  private final RankedCounts counts;
  private final MemoryAccount memory;
  private final int topGroupCount;
  private final int outputGroupCount;
  private final boolean isPlainOrder;
  private char[] counters = new char[0];
  private int limit;
  private long rangeCount;
  private long rowCount;
  private long nextCheckedGroupCount = MIN_GROUP_COUNT / 4;

  /** The N-th count at the first check, or -1. */
  private long firstNthCount = -1;

  /** The counts so far by which the groups rank. */
  public interface RankedCounts {
    /** Returns the count at {@code rank} from 1 among the first {@code groupCount} groups. */
    long findLargestCount(int groupCount, int rank);
  }

  /** {@code call} is a result of {@link #markCall}. */
  public TopGroupFilter(AggregateCall call, RankedCounts counts, MemoryAccount memory) {
    this.counts = counts;
    this.memory = memory;
    topGroupCount = getConstant(call, 0);
    outputGroupCount = getConstant(call, 1);
    isPlainOrder = getConstant(call, 3) == 1;
  }

  /** Where a group ranks whose sum is NULL. */
  public enum NullRank {
    /** No higher than 0. */
    LAST,
    FIRST,
    /** First only if a row has passed the FILTER clause of the sum. */
    FIRST_IF_FILTERED
  }

  /**
   * Returns a {@code count} or {@code sum} call whose aggregate may return bounds for {@code
   * outputGroupCount} groups, because only the {@code topGroupCount} largest matter.
   */
  public static AggregateCall markCall(
      AggregateCall call,
      long topGroupCount,
      long outputGroupCount,
      NullRank nullRank,
      boolean isPlainOrder) {
    return new AggregateCall(
        call.function(),
        call.arguments(),
        List.of(
            new Literal(topGroupCount, DataType.BIGINT),
            new Literal(outputGroupCount, DataType.BIGINT),
            new Literal(nullRank.name(), DataType.VARCHAR),
            new Literal(isPlainOrder ? 1L : 0L, DataType.BOOLEAN)),
        call.distinct(),
        call.filterColumn(),
        call.ordering(),
        call.type());
  }

  /** Returns null unless {@code call} is a result of {@link #markCall}. */
  static @Nullable NullRank findNullRank(AggregateCall call) {
    return Set.of("count", "sum").contains(call.function())
            && !call.constants().isEmpty()
            && call.constants().get(2).value() instanceof String name
        ? NullRank.valueOf(name)
        : null;
  }

  /** Returns whether {@code call} is a count from {@link #markCall}. */
  public static boolean isMarked(AggregateCall call) {
    return call.function().equals("count") && !call.constants().isEmpty();
  }

  private static int getConstant(AggregateCall call, int index) {
    return ((Long) Objects.requireNonNull(call.constants().get(index).value())).intValue();
  }

  /**
   * Returns whether {@link #selectRanges} must be applied. The other measures are then of no use.
   */
  public boolean omitsRows() {
    return limit > 0;
  }

  public void recordSegment(int segmentRowCount) {
    rowCount += segmentRowCount;
  }

  /** Notes a batch of {@code count} ranges, and returns whether {@link #updateLimit} is due. */
  public boolean recordBatch(int count, int groupCount) {
    rangeCount += count;
    return groupCount >= nextCheckedGroupCount;
  }

  /**
   * Raises the limit, since new groups keep appearing.
   *
   * @param rowGrowth the expected ratio of all rows to those so far
   * @param countGrowth a low estimate of the same for the count of a group
   */
  public void updateLimit(int groupCount, double rowGrowth, double countGrowth) {
    nextCheckedGroupCount = groupCount + groupCount / 4L;
    if (firstNthCount < 0) {
      firstNthCount = counts.findLargestCount(groupCount, topGroupCount);
    }
    // A group has too few rows left to fill a late limit, which would only loosen its bound.
    boolean isLate = rowGrowth < 2 && groupCount < MAX_EXACT_GROUP_COUNT;
    if (isLate || (!omitsRows() && !shouldUseSecondScan(groupCount, rowGrowth))) {
      return;
    }
    long nthCount = counts.findLargestCount(groupCount, topGroupCount);
    // A count that does not grow with the rows comes from one burst, and predicts nothing.
    if (nthCount >= UNBOUNDED_COUNT || (!omitsRows() && nthCount <= 2 * firstNthCount)) {
      return;
    }
    double expectedCount = (nthCount - NOISE_COUNT) * countGrowth;
    limit =
        Math.clamp(
            (long) (expectedCount / LIMIT_DIVISOR),
            limit,
            Math.clamp(2L * limit, FIRST_LIMIT, Character.MAX_VALUE));
    if (limit > 0 && counters.length == 0) {
      // Most counters should stay below the largest limit.
      long counterCount = (long) (rangeCount * rowGrowth * 4 * LIMIT_DIVISOR / expectedCount);
      int size = Integer.highestOneBit(Math.clamp(counterCount, 1 << 17, MAX_COUNTER_COUNT));
      memory.reserve((long) Character.BYTES * size);
      counters = new char[size];
    }
  }

  /**
   * Returns whether enough groups have a positive count that none with a count of 0 is in the
   * top-N.
   */
  public boolean excludesEmptyGroups(int groupCount) {
    return isPlainOrder && counts.findLargestCount(groupCount, topGroupCount) > 0;
  }

  private boolean shouldUseSecondScan(int groupCount, double rowGrowth) {
    return groupCount
        >= Math.clamp(
            (long) (rowGrowth * rangeCount / RANGES_PER_GROUP) + rowCount / ROWS_PER_GROUP,
            MIN_GROUP_COUNT,
            MAX_EXACT_GROUP_COUNT);
  }

  @Override
  public int selectRanges(RangeBatch batch, int[] hashes) {
    return selectRanges(batch, hashes, null);
  }

  /**
   * {@code weights} has the most that each range adds to the count of its group, unless that is
   * always 1.
   */
  int selectRanges(RangeBatch batch, int[] hashes, int @Nullable [] weights) {
    char[] table = counters;
    int shift = Integer.numberOfLeadingZeros(table.length - 1);

    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      int counter = hashes[index] >>> shift;
      int weight = weights == null ? 1 : weights[index];
      // 1 if the counter cannot absorb the range; otherwise 0.
      int isSelected = (limit - table[counter] - weight) >>> 31;
      table[counter] += (char) (weight & (isSelected - 1));
      hashes[index] = isSelected;
    }
    for (int index = 0; index < batch.count; index++) {
      int isSelected = hashes[index];
      hashes[count] = index;
      count += isSelected;
    }
    return count;
  }

  /**
   * Returns the cutoff, and records in {@code context} that the output has only bounds. Returns 0
   * if the groups are exact and all to be returned.
   */
  public long chooseCutoff(int groupCount, QueryContext context) {
    return chooseCutoff(groupCount, () -> 1, context);
  }

  /** For counts in multiples of {@code unit}. */
  long chooseCutoff(int groupCount, DoubleSupplier unit, QueryContext context) {
    if (!omitsRows() && !shouldUseSecondScan(groupCount, 1)) {
      return 0;
    }
    long cutoff = Math.max(1, counts.findLargestCount(groupCount, outputGroupCount + 1));
    double omitted = Math.ceil(unit.getAsDouble() * (limit + cutoff));
    boolean isBounded = cutoff < UNBOUNDED_COUNT && omitted < UNBOUNDED_COUNT;
    if (!omitsRows()
        && (!isBounded
            || counts.findLargestCount(groupCount, topGroupCount) < cutoff + NOISE_COUNT)) {
      return 0;
    }
    if (!isBounded) {
      throw new KernelDeclinedException(
          Counter.DECLINED_OVERFLOW, "the omitted groups have no finite bound");
    }
    context.addCount(Counter.PATH_GROUP_BOUNDS, 1);
    context.addCount(Counter.OMITTED_COUNT, (long) omitted);
    return cutoff;
  }

  /**
   * Returns the value at {@code rank} from 1 among the {@code counts} below {@code length}, or 0 if
   * they are fewer.
   */
  public static long findLargestCount(IntToLongFunction counts, int length, int rank) {
    LongHeapPriorityQueue largest = new LongHeapPriorityQueue(new long[rank]);
    for (int index = 0; index < length; index++) {
      long count = counts.applyAsLong(index);
      if (count > largest.firstLong()) {
        largest.dequeueLong();
        largest.enqueue(count);
      }
    }
    return largest.firstLong();
  }
}
