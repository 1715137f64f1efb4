package io.loglake.bench.report;

import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.load.LoadResult.TimedTrace;
import io.loglake.query.trace.QueryTrace;
import io.loglake.query.trace.QueryTrace.Kind;
import io.loglake.query.trace.TaskPhase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the time of the queries of one phase went.
 *
 * @param longTailShare of the typical funnel or report, whichever is worse; NaN without scans
 * @param scanShareByLastNode for the nodes that were most often last, their share of all scans
 */
public record TimeBreakdown(
    List<Column> columns, double longTailShare, Map<String, Double> scanShareByLastNode) {
  /**
   * The least CPU time for a row of a scan's range: 15% match, and a core reads 4 bytes of each at
   * 3.1 GB/s. See journal/design/where-the-time-goes.md.
   */
  private static final double LIMIT_NANOS_PER_ROW = 0.15 * 4 / 3.1;

  private static final int LISTED_NODE_COUNT = 5;
  private static final Map<Kind, String> NAME_BY_KIND =
      Map.of(Kind.FUNNEL, "Funnel", Kind.OTHER_SCAN, "Report", Kind.LOOKUP, "Lookup");

  /**
   * Means over the typical (45th to 55th percentile) or the slowest (1%) queries of a kind.
   *
   * @param shareByPhase of the time of the first 90% of the nodes
   * @param queryCountByCause why the last node was last
   */
  public record Column(
      String name,
      int queryCount,
      double latencyMillis,
      double arrivalMillis,
      double halfMillis,
      double ninetyPercentMillis,
      double lastMillis,
      double cpuMillis,
      double cpuLimitMillis,
      double taskCount,
      double retryCount,
      Map<TaskPhase, Double> shareByPhase,
      Map<TaskPhase, Long> queryCountByCause) {
    private static Column create(String name, List<QueryTrace> traces) {
      Map<TaskPhase, Double> shareByPhase = new EnumMap<>(TaskPhase.class);
      for (TaskPhase phase : TaskPhase.values()) {
        shareByPhase.put(
            phase, computeMean(traces, trace -> trace.nodes().phaseMicros().get(phase.ordinal())));
      }
      double totalMicros = shareByPhase.values().stream().mapToDouble(Double::doubleValue).sum();
      shareByPhase.replaceAll((_, micros) -> micros / totalMicros);
      return new Column(
          name,
          traces.size(),
          computeMean(traces, QueryTrace::latencyMicros) / 1e3,
          computeMean(traces, trace -> trace.nodes().arrivalMicros()) / 1e3,
          computeMean(traces, trace -> trace.nodes().halfMicros()) / 1e3,
          computeMean(traces, trace -> trace.nodes().ninetyPercentMicros()) / 1e3,
          computeMean(traces, trace -> trace.nodes().lastMicros()) / 1e3,
          computeMean(traces, QueryTrace::cpuMicros) / 1e3,
          computeMean(traces, QueryTrace::rangeRowCount) * LIMIT_NANOS_PER_ROW / 1e6,
          computeMean(traces, QueryTrace::taskCount),
          computeMean(traces, QueryTrace::retryCount),
          shareByPhase,
          traces.stream()
              .collect(
                  Collectors.groupingBy(
                      trace -> trace.nodes().lastCause(),
                      () -> new EnumMap<>(TaskPhase.class),
                      Collectors.counting())));
    }

    private double computeLongTailMillis() {
      return lastMillis - ninetyPercentMillis;
    }
  }

  /** Summarizes the queries that ended from {@code startMillis} until before {@code endMillis}. */
  public static TimeBreakdown create(List<TimedTrace> allTraces, long startMillis, long endMillis) {
    List<QueryTrace> traces =
        allTraces.stream()
            .filter(timed -> timed.endMillis() >= startMillis && timed.endMillis() < endMillis)
            .map(TimedTrace::trace)
            .sorted(Comparator.comparingLong(QueryTrace::latencyMicros))
            .toList();
    List<Column> columns = new ArrayList<>();
    List<Double> tailShares = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      List<QueryTrace> sorted = traces.stream().filter(trace -> trace.kind() == kind).toList();
      int count = sorted.size();
      if (count > 0) {
        String name = NAME_BY_KIND.get(kind);
        Column typical =
            Column.create(
                name + ", typical", sorted.subList(count * 45 / 100, count * 55 / 100 + 1));
        columns.add(typical);
        columns.add(Column.create(name + ", slowest", sorted.subList(count * 99 / 100, count)));
        if (kind != Kind.LOOKUP) {
          tailShares.add(typical.computeLongTailMillis() / typical.latencyMillis);
        }
      }
    }
    return new TimeBreakdown(
        columns,
        tailShares.stream().max(Comparator.naturalOrder()).orElse(Double.NaN),
        rankLastNodes(traces.stream().filter(trace -> trace.kind() != Kind.LOOKUP).toList()));
  }

  private static Map<String, Double> rankLastNodes(List<QueryTrace> scans) {
    Map<String, Double> shareByNode = new LinkedHashMap<>();
    scans.stream()
        .collect(Collectors.groupingBy(trace -> trace.nodes().lastNodeId(), Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(LISTED_NODE_COUNT)
        .forEach(node -> shareByNode.put(node.getKey(), (double) node.getValue() / scans.size()));
    return shareByNode;
  }

  private static double computeMean(List<QueryTrace> traces, ToLongFunction<QueryTrace> getValue) {
    return traces.stream().mapToLong(getValue).average().orElseThrow();
  }

  /** Returns Markdown under a heading that names {@code phaseName}, or nothing without traces. */
  public String formatTable(String phaseName) {
    if (columns.isEmpty()) {
      return "";
    }
    MarkdownTable table =
        new MarkdownTable(
            Stream.concat(Stream.of("Time in ms: " + phaseName), columns.stream().map(Column::name))
                .toArray(String[]::new));
    addRow(table, "Queries", Column::queryCount);
    addRow(table, "Time taken", Column::latencyMillis);
    addRow(table, "The median task arrives", Column::arrivalMillis);
    addRow(table, "Half of the nodes are done", Column::halfMillis);
    addRow(table, "90% are done", Column::ninetyPercentMillis);
    addRow(table, "The last is done", Column::lastMillis);
    addRow(table, "The long tail", Column::computeLongTailMillis);
    addRow(table, "Later stages and the merge", column -> column.latencyMillis - column.lastMillis);
    addRow(table, "CPU time of all tasks", Column::cpuMillis);
    addRow(table, "Its limit for the range", Column::cpuLimitMillis);
    addRow(table, "Tasks", Column::taskCount);
    addRow(table, "Repeated tasks", Column::retryCount);
    for (TaskPhase phase : TaskPhase.values()) {
      addRow(
          table,
          "Up to the 90%, in percent: " + phase.getDescription(),
          column -> 100 * column.shareByPhase.getOrDefault(phase, 0.0));
    }
    for (TaskPhase phase : TaskPhase.values()) {
      if (columns.stream().anyMatch(column -> column.queryCountByCause.containsKey(phase))) {
        addRow(
            table,
            "Queries whose last node was " + phase.getDescription(),
            column -> column.queryCountByCause.getOrDefault(phase, 0L));
      }
    }
    return table
        + "\n- Most often last: "
        + scanShareByLastNode.entrySet().stream()
            .map(
                node ->
                    String.format(Locale.ROOT, "%s %.0f%%", node.getKey(), 100 * node.getValue()))
            .collect(Collectors.joining(", "))
        + "\n\n";
  }

  private void addRow(MarkdownTable table, String label, Function<Column, Number> getValue) {
    table.addRow(
        Stream.concat(
                Stream.of(label), columns.stream().map(getValue).map(TimeBreakdown::formatNumber))
            .toArray());
  }

  private static String formatNumber(Number number) {
    boolean hasFraction = number instanceof Double && number.doubleValue() < 10;
    return String.format(Locale.ROOT, hasFraction ? "%.1f" : "%,.0f", number.doubleValue());
  }
}
