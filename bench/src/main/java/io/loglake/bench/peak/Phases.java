package io.loglake.bench.peak;

import io.loglake.bench.common.Latencies;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.LoadResult.TableState;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The figures of the parts of a run that the workload compares with each other.
 *
 * @param normal the measured time before varied or heavy clients start or a node goes down
 * @param withVaried the measured time with varied or heavy clients, before any outage
 * @param outage from the loss of the first node until a minute after the return of the last
 * @param worstMinuteScansPerSecond the least throughput in any 60 s of the outage
 * @param firstScansSeconds from the start of the load until a funnel and a campaign have finished
 * @param settledSeconds from the start of the load until the scans that start within 30 s have a
 *     p99 of at most 1.5 times that of the second half of the normal phase
 * @param minutes all minutes of the load, warm-up included
 */
record Phases(
    Phase normal,
    Phase withVaried,
    Phase outage,
    double worstMinuteScansPerSecond,
    double firstScansSeconds,
    double settledSeconds,
    List<Phase> minutes) {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long SETTLING_WINDOW_MILLIS = 30_000;
  private static final long WINDOW_STEP_MILLIS = 5000;
  private static final double SETTLED_RATIO = 1.5;

  /** A node may have been down for this long before the last observation that counts it as up. */
  private static final long DETECTION_MILLIS = 10_000;

  /**
   * The latencies of the queries that start in a time range, and the rate of the scans that end in
   * it.
   */
  record Phase(
      long startSeconds,
      long endSeconds,
      Latencies funnel,
      Latencies campaign,
      Latencies lookup,
      Latencies variedScans,
      double scansPerSecond) {
    double computeScanP99() {
      return Math.max(funnel.p99(), campaign.p99());
    }
  }

  record Timeline(List<QueryTiming> queries, long originMillis) {
    Phase summarizeRange(long startMillis, long endMillis) {
      Map<QueryClass, List<QueryTiming>> started =
          queries.stream()
              .filter(
                  timing -> timing.startMillis() >= startMillis && timing.startMillis() < endMillis)
              .collect(Collectors.groupingBy(QueryTiming::queryClass));
      Function<QueryClass, Latencies> summarize =
          queryClass -> QueryTiming.summarizeLatencies(started.getOrDefault(queryClass, List.of()));
      long finishedCount =
          queries.stream()
              .filter(
                  timing ->
                      timing.queryClass().isReferenceScan()
                          && timing.failure().isEmpty()
                          && timing.getEndMillis() >= startMillis
                          && timing.getEndMillis() < endMillis)
              .count();
      return new Phase(
          (startMillis - originMillis) / 1000,
          (endMillis - originMillis) / 1000,
          summarize.apply(QueryClass.FUNNEL),
          summarize.apply(QueryClass.CAMPAIGN),
          summarize.apply(QueryClass.LOOKUP),
          summarize.apply(QueryClass.VARIED_SCAN),
          endMillis > startMillis
              ? 1000.0 * finishedCount / (endMillis - startMillis)
              : Double.NaN);
    }

    /** Returns the sliding windows of a range, or the range itself if it is shorter than one. */
    Stream<Phase> streamWindows(long startMillis, long endMillis, long windowMillis) {
      return LongStream.iterate(
              startMillis,
              millis -> millis == startMillis || millis + windowMillis <= endMillis,
              millis -> millis + WINDOW_STEP_MILLIS)
          .mapToObj(millis -> summarizeRange(millis, Math.min(endMillis, millis + windowMillis)));
    }

    double findWorstMinuteRate(long startMillis, long endMillis) {
      return streamWindows(startMillis, endMillis, MINUTE_MILLIS)
          .mapToDouble(Phase::scansPerSecond)
          .min()
          .orElseThrow();
    }

    double findFirstEndSeconds(QueryClass queryClass) {
      return queries.stream()
          .filter(timing -> timing.queryClass() == queryClass && timing.failure().isEmpty())
          .mapToDouble(timing -> (timing.getEndMillis() - originMillis) / 1000.0)
          .min()
          .orElse(Double.POSITIVE_INFINITY);
    }
  }

  static Phases create(Schedule schedule, List<QueryTiming> queries, List<TableState> states) {
    Timeline timeline = new Timeline(queries, schedule.startMillis());
    long endMillis = schedule.getNormalEndMillis();
    long outageStartMillis = endMillis;
    long outageEndMillis = endMillis;
    for (int index = 1; index < states.size(); index++) {
      if (states.get(index).liveNodeCount() < states.getFirst().liveNodeCount()
          && states.get(index).timeMillis() < endMillis) {
        outageStartMillis =
            Math.clamp(
                states.get(index - 1).timeMillis() - DETECTION_MILLIS,
                schedule.measureStartMillis(),
                outageStartMillis);
        outageEndMillis = Math.min(endMillis, states.get(index).timeMillis() + MINUTE_MILLIS);
      }
    }
    long normalEndMillis =
        Math.clamp(schedule.variedStartMillis(), schedule.measureStartMillis(), outageStartMillis);
    double settledP99 =
        SETTLED_RATIO
            * timeline
                .summarizeRange(
                    (schedule.measureStartMillis() + normalEndMillis) / 2, normalEndMillis)
                .computeScanP99();
    return new Phases(
        timeline.summarizeRange(schedule.measureStartMillis(), normalEndMillis),
        timeline.summarizeRange(normalEndMillis, outageStartMillis),
        timeline.summarizeRange(outageStartMillis, outageEndMillis),
        timeline.findWorstMinuteRate(outageStartMillis, outageEndMillis),
        Math.max(
            timeline.findFirstEndSeconds(QueryClass.FUNNEL),
            timeline.findFirstEndSeconds(QueryClass.CAMPAIGN)),
        timeline
            .streamWindows(schedule.startMillis(), normalEndMillis, SETTLING_WINDOW_MILLIS)
            .filter(window -> window.computeScanP99() <= settledP99)
            .mapToDouble(Phase::startSeconds)
            .findFirst()
            .orElse(Double.isNaN(settledP99) ? Double.NaN : Double.POSITIVE_INFINITY),
        LongStream.iterate(
                schedule.startMillis(),
                millis -> millis < schedule.endMillis(),
                millis -> millis + MINUTE_MILLIS)
            .mapToObj(
                millis ->
                    timeline.summarizeRange(
                        millis, Math.min(schedule.endMillis(), millis + MINUTE_MILLIS)))
            .toList());
  }

  MarkdownTable formatTable(List<EventReport> events) {
    MarkdownTable table =
        new MarkdownTable(
            "Phase",
            "Seconds",
            "Scans/s",
            "Funnel p50 / p99",
            "Campaign p50 / p99",
            "Lookup p50 / p99",
            "Varied p50 / p99");
    addRow(table, "normal", normal);
    addRow(table, "with varied or heavy clients", withVaried);
    addRow(table, "outage", outage);
    events.forEach(event -> addRow(table, event.event().toString(), event.phase()));
    minutes.forEach(minute -> addRow(table, "minute " + (minute.startSeconds() / 60 + 1), minute));
    return table;
  }

  private static void addRow(MarkdownTable table, String name, Phase phase) {
    Function<Latencies, String> format =
        latencies ->
            Latencies.formatSeconds(latencies.p50())
                + " / "
                + Latencies.formatSeconds(latencies.p99());
    if (phase.endSeconds() > phase.startSeconds()) {
      table.addRow(
          name,
          phase.startSeconds() + " to " + phase.endSeconds(),
          String.format(Locale.ROOT, "%.1f", phase.scansPerSecond()),
          format.apply(phase.funnel()),
          format.apply(phase.campaign()),
          format.apply(phase.lookup()),
          format.apply(phase.variedScans()));
    }
  }
}
