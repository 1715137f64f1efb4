package io.loglake.bench.peak;

import io.loglake.bench.common.Latencies;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.report.RunSummary;
import io.loglake.bench.report.TimeBreakdown;
import java.util.List;

/**
 * The figures of one event.
 *
 * @param worstMinuteScansPerSecond the least throughput in any 60 s of it
 * @param freshness that of the partition with the worst p99
 */
record EventReport(
    PeakEvent event,
    Phases.Phase phase,
    double worstMinuteScansPerSecond,
    Latencies freshness,
    TimeBreakdown time) {
  static EventReport create(
      List<LoadResult> parts, Phases.Timeline timeline, Schedule.Event event) {
    return new EventReport(
        PeakEvent.valueOf(event.name()),
        timeline.summarizeRange(event.startMillis(), event.endMillis()),
        timeline.findWorstMinuteRate(event.startMillis(), event.endMillis()),
        RunSummary.summarizeFreshness(parts, event.startMillis(), event.endMillis()),
        TimeBreakdown.create(parts.getFirst().traces(), event.startMillis(), event.endMillis()));
  }
}
