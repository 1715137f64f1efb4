package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A table with a primary key in a {@link CompactionHarness}, and a map of what it must contain. */
final class KeyedTable {
  private final CompactionHarness harness;
  private final TableDefinition definition;
  private final PrimaryKey key;
  private final long[] nextOffsets = new long[3];
  private final Map<List<Object>, Change> rowsByKey = new HashMap<>();
  private final Map<List<Object>, Long> tombstoneSequencesByKey = new HashMap<>();

  /** A record, or the user columns of a row. A tombstone has no {@code payload}. */
  record Change(
      long owner, String name, long time, @Nullable Long sequence, @Nullable String payload) {}

  KeyedTable(CompactionHarness harness, Map<String, String> extraOptions) {
    this.harness = harness;
    Map<String, String> options = new HashMap<>(extraOptions);
    options.putAll(Map.of("time_column", "time", "bucket_by", "owner"));
    definition =
        harness.catalog.createTable(
            "keyed",
            List.of(
                new Catalog.ColumnDefinition("owner", DataType.BIGINT, false),
                new Catalog.ColumnDefinition("name", DataType.VARCHAR, false),
                new Catalog.ColumnDefinition("time", DataType.TIMESTAMP, false),
                new Catalog.ColumnDefinition("sequence", DataType.BIGINT, true),
                new Catalog.ColumnDefinition("payload", DataType.VARCHAR, false)),
            options);
    key = PrimaryKey.findKey(definition).orElseThrow();
  }

  TableSnapshot getSnapshot() {
    try (CatalogSnapshot snapshot = harness.catalog.openLatestSnapshot()) {
      return snapshot.getTable(definition.name());
    }
  }

  List<DataFile> listFiles() {
    return getSnapshot().findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  /** Commits {@code changes} as one checkpoint of {@code partition}. */
  void stageChanges(int partition, List<Change> changes) {
    long startOffset = nextOffsets[partition];
    TableSchema tombstoneSchema = key.createTombstoneSchema(definition.schema());
    List<List<Object>> rows = new ArrayList<>();
    List<List<Object>> tombstones = new ArrayList<>();
    for (Change change : changes) {
      (change.payload == null ? tombstones : rows)
          .add(
              createRow(
                  change.payload == null ? tombstoneSchema : definition.schema(),
                  change,
                  partition,
                  nextOffsets[partition]++));
      applyToModel(change);
    }
    var range =
        new Checkpoint.SourceRange(
            partition, startOffset, new SourcePosition("topic", nextOffsets[partition], 0));
    assertThat(
            harness.catalog.commitCheckpoint(
                new Checkpoint(
                    definition.tableId(),
                    List.of(range),
                    storeFile(definition.schema(), rows),
                    List.of(),
                    0,
                    storeFile(tombstoneSchema, tombstones))))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private void applyToModel(Change change) {
    List<Object> keyValues = getKey(change);
    Change row = rowsByKey.get(keyValues);
    long sequence = getSequence(change);
    if (change.payload == null) {
      tombstoneSequencesByKey.merge(keyValues, sequence, Math::max);
      if (row != null && (sequence == Long.MIN_VALUE || sequence >= getSequence(row))) {
        rowsByKey.remove(keyValues);
      }
    } else if (sequence >= tombstoneSequencesByKey.getOrDefault(keyValues, Long.MIN_VALUE)
        && (row == null
            || (key.mergeEngine() == PrimaryKey.MergeEngine.DEDUPLICATE
                && sequence >= getSequence(row)))) {
      rowsByKey.put(keyValues, change);
    }
  }

  private long getSequence(Change change) {
    return key.sequenceColumn() == null || change.sequence == null
        ? Long.MIN_VALUE
        : change.sequence;
  }

  private List<Object> getKey(Change change) {
    return key.containsTimeColumn(definition.schema())
        ? List.of(change.owner, change.name, change.time)
        : List.of(change.owner, change.name);
  }

  /**
   * Returns a statement that deletes the live rows that pass {@code filter}, and inserts {@code
   * newRows}.
   */
  TableWrite createWrite(Predicate<Change> filter, List<Change> newRows) {
    TableSchema schema = definition.schema();
    Batch deleted =
        createBatch(
            schema,
            readRows(getSnapshot()).stream().filter(row -> filter.test(parseRow(row))).toList());
    Batch inserted =
        createBatch(
            schema,
            newRows.stream()
                .map(row -> createRow(schema, row, Column.INSERTED_PARTITION, -1))
                .toList());
    long snapshotId = getSnapshot().getVersion();
    return new TableWrite(
        definition,
        false,
        List.of(inserted),
        List.of(),
        List.of(RowIds.computeIds(schema, schema.columns(), deleted)),
        Set.of(snapshotId),
        snapshotId);
  }

  void commitWrite(TableWrite write) {
    harness.createRowWriter(false, () -> {}).commitWrites(List.of(write), _ -> {}, () -> {});
  }

  /** Commits {@link #createWrite}. No batch may be staged. */
  void runStatement(Predicate<Change> filter, List<Change> newRows) {
    commitWrite(createWrite(filter, newRows));
    rowsByKey.values().removeIf(filter);
    newRows.forEach(row -> rowsByKey.put(getKey(row), row));
  }

  Set<Change> getExpectedRows() {
    return Set.copyOf(rowsByKey.values());
  }

  void assertRows(TableSnapshot snapshot, Set<Change> expected) {
    List<Change> rows = readRows(snapshot).stream().map(KeyedTable::parseRow).toList();
    assertThat(Sets.symmetricDifference(Set.copyOf(rows), expected)).isEmpty();
    assertThat(rows).hasSameSizeAs(expected);
    assertThat(snapshot.getRowCount()).isEqualTo(expected.size());
  }

  void assertLatestRows() {
    assertRows(getSnapshot(), getExpectedRows());
  }

  /** Includes the rows of deletion vectors. */
  List<Long> listStoredOwners() {
    return listFiles().stream()
        .flatMap(
            file ->
                Vectors.toRows(
                    listTypes(definition.schema()), harness.readFile(definition.schema(), file))
                    .stream())
        .map(row -> parseRow(row).owner)
        .toList();
  }

  private List<List<Object>> readRows(TableSnapshot snapshot) {
    return snapshot.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
        .flatMap(
            file ->
                Vectors.toRows(listTypes(definition.schema()), harness.readLiveRows(snapshot, file))
                    .stream())
        .toList();
  }

  private static Change parseRow(List<Object> row) {
    return new Change(
        (Long) row.get(0),
        (String) row.get(1),
        (Long) row.get(2),
        (Long) row.get(3),
        (String) row.get(4));
  }

  private static List<Object> createRow(
      TableSchema schema, Change change, int partition, long offset) {
    return schema.columns().stream()
        .<Object>map(
            column ->
                switch (column.name()) {
                  case "owner" -> change.owner;
                  case "name" -> change.name;
                  case "time" -> change.time;
                  case "sequence" -> change.sequence;
                  case "payload" -> change.payload;
                  case "_source_partition" -> (long) partition;
                  case "_source_offset" -> offset;
                  default -> CompactionHarness.NOW_MILLIS;
                })
        .toList();
  }

  private List<DataFile> storeFile(TableSchema schema, List<List<Object>> rows) {
    if (rows.isEmpty()) {
      return List.of();
    }
    EncodedFile encoded =
        DataFileWriter.writeFile(
            schema,
            0,
            harness.catalog.allocateFilePath(definition.tableId()),
            List.of(createBatch(schema, rows)));
    harness.store.writeObject(encoded.file().path(), encoded.content()).join();
    return List.of(encoded.file());
  }

  private static Batch createBatch(TableSchema schema, List<List<Object>> rows) {
    return Vectors.createBatch(listTypes(schema), rows);
  }

  private static List<DataType> listTypes(TableSchema schema) {
    return schema.columns().stream().map(Column::type).toList();
  }
}
