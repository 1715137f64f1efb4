package io.loglake.bench.history;

import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.List;

/** The figures of the events that overload the cluster. */
final class Recovery {
  private static final long WINDOW_MILLIS = 5000;
  private static final double NORMAL_FACTOR = 1.5;

  /** The goal of the dashboard p99. The p99 of one window is too noisy for a lower bound. */
  private static final double MIN_NORMAL_SECONDS = 1;

  private Recovery() {}

  /**
   * Returns the time from {@code startMillis} to the end of the last window whose dashboard p99 is
   * not normal, or infinity if that is the last window before {@code endMillis}.
   */
  static double computeRecoverySeconds(
      List<QueryTiming> queries, long startMillis, long endMillis, double normalSeconds) {
    double maxSeconds = Math.max(MIN_NORMAL_SECONDS, NORMAL_FACTOR * normalSeconds);
    long windowCount = Math.max(1, (endMillis - startMillis) / WINDOW_MILLIS);
    for (long window = windowCount - 1; window >= 0; window--) {
      long index = window;
      List<QueryTiming> scheduled =
          queries.stream()
              .filter(
                  timing ->
                      Math.floorDiv(timing.startMillis() - startMillis, WINDOW_MILLIS) == index)
              .toList();
      double p99 = QueryTiming.summarizeClass(scheduled, QueryClass.DASHBOARD).p99();
      if (Double.isInfinite(p99) || p99 > maxSeconds) {
        return window == windowCount - 1
            ? Double.POSITIVE_INFINITY
            : (window + 1) * WINDOW_MILLIS / 1000.0;
      }
    }
    return 0;
  }

  /** Returns the scans a second that succeed within {@code event}, over the normal rate. */
  static double computeFinishedShare(
      List<QueryTiming> queries, Schedule.Event event, double scansPerSecond) {
    long finishedCount =
        queries.stream()
            .filter(
                timing -> timing.queryClass() != QueryClass.LOOKUP && timing.failure().isEmpty())
            .mapToLong(timing -> timing.startMillis() + timing.latencyMicros() / 1000)
            .filter(millis -> millis >= event.startMillis() && millis < event.endMillis())
            .count();
    return finishedCount * 1000.0 / (event.endMillis() - event.startMillis()) / scansPerSecond;
  }
}
