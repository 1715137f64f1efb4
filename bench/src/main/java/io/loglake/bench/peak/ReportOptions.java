package io.loglake.bench.peak;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.report.TargetTable;
import io.loglake.bench.report.TargetTable.Target;
import io.loglake.bench.report.TimeSeries;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
      names = "--capped-caches",
      description = "The run's memory and disk caches were capped at 25%% of the bytes read.")
  boolean hadCappedCaches;

  @Option(
      names = "--cold-start",
      description = "The load started on new query processes with empty caches.")
  boolean hadColdStart;

  /**
   * Prints the report, writes it with its plots to {@code directory}, and fails if an answer was
   * wrong.
   */
  void publishReport(PeakReport report, @Nullable Path directory) throws IOException {
    String json = Benchmarks.formatJson(report);
    String text =
        formatTable(report)
            + report.phases().formatTable()
            + "\n"
            + formatVariedShapes(report)
            + formatDetails(report);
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
    TargetTable table = new TargetTable();
    addSteadyRows(table, report);
    addScenarioRows(table, report);
    return "Scan p99, the worse of funnel and campaign: %s\n\n%s\n"
        .formatted(Latencies.formatSeconds(report.scanP99Seconds()), table);
  }

  private static void addSteadyRows(TargetTable table, PeakReport report) {
    boolean hadNodesDown = report.minLiveNodeCount() < report.nodeCount();
    for (var scan :
        List.of(Map.entry("Funnel", report.funnel()), Map.entry("Campaign", report.campaign()))) {
      Latencies latencies = scan.getValue();
      table.addRow(
          scan.getKey() + " p50 / p99 / max",
          true,
          Target.ofSeconds(latencies.p50(), 2, 1),
          Target.ofSeconds(latencies.p99(), 4, 2.5),
          Target.ofSeconds(latencies.max(), 15, 8));
    }
    table.addRow("Scans a second", true, Target.ofCount(report.scansPerSecond(), 150, 300));
    table.addRow("Lookup p99", true, Target.ofSeconds(report.lookup().p99(), 0.1, 0.05));
    table.addRow(
        "Kafka acknowledgement to queryable, worst partition, p99",
        !hadNodesDown,
        Target.ofSeconds(report.freshness().p99(), 20, 10));
    table.addRow(
        "The same with nodes down, p99 / max",
        hadNodesDown,
        Target.ofSeconds(report.freshness().p99(), 60, 30),
        Target.ofSeconds(report.freshness().max(), 300, 300));
    table.addRow(
        "Files created a day", true, Target.ofCount(report.filesPerDay(), 300_000, 100_000));
  }

  private void addScenarioRows(TargetTable table, PeakReport report) throws IOException {
    Phases phases = report.phases();
    Phases.Phase normal = phases.normal();
    Phases.Phase varied = phases.withVaried();
    double noSkewP99 =
        noSkewReportFile == null
            ? Double.NaN
            : Json.MAPPER
                .readTree(noSkewReportFile.toFile())
                .required("scan_p99_seconds")
                .asDouble();
    table.addRow(
        "Scan p99 with skew over without",
        true,
        Target.ofRatio(report.scanP99Seconds() / noSkewP99, 1.5, 1.2));
    table.addRow(
        "Funnel / campaign / lookup p99 with varied clients over without",
        true,
        Target.ofRatio(varied.funnel().p99() / normal.funnel().p99(), 1.5, 1.25),
        Target.ofRatio(varied.campaign().p99() / normal.campaign().p99(), 1.5, 1.25),
        Target.ofRatio(varied.lookup().p99() / normal.lookup().p99(), 1.5, 1.25));
    table.addRow(
        "Varied scans p50 / p99",
        true,
        Target.ofSeconds(report.variedScans().p50(), 8, 4),
        Target.ofSeconds(report.variedScans().p99(), 60, 20));
    table.addRow(
        "Outage over normal: scan p99 / scans of the worst minute",
        true,
        Target.ofRatio(phases.outage().computeScanP99() / normal.computeScanP99(), 2.5, 1.7),
        Target.ofRatio(phases.worstMinuteScansPerSecond() / normal.scansPerSecond(), 0.5, 0.62));
    table.addRow(
        "Cold start: first scans / p99 within 1.5x of normal",
        hadColdStart,
        Target.ofSeconds(phases.firstScansSeconds(), 30, 15),
        Target.ofSeconds(phases.settledSeconds(), 90, 45));
    table.addRow(
        "Caches capped at 25%: scan p50 / p99",
        hadCappedCaches,
        Target.ofSeconds(Math.max(report.funnel().p50(), report.campaign().p50()), 8, 4),
        Target.ofSeconds(report.scanP99Seconds(), 16, 8));
    table.addRow(
        "1,000 one-core nodes, same load: scan p99",
        report.nodeCount() >= 900,
        Target.ofSeconds(report.scanP99Seconds(), 8, 2.5));
  }

  private static String formatVariedShapes(PeakReport report) {
    MarkdownTable table = new MarkdownTable("Varied shape", "p50 / p99 / max");
    report.variedByShape().forEach(table::addRow);
    return report.variedByShape().isEmpty() ? "" : table + "\n";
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
        - Mean latency: funnel %s, campaign %s
        - Queries repeated after the loss of their coordinator: %d
        - Answers: %d of %d samples (%d varied) equal the oracle, %d differ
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
                Latencies.formatSeconds(report.funnel().mean()),
                Latencies.formatSeconds(report.campaign().mean()),
                report.retriedQueryCount(),
                report.verifiedCount(),
                report.sampleCount(),
                report.variedSampleCount(),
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
