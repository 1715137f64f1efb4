package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.COLUMNS;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createFile;
import static io.loglake.catalog.TestTables.listFiles;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.RecordFormat;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.TestTables;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalCatalogTest {
  private final LocalCatalog catalog = new LocalCatalog();
  private final long tableId = TestTables.createTable(catalog, "events");

  @ParameterizedTest
  @CsvSource({
    "retension,1d,INVALID_PARAMETER_VALUE",
    "retention,30,INVALID_PARAMETER_VALUE",
    "retention,0d,INVALID_PARAMETER_VALUE",
    "format,xml,INVALID_PARAMETER_VALUE",
    "epoch_unit,days,INVALID_PARAMETER_VALUE",
    "kafka_partitions,0,INVALID_PARAMETER_VALUE",
    "kafka_topic,a b,INVALID_PARAMETER_VALUE",
    "kafka_topic,__consumer_offsets,INVALID_PARAMETER_VALUE",
    "time_column,user_id,INVALID_PARAMETER_VALUE",
    "bucket_by,event_time,INVALID_PARAMETER_VALUE",
    "partition_by,missing,UNDEFINED_COLUMN"
  })
  void rejectsInvalidOption(String key, String value, ErrorCode expectedCode) {
    assertFailsWith(expectedCode, () -> catalog.createTable("other", COLUMNS, Map.of(key, value)));
  }

  @Test
  void validatesDdl() {
    assertFailsWith(ErrorCode.DUPLICATE_TABLE, () -> TestTables.createTable(catalog, "events"));
    assertFailsWith(ErrorCode.UNDEFINED_TABLE, () -> catalog.dropTable("missing"));
    assertFailsWith(
        ErrorCode.DUPLICATE_COLUMN,
        () ->
            catalog.addColumn(
                "events", new ColumnDefinition("_source_offset", DataType.BIGINT, true)));
    assertFailsWith(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        () -> catalog.addColumn("events", new ColumnDefinition("page", DataType.VARCHAR, false)));
    assertFailsWith(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        () -> catalog.setTableOptions("events", Map.of("bucket_by", "kind")));

    catalog.addColumn("events", new ColumnDefinition("page", DataType.VARCHAR, true));
    catalog.setTableOptions("events", Map.of("retention", "30d"));

    TableDefinition definition = readTable(catalog, tableId).getDefinition();
    assertThat(definition.schema().columns())
        .extracting(Column::fieldId)
        .containsExactly(10, 13, 16, 19, 1, 2, 3);
    assertThat(TableOptions.parse(definition))
        .isEqualTo(
            new TableOptions(
                "events",
                16,
                Duration.ofDays(30),
                TimeUnit.MILLISECONDS,
                null,
                false,
                false,
                RecordFormat.JSON));
  }

  @Test
  void returnsSameSnapshotForRepeatedCheckpoint() {
    Checkpoint checkpoint = createCheckpoint(0, 0, 10);
    CommitResult result = catalog.commitCheckpoint(checkpoint);
    appendRows(catalog, tableId, 10, 11);

    assertThat(catalog.createClient("restarted").commitCheckpoint(checkpoint)).isEqualTo(result);
    assertThat(readTable(catalog, tableId).getRowCount()).isEqualTo(11);
  }

  @Test
  void rejectsWholeCheckpointWithStaleOrSkippingRange() {
    appendRows(catalog, tableId, 0, 2);
    var validRange = new SourceRange(1, 0, new SourcePosition(TestTables.TOPIC_ID, 5, 0));

    for (long startOffset : new long[] {0, 1, 3}) {
      Checkpoint stale = createCheckpoint(0, startOffset, 5);
      assertConflicts(
          new Checkpoint(
              tableId,
              List.of(validRange, stale.ranges().getFirst()),
              stale.dataFiles(),
              List.of()));
    }

    assertThat(readTable(catalog, tableId).getSourcePositions()).containsOnlyKeys(0);
  }

  @Test
  void rejectsRecreatedTopicUntilPositionsAreReset() {
    appendRows(catalog, tableId, 0, 2);
    var recreated =
        new Checkpoint(
            tableId,
            List.of(new SourceRange(1, 0, new SourcePosition("topic-2", 5, 0))),
            List.of(),
            List.of());
    assertConflicts(recreated);
    assertThat(
            catalog.resetSourcePositions(
                tableId, Map.of(0, new SourcePosition(TestTables.TOPIC_ID, 1, 0)), Map.of()))
        .isInstanceOf(CommitResult.Conflict.class);

    catalog.resetSourcePositions(
        tableId, readTable(catalog, tableId).getSourcePositions(), Map.of());

    assertThat(catalog.commitCheckpoint(recreated)).isInstanceOf(CommitResult.Committed.class);
    assertThat(readTable(catalog, tableId).getRowCount()).isEqualTo(2);
  }

  @Test
  void rejectsCheckpointParsedBeforeAddColumn() {
    Checkpoint checkpoint = createCheckpoint(0, 0, 5);
    long fingerprint =
        Checkpoint.computeParsingFingerprint(readTable(catalog, tableId).getDefinition());
    catalog.addColumn("events", new ColumnDefinition("page", DataType.VARCHAR, true));

    assertConflicts(
        new Checkpoint(
            tableId, checkpoint.ranges(), checkpoint.dataFiles(), List.of(), fingerprint));
  }

  @Test
  void rejectsCheckpointOfDroppedTableWithReusedName() {
    Checkpoint checkpoint = createCheckpoint(0, 0, 5);
    catalog.dropTable("events");

    assertThat(TestTables.createTable(catalog, "events")).isNotEqualTo(tableId);
    assertConflicts(checkpoint);
  }

  @Test
  void keepsAppendThatRacesCompaction() {
    appendRows(catalog, tableId, 0, 2);
    List<DataFile> inputs = listFiles(catalog, tableId);
    appendRows(catalog, tableId, 2, 3);

    assertThat(compactFiles(inputs, 2)).isInstanceOf(CommitResult.Committed.class);
    assertThat(compactFiles(inputs, 2)).isInstanceOf(CommitResult.Conflict.class);
    assertThat(listFiles(catalog, tableId))
        .extracting(DataFile::rowCount)
        .containsExactlyInAnyOrder(2L, 1L);
  }

  @Test
  void rejectsCompactionThatChangesRows() {
    appendRows(catalog, tableId, 0, 2);
    DataFile file = listFiles(catalog, tableId).getFirst();

    assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> compactFiles(listFiles(catalog, tableId), 1));
    assertFailsWith(ErrorCode.INVALID_PARAMETER_VALUE, () -> compactFiles(List.of(file, file), 2));
    assertFailsWith(
        ErrorCode.INVALID_PARAMETER_VALUE,
        () ->
            catalog.replaceFiles(
                tableId,
                Operation.COMPACT,
                List.of(file),
                List.of(createFile("other.parquet", 1, 1))));
  }

  @Test
  void opensEarlierSnapshotsUntilTheyExpire() {
    appendRows(catalog, tableId, 0, 3);
    TestTables.createTable(catalog, "other");
    catalog.expireSnapshotsBefore(3);

    assertThat(catalog.openSnapshot(3).findTable("events").orElseThrow().getRowCount())
        .isEqualTo(2);
    assertThat(catalog.openSnapshot(4).findTable(tableId).orElseThrow())
        .isSameAs(readTable(catalog, tableId));
    assertFailsWith(ErrorCode.SNAPSHOT_EXPIRED, () -> catalog.openSnapshot(2));
    assertFailsWith(ErrorCode.INVALID_PARAMETER_VALUE, () -> catalog.openSnapshot(6));
  }

  @Test
  void comparesPropertyVersions() {
    assertThat(catalog.compareAndSetProperty("user/ada", 0, "first")).isTrue();
    long version = catalog.getProperties("user/").get("user/ada").version();
    assertThat(catalog.compareAndSetProperty("user/ada", 0, "second")).isFalse();
    assertThat(catalog.compareAndSetProperty("user/ada", version, null)).isTrue();
    assertThat(catalog.compareAndSetProperty("user/ada", 0, "third")).isTrue();

    assertThat(catalog.compareAndSetProperty("user/ada", version, "stale")).isFalse();
  }

  @Test
  void findsSameFilesAsLinearSearch() {
    var random = new Random(1);
    Supplier<BucketRange> randomRange =
        () -> {
          int start = random.nextInt(Buckets.BUCKET_COUNT);
          return new BucketRange(
              start,
              Math.min(Buckets.BUCKET_COUNT, start + 1 + random.nextInt(1 << random.nextInt(17))));
        };
    List<DataFile> files =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new DataFile(
                        "file" + index,
                        1,
                        1,
                        1,
                        1,
                        randomRange.get(),
                        new TimeRange(index, index + 50),
                        0,
                        Map.of()))
            .toList();
    FileTree tree =
        FileTree.EMPTY.update(files, List.of()).update(List.of(), files.subList(0, 500));

    for (int index = 0; index < 200; index++) {
      BucketRange buckets = randomRange.get();
      var times = new TimeRange(index * 10L, index * 10L + 100);
      List<DataFile> found = new ArrayList<>();
      tree.collectFiles(buckets, times, found);
      assertThat(found)
          .containsExactlyInAnyOrderElementsOf(
              files.stream()
                  .skip(500)
                  .filter(file -> file.buckets().overlaps(buckets) && file.times().overlaps(times))
                  .toList());
    }
    assertThat(files.stream().filter(tree::contains)).hasSize(1500);
  }

  private Checkpoint createCheckpoint(int partition, long startOffset, long endOffset) {
    return TestTables.createCheckpoint(catalog, tableId, partition, startOffset, endOffset);
  }

  private void assertConflicts(Checkpoint checkpoint) {
    assertThat(catalog.commitCheckpoint(checkpoint)).isInstanceOf(CommitResult.Conflict.class);
  }

  private CommitResult compactFiles(List<DataFile> inputs, long rowCount) {
    return catalog.replaceFiles(
        tableId,
        Operation.COMPACT,
        inputs,
        List.of(createFile(catalog.allocateFilePath(tableId), 1, rowCount)));
  }
}
