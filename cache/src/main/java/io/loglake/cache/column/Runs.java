package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.table.TimeRange;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The division of a segment into runs. A run is a sequence of rows in time order that have the same
 * bucket key and the same value of the table's cluster column: typically one session. Runs are
 * sorted by bucket and key. Rows with a NULL time form their own runs, at {@code Long.MIN_VALUE}.
 */
public final class Runs {
  public static final int MAX_RUN_LENGTH = 2048;

  /** Set if two rows of the run have the same time. */
  public static final int HAS_TIES = 1;

  /** Ranks are below this. A time's rank is the number of the segment's time quantiles up to it. */
  public static final int RANK_LIMIT = 128;

  private final int runCount;
  private final int rowCount;

  private final long minTime;
  private final long maxTime;
  private final long starts;
  private final long minTimes;
  private final long spans;
  private final long flags;
  private final long quantiles;
  private final long minRanks;
  private final long maxRanks;

  public Runs(Block block) {
    runCount = (int) block.getHeader(0);
    rowCount = (int) block.getHeader(1);
    minTime = block.getHeader(2);
    maxTime = block.getHeader(3);
    starts = block.getSection(0);
    minTimes = block.getSection(1);
    spans = block.getSection(2);
    flags = block.getSection(3);
    quantiles = block.getSection(4);
    minRanks = block.getSection(5);
    maxRanks = block.getSection(6);
  }

  /**
   * Encodes runs from their first rows, which end with the row count, and the times of all rows.
   */
  public static Block encode(int[] runStarts, long[] times) {
    int runCount = runStarts.length - 1;
    long[] minTimes = new long[runCount];
    int[] spans = new int[runCount];
    byte[] flags = new byte[runCount];
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int run = 0; run < runCount; run++) {
      int start = runStarts[run];
      int last = runStarts[run + 1] - 1;
      minTimes[run] = times[start];
      spans[run] = Math.toIntExact(times[last] - times[start]);
      boolean hasTies = false;
      for (int row = start; row < last; row++) {
        hasTies |= times[row] == times[row + 1];
      }
      flags[run] = (byte) (hasTies ? HAS_TIES : 0);
      minTime = Math.min(minTime, times[start]);
      maxTime = Math.max(maxTime, times[last]);
    }
    long[] quantiles = new long[RANK_LIMIT - 1];
    Arrays.setAll(
        quantiles,
        index -> runCount == 0 ? 0 : times[(int) ((long) index * times.length / quantiles.length)]);
    Arrays.sort(quantiles);
    byte[] minRanks = new byte[runCount];
    byte[] maxRanks = new byte[runCount];
    for (int run = 0; run < runCount; run++) {
      minRanks[run] = (byte) findRank(index -> quantiles[index], minTimes[run]);
      maxRanks[run] = (byte) findRank(index -> quantiles[index], minTimes[run] + spans[run]);
    }
    return Block.create(
        new long[] {runCount, runStarts[runCount], minTime, maxTime},
        MemorySegment.ofArray(runStarts),
        MemorySegment.ofArray(minTimes),
        MemorySegment.ofArray(spans),
        MemorySegment.ofArray(flags),
        MemorySegment.ofArray(quantiles),
        MemorySegment.ofArray(minRanks),
        MemorySegment.ofArray(maxRanks));
  }

  public int findRank(long timeMillis) {
    return findRank(index -> NativeMemory.getLong(quantiles, index), timeMillis);
  }

  private static int findRank(IntToLongFunction quantiles, long timeMillis) {
    int rank = 0;
    for (int step = RANK_LIMIT / 2; step > 0; step /= 2) {
      rank += quantiles.applyAsLong(rank + step - 1) <= timeMillis ? step : 0;
    }
    return rank;
  }

  /** Returns which of the 64 runs from {@code 64 * word} start at a rank below {@code limit}. */
  public long matchMinRanksBelow(int word, int limit) {
    return CodeMatcher.matchBytesBelow(minRanks + (long) word * Long.SIZE, limit);
  }

  /** Returns which of the 64 runs from {@code 64 * word} end at a rank below {@code limit}. */
  public long matchMaxRanksBelow(int word, int limit) {
    return CodeMatcher.matchBytesBelow(maxRanks + (long) word * Long.SIZE, limit);
  }

  public int getRunCount() {
    return runCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public TimeRange getTimes() {
    return new TimeRange(minTime, maxTime);
  }

  /** Returns the first row of {@code run}, or the row count for the run after the last. */
  public int getStart(int run) {
    return NativeMemory.getInt(starts, run);
  }

  public int getLength(int run) {
    return getStart(run + 1) - getStart(run);
  }

  public long getMinTime(int run) {
    return NativeMemory.getLong(minTimes, run);
  }

  /** Returns the milliseconds between the first and the last row of {@code run}. */
  public int getSpan(int run) {
    return NativeMemory.getInt(spans, run);
  }

  public long getMaxTime(int run) {
    return getMinTime(run) + getSpan(run);
  }

  public int getFlags(int run) {
    return NativeMemory.getUnsignedByte(flags, run);
  }

  /** Returns the first row of every run, followed by the row count. */
  public int[] copyStarts() {
    int[] result = new int[runCount + 1];
    Arrays.setAll(result, this::getStart);
    return result;
  }

  public RowRanges getAllRows() {
    RowRanges ranges = new RowRanges();
    for (int run = 0; run < runCount; run++) {
      ranges.addRange(run, 0, getLength(run));
    }
    return ranges;
  }
}
