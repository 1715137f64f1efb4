package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import java.util.Arrays;

/**
 * The time scales of the {@link LaneIndex} of a segment. They depend on its rows alone, so both
 * types of the index have the same intervals.
 *
 * @param shift the base-2 logarithm of the milliseconds of an interval
 * @param endMillis a time that few rows exceed
 */
record LaneIntervals(int shift, long endMillis) {
  /** A scan reads half an interval too much at each bound, but pays for each lane. */
  private static final int MIN_SHIFT = 19;

  private static final int MIN_INTERVAL_COUNT = 2;

  /** An interval may have few rows while there are at most this many. */
  private static final int MAX_SPARSE_INTERVAL_COUNT = 4096;

  private static final int MIN_ROWS_PER_INTERVAL = 256;

  /** Intervals are doubled until they add at most this share of lanes, or this many a row. */
  private static final double MAX_ADDED_LANE_SHARE = 0.1;

  private static final double MAX_ADDED_LANES_PER_ROW = 1.0 / 32;

  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final int MIN_ROWS_PER_SAMPLE = 16;

  /** Chooses from a sample of the gaps between the rows of a key. A row must have a time. */
  static LaneIntervals choose(CodedRows rows, long runOrdinals) {
    Runs runs = rows.runs();
    int count = Math.clamp(runs.getRowCount() / MIN_ROWS_PER_SAMPLE, 1, MAX_SAMPLE_COUNT);
    long[] times = new long[count];
    long[] gaps = new long[count];
    for (int sample = 0; sample < count; sample++) {
      int row = (int) ((long) sample * runs.getRowCount() / count);
      int run = runs.findRun(row);
      int nextRun = row + 1 < runs.getStart(run + 1) ? run : run + 1;
      boolean hasTime = runs.getMinTime(run) != Long.MIN_VALUE;
      times[sample] =
          hasTime
              ? runs.getMinTime(run) + rows.times().getOffset(row)
              : runs.getTimes().maxMillis();
      gaps[sample] =
          hasTime
                  && nextRun < runs.getRunCount()
                  && runs.getMinTime(nextRun) != Long.MIN_VALUE
                  && NativeMemory.getInt(runOrdinals, run)
                      == NativeMemory.getInt(runOrdinals, nextRun)
              ? Math.abs(runs.getMinTime(nextRun) + rows.times().getOffset(row + 1) - times[sample])
              : Long.MAX_VALUE;
    }
    Arrays.sort(times);
    long endMillis = times[count - 1 - count / 100];
    long spanMillis = endMillis - times[count / 100];
    int maxShift = StepMasks.getBitLength(spanMillis / MIN_INTERVAL_COUNT) - 1;
    double maxLanesPerRow =
        (1 + MAX_ADDED_LANE_SHARE) * estimateLanesPerRow(gaps, Math.max(MIN_SHIFT, maxShift))
            + MAX_ADDED_LANES_PER_ROW;
    int maxCount = Math.max(MAX_SPARSE_INTERVAL_COUNT, runs.getRowCount() / MIN_ROWS_PER_INTERVAL);
    int shift = MIN_SHIFT;
    while (shift < maxShift
        && (Math.min(runs.getRowCount(), spanMillis >> shift) > maxCount
            || estimateLanesPerRow(gaps, shift) > maxLanesPerRow)) {
      shift++;
    }
    return new LaneIntervals(shift, endMillis);
  }

  private static double estimateLanesPerRow(long[] gaps, int shift) {
    double crossingCount = 0;
    for (long gap : gaps) {
      crossingCount += Math.min(1, (double) gap / (1L << shift));
    }
    return crossingCount / gaps.length;
  }

  /** Returns the base-2 logarithm of a tick. An event's slot then holds a gap of 16 s if it can. */
  int getTickShift(int codeBits) {
    return Math.max(shift - LaneIndex.MAX_INTERVAL_TICK_BITS, Math.min(8, codeBits - 1));
  }
}
