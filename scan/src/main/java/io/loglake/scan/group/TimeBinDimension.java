package io.loglake.scan.group;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.TimeRanks;
import io.loglake.scan.task.CalendarFunctions;
import io.loglake.scan.task.TimeBinning;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The time rounded down to bins of a fixed width, or one of the {@link CalendarFunctions}, which is
 * constant in such bins. Its cache key is the distance in bins from a reference time. A
 * <em>period</em> is a maximal series of bins with one value.
 */
final class TimeBinDimension extends GroupDimension {
  private static final int MAX_CACHED_BIN_COUNT = 1 << 20;

  /** Cutting a range costs about as much as this many single rows. */
  private static final int MIN_ROWS_PER_BIN = 4;

  private static final int SAMPLE_STRIDE = 8;

  /** In a segment of more bins, each bin counts as a period. */
  private static final int MAX_LISTED_BIN_COUNT = 1 << 13;

  /** Using the ranks of a segment costs as much as reading this many times. */
  private static final int MIN_RANKED_ROW_COUNT = 512;

  private final IdCache cache;
  private final TimeBinning binning;
  private final double binsPerMilli;

  /** 2^(64 + reciprocalShift) divided by the width, rounded up. */
  private final long reciprocal;

  private final int reciprocalShift;
  private final Prefetcher prefetcher = new Prefetcher();
  private final HashedValues values;
  private final boolean isCalendar;

  /**
   * The period of each bin of the bound segment from {@link #firstBinMillis} on, if they are
   * listed.
   */
  private int[] periods = new int[0];

  private long firstBinMillis;
  private boolean hasOnePeriod;

  /** The result of {@link #hasMostlyMixedRuns} for the bound segment, once it is needed. */
  private @Nullable Boolean prefersSingleRows;

  private long readRowCount;

  /** The ranks of the bound segment, if most of them lie within one period. */
  private @Nullable TimeRanks ranks;

  /** For each rank, the cache key of a bin in its only period, or -1. */
  private final int[] keyByRank = new int[TimeRanks.RANK_COUNT];

  private @Nullable Runs boundRuns;
  private @Nullable SegmentReader boundReader;

  /** The start of a bin in the first segment. */
  private long referenceMillis;

  TimeBinDimension(
      ExpressionReader expression, TimeBinning binning, boolean isCalendar, MemoryAccount memory) {
    super(expression, memory);
    cache = new IdCache(memory);
    this.binning = binning;
    binsPerMilli = 1.0 / binning.widthMillis();
    reciprocalShift = Long.SIZE - Long.numberOfLeadingZeros(binning.widthMillis()) - 3;
    reciprocal =
        BigInteger.ONE
                .shiftLeft(Long.SIZE + reciprocalShift)
                .divide(BigInteger.valueOf(binning.widthMillis()))
                .longValueExact()
            + 1;
    this.isCalendar = isCalendar;
    values = new HashedValues(List.of(expression.getType()), memory);
  }

  @Override
  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    if (boundRuns == null) {
      referenceMillis = computeBinStart(Math.max(0, reader.getRuns().getTimes().maxMillis()));
    }
    boundRuns = reader.getRuns();
    boundReader = reader;
    ranks = null;
    prefersSingleRows = null;
    readRowCount = 0;
    TimeRange times = reader.getRuns().getTimes();
    periods =
        isCalendar
                && computeCacheKey(times.minMillis()) < MAX_CACHED_BIN_COUNT
                && computeCacheKey(times.maxMillis()) < MAX_CACHED_BIN_COUNT
                && (times.maxMillis() - times.minMillis()) * binsPerMilli < MAX_LISTED_BIN_COUNT
            ? listPeriods(times)
            : new int[0];
    hasOnePeriod = markMixedTimes(times.minMillis(), times.maxMillis()) == 0;
  }

  private int[] listPeriods(TimeRange times) {
    firstBinMillis = computeBinStart(times.minMillis());
    int[] keys = new int[findBin(times.maxMillis()) + 1];
    IntToLongFunction binStarts = bin -> firstBinMillis + bin * binning.widthMillis();
    Arrays.setAll(keys, bin -> computeCacheKey(binStarts.applyAsLong(bin)));
    int[] ids = new int[keys.length];
    findIds(keys, keys.length, binStarts, ids);
    int[] listed = new int[ids.length];
    for (int bin = 1; bin < ids.length; bin++) {
      listed[bin] = listed[bin - 1] + (ids[bin] == ids[bin - 1] ? 0 : 1);
    }
    return listed;
  }

  private int findBin(long timeMillis) {
    return (int) countBins(timeMillis - firstBinMillis);
  }

  /** Divides by the width, exactly for {@code millis} from 0 to 2^60. */
  private long countBins(long millis) {
    return Math.multiplyHigh(millis, reciprocal) >>> reciprocalShift;
  }

  /**
   * Returns 0 if two times of the bound segment are in one period, and otherwise {@link
   * Grouping#MIXED}.
   */
  private int markMixedTimes(long minMillis, long maxMillis) {
    if (periods.length > 0) {
      return (periods[findBin(minMillis)] - periods[findBin(maxMillis)]) >> 31;
    }
    int first = computeCacheKey(minMillis);
    // Times without a cache key of their own count as mixed.
    return -((first ^ computeCacheKey(maxMillis)) | (first & MAX_CACHED_BIN_COUNT)) >> 31;
  }

  @Override
  boolean hasMixedRuns() {
    return !hasOnePeriod;
  }

  @Override
  void markMixedRuns(int[] runs, int count, int[] marks) {
    Runs bound = Objects.requireNonNull(boundRuns);
    for (int index = 0; index < count; index++) {
      marks[index] |= markMixedTimes(bound.getMinTime(runs[index]), bound.getMaxTime(runs[index]));
    }
  }

  /**
   * Tells from a sample whether most rows are in runs of several periods, whose bins have too few
   * rows to cut at.
   */
  private boolean hasMostlyMixedRuns(Runs runs) {
    long balance = 0;
    for (int run = 0; run < runs.getRunCount(); run += runs.getRunCount() / 16 + 1) {
      boolean needsSingleRows =
          markMixedTimes(runs.getMinTime(run), runs.getMaxTime(run)) != 0
              && runs.getLength(run) < MIN_ROWS_PER_BIN * binsPerMilli * runs.getSpan(run);
      balance += needsSingleRows ? runs.getLength(run) : -runs.getLength(run);
    }
    return balance > 0;
  }

  boolean prefersSingleRows() {
    if (prefersSingleRows == null) {
      prefersSingleRows = hasMostlyMixedRuns(Objects.requireNonNull(boundRuns));
    }
    return prefersSingleRows;
  }

  /** See {@link Grouping#tryCutAtTimeBins}. */
  boolean tryCutRanges(RangeBatch ranges, RangeBatch target) {
    Runs runs = Objects.requireNonNull(boundRuns);
    if (isCalendar || !shouldCutRanges(runs, ranges)) {
      return false;
    }
    TimeColumn times = Objects.requireNonNull(boundReader).getTimes();
    for (int range = 0; range < ranges.count; range++) {
      times.prefetchRows(ranges.rows[range], countSpannedRows(ranges.masks[range]), prefetcher);
    }
    prefetcher.loadLines();
    target.clear(false);
    target.isCutAtTimeBins = true;
    for (int range = 0; range < ranges.count; range++) {
      target.ensureCapacity(target.count + Long.SIZE);
      int run = ranges.runs[range];
      int word = ranges.rows[range] >>> 6;
      long runMillis = runs.getMinTime(run);
      for (long mask = ranges.masks[range]; mask != 0; ) {
        int row = (word << 6) + Long.numberOfTrailingZeros(mask);
        int offsetMillis = times.getOffset(row);
        long remainingMillis =
            computeBinStart(runMillis + offsetMillis)
                + binning.widthMillis()
                - 1
                - (runMillis + offsetMillis);
        int rowCount =
            times.countRowsUpTo(
                row, countSpannedRows(mask), (int) (offsetMillis + remainingMillis));
        long binRows = mask & Bitmaps.getLowBits(rowCount) << row;
        target.setRange(target.count++, run, word, binRows);
        mask ^= binRows;
      }
    }
    return true;
  }

  /**
   * Tells from a sample whether many rows are in runs of several bins, and those bins have enough
   * rows each.
   */
  private boolean shouldCutRanges(Runs runs, RangeBatch ranges) {
    double mixedRowCount = 0;
    double cutRangeCount = 0;
    for (int range = 0; range < ranges.count; range += SAMPLE_STRIDE) {
      int run = ranges.runs[range];
      double boundCount = runs.getSpan(run) * binsPerMilli;
      mixedRowCount += Math.min(1, boundCount) * Long.bitCount(ranges.masks[range]);
      cutRangeCount += 1 + boundCount * countSpannedRows(ranges.masks[range]) / runs.getLength(run);
    }
    return mixedRowCount > MIN_ROWS_PER_BIN * cutRangeCount;
  }

  /** Returns the number of rows from the first to the last of {@code mask}. */
  private static int countSpannedRows(long mask) {
    return Long.SIZE - Long.numberOfLeadingZeros(mask) - Long.numberOfTrailingZeros(mask);
  }

  @Override
  int getIdLimit() {
    // Listing the periods gives ids to values that no selected row may have.
    return isCalendar ? NOT_DENSE : values.getCount();
  }

  @Override
  void findIds(RangeBatch batch, int[] target) {
    Runs runs = Objects.requireNonNull(boundRuns);
    // Any other range is in a run of one period, so the run's first time serves.
    TimeColumn times =
        !hasOnePeriod && (batch.isPerRow || batch.isCutAtTimeBins)
            ? Objects.requireNonNull(boundReader).getTimes()
            : null;
    int[] keys = getBuffer(batch.count);
    if (hasOnePeriod) {
      Arrays.fill(keys, 0, batch.count, computeCacheKey(runs.getTimes().minMillis()));
    } else if (batch.isPerRow && findRanks(batch.count) instanceof TimeRanks found) {
      found.translateRanks(batch.rows, batch.count, keyByRank, keys);
      readUndecidedKeys(runs, times, batch, keys, target);
    } else if (batch.isPerRow && Condition.hasLongRuns(runs) && !prefersSingleRows()) {
      readRunKeys(runs, batch, keys);
      readUndecidedKeys(runs, times, batch, keys, target);
    } else {
      readCacheKeys(runs, times, batch, keys);
    }
    findIds(keys, batch.count, index -> getTime(runs, times, batch, index), target);
  }

  /** Writes the cache key of each row's run, or -1 if it has several periods. */
  private void readRunKeys(Runs runs, RangeBatch batch, int[] keys) {
    for (int index = 0, run = -1, key = 0; index < batch.count; index++) {
      if (batch.runs[index] != run) {
        run = batch.runs[index];
        key =
            computeCacheKey(runs.getMinTime(run))
                | markMixedTimes(runs.getMinTime(run), runs.getMaxTime(run));
      }
      keys[index] = key;
    }
  }

  /** Replaces the negative {@code keys} by those of their rows' times. */
  private void readUndecidedKeys(
      Runs runs, @Nullable TimeColumn times, RangeBatch batch, int[] keys, int[] scratch) {
    int count =
        IdCache.uniteBits(keys, batch.count) < 0
            ? IdCache.listNegatives(keys, batch.count, scratch)
            : 0;
    for (int index = 0; index < count; index++) {
      keys[scratch[index]] = computeCacheKey(getTime(runs, times, batch, scratch[index]));
    }
  }

  private void readCacheKeys(Runs runs, @Nullable TimeColumn times, RangeBatch batch, int[] keys) {
    for (int index = 0; index < batch.count; index += ColumnReader.PREFETCH_STRIDE) {
      keys[index] = (int) getTime(runs, times, batch, index);
    }
    for (int index = 0; index < batch.count; index++) {
      keys[index] = computeCacheKey(getTime(runs, times, batch, index));
    }
  }

  /**
   * Writes the ids of {@code keys[0..keyCount)}. {@code times} gives a time in the period of each.
   */
  private void findIds(int[] keys, int keyCount, IntToLongFunction times, int[] target) {
    cache.findIds(
        keys,
        keyCount,
        MAX_CACHED_BIN_COUNT,
        target,
        (indexes, count) -> {
          long[] millis = new long[count];
          boolean[] nulls = new boolean[count];
          for (int index = 0; index < count; index++) {
            long timeMillis = times.applyAsLong(indexes[index]);
            nulls[index] = timeMillis == Long.MIN_VALUE;
            millis[index] =
                nulls[index] ? 0 : isCalendar ? timeMillis : computeBinStart(timeMillis);
          }
          ColumnVector vector = new LongVector(millis, nulls, count);
          return values.insertRows(
              List.of(isCalendar ? expression.evaluateValues(vector) : vector), count);
        });
  }

  /** Returns {@link #ranks}, and looks for them once enough rows have been read. */
  private @Nullable TimeRanks findRanks(int rowCount) {
    readRowCount += rowCount;
    if (readRowCount >= MIN_RANKED_ROW_COUNT
        && readRowCount - rowCount < MIN_RANKED_ROW_COUNT
        && TimeRanks.findCached(Objects.requireNonNull(boundReader)) instanceof TimeRanks cached) {
      int mixedCount = 0;
      for (int rank = 0; rank < keyByRank.length; rank++) {
        TimeRange times = cached.getTimes(rank);
        keyByRank[rank] =
            computeCacheKey(times.minMillis())
                | markMixedTimes(times.minMillis(), times.maxMillis());
        mixedCount += keyByRank[rank] >>> 31;
      }
      ranks = mixedCount < keyByRank.length / 2 ? cached : null;
    }
    return ranks;
  }

  @Override
  ColumnVector decodeIds(int[] valueIds) {
    return values.getRows(valueIds).getFirst();
  }

  private static long getTime(Runs runs, @Nullable TimeColumn times, RangeBatch batch, int index) {
    return runs.getMinTime(batch.runs[index])
        + (times == null ? 0 : times.getOffset(batch.rows[index]));
  }

  /**
   * Numbers the bins at distances 0, -1, 1, -2 and so on as 0, 1, 2, 3. More distant times, and
   * those before {@link CalendarFunctions#MIN_MILLIS} of a calendar, get {@link
   * #MAX_CACHED_BIN_COUNT}.
   */
  private int computeCacheKey(long timeMillis) {
    long distanceMillis = timeMillis - referenceMillis;
    long sign = distanceMillis >> 63;
    long key = 2 * countBins(distanceMillis ^ sign) - sign;
    return key >= MAX_CACHED_BIN_COUNT || (isCalendar && timeMillis < CalendarFunctions.MIN_MILLIS)
        ? MAX_CACHED_BIN_COUNT
        : (int) key;
  }

  private long computeBinStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis - binning.originMillis(), binning.widthMillis());
  }
}
