package io.loglake.bench.peak;

import com.google.common.collect.Lists;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.TableOption;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.compaction.MergePreview;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code loglake bench peak old-files}: gives a backfilled table a long history of file entries.
 */
@Command(
    name = "old-files",
    description =
        "Add catalog entries, without objects, of files older than any scan reads. Later loads need --lookups 0.")
final class OldFilesStep implements Callable<Integer> {
  /** Differs from the partitions of the topic and of the backfill. */
  private static final int SOURCE_PARTITION = ProfileTables.FIRST_BACKFILL_PARTITION - 1;

  private static final int FILES_PER_COMMIT = 500;

  @Mixin ClusterLocation location = new ClusterLocation();
  @Mixin TableOption table = new TableOption();

  @Option(names = "--days", paramLabel = "N", description = "Length of the history. Default: 30.")
  int dayCount = 30;

  @Override
  public Integer call() {
    try (ClusterConnection cluster = location.connect();
        BenchmarkTable benchmarkTable = BenchmarkTable.open(cluster, table.getName())) {
      long offset = 0;
      for (List<DataFile> files :
          Lists.partition(
              createEntries(cluster.getCatalog(), benchmarkTable.getDataset()), FILES_PER_COMMIT)) {
        Checkpoint.SourceRange range =
            new Checkpoint.SourceRange(
                SOURCE_PARTITION,
                offset,
                new SourcePosition(benchmarkTable.getTopic().topicId(), offset + files.size(), -1));
        CommitResult result =
            cluster
                .getCatalog()
                .commitCheckpoint(
                    new Checkpoint(
                        benchmarkTable.getDefinition().tableId(),
                        List.of(range),
                        files,
                        List.of()));
        Benchmarks.requireValid(
            !(result instanceof CommitResult.Conflict),
            "Cannot add old files, which the table may have already: " + result);
        offset += files.size();
      }
      Benchmarks.printProgress("Added %d old file entries".formatted(offset));
    }
    return 0;
  }

  /** Repeats the entries of the backfilled files at earlier times. */
  private List<DataFile> createEntries(Catalog catalog, Dataset dataset) {
    List<DataFile> entries = new ArrayList<>();
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableSnapshot state = snapshot.getTable(dataset.table());
      List<DataFile> files =
          state
              .findFiles(BucketRange.ALL, new TimeRange(Long.MIN_VALUE, dataset.liveStartMillis()))
              .stream()
              .filter(file -> file.level() > 1)
              .toList();
      long copyCount = Duration.ofDays(dayCount).toMillis() / dataset.historyMillis();
      // The shift by at least twice the history keeps every copy before the first scanned row.
      for (long copy = copyCount + 1; copy > 1; copy--) {
        long shiftMillis = copy * dataset.historyMillis();
        for (DataFile file : files) {
          entries.add(
              new DataFile(
                  catalog.allocateFilePath(state.getDefinition().tableId()),
                  MergePreview.FINAL_LEVEL,
                  file.rowCount(),
                  file.sizeBytes(),
                  file.footerBytes(),
                  file.buckets(),
                  new TimeRange(
                      file.times().minMillis() - shiftMillis,
                      file.times().maxMillis() - shiftMillis),
                  file.rowChecksum(),
                  file.hotBucketRowCounts(),
                  file.widestColumnBytes(),
                  file.segmentVersion(),
                  file.segmentBytes()));
        }
      }
    }
    return entries;
  }
}
