package io.loglake.bench.report;

import io.loglake.bench.common.Latencies;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadResult.ErrorCount;
import io.loglake.bench.load.LoadResult.FreshnessProbe;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.LoadResult.TableState;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.oracle.PartialAnswer;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.query.Answers;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The figures of a run that all reports have, without its events. Times are seconds.
 *
 * @param freshness that of the partition with the worst p99
 * @param unaffectedScans the scans of the coordinators that failed no query
 * @param coresByRole the mean number of busy cores
 */
public record RunSummary(
    Dataset dataset,
    int nodeCount,
    int minLiveNodeCount,
    double measuredSeconds,
    int scanClientCount,
    int connectionCount,
    long startRowCount,
    double bytesPerRow,
    Latencies lookup,
    long retriedQueryCount,
    Latencies freshness,
    double scansPerSecond,
    double lookupsPerSecond,
    double coreSecondsPerScan,
    Map<String, Double> coresByRole,
    double recordsPerSecond,
    double scheduledRecordsPerSecond,
    long startLagRecordCount,
    long endLagRecordCount,
    double filesPerDay,
    int sampleCount,
    long variedSampleCount,
    int verifiedCount,
    List<String> wrongAnswers,
    Map<String, ErrorCount> errors,
    Map<String, Long> failuresByCoordinator,
    Latencies unaffectedScans,
    Map<String, Map<String, Double>> counterDeltas,
    List<TimeSeries.Point> series) {

  private static final String CPU_COUNTER = "process_cpu_time_ns_total";

  /**
   * {@code oracleParts} holds each oracle part's contributions, or nothing if the oracle has not
   * run.
   */
  public static RunSummary create(
      List<LoadResult> parts, List<List<PartialAnswer>> oracleParts, List<QueryClass> scanClasses) {
    LoadResult first = parts.getFirst();
    Schedule schedule = first.schedule().withOpenLoop(0, List.of());
    double seconds = schedule.getMeasuredSeconds();
    List<QueryTiming> queries = listMeasuredQueries(parts);

    Map<QueryClass, Long> finishedCounts =
        queries.stream()
            .filter(
                timing -> timing.failure().isEmpty() && schedule.isMeasured(timing.getEndMillis()))
            .collect(Collectors.groupingBy(QueryTiming::queryClass, Collectors.counting()));
    double scansPerSecond =
        scanClasses.stream()
                .mapToLong(scanClass -> finishedCounts.getOrDefault(scanClass, 0L))
                .sum()
            / seconds;
    Map<String, Double> coresByRole = new TreeMap<>();
    first
        .counterDeltas()
        .forEach(
            (role, deltas) ->
                coresByRole.put(role, deltas.getOrDefault(CPU_COUNTER, 0.0) / 1e9 / seconds));
    double queryCores =
        coresByRole.entrySet().stream()
            .filter(entry -> entry.getKey().contains("query"))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    Map<String, ErrorCount> errors = new TreeMap<>();
    parts.forEach(
        part ->
            part.errors()
                .forEach((kind, count) -> errors.merge(kind, count, ErrorCount::addCount)));
    List<Sample> samples = LoadResult.listSamples(parts);
    List<String> wrongAnswers =
        oracleParts.isEmpty() ? List.of() : findWrongAnswers(first.dataset(), samples, oracleParts);
    TableState startState = first.tableStates().getFirst();
    Map<String, Long> failuresByCoordinator =
        queries.stream()
            .filter(timing -> !timing.failure().isEmpty())
            .collect(
                Collectors.groupingBy(
                    QueryTiming::coordinator, TreeMap::new, Collectors.counting()));
    long quarterMillis = (long) (seconds * 250);
    return new RunSummary(
        first.dataset(),
        startState.liveNodeCount(),
        first.tableStates().stream().mapToInt(TableState::liveNodeCount).min().orElseThrow(),
        seconds,
        parts.stream().mapToInt(LoadResult::scanClientCount).sum(),
        parts.stream().mapToInt(LoadResult::connectionCount).sum(),
        startState.rowCount(),
        (double) startState.sizeBytes() / startState.rowCount(),
        QueryTiming.summarizeClass(queries, QueryClass.LOOKUP),
        queries.stream().filter(timing -> timing.retryCount() > 0).count(),
        summarizeFreshness(parts, schedule.measureStartMillis(), schedule.endMillis()),
        scansPerSecond,
        finishedCounts.getOrDefault(QueryClass.LOOKUP, 0L) / seconds,
        queryCores / scansPerSecond,
        coresByRole,
        parts.stream()
            .mapToDouble(
                part ->
                    computeRate(
                        part.ingestStates(),
                        schedule,
                        LoadResult.IngestState::timeMillis,
                        LoadResult.IngestState::acknowledgedCount))
            .sum(),
        first.dataset().getLiveRecordsPerSecond() * schedule.ingestFactor(),
        TimeSeries.computeMeanLag(
            parts, schedule.measureStartMillis(), schedule.measureStartMillis() + quarterMillis),
        TimeSeries.computeMeanLag(
            parts, schedule.endMillis() - quarterMillis, schedule.endMillis()),
        computeRate(
                first.tableStates(), schedule, TableState::timeMillis, TableState::createdFileCount)
            * Duration.ofDays(1).toSeconds(),
        samples.size(),
        samples.stream().filter(sample -> sample.query() instanceof WorkloadQuery.Varied).count(),
        oracleParts.isEmpty() ? 0 : samples.size() - wrongAnswers.size(),
        wrongAnswers,
        errors,
        failuresByCoordinator,
        QueryTiming.summarizeLatencies(
            queries.stream()
                .filter(
                    timing ->
                        scanClasses.contains(timing.queryClass())
                            && !failuresByCoordinator.containsKey(timing.coordinator()))
                .toList()),
        first.counterDeltas(),
        TimeSeries.createPoints(parts, scanClasses));
  }

  /**
   * Returns the queries of the measured time before the events: in an open loop those that were
   * scheduled in it, else those that overlap it.
   */
  public static List<QueryTiming> listMeasuredQueries(List<LoadResult> parts) {
    Schedule schedule = parts.getFirst().schedule();
    return parts.stream()
        .flatMap(part -> part.queries().stream())
        .filter(
            timing ->
                (schedule.scansPerSecond() > 0 ? timing.startMillis() : timing.getEndMillis())
                        >= schedule.measureStartMillis()
                    && timing.startMillis() < schedule.getNormalEndMillis())
        .toList();
  }

  private static List<String> findWrongAnswers(
      Dataset dataset, List<Sample> samples, List<List<PartialAnswer>> oracleParts) {
    return IntStream.range(0, samples.size())
        .boxed()
        .flatMap(
            index -> {
              Sample sample = samples.get(index);
              return Answers.findDifference(
                  Oracle.combineAnswers(
                      sample.query(),
                      oracleParts.stream().map(answers -> answers.get(index)).toList()),
                  sample.rows())
                  .map(
                      difference ->
                          "snapshot %d, %s, in: %s"
                              .formatted(
                                  sample.snapshotId(),
                                  difference,
                                  sample.query().toSql(dataset.table(), "")))
                  .stream();
            })
        .toList();
  }

  /** Returns that of the worst partition, for the records that were acknowledged in a range. */
  public static Latencies summarizeFreshness(
      List<LoadResult> parts, long startMillis, long endMillis) {
    return parts.stream()
        .flatMap(part -> part.probes().stream())
        .filter(
            probe ->
                probe.acknowledgedMillis() >= startMillis && probe.acknowledgedMillis() < endMillis)
        .collect(Collectors.groupingBy(FreshnessProbe::partition))
        .values()
        .stream()
        .map(probes -> Latencies.summarize(probes.stream().mapToDouble(FreshnessProbe::getSeconds)))
        .max(Comparator.comparingDouble(Latencies::p99))
        .orElse(QueryTiming.summarizeLatencies(List.of()));
  }

  /**
   * Returns the increase per second of a counter between its first and last observation in the
   * measured time.
   */
  private static <T> double computeRate(
      List<T> states, Schedule schedule, ToLongFunction<T> getMillis, ToLongFunction<T> getCount) {
    List<T> measured =
        states.stream()
            .filter(
                state ->
                    getMillis.applyAsLong(state) >= schedule.measureStartMillis()
                        && getMillis.applyAsLong(state) <= schedule.endMillis() + 200)
            .toList();
    return measured.size() < 2
        ? Double.NaN
        : 1000.0
            * (getCount.applyAsLong(measured.getLast()) - getCount.applyAsLong(measured.getFirst()))
            / (getMillis.applyAsLong(measured.getLast())
                - getMillis.applyAsLong(measured.getFirst()));
  }
}
