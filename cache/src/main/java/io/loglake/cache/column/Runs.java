package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.table.TimeRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /**
   * A run is stored as its first time, its first row, and its span with the sign bit set for ties.
   */
  private static final int RECORD_BYTES = 16;

  /** Ranks are below this. A time's rank is the number of the segment's time quantiles up to it. */
  private static final int RANK_LIMIT = 128;

  private final int runCount;
  private final int rowCount;

  private final long minTime;
  private final long maxTime;
  private final long records;
  private final long quantiles;
  private final long minRanks;
  private final long maxRanks;

  public Runs(Block block) {
    runCount = (int) block.getHeader(0);
    rowCount = (int) block.getHeader(1);
    minTime = block.getHeader(2);
    maxTime = block.getHeader(3);
    records = block.getSection(0);
    quantiles = block.getSection(1);
    minRanks = block.getSection(2);
    maxRanks = block.getSection(3);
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
    return (int) NativeMemory.getLong(records, 2L * run + 1);
  }

  /** Returns the run that has {@code row}. */
  public int findRun(int row) {
    int low = 0;
    for (int length = runCount; length > 1; length -= length >>> 1) {
      low += ~(row - getStart(low + (length >>> 1))) >> 31 & length >>> 1;
    }
    return low;
  }

  public int getLength(int run) {
    return getStart(run + 1) - getStart(run);
  }

  public long getMinTime(int run) {
    return NativeMemory.getLong(records, 2L * run);
  }

  /** Returns the milliseconds between the first and the last row of {@code run}. */
  public int getSpan(int run) {
    return (int) (NativeMemory.getLong(records, 2L * run + 1) << 1 >>> 33);
  }

  public long getMaxTime(int run) {
    return getMinTime(run) + getSpan(run);
  }

  /** Returns whether two rows of {@code run} have the same time. */
  public boolean hasTies(int run) {
    return NativeMemory.getLong(records, 2L * run + 1) < 0;
  }

  public void prefetchRun(int run, Prefetcher prefetcher) {
    prefetcher.addRange(records + (long) RECORD_BYTES * run, 2 * RECORD_BYTES);
  }

  /** Loads {@code runs[from..to)} into the CPU cache. */
  public void prefetchRuns(int[] runs, int from, int to, Prefetcher prefetcher) {
    prefetcher.loadElements(records, RECORD_BYTES, runs, from, to);
    prefetcher.loadElements(records + RECORD_BYTES + Long.BYTES, RECORD_BYTES, runs, from, to);
  }

  public RowRanges getAllRows() {
    RowRanges ranges = new RowRanges();
    for (int run = 0; run < runCount; run++) {
      ranges.addRange(run, 0, getLength(run));
    }
    return ranges;
  }

  /** Collects the runs of a segment in order. */
  public static final class Builder {
    private final LongArrayList records = new LongArrayList();
    private int rowCount;
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;

    public int getRowCount() {
      return rowCount;
    }

    /** Adds a run of the ascending {@code times[start..end)}. */
    public void addRun(long[] times, int start, int end) {
      long tieSigns = 0;
      for (int row = start + 1; row < end; row++) {
        tieSigns |= times[row] - times[row - 1] - 1;
      }
      records.add(times[start]);
      records.add((tieSigns & Long.MIN_VALUE) | (times[end - 1] - times[start]) << 32 | rowCount);
      rowCount += end - start;
      minTime = Math.min(minTime, times[start]);
      maxTime = Math.max(maxTime, times[end - 1]);
    }

    public Block build() {
      int runCount = records.size() / 2;
      long[] words = Arrays.copyOf(records.elements(), 2 * runCount + 2);
      words[2 * runCount] = 0;
      words[2 * runCount + 1] = rowCount;
      long[] quantiles = new long[RANK_LIMIT - 1];
      Arrays.setAll(
          quantiles, index -> words[2 * (int) ((long) index * runCount / quantiles.length)]);
      Arrays.sort(quantiles);
      IntToLongFunction quantileByIndex = index -> quantiles[index];
      byte[] minRanks = new byte[runCount];
      byte[] maxRanks = new byte[runCount];
      for (int run = 0; run < runCount; run++) {
        long spanMillis = words[2 * run + 1] << 1 >>> 33;
        minRanks[run] = (byte) findRank(quantileByIndex, words[2 * run]);
        maxRanks[run] = (byte) findRank(quantileByIndex, words[2 * run] + spanMillis);
      }
      return Block.create(
          new long[] {runCount, rowCount, minTime, maxTime},
          MemorySegment.ofArray(words),
          MemorySegment.ofArray(quantiles),
          MemorySegment.ofArray(minRanks),
          MemorySegment.ofArray(maxRanks));
    }
  }
}
