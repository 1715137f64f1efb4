package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import java.util.List;

/**
 * Estimates the CPU time of the run path and of the lane path from a sample of runs. The run path
 * skips most rows of a long range, but not those of the runs at its bounds.
 */
final class PathCosts {
  /** Nanoseconds of the run path for a selected run, with and without a span index. */
  private static final int INDEXED_RUN_NANOS = 40;

  private static final int UNINDEXED_RUN_NANOS = 80;

  /** What a run adds that the start of the range cuts. The end costs twice as much. */
  private static final int CUT_RUN_NANOS = 140;

  /** What groups add to a selected run. */
  private static final int GROUPED_RUN_NANOS = 25;

  /** Nanoseconds of the lane path for a selected run, and for any row of the time range. */
  private static final int LANE_NANOS = 18;

  private static final int GROUPED_LANE_NANOS = 50;
  private static final double SLOT_NANOS = 0.72;

  /** The same for a row if each run has its own lane. */
  private static final double RUN_SLOT_NANOS = 1.1;

  private static final int SAMPLED_RUN_COUNT = 32;

  private PathCosts() {}

  /**
   * Returns the nanoseconds that lanes save, which may be negative. Requests the span index if the
   * run path would be cheaper with it.
   */
  static double estimateLaneSaving(
      FunnelQuery query,
      List<SegmentReader> readers,
      boolean needsRunLanes,
      float selectedShare,
      SpanIndexes indexes) {
    double laneNanos = 0;
    double runNanos = 0;
    double indexableCount = 0;
    SegmentReader largest = readers.getFirst();
    double largestCount = 0;
    for (SegmentReader reader : readers) {
      Runs runs = reader.getRuns();
      int sampledCount = 0;
      int cutCount = 0;
      for (long sample = 0; sample < SAMPLED_RUN_COUNT; sample++) {
        int run = (int) (sample * runs.getRunCount() / SAMPLED_RUN_COUNT);
        if (runs.getMaxTime(run) >= query.minTime && runs.getMinTime(run) <= query.maxTime) {
          sampledCount++;
          cutCount += runs.getMinTime(run) < query.minTime ? 1 : 0;
          cutCount += runs.getMaxTime(run) > query.maxTime ? 2 : 0;
        }
      }
      double runsPerSample = (double) selectedShare * runs.getRunCount() / SAMPLED_RUN_COUNT;
      double runCount = runsPerSample * sampledCount;
      runNanos +=
          (UNINDEXED_RUN_NANOS + (query.isGrouped() ? GROUPED_RUN_NANOS : 0)) * runCount
              + CUT_RUN_NANOS * runsPerSample * cutCount;
      laneNanos +=
          (query.isGrouped() ? GROUPED_LANE_NANOS : LANE_NANOS) * runCount
              + (needsRunLanes ? RUN_SLOT_NANOS : SLOT_NANOS)
                  * runs.getRowCount()
                  * sampledCount
                  / SAMPLED_RUN_COUNT;
      indexableCount += ShardIndexes.isSmall(reader) ? 0 : runCount;
      if (runCount > largestCount) {
        largestCount = runCount;
        largest = reader;
      }
    }
    double indexedNanos = runNanos - (UNINDEXED_RUN_NANOS - INDEXED_RUN_NANOS) * indexableCount;
    boolean isIndexed =
        laneNanos < runNanos
            && (laneNanos < indexedNanos
                ? indexes.hasAllPrefixes(largest)
                : indexes.requestAllPrefixes(largest, selectedShare));
    return (isIndexed ? indexedNanos : runNanos) - laneNanos;
  }
}
