package io.loglake.bench.report;

import static io.loglake.bench.common.Benchmarks.INTERVAL_MILLIS;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A run's figures per interval, warm-up included. Queries count in the interval in which they
 * started.
 */
public final class TimeSeries {

  /** {@code freshnessSeconds} is the maximum over all partitions. */
  public record Point(
      long seconds,
      @JsonAnyGetter Map<String, Latencies> scans,
      Latencies lookup,
      double freshnessSeconds,
      long uncommittedRecordCount,
      long liveFileCount) {}

  private TimeSeries() {}

  public static List<Point> createPoints(List<LoadResult> parts, List<QueryClass> scanClasses) {
    Schedule schedule = parts.getFirst().schedule();
    var queries =
        parts.stream()
            .flatMap(part -> part.queries().stream())
            .collect(
                Collectors.groupingBy(
                    timing -> (timing.startMillis() - schedule.startMillis()) / INTERVAL_MILLIS));
    var probes =
        parts.stream()
            .flatMap(part -> part.probes().stream())
            .collect(
                Collectors.groupingBy(
                    probe ->
                        (probe.acknowledgedMillis() - schedule.startMillis()) / INTERVAL_MILLIS));
    return LongStream.range(
            0, Math.ceilDiv(schedule.endMillis() - schedule.startMillis(), INTERVAL_MILLIS))
        .mapToObj(
            interval -> {
              long endMillis = schedule.startMillis() + (interval + 1) * INTERVAL_MILLIS;
              List<QueryTiming> started = queries.getOrDefault(interval, List.of());
              Map<String, Latencies> scans = new LinkedHashMap<>();
              scanClasses.forEach(
                  scanClass ->
                      scans.put(
                          scanClass.name().toLowerCase(Locale.ROOT),
                          QueryTiming.summarizeClass(started, scanClass)));
              return new Point(
                  (interval + 1) * INTERVAL_MILLIS / 1000,
                  scans,
                  QueryTiming.summarizeClass(started, QueryClass.LOOKUP),
                  probes.getOrDefault(interval, List.of()).stream()
                      .mapToDouble(LoadResult.FreshnessProbe::getSeconds)
                      .max()
                      .orElse(Double.NaN),
                  computeMeanLag(parts, endMillis - INTERVAL_MILLIS, endMillis),
                  parts.getFirst().tableStates().stream()
                      .filter(state -> state.timeMillis() <= endMillis + 1000)
                      .reduce((_, last) -> last)
                      .map(LoadResult.TableState::liveFileCount)
                      .orElse(0L));
            })
        .toList();
  }

  /** Returns the mean number of acknowledged records that were not yet queryable. */
  public static long computeMeanLag(List<LoadResult> parts, long startMillis, long endMillis) {
    return (long)
        parts.stream()
            .mapToDouble(
                part ->
                    part.ingestStates().stream()
                        .filter(
                            state ->
                                state.timeMillis() >= startMillis && state.timeMillis() < endMillis)
                        .mapToLong(state -> state.acknowledgedCount() - state.committedCount())
                        .average()
                        .orElse(0))
            .sum();
  }

  public static void writePlots(List<Point> points, Path directory) throws IOException {
    LinePlot<Point> scans = new LinePlot<>("Scan latency (s)", points, Point::seconds);
    Set<String> names = points.getFirst().scans().keySet();
    names.forEach(
        name ->
            scans.addSeries(
                name + " p99", point -> Objects.requireNonNull(point.scans().get(name)).p99()));
    names.forEach(
        name ->
            scans.addSeries(
                name + " p50", point -> Objects.requireNonNull(point.scans().get(name)).p50()));
    Files.writeString(directory.resolve("scan-latency.svg"), scans.renderSvg());
    Files.writeString(
        directory.resolve("lookup-latency.svg"),
        new LinePlot<>("Lookup latency (ms)", points, Point::seconds)
            .addSeries("p99", point -> 1000 * point.lookup().p99())
            .addSeries("p50", point -> 1000 * point.lookup().p50())
            .renderSvg());
    Files.writeString(
        directory.resolve("freshness.svg"),
        new LinePlot<>("Acknowledgement to queryable (s)", points, Point::seconds)
            .addSeries("maximum", Point::freshnessSeconds)
            .renderSvg());
    Files.writeString(
        directory.resolve("files.svg"),
        new LinePlot<>("Data files", points, Point::seconds)
            .addSeries("live", Point::liveFileCount)
            .renderSvg());
  }
}
