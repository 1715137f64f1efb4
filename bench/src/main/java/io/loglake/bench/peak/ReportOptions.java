package io.loglake.bench.peak;

import io.loglake.bench.TextTable;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of the report, and its printed form: each measure beside its floor and goal. */
final class ReportOptions {
  @Option(names = "--json", description = "Print the report as JSON.")
  boolean isJson;

  @Option(
      names = "--no-skew-report",
      paramLabel = "F",
      description = "report.json of the same run with --no-skew, for the skew ratio.")
  @Nullable Path noSkewReportFile;

  @Option(
      names = "--uncapped-report",
      paramLabel = "F",
      description = "report.json of the same run without a cache cap, for the cache ratio.")
  @Nullable Path uncappedReportFile;

  /**
   * Prints the report, writes it with its plots to {@code directory}, and fails if an answer was
   * wrong.
   */
  void publishReport(PeakReport report, @Nullable Path directory) throws IOException {
    String json = PeakCommand.formatJson(report);
    String text = formatTable(report) + formatDetails(report);
    if (directory != null) {
      Files.writeString(Files.createDirectories(directory).resolve("report.json"), json + "\n");
      Files.writeString(directory.resolve("report.md"), text);
      TimeSeries.writePlots(report.series(), directory);
    }
    System.out.println(isJson ? json : text);
    if (!report.wrongAnswers().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%d sampled answers differ from the oracle; the first: %s"
              .formatted(report.wrongAnswers().size(), report.wrongAnswers().getFirst()));
    }
  }

  private String formatTable(PeakReport report) throws IOException {
    boolean hadNodesDown = report.minLiveNodeCount() < report.nodeCount();
    TextTable table = new TextTable("Measure", "Result", "Floor", "Goal", "Meets");
    for (var scan :
        List.of(Map.entry("Funnel", report.funnel()), Map.entry("Campaign", report.campaign()))) {
      Latencies latencies = scan.getValue();
      table.addRow(
          scan.getKey() + " p50 / p99 / max",
          latencies,
          "4 s / 8 s / 30 s",
          "1 s / 4 s / 8 s",
          formatVerdict(
              latencies.p50() <= 4 && latencies.p99() <= 8 && latencies.max() <= 30,
              latencies.p50() <= 1 && latencies.p99() <= 4 && latencies.max() <= 8));
    }
    addRow(table, "Lookup p99", report.lookup().p99(), 0.2, 0.05, Latencies::formatSeconds);
    addRow(
        table,
        "Kafka acknowledgement to queryable, worst partition, p99",
        hadNodesDown ? Double.NaN : report.freshness().p99(),
        30,
        15,
        Latencies::formatSeconds);
    addRow(
        table,
        "The same with nodes down",
        hadNodesDown ? report.freshness().p99() : Double.NaN,
        60,
        30,
        Latencies::formatSeconds);
    addRow(
        table,
        "Files created a day",
        report.filesPerDay(),
        1e6,
        3e5,
        count -> String.format(Locale.ROOT, "%,.0f", count));
    Function<Double, String> formatRatio = ratio -> String.format(Locale.ROOT, "%.2fx", ratio);
    addRow(
        table,
        "Scan p99 with skew over without",
        computeRatio(report, noSkewReportFile),
        1.5,
        1.2,
        formatRatio);
    addRow(
        table,
        "Scan p99 with caches capped over uncapped",
        computeRatio(report, uncappedReportFile),
        2,
        1.5,
        formatRatio);
    addRow(
        table,
        "1,000 one-core nodes, same load: scan p99",
        report.nodeCount() >= 900 ? report.scanP99Seconds() : Double.NaN,
        16,
        4,
        Latencies::formatSeconds);
    return "Scan p99, the worse of funnel and campaign: "
        + Latencies.formatSeconds(report.scanP99Seconds())
        + "\n\n"
        + table
        + "\n";
  }

  private static void addRow(
      TextTable table,
      String measure,
      double value,
      double floor,
      double goal,
      Function<Double, String> format) {
    table.addRow(
        measure,
        Double.isNaN(value) ? "not in this run" : format.apply(value),
        format.apply(floor),
        format.apply(goal),
        Double.isNaN(value) ? "" : formatVerdict(value <= floor, value <= goal));
  }

  private static String formatVerdict(boolean meetsFloor, boolean meetsGoal) {
    return meetsGoal ? "goal" : meetsFloor ? "floor" : "neither";
  }

  private static double computeRatio(PeakReport report, @Nullable Path otherReportFile)
      throws IOException {
    return otherReportFile == null
        ? Double.NaN
        : report.scanP99Seconds()
            / PeakReport.MAPPER
                .readValue(otherReportFile.toFile(), PeakReport.class)
                .scanP99Seconds();
  }

  private static String formatDetails(PeakReport report) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                """
        - Run: scale %s, %,d starting rows of %.1f bytes, %d nodes, %.0f s measured, %d scan clients, %d connections
        - Throughput: %.1f scans/s, %.1f lookups/s, %.3f core-seconds of query nodes a scan
        - Ranges over half the starting rows, p50 / p99 / max: %s
        - Lookups: %s
        - Freshness of the worst partition: %s
        - Ingest: %,.0f records/s of %,.0f scheduled; mean lag %,d records in the first quarter, %,d in the last
        - Busy cores: %s
        - Answers: %d of %d samples equal the oracle, %d differ
        """,
                java.math.BigDecimal.valueOf(report.dataset().getScale())
                    .stripTrailingZeros()
                    .toPlainString(),
                report.startRowCount(),
                report.bytesPerRow(),
                report.nodeCount(),
                report.measuredSeconds(),
                report.scanClientCount(),
                report.connectionCount(),
                report.scansPerSecond(),
                report.lookupsPerSecond(),
                report.coreSecondsPerScan(),
                report.longScans(),
                report.lookup(),
                report.freshness(),
                report.recordsPerSecond(),
                report.scheduledRecordsPerSecond(),
                report.startLagRecordCount(),
                report.endLagRecordCount(),
                report.coresByRole().entrySet().stream()
                    .map(
                        entry ->
                            String.format(Locale.ROOT, "%s %.1f", entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining(", ")),
                report.verifiedCount(),
                report.sampleCount(),
                report.wrongAnswers().size()));
    report
        .errors()
        .forEach(
            (kind, error) ->
                text.append(
                    "- Error %s, %d times: %s\n"
                        .formatted(kind, error.count(), error.firstMessage())));
    if (!report.failuresByCoordinator().isEmpty()) {
      text.append("- Failed queries by coordinator: ")
          .append(report.failuresByCoordinator())
          .append("; scans of the others: ")
          .append(report.unaffectedScans())
          .append('\n');
    }
    return text.toString();
  }
}
