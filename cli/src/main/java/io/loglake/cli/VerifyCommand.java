package io.loglake.cli;

import io.loglake.compaction.TableVerifier;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.io.PrintWriter;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake verify}. */
@Command(
    name = "verify",
    description = "Check a table's files, checksums, replicas, row counts and offset coverage.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class VerifyCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private ClusterLocation location;

  @Option(names = "--table", required = true, paramLabel = "T", description = "Name of the table.")
  private String tableName;

  @Override
  public void run() {
    TableVerifier.Report report;
    try (ClusterConnection connection = location.connect()) {
      report =
          TableVerifier.verifyTable(
              connection.getCatalog(),
              connection.getObjectStore(),
              tableName,
              Math.min(8, connection.getContext().coreCount()));
    }
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "Table %s at snapshot %d: %d files, %d bytes, %d rows, %d rejected records, %d offsets without a record%n",
        report.tableName(),
        report.snapshotId(),
        report.fileCount(),
        report.sizeBytes(),
        report.rowCount(),
        report.rejectedRecordCount(),
        report.skippedOffsetCount());
    report.problems().forEach(output::println);
    if (!report.isIntact()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%d checks failed; the first: %s"
              .formatted(report.problems().size(), report.problems().getFirst()));
    }
    output.println("OK");
  }
}
