package io.loglake.bench.querynode;

import com.google.common.math.LinearTransformation;
import com.google.common.math.PairedStatsAccumulator;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.bench.query.WorkloadQuery.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The CPU time of the tasks of finished scans, by class and by the length of their ranges. */
final class ScanCosts {
  /** Ranges are log-uniform, so each of these intervals of their length has equally many. */
  private static final int INTERVAL_COUNT = 8;

  private final Queue<Scan> scans = new ConcurrentLinkedQueue<>();

  private record Scan(
      QueryClass queryClass,
      String shape,
      int interval,
      long rowCount,
      long cpuNanos,
      long latencyNanos) {}

  /** Thread-safe. */
  void addScan(WorkloadQuery query, long nowMillis, long cpuNanos, long latencyNanos) {
    Range range = query.range();
    double ratio =
        (double) NodeTable.HISTORY_MILLIS
            / (Math.min(nowMillis, range.endMillis()) - range.startMillis());
    int interval =
        (int) (INTERVAL_COUNT * (1 - Math.log(ratio) / Math.log(QueryGenerator.RANGE_RATIO)));
    scans.add(
        new Scan(
            query.getQueryClass(),
            describeShape(query),
            Math.clamp(interval, 0, INTERVAL_COUNT - 1),
            range.rowCount(),
            cpuNanos,
            latencyNanos));
  }

  /** Returns the filter column and the group of a report, or what a funnel has beside its key. */
  private static String describeShape(WorkloadQuery query) {
    String shape =
        switch (query) {
          case WorkloadQuery.Campaign report when report.topMeasure() != null -> "top list";
          case WorkloadQuery.Campaign report ->
              report.condition().attribute() + " by " + report.group();
          case WorkloadQuery.Funnel funnel when funnel.condition() != null ->
              "funnel of one " + funnel.condition().attribute();
          case WorkloadQuery.Funnel funnel when funnel.group() != null -> "funnel by group";
          case WorkloadQuery.Funnel funnel ->
              funnel.range().endMillis() == Range.OPEN ? "funnel until now" : "funnel, closed";
          default -> "";
        };
    return shape.toLowerCase(Locale.ROOT);
  }

  int countScans() {
    return scans.size();
  }

  MarkdownTable createTable() {
    List<String> headings = new ArrayList<>(List.of("Task CPU (ms) by range"));
    for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
      double ratio = Math.pow(QueryGenerator.RANGE_RATIO, 1 - (double) interval / INTERVAL_COUNT);
      headings.add(Math.round(NodeTable.HISTORY_MILLIS / 1000.0 / ratio) + " s");
    }
    Collections.addAll(headings, "Mean", "Shortest / mean", "Intercept", "ns a row", "Latency");
    MarkdownTable table = new MarkdownTable(headings.toArray(String[]::new));
    for (QueryClass queryClass : List.of(QueryClass.FUNNEL, QueryClass.CAMPAIGN)) {
      addRow(
          table, queryClass.name().toLowerCase(Locale.ROOT), scan -> scan.queryClass == queryClass);
      scans.stream()
          .filter(scan -> scan.queryClass == queryClass)
          .map(Scan::shape)
          .distinct()
          .sorted()
          .forEach(shape -> addRow(table, "- " + shape, scan -> scan.shape.equals(shape)));
    }
    addRow(table, "all", _ -> true);
    return table;
  }

  private void addRow(MarkdownTable table, String name, Predicate<Scan> isSelected) {
    List<Scan> selected = scans.stream().filter(isSelected).toList();
    double[] millisByInterval =
        IntStream.range(0, INTERVAL_COUNT)
            .mapToDouble(
                interval ->
                    computeMeanMillis(
                        selected.stream().filter(scan -> scan.interval == interval),
                        Scan::cpuNanos))
            .toArray();
    double meanMillis = Arrays.stream(millisByInterval).average().orElseThrow();
    PairedStatsAccumulator points = new PairedStatsAccumulator();
    selected.forEach(scan -> points.add((double) scan.rowCount, (double) scan.cpuNanos));
    LinearTransformation line =
        selected.size() < 2 ? LinearTransformation.forNaN() : points.leastSquaresFit();
    table.addRow(
        Stream.concat(
                Stream.of(name),
                DoubleStream.concat(
                        Arrays.stream(millisByInterval),
                        DoubleStream.of(
                            meanMillis,
                            millisByInterval[0] / meanMillis,
                            line.transform(0) / 1e6,
                            line.slope(),
                            computeMeanMillis(selected.stream(), Scan::latencyNanos)))
                    .mapToObj(value -> String.format(Locale.ROOT, "%.2f", value)))
            .toArray());
  }

  private static double computeMeanMillis(Stream<Scan> scans, ToLongFunction<Scan> getNanos) {
    return scans.mapToLong(getNanos).average().orElse(Double.NaN) / 1e6;
  }
}
