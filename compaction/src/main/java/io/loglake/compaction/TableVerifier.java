package io.loglake.compaction;

import io.loglake.blob.BlobObjectStore;
import io.loglake.blob.ReplicaReport;
import io.loglake.cache.stored.SegmentVerifier;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReusedOffsets;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.DeletionVectors;
import io.loglake.format.FileChecksum;
import io.loglake.format.RowChecksum;
import io.loglake.format.SortKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads every file of a table at one snapshot and checks it against the catalog. */
public final class TableVerifier {
  private static final long FETCH_BYTES = 8 << 20;
  private final ObjectStore store;
  private final Map<Integer, SourcePosition> positions;
  private final OffsetCoverage coverage = new OffsetCoverage();
  private final Map<Integer, List<ReusedRange>> reusedRangesByPartition;

  /** Offsets that may have one more row, and those of them that do. */
  private record ReusedRange(ReusedOffsets.Range offsets, OffsetCoverage coverage) {}

  /**
   * The result of a verification.
   *
   * @param skippedOffsetCount committed offsets without a row or a rejected record, from each
   *     partition's first row on. Transaction markers, aborted records, topic compaction and
   *     retention cause them.
   * @param problems one line for each failed check; empty if the table is intact
   */
  public record Report(
      String tableName,
      long snapshotId,
      long fileCount,
      long sizeBytes,
      long rowCount,
      long rejectedRecordCount,
      long skippedOffsetCount,
      List<String> problems) {
    public boolean isIntact() {
      return problems.isEmpty();
    }
  }

  private TableVerifier(
      ObjectStore store,
      Map<Integer, SourcePosition> positions,
      List<ReusedOffsets.Range> reusedRanges) {
    this.store = store;
    this.positions = positions;
    reusedRangesByPartition =
        reusedRanges.stream()
            .map(range -> new ReusedRange(range, new OffsetCoverage()))
            .collect(Collectors.groupingBy(range -> range.offsets().partition()));
  }

  /** Verifies the latest snapshot with {@code threadCount} files in progress at once. */
  public static Report verifyTable(
      Catalog catalog, ObjectStore store, String tableName, int threadCount) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      TableSnapshot table = snapshot.getTable(tableName);
      TableVerifier verifier =
          new TableVerifier(
              store,
              table.getSourcePositions(),
              ReusedOffsets.listRanges(catalog, table.getDefinition().tableId()));
      List<DataFile> files = table.findFiles(BucketRange.ALL, TimeRange.ALL);
      List<Future<List<String>>> checks = new ArrayList<>();
      // In time order, blocks of offsets complete early and free their memory.
      files.stream()
          .sorted(Comparator.comparingLong(file -> file.times().maxMillis()))
          .forEach(
              file ->
                  checks.add(
                      executor.submit(
                          () -> verifier.verifyFile(table.getDefinition().schema(), file))));
      table
          .getRejectedFiles()
          .forEach(
              file ->
                  checks.add(
                      executor.submit(
                          () -> verifier.verifyFile(TableSchema.REJECTED_RECORDS, file))));
      KeyState keyState = table.getKeyState();
      for (DeletionVector vector : keyState.deletionVectors().values()) {
        checks.add(
            executor.submit(
                () ->
                    verifier.verifyObject(
                        vector.path(),
                        _ ->
                            Futures.await(
                                DeletionVectors.readPositions(
                                    store, vector, ReadPriority.BACKGROUND)))));
      }
      Stream.concat(
              keyState.stagedBatches().stream().flatMap(StagedBatch::streamFiles),
              keyState.tombstoneFiles().stream())
          .forEach(
              file ->
                  checks.add(executor.submit(() -> verifier.verifyObject(file.path(), _ -> {}))));
      // Listing the files has already decoded each manifest.
      for (String path : table.listManifestPaths()) {
        checks.add(executor.submit(() -> verifier.verifyObject(path, _ -> {})));
      }
      List<String> problems =
          new ArrayList<>(checks.stream().flatMap(check -> Futures.await(check).stream()).toList());
      if (store instanceof BlobObjectStore blobs) {
        blobs
            .findNodeShortage()
            .ifPresent(shortage -> problems.add("No file can be saved: " + shortage));
      }
      long rowCount = files.stream().mapToLong(keyState::countLiveRows).sum();
      if (rowCount != table.getRowCount()) {
        problems.add(
            "Row counts differ: tableRowCount=%d, fileRowCount=%d"
                .formatted(table.getRowCount(), rowCount));
      }
      long skippedOffsetCount =
          table.getSourcePositions().entrySet().stream()
              .mapToLong(
                  entry ->
                      verifier.coverage.countMissingOffsets(
                          entry.getKey(), entry.getValue().nextOffset()))
              .sum();
      return new Report(
          tableName,
          snapshot.getSnapshotId(),
          files.size(),
          files.stream().mapToLong(DataFile::sizeBytes).sum(),
          rowCount,
          table.getRejectedFiles().stream().mapToLong(DataFile::rowCount).sum(),
          skippedOffsetCount,
          problems);
    }
  }

  /** Returns the first failure of each kind of check. */
  private List<String> verifyFile(TableSchema schema, DataFile file) {
    return verifyObject(
        file.path(),
        problems -> {
          verifyRows(schema, file, problems);
          // The check of the replicas has covered every byte on blob nodes.
          if (!(store instanceof BlobObjectStore) && FileChecksum.hasMismatch(store, file)) {
            problems.put(
                "The footer, an index or a page header differs from the file's checksum",
                "sizeBytes=" + file.sizeBytes());
          }
        });
  }

  private List<String> verifyObject(String path, Consumer<Map<String, String>> contentCheck) {
    Map<String, String> problems = new LinkedHashMap<>();
    try {
      if (store instanceof BlobObjectStore blobs) {
        ReplicaReport replicas = Futures.await(blobs.checkReplicas(path));
        if (!replicas.isFullyReplicated() || !replicas.corruptNodeIds().isEmpty()) {
          problems.put(
              "Replicas are missing or corrupted",
              "expectedCount=%d, intactNodes=%s, corruptNodes=%s, unreachableNodes=%s"
                  .formatted(
                      replicas.expectedCount(),
                      replicas.intactNodeIds(),
                      replicas.corruptNodeIds(),
                      replicas.unreachableNodeIds()));
        }
      }
      contentCheck.accept(problems);
    } catch (LogLakeException exception) {
      problems.put("File is unreadable", "cause=" + exception.getMessage());
    }
    return problems.entrySet().stream()
        .map(problem -> "%s: path=%s, %s".formatted(problem.getKey(), path, problem.getValue()))
        .toList();
  }

  private void verifyRows(TableSchema schema, DataFile file, Map<String, String> problems) {
    DataFileReader reader =
        Futures.await(DataFileReader.open(store, file, ReadPriority.BACKGROUND));
    PageCursor cursor =
        new PageCursor(
            reader,
            schema.columns(),
            Futures.await(reader.findPages(BucketRange.ALL, ReadPriority.BACKGROUND)),
            FETCH_BYTES);
    long rowCount = 0;
    long checksum = 0;
    SortKeys previousKeys = null;
    int previousRow = 0;
    for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
      SortKeys keys = new SortKeys(schema, List.of(batch));
      for (int row = 0; row < batch.rowCount(); row++, rowCount++) {
        if (previousKeys != null && previousKeys.compareRows(previousRow, keys, row) > 0) {
          problems.putIfAbsent("Rows are not sorted", "row=" + rowCount);
        }
        if (!file.buckets().contains(keys.computeBucket(row))
            || keys.getTime(row) < file.times().minMillis()
            || keys.getTime(row) > file.times().maxMillis()) {
          problems.putIfAbsent(
              "A row is outside the file's bucket or time range", "row=" + rowCount);
        }
        previousKeys = keys;
        previousRow = row;
      }
      verifyOffsets(schema, batch, problems);
      checksum += RowChecksum.computeChecksum(schema.columns(), batch);
    }
    if (rowCount != file.rowCount() || checksum != file.rowChecksum()) {
      problems.put(
          "Rows differ from the catalog entry",
          "expectedRowCount=%d, actualRowCount=%d, expectedChecksum=%x, actualChecksum=%x"
              .formatted(file.rowCount(), rowCount, file.rowChecksum(), checksum));
    }
    try {
      SegmentVerifier.verifySegment(reader, schema);
    } catch (LogLakeException failure) {
      problems.put("The stored segment is unusable", "cause=" + failure.getMessage());
    }
  }

  private void verifyOffsets(TableSchema schema, Batch batch, Map<String, String> problems) {
    long[] partitions =
        ((LongVector) batch.getColumn(schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId())))
            .values();
    long[] offsets =
        ((LongVector) batch.getColumn(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId())))
            .values();
    for (int row = 0; row < batch.rowCount(); row++) {
      int partition = (int) partitions[row];
      long offset = offsets[row];
      SourcePosition position = positions.get(partition);
      Function<String, String> location =
          _ -> "partition=%d, offset=%d".formatted(partition, offset);
      List<ReusedRange> reusedRanges = reusedRangesByPartition.getOrDefault(partition, List.of());
      if (partition != Column.INSERTED_PARTITION
          && (position == null || offset >= position.nextOffset())
          && reusedRanges.stream().noneMatch(range -> range.offsets().containsOffset(offset))) {
        problems.computeIfAbsent("A row has an offset that is not committed", location);
      }
      if (!coverage.addOffset(partition, offset)
          && reusedRanges.stream()
              .noneMatch(
                  range ->
                      range.offsets().containsOffset(offset)
                          && range.coverage().addOffset(partition, offset))) {
        problems.computeIfAbsent("A source offset has two rows", location);
      }
    }
  }
}
