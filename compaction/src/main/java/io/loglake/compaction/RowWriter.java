package io.loglake.compaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RowConflictException;
import io.loglake.core.table.RowIdSet;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.InsertedFileStream;
import io.loglake.format.RowInsertion;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the inserted and deleted rows of transactions, on the node that coordinates them. Files
 * of a commit that fails are left to garbage collection. Thread-safe.
 */
public final class RowWriter {
  private static final Duration MERGE_POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * An input file can move into a manifest and then be replaced. An output file past the upload
   * timeout conflicts for ever.
   */
  private static final int MAX_CONFLICTS_PER_FILE = 2;

  private final Catalog catalog;
  private final Services services;

  record Services(
      Catalog catalog, ObjectStore store, RpcClient client, TaskDispatcher dispatcher) {}

  /** {@code keyedWrite} marks the rows that {@code deletion} finds, which then rewrites no file. */
  private record PreparedWrite(
      TableWrite write,
      List<DataFile> insertedFiles,
      RowIdMatcher matcher,
      RowDeletion deletion,
      RowDeletion rejectedDeletion,
      @Nullable KeyedWrite keyedWrite) {
    Optional<Catalog.FileChange> createChange() {
      List<DataFile> removedFiles = deletion.listRemovedFiles();
      Operation operation =
          write.truncates()
              ? Operation.TRUNCATE
              : deletion.getAffectedFiles().isEmpty()
                      && rejectedDeletion.listRemovedFiles().isEmpty()
                  ? Operation.INSERT
                  : Operation.DELETE;
      return operation == Operation.INSERT && insertedFiles.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new Catalog.FileChange(
                  write.table(),
                  operation,
                  removedFiles,
                  Stream.concat(deletion.listAddedFiles().stream(), insertedFiles.stream())
                      .toList(),
                  rejectedDeletion.listRemovedFiles(),
                  rejectedDeletion.listAddedFiles(),
                  operation == Operation.DELETE
                      ? insertedFiles.stream()
                          .map(file -> file.times().minMillis())
                          .min(Long::compare)
                          .orElse(null)
                      : null,
                  keyedWrite == null ? null : keyedWrite.getChange()));
    }
  }

  public RowWriter(Catalog catalog, ObjectStore store, RpcClient client) {
    this.catalog = catalog;
    services = new Services(catalog, store, client, new TaskDispatcher(catalog, client));
  }

  /**
   * Commits {@code writes}, each of another table, with what {@code definitions} adds to the batch;
   * see {@link Catalog#commitTransaction}.
   *
   * @param cancellationCheck throws to stop the work before the commit
   */
  public void commitWrites(
      List<TableWrite> writes, Consumer<DefinitionBatch> definitions, Runnable cancellationCheck) {
    List<PreparedWrite> prepared =
        writes.stream().map(write -> prepareWrite(write, cancellationCheck)).toList();
    try (var reservation = new DeletionReservation(catalog, services.client())) {
      commitPreparedWrites(prepared, reservation, definitions, cancellationCheck);
    }
  }

  private void commitPreparedWrites(
      List<PreparedWrite> prepared,
      DeletionReservation reservation,
      Consumer<DefinitionBatch> definitions,
      Runnable cancellationCheck) {
    Multiset<CommitResult> conflicts = HashMultiset.create();
    while (true) {
      boolean isReady = tryRewriteFiles(prepared, reservation, cancellationCheck);
      cancellationCheck.run();
      if (!isReady) {
        Uninterruptibles.sleepUninterruptibly(MERGE_POLL_INTERVAL);
        continue;
      }
      List<Catalog.FileChange> changes =
          prepared.stream().flatMap(write -> write.createChange().stream()).toList();
      CommitResult result =
          catalog.commitTransaction(
              batch -> {
                definitions.accept(batch);
                changes.forEach(batch::changeFiles);
              });
      if (!(result instanceof CommitResult.Conflict conflict)) {
        return;
      }
      conflicts.add(conflict);
      if (conflicts.count(conflict) > MAX_CONFLICTS_PER_FILE) {
        throw new LogLakeException(
            ErrorCode.SERIALIZATION_FAILURE,
            "The transaction changed nothing; retry it, with fewer rows if it outlasted catalog.upload_timeout. "
                + conflict.reason());
      }
    }
  }

  private PreparedWrite prepareWrite(TableWrite write, Runnable cancellationCheck) {
    var deletedRowIds = new RowIdMatcher(new RowIdSet(write.deletedRowIds()));
    List<DataFile> insertedFiles = storeInsertedRows(write, deletedRowIds, cancellationCheck);
    var vectorWriter = new VectorWriter(catalog, services.store(), write.table().tableId());
    return new PreparedWrite(
        write,
        insertedFiles,
        deletedRowIds,
        new RowDeletion(services, deletedRowIds, false, cancellationCheck),
        new RowDeletion(services, deletedRowIds, true, cancellationCheck),
        PrimaryKey.findCanonicalKey(write.table())
            .map(key -> new KeyedWrite(key, vectorWriter, insertedFiles, cancellationCheck))
            .orElse(null));
  }

  /** Omits the rows that the transaction has deleted again. */
  private List<DataFile> storeInsertedRows(
      TableWrite write, RowIdMatcher deletedRowIds, Runnable cancellationCheck) {
    TableSchema schema = write.table().schema();
    List<DataFile> files = new ArrayList<>();
    try (RowInsertion insertion =
        new RowInsertion(
            schema,
            services.store(),
            catalog::reserveId,
            () -> catalog.allocateFilePath(write.table().tableId()),
            RowInsertion.Resources.COMMIT)) {
      Consumer<Batch> inserter =
          batch -> {
            cancellationCheck.run();
            int[] positions =
                findKeptRows(RowIds.computeIds(schema, schema.columns(), batch), deletedRowIds);
            insertion.addRows(batch.gather(positions, positions.length));
          };
      for (DataFile file : write.insertedFiles()) {
        cancellationCheck.run();
        if (hasDeletedRows(schema, file, deletedRowIds)) {
          new InsertedFileStream(services.store(), List.of(file), schema.columns())
              .forEachBatch(inserter);
        } else {
          files.add(file);
        }
      }
      write.insertedRows().forEach(inserter);
      files.addAll(insertion.finishFiles().dataFiles());
    }
    return files;
  }

  private boolean hasDeletedRows(TableSchema schema, DataFile file, RowIdMatcher deletedRowIds) {
    if (deletedRowIds.getRowIds().findCandidateRanges(file).isEmpty()) {
      return false;
    }
    BatchStream stream =
        new InsertedFileStream(services.store(), List.of(file), RowIds.listColumns(schema));
    for (Batch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
      if (findKeptRows(RowIds.computeIds(batch), deletedRowIds).length < batch.rowCount()) {
        return true;
      }
    }
    return false;
  }

  private static int[] findKeptRows(Batch ids, RowIdMatcher deletedRowIds) {
    BitSet rows = deletedRowIds.matchRows(ids);
    rows.flip(0, ids.rowCount());
    return rows.stream().toArray();
  }

  /** The open snapshot keeps the input files from garbage collection. */
  private boolean tryRewriteFiles(
      List<PreparedWrite> writes, DeletionReservation reservation, Runnable cancellationCheck) {
    boolean isReady = true;
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      Map<RowDeletion, TableSnapshot> tablesByDeletion = new LinkedHashMap<>();
      Map<KeyedWrite, Runnable> keyedPreparations = new LinkedHashMap<>();
      for (PreparedWrite prepared : writes) {
        // The batch creates an absent table, or refuses its changes. A rewritten file would bring
        // truncated rows back.
        if (!prepared.write.truncates()
            && snapshot.findTable(prepared.write.table().tableId()).orElse(null)
                instanceof TableSnapshot table) {
          prepared.deletion.searchFiles(table);
          prepared.rejectedDeletion.searchFiles(table);
          if (prepared.keyedWrite instanceof KeyedWrite keyed) {
            keyedPreparations.put(
                keyed,
                () ->
                    keyed.prepareChange(
                        table, prepared.deletion.getPositions(), prepared.matcher.getRowIds()));
          } else {
            tablesByDeletion.put(prepared.deletion, table);
          }
          tablesByDeletion.put(prepared.rejectedDeletion, table);
        }
      }
      writes.forEach(prepared -> checkRowConflict(prepared, snapshot));
      writes.forEach(prepared -> verifyUnmatchedIds(prepared, cancellationCheck));
      FileReservations.Reply reply =
          reservation.reservePaths(
              Stream.concat(
                      tablesByDeletion.keySet().stream()
                          .flatMap(deletion -> deletion.getAffectedFiles().stream())
                          .map(DataFile::path),
                      keyedPreparations.keySet().stream().map(KeyedWrite::getReservedPath))
                  .toList());
      for (var entry : tablesByDeletion.entrySet()) {
        isReady &= entry.getKey().tryRewriteFiles(entry.getValue(), reply);
      }
      keyedPreparations.values().forEach(Runnable::run);
      isReady &= keyedPreparations.keySet().stream().noneMatch(keyed -> keyed.shouldWait(reply));
    }
    return isReady;
  }

  /**
   * Throws if another statement, or a record with the same key, may have removed a selected row.
   * The commit requires the files that hold the rows in {@code snapshot}, so no later removal
   * escapes this check.
   */
  private static void checkRowConflict(PreparedWrite prepared, CatalogSnapshot snapshot) {
    TableWrite write = prepared.write;
    long omittedRowCount =
        write.countInsertedRows()
            - prepared.insertedFiles.stream().mapToLong(DataFile::rowCount).sum();
    long foundRowCount =
        omittedRowCount
            + prepared.deletion.countFoundRows()
            + prepared.rejectedDeletion.countFoundRows();
    if (!write.truncates()
        && foundRowCount < prepared.matcher.getRowIds().getRowCount()
        && snapshot.findTable(write.table().tableId()).orElse(null) instanceof TableSnapshot table
        && Math.max(table.getErasureVersion(), table.getKeyState().version())
            > write.baseSnapshotId()) {
      throw new RowConflictException(write.table().name());
    }
  }

  /**
   * A selected row may be absent from the latest snapshot only because a later commit removed it.
   * Throws unless the same search finds every such row in a snapshot in which rows were selected.
   */
  private void verifyUnmatchedIds(PreparedWrite prepared, Runnable cancellationCheck) {
    TableDefinition table = prepared.write.table();
    RowIdMatcher matcher = prepared.matcher;
    ErrorCode errorCode = ErrorCode.INTERNAL_ERROR;
    String cause = "they are in no file of the snapshots that it read";
    for (long snapshotId : prepared.write.selectionSnapshotIds()) {
      if (matcher.countUnmatchedIds() == 0) {
        return;
      }
      try (CatalogSnapshot snapshot = catalog.openSnapshot(snapshotId)) {
        for (boolean isRejected : List.of(false, true)) {
          snapshot
              .findTable(table.tableId())
              .ifPresent(
                  new RowDeletion(services, matcher, isRejected, cancellationCheck)::searchFiles);
        }
      } catch (LogLakeException failure) {
        if (failure.getErrorCode() != ErrorCode.SNAPSHOT_EXPIRED) {
          throw failure;
        }
        errorCode = ErrorCode.SERIALIZATION_FAILURE;
        cause = "snapshot %d has expired; retry the transaction".formatted(snapshotId);
      }
    }
    if (matcher.countUnmatchedIds() > 0) {
      throw new LogLakeException(
          errorCode,
          "The transaction changed nothing: table %s lacks %d rows that a statement selected, and %s"
              .formatted(table.name(), matcher.countUnmatchedIds(), cause));
    }
  }
}
