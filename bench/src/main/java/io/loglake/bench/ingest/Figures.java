package io.loglake.bench.ingest;

import io.loglake.bench.common.MarkdownTable;
import io.loglake.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The named results of a benchmark, in order. A figure has one value per round. */
final class Figures {
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();

  void addValue(String name, double value) {
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  double getMedian(String name) {
    return com.google.common.math.Quantiles.median()
        .compute(valuesByName.getOrDefault(name, List.of(Double.NaN)));
  }

  /** Adds the network bytes that the nodes counted for {@code recordCount} records. */
  void addNetworkBytes(IngestCluster.Sample sample, double recordCount) {
    addValue(
        "Network bytes a record: Kafka to writers",
        sample.sumValues("writer", "loglake_ingest_fetched_bytes") / recordCount);
    addValue(
        "Network bytes a record: writers to blob and catalog nodes",
        sample.sumValues("writer", "loglake_rpc_sent_bytes") / recordCount);
    addValue(
        "Network bytes a record: blob nodes to writers and replicas",
        sample.sumValues("blob", "loglake_rpc_sent_bytes") / recordCount);
  }

  String formatJson() {
    return new String(Json.encode(valuesByName), StandardCharsets.UTF_8);
  }

  String formatTable() {
    MarkdownTable table = new MarkdownTable("Figure", "Median", "Rounds");
    valuesByName.forEach(
        (name, values) ->
            table.addRow(
                name,
                formatValue(getMedian(name)),
                values.size() == 1
                    ? ""
                    : values.stream().map(Figures::formatValue).collect(Collectors.joining("; "))));
    return table.toString();
  }

  private static String formatValue(double value) {
    return String.format(
        Locale.ROOT,
        Math.abs(value) >= 1000 || value == Math.rint(value) ? "%,.0f" : "%.2f",
        value);
  }
}
