package io.loglake.bench.report;

import io.loglake.bench.common.Benchmarks;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints and saves a report. */
public final class ReportOutput {
  @Option(names = "--json", description = "Print the report as JSON.")
  public boolean isJson;

  /**
   * Prints the report, writes it with its plots to {@code directory}, and fails if an answer was
   * wrong.
   */
  public void publishReport(Object report, RunSummary run, String text, @Nullable Path directory)
      throws IOException {
    String json = Benchmarks.formatJson(report);

    if (directory != null) {
      Files.writeString(Files.createDirectories(directory).resolve("report.json"), json + "\n");
      Files.writeString(directory.resolve("report.md"), text);
      TimeSeries.writePlots(run.series(), directory);
    }
    System.out.println(isJson ? json : text);
    if (!run.wrongAnswers().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%d sampled answers differ from the oracle; the first: %s"
              .formatted(run.wrongAnswers().size(), run.wrongAnswers().getFirst()));
    }
  }

  public static String formatDetails(RunSummary report) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                """
        - Run: scale %s, %,d starting rows of %.1f bytes, %d nodes, %.0f s measured, %d scan clients, %d connections
        - Throughput: %.1f scans/s, %.1f lookups/s, %.3f core-seconds of query nodes a scan
        - Lookups: %s
        - Freshness of the worst partition: %s
        - Ingest: %,.0f records/s of %,.0f scheduled; mean lag %,d records in the first quarter, %,d in the last
        - Busy cores: %s
        - Queries repeated after the loss of their coordinator: %d
        - Answers: %d of %d samples (%d varied) equal the oracle, %d differ
        """,
                BigDecimal.valueOf(report.dataset().getScale())
                    .round(MathContext.DECIMAL32)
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
