package io.loglake.importer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.List;

/** Waits until writers have merged the imported records of a table with a primary key. */
final class PublicationWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPORT_DELAY = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private PublicationWait() {}

  /** Returns once queries see every record that is committed now. */
  static void waitForStagedRecords(Catalog catalog, TableDefinition table, ImportReporter reporter)
      throws InterruptedException {
    if (PrimaryKey.findKey(table).isEmpty()) {
      return;
    }
    List<Long> remainingIds = listStagedBatchIds(catalog, table);
    long progressNanos = System.nanoTime();
    while (!remainingIds.isEmpty()) {
      Thread.sleep(POLL_INTERVAL);
      List<Long> ids =
          listStagedBatchIds(catalog, table).stream().filter(remainingIds::contains).toList();
      progressNanos = ids.size() < remainingIds.size() ? System.nanoTime() : progressNanos;
      remainingIds = ids;
      long stallNanos = System.nanoTime() - progressNanos;
      if (stallNanos > STALL_TIMEOUT.toNanos()) {
        throw new LogLakeException(
            ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "The records are saved, and become rows once a writer merges them by key: table="
                + table.name());
      }
      if (stallNanos > REPORT_DELAY.toNanos()) {
        reporter.reportOnce("Waiting for a writer to merge the records by key");
      }
    }
  }

  private static List<Long> listStagedBatchIds(Catalog catalog, TableDefinition table) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(table.tableId()).stream()
          .flatMap(latest -> latest.getKeyState().stagedBatches().stream())
          .map(StagedBatch::snapshotId)
          .toList();
    }
  }
}
