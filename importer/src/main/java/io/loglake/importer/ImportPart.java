package io.loglake.importer;

import com.google.common.collect.Lists;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.RowInsertion;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import io.loglake.ingest.json.RecordConverter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One atomic commit: records of one or more files, and the {@link ImportState}s that count them.
 */
final class ImportPart implements AutoCloseable {
  /** A longer record is rejected, and only this much of it is stored. */
  private static final int MAX_PAYLOAD_BYTES = 16 << 20;

  private static final int REJECTED_BATCH_BYTES = 1 << 20;

  /** Bounds the size of the catalog command. */
  private static final int MAX_STATE_COUNT = 64;

  private final Catalog catalog;
  private final TableDefinition table;
  private final RowInsertion insertion;
  private final String commitId = UUID.randomUUID().toString();
  private final List<StateChange> stateChanges = new ArrayList<>();
  private final List<List<Object>> rejectedRows = new ArrayList<>();
  private RecordLayout layout = new RecordLayout(false, Map.of());
  private RecordConverter converter;
  private long rejectedBytes;
  private boolean hasRecords;
  private long startNanos;
  private long arrivalMillis;
  private long rowCount;

  private record StateChange(String key, @Nullable String expectedValue, String value) {}

  ImportPart(
      Catalog catalog, ObjectStore store, TableDefinition table, RowInsertion.Resources resources) {
    this.catalog = catalog;
    this.table = table;
    converter = layout.createConverter(table);
    insertion =
        new RowInsertion(
            table.schema(),
            store,
            catalog::reserveId,
            () -> catalog.allocateFilePath(table.tableId()),
            resources);
  }

  /** Returns whether every record becomes the same row under both definitions. */
  static boolean hasSameConversion(TableDefinition first, TableDefinition second) {
    return first.schema().equals(second.schema())
        && Checkpoint.computeParsingFingerprint(first)
            == Checkpoint.computeParsingFingerprint(second);
  }

  String getCommitId() {
    return commitId;
  }

  boolean isFull(Duration maxDuration) {
    return stateChanges.size() >= MAX_STATE_COUNT
        || (hasRecords && System.nanoTime() - startNanos >= maxDuration.toNanos());
  }

  private void recordStart() {
    if (!hasRecords) {
      hasRecords = true;
      startNanos = System.nanoTime();
      arrivalMillis = System.currentTimeMillis();
    }
  }

  /** Adds valid rows with every column of the table. */
  void addRows(Batch rows) {
    recordStart();
    rowCount += rows.rowCount();
    insertion.addRows(rows);
  }

  void addRejectedRecord(String reason, byte[] payload) {
    recordStart();
    byte[] storedPayload = Arrays.copyOf(payload, Math.min(payload.length, MAX_PAYLOAD_BYTES));
    rejectedRows.add(List.of(reason, storedPayload, 0L, 0L, arrivalMillis));
    rejectedBytes += reason.length() + storedPayload.length;
    if (rejectedBytes >= REJECTED_BATCH_BYTES) {
      insertConvertedRecords();
    }
  }

  /** Adds a JSON record, as a row or as a rejected record. */
  void addRecord(byte[] record, RecordLayout recordLayout) {
    recordStart();
    if (!layout.equals(recordLayout)) {
      insertConvertedRecords();
      layout = recordLayout;
      converter = layout.createConverter(table);
    }
    converter.addRecord(record, 0, Math.min(record.length, MAX_PAYLOAD_BYTES), 0, 0, arrivalMillis);
    if (converter.isFull()) {
      insertConvertedRecords();
    }
  }

  /** Returns the value that the property {@code key} has after the commit. */
  String setState(String key, @Nullable String expectedValue, ImportState state) {
    stateChanges.add(new StateChange(key, expectedValue, VersionedProperty.encode(state)));
    return stateChanges.getLast().value();
  }

  /** Returns how many of the added records are rows, and not rejected. */
  long countRows() {
    insertConvertedRecords();
    return rowCount;
  }

  /**
   * Returns once a catalog backup holds this part and all earlier commits. Throws {@link
   * ConcurrentModificationException} if a state or the table's definition has changed.
   */
  void commitRecords(Consumer<DefinitionBatch> precondition) {
    insertConvertedRecords();
    RowInsertion.Files files = insertion.finishFiles();
    catalog.changeDefinitions(
        batch -> {
          precondition.accept(batch);
          if (batch
              .findTable(table.tableId())
              .filter(latest -> hasSameConversion(table, latest))
              .isEmpty()) {
            throw new ConcurrentModificationException("The table was altered or dropped");
          }
          Map<String, String> states = new HashMap<>();
          for (StateChange change : stateChanges) {
            if (!Optional.ofNullable(states.put(change.key(), change.value()))
                .or(() -> batch.findProperty(change.key()))
                .equals(Optional.ofNullable(change.expectedValue()))) {
              throw new ConcurrentModificationException(
                  "Another import of the same file has committed");
            }
          }
          TableProperties.IMPORT_LIMIT.setProperties(batch, states);
          if (hasRecords) {
            batch.changeFiles(
                new Catalog.FileChange(
                    table,
                    // The files of an APPEND are staged, as records are.
                    PrimaryKey.findKey(table).isPresent()
                        ? TableChange.Operation.APPEND
                        : TableChange.Operation.INSERT,
                    List.of(),
                    files.dataFiles(),
                    List.of(),
                    files.rejectedFiles()));
          }
        });
  }

  private void insertConvertedRecords() {
    RecordConverter.Batches batches = converter.takeBatches();
    rowCount += batches.rows().rowCount();
    insertion.addRows(batches.rows());
    insertion.addRejectedRows(batches.rejectedRows());
    insertion.addRejectedRows(
        Vectors.createBatch(
            Lists.transform(TableSchema.REJECTED_RECORDS.columns(), Column::type), rejectedRows));
    rejectedRows.clear();
    rejectedBytes = 0;
  }

  @Override
  public void close() {
    insertion.close();
  }
}
