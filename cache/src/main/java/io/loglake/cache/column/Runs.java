package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.table.TimeRange;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The division of a segment into runs. A run is a sequence of rows in time order that have the same
 * bucket key and the same value of the table's cluster column: typically one session. Runs are
 * sorted by bucket and key. Rows with a NULL time form their own runs, at {@code Long.MIN_VALUE}.
 */
public final class Runs {
  public static final int MAX_RUN_LENGTH = 2048;

  /** Set if two rows of the run have the same time. */
  public static final int HAS_TIES = 1;

  /** Set on the first run of each key. */
  public static final int STARTS_KEY = 2;

  private final int runCount;
  private final int rowCount;
  private final int keyCount;
  private final long minTime;
  private final long maxTime;
  private final long starts;
  private final long minTimes;
  private final long spans;
  private final long flags;

  public Runs(Block block) {
    runCount = (int) block.getHeader(0);
    rowCount = (int) block.getHeader(1);
    keyCount = (int) block.getHeader(2);
    minTime = block.getHeader(3);
    maxTime = block.getHeader(4);
    starts = block.getSection(0);
    minTimes = block.getSection(1);
    spans = block.getSection(2);
    flags = block.getSection(3);
  }

  /**
   * Encodes runs from their first rows, which end with the row count, and the times of all rows.
   */
  public static Block encode(int[] runStarts, long[] times, BitSet keyStartRows) {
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
      flags[run] = (byte) ((hasTies ? HAS_TIES : 0) | (keyStartRows.get(start) ? STARTS_KEY : 0));
      minTime = Math.min(minTime, times[start]);
      maxTime = Math.max(maxTime, times[last]);
    }
    return Block.create(
        new long[] {runCount, runStarts[runCount], keyStartRows.cardinality(), minTime, maxTime},
        MemorySegment.ofArray(runStarts),
        MemorySegment.ofArray(minTimes),
        MemorySegment.ofArray(spans),
        MemorySegment.ofArray(flags));
  }

  public int getRunCount() {
    return runCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getKeyCount() {
    return keyCount;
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
