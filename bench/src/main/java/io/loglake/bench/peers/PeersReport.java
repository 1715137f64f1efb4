package io.loglake.bench.peers;

import io.loglake.bench.TextTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The costs of all systems. A peer's best sort order is the one that costs least on the mix of the
 * peak benchmark.
 */
record PeersReport(
    long rowCount, int coreCount, List<SystemResult> systems, List<String> differences) {
  /** Queries of each class per scan, with about 300 scans and 200 lookups a second. */
  private static final Map<Shape, Double> PEAK_MIX =
      Map.of(Shape.FUNNEL, 0.4, Shape.CAMPAIGN, 0.6, Shape.LOOKUP, 0.67);

  /**
   * Seconds per query. The cold ones are of the first queries of a new process. Values are NaN when
   * not measured or failed.
   */
  record Cost(
      double cpuSeconds,
      double wallSeconds,
      double coldCpuSeconds,
      double coldWallSeconds,
      String error) {}

  /** LogLake is the first system. */
  record SystemResult(String name, String sortOrder, Map<Shape, Cost> costs) {
    double computeMixCost() {
      return costs.entrySet().stream()
          .filter(entry -> entry.getKey().isReferenceClass())
          .mapToDouble(
              entry -> PEAK_MIX.getOrDefault(entry.getKey(), 0.0) * entry.getValue().cpuSeconds())
          .sum();
    }

    Cost getCost(Shape shape) {
      return Objects.requireNonNull(costs.get(shape));
    }
  }

  String formatTables() {
    List<SystemResult> best =
        List.copyOf(
            systems.stream()
                .collect(
                    Collectors.toMap(
                        SystemResult::name,
                        system -> system,
                        java.util.function.BinaryOperator.minBy(
                            Comparator.comparingDouble(SystemResult::computeMixCost)),
                        LinkedHashMap::new))
                .values());
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%,d rows, %d cores. Queries per core-second, warm (cold), and warm latency:\n\n",
                rowCount,
                coreCount));
    TextTable table =
        new TextTable(
            Stream.of(
                    Stream.of("Query"),
                    best.stream().map(system -> system.name() + " " + system.sortOrder()),
                    Stream.of("Over best peer", "Cold", "Target"))
                .flatMap(cells -> cells)
                .toArray(String[]::new));
    for (Shape shape : systems.getFirst().costs().keySet()) {
      List<Cost> costs = best.stream().map(system -> system.getCost(shape)).toList();
      List<String> cells = new ArrayList<>(List.of(shape.getLabel()));
      costs.forEach(
          cost ->
              cells.add(
                  "%s (%s), %s ms"
                      .formatted(
                          formatNumber(1 / cost.cpuSeconds()),
                          formatNumber(1 / cost.coldCpuSeconds()),
                          formatNumber(1000 * cost.wallSeconds()))));
      Collections.addAll(
          cells,
          formatRatio(costs, Cost::cpuSeconds),
          formatRatio(costs, Cost::coldCpuSeconds),
          switch (shape) {
            case FUNNEL -> "10x, goal 25x";
            case CAMPAIGN -> "5x, goal 15x";
            case LOOKUP -> "2x, goal 5x";
            default -> "0.5x";
          });
      table.addRow(cells.toArray());
    }
    text.append(table).append('\n');
    for (SystemResult system : systems) {
      text.append(
          "- %s %s: %s core-seconds a scan in the peak mix\n"
              .formatted(system.name(), system.sortOrder(), formatNumber(system.computeMixCost())));
      system
          .costs()
          .forEach(
              (shape, cost) ->
                  text.append(
                      cost.error().isEmpty()
                          ? ""
                          : "  - %s failed: %s\n".formatted(shape.getLabel(), cost.error())));
    }
    return text + "- Answers that differ from LogLake's: " + differences.size() + "\n";
  }

  private static String formatRatio(
      List<Cost> costs, java.util.function.ToDoubleFunction<Cost> getSeconds) {
    double ratio =
        costs.stream()
                .skip(1)
                .mapToDouble(getSeconds)
                .filter(Double::isFinite)
                .min()
                .orElse(Double.NaN)
            / getSeconds.applyAsDouble(costs.getFirst());
    return formatNumber(ratio) + (Double.isFinite(ratio) ? "x" : "");
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? new BigDecimal(value).round(new java.math.MathContext(3)).toPlainString()
        : "-";
  }
}
