package io.loglake.bench.peers;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.Backfill;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.core.Futures;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableDefinition;
import io.loglake.server.ClusterConnection;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The table that all systems hold.
 *
 * @param dataset the seed and size; for the reference profile, also the rows
 */
record ComparedTable(TableProfile profile, Dataset dataset, RowGenerator rows, long historyMillis) {
  static final String NAME = "events";

  /**
   * A fixed end keeps saved answers valid for a reloaded table. It is soon after midnight in Tokyo
   * and the start of daylight saving time in the United States.
   */
  static final long END_MILLIS = Instant.parse("2026-03-10T15:20:00Z").toEpochMilli();

  /** Gives files of about the size that compaction converges to. */
  private static final long FILE_ROW_COUNT = 2_000_000;

  private static final long HEAP_BYTES_PER_THREAD = 2L << 30;

  static ComparedTable create(TableProfile profile, DatasetOptions options) {
    Dataset dataset = options.createDataset(NAME, END_MILLIS);
    return profile == TableProfile.REFERENCE
        ? new ComparedTable(
            profile, dataset, RowGenerator.create(dataset.generator()), dataset.historyMillis())
        : new ComparedTable(
            profile,
            dataset,
            profile.createGenerator(
                dataset.generator().seed(), dataset.estimateRowCount(dataset.historyMillis())),
            profile.getHistory().toMillis());
  }

  long getStartMillis() {
    return END_MILLIS - historyMillis;
  }

  /** Returns a text that is equal for tables with equal rows. */
  String describeContents() {
    return profile + " " + dataset;
  }

  /** Creates and fills the table and its dimension table in LogLake, unless that is done. */
  void prepareTables(ClusterConnection cluster, BackfillOptions backfill) {
    String key = "bench/peers";
    cluster.getCatalog().compareAndSetProperty(key, 0, describeContents());
    String stored =
        Objects.requireNonNull(cluster.getCatalog().getProperties(key).get(key)).value();
    Benchmarks.requireValid(
        stored.equals(describeContents()),
        "The cluster holds another table; use another --dir: expected %s, found %s"
            .formatted(describeContents(), stored));
    if (profile == TableProfile.REFERENCE) {
      Backfill.prepareTable(cluster, dataset, backfill);
      return;
    }
    ProfileTables.prepareMarkets(cluster, NAME);
    TableDefinition table =
        ProfileTables.findDefinition(cluster, NAME)
            .orElseGet(
                () -> ProfileTables.createTable(profile, cluster.getCatalog(), NAME, Map.of()));
    if (ProfileTables.listFiles(cluster, NAME).isEmpty()) {
      ProfileTables.commitFirstFiles(cluster, table, writeFiles(cluster, table, backfill));
    }
  }

  /** Writes one file for each time window, which is what compaction makes of a slow stream. */
  private List<DataFile> writeFiles(
      ClusterConnection cluster, TableDefinition table, BackfillOptions backfill) {
    long fileCount =
        Math.ceilDiv(dataset.estimateRowCount(dataset.historyMillis()), FILE_ROW_COUNT);
    Benchmarks.printProgress("Writing %d files of profile %s".formatted(fileCount, profile));
    LongFunction<DataFile> writeFile =
        index ->
            ProfileTables.writeSortedFile(
                cluster,
                table,
                profile.generateBatches(
                    rows,
                    getStartMillis() + historyMillis * index / fileCount,
                    getStartMillis() + historyMillis * (index + 1) / fileCount,
                    ProfileTables.FIRST_BACKFILL_PARTITION,
                    2 * FILE_ROW_COUNT * index),
                backfill.getLevel());
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
                1,
                backfill.getThreadCount()))) {
      return LongStream.range(0, fileCount)
          .mapToObj(index -> executor.submit(() -> writeFile.apply(index)))
          .toList()
          .stream()
          .map(Futures::await)
          .toList();
    }
  }
}
