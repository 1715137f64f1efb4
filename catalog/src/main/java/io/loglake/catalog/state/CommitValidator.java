package io.loglake.catalog.state;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.state.TableUpdate.RemovedFile;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange.Operation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The checks that make commits exactly-once. Each returns the reason of a conflict, if any. */
final class CommitValidator {
  private CommitValidator() {}

  /**
   * Checks {@code checkpoint} against {@code pending}, the positions of the snapshot being built.
   */
  static Optional<String> findConflict(
      CatalogState.Header header,
      TableState table,
      Map<Integer, SourcePosition> pending,
      Checkpoint checkpoint) {
    if (checkpoint.parsingFingerprint() != 0
        && checkpoint.parsingFingerprint()
            != Checkpoint.computeParsingFingerprint(table.getDefinition())) {
      return Optional.of(
          "The table definition changed after the records were parsed: tableId="
              + checkpoint.tableId());
    }
    Map<Integer, SourcePosition> advanced = new HashMap<>();
    for (SourceRange range : checkpoint.ranges()) {
      if (range.startOffset() < 0 || range.end().nextOffset() < range.startOffset()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Expected 0 <= startOffset <= end.nextOffset: " + range);
      }
      SourcePosition position =
          advanced.getOrDefault(
              range.partition(),
              pending.getOrDefault(
                  range.partition(), table.getSourcePositions().get(range.partition())));
      if (position == null && range.requiresPosition()) {
        return Optional.of(
            "The partition has no committed start offset: partition=%d, startOffset=%d"
                .formatted(range.partition(), range.startOffset()));
      }
      if (position != null && position.nextOffset() != range.startOffset()) {
        return Optional.of(
            "Range does not start at the committed offset: partition=%d, startOffset=%d, committedOffset=%d"
                .formatted(range.partition(), range.startOffset(), position.nextOffset()));
      }
      if (position != null
          && position.fingerprint() != null
          && range.startFingerprint() != null
          && !position.fingerprint().equals(range.startFingerprint())) {
        return Optional.of(
            "Range does not follow the committed batch: partition=%d, startFingerprint=%s, committedFingerprint=%s"
                .formatted(range.partition(), range.startFingerprint(), position.fingerprint()));
      }
      Optional<SourcePosition> anyPosition =
          Stream.of(table.getSourcePositions(), pending, advanced)
              .filter(positions -> !positions.isEmpty())
              .findFirst()
              .map(positions -> positions.values().iterator().next());
      if (anyPosition.isPresent() && !anyPosition.get().topicId().equals(range.end().topicId())) {
        return Optional.of(
            "The source topic was re-created: partition=%d, topicId=%s, committedTopicId=%s"
                .formatted(range.partition(), range.end().topicId(), anyPosition.get().topicId()));
      }
      advanced.put(range.partition(), range.end());
    }
    return findAddedFileConflict(
        header,
        table,
        checkpoint.dataFiles(),
        checkpoint.rejectedFiles(),
        Stream.of(checkpoint.dataFiles(), checkpoint.tombstoneFiles(), checkpoint.rejectedFiles())
            .flatMap(List::stream)
            .map(DataFile::path)
            .toList());
  }

  static Optional<String> findConflict(
      CatalogState.Header header, TableState table, TableUpdate update) {
    // Row counts are comparable only with the deletion vectors that the update was computed from.
    if (update.keyChange() != null || table.getKeyState().version() != 0) {
      Optional<String> conflict = findFileConflict(header, table, update);
      if (conflict.isPresent()
          || (update.keyChange() instanceof KeyChange change
              && !change.publishedBatchIds().isEmpty())) {
        return conflict;
      }
    }
    List<DataFile> removedFiles = update.removedFiles().stream().map(RemovedFile::file).toList();
    validateReplacement(
        update.operation(),
        removedFiles,
        update.addedFiles(),
        table.getKeyState().selectVectors(removedFiles).values().stream()
            .mapToLong(DeletionVector::rowCount)
            .sum(),
        KeyStates.countNewlyDeletedRows(table.getKeyState(), update));
    validateReplacement(
        update.operation(), update.removedRejectedFiles(), update.addedRejectedFiles(), 0, 0);
    if (removedFiles.isEmpty() && update.removedRejectedFiles().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "A replacement must remove at least one file");
    }
    return findFileConflict(header, table, update);
  }

  static Optional<String> findConflict(
      CatalogState.Header header, TableState table, Delta.Settlement settlement) {
    if (table.findInlineFiles(settlement.paths()).size() != settlement.paths().size()) {
      return Optional.of("A file to settle is no longer inline: tableId=" + settlement.tableId());
    }
    return findPathConflict(
        header,
        settlement.tableId(),
        settlement.manifests().stream().map(ManifestReference::path).toList());
  }

  static Optional<String> findConflict(TableState table, Command.ResetPositions reset) {
    return Stream.concat(reset.expected().keySet().stream(), reset.replacement().keySet().stream())
        .filter(
            partition ->
                !Objects.equals(
                    reset.expected().get(partition), table.getSourcePositions().get(partition)))
        .findFirst()
        .map(
            partition ->
                "Source position changed: partition=%d, position=%s"
                    .formatted(partition, table.getSourcePositions().get(partition)));
  }

  /** Throws {@code SERIALIZATION_FAILURE} unless the precondition {@code read} is known to hold. */
  static void checkUnchanged(CatalogState state, Command.TableRead read) {
    TableState table = state.getLatestSnapshot().tables().get(read.tableId());
    if (table != null && read.excludesAppends()) {
      checkNoStagedRecords(table);
    }
    if (table != null && table.getVersion() <= read.snapshotId()) {
      return;
    }
    String tableName = table == null ? Long.toString(read.tableId()) : table.getDefinition().name();
    List<TableUpdate> updates = listUpdatesAfter(state, read.tableId(), read.snapshotId());
    if (read.snapshotId() < state.getHeader().firstStoredSnapshotId()
        || updates.stream().anyMatch(update -> update.operation().isStatement())) {
      throw new LogLakeException(
          ErrorCode.SERIALIZATION_FAILURE,
          "Another transaction changed a table that this one had read; retry it: table=%s, snapshotId=%d"
              .formatted(tableName, read.snapshotId()));
    }
    if (read.excludesAppends() && updates.stream().anyMatch(CommitValidator::appendsFiles)) {
      throw new LogLakeException(
          ErrorCode.SERIALIZATION_FAILURE,
          "TRUNCATE or DROP TABLE would remove records that were ingested after the transaction read or truncated the table; retry it, or use DELETE: table=%s, snapshotId=%d"
              .formatted(tableName, read.snapshotId()));
    }
  }

  /**
   * Throws {@code SERIALIZATION_FAILURE} unless {@code state} shows that table {@code tableId} has
   * gained no row after {@code snapshotId}. Returns the snapshot id up to which that is known.
   */
  static long checkNoNewRows(CatalogState state, long tableId, long snapshotId) {
    TableState table = state.getLatestSnapshot().tables().get(tableId);
    if (table != null) {
      checkNoStagedRecords(table);
    }
    if (table == null || table.getVersion() <= snapshotId) {
      return snapshotId;
    }
    // A DELETE adds the files that it rewrites, and the rows that its transaction inserts.
    if (snapshotId < state.getHeader().firstStoredSnapshotId()
        || listUpdatesAfter(state, tableId, snapshotId).stream()
            .anyMatch(
                update ->
                    appendsFiles(update)
                        || (update.operation().isStatement() && !update.addedFiles().isEmpty()))) {
      throw new LogLakeException(
          ErrorCode.SERIALIZATION_FAILURE,
          "TRUNCATE or DROP TABLE would remove rows that were saved after the transaction copied or truncated the table; retry it, or use DELETE: table=%s, snapshotId=%d"
              .formatted(table.getDefinition().name(), snapshotId));
    }
    return table.getVersion();
  }

  private static void checkNoStagedRecords(TableState table) {
    if (table.getKeyState().stagedBatches().stream()
        .flatMap(StagedBatch::streamFiles)
        .findAny()
        .isPresent()) {
      throw new LogLakeException(
          ErrorCode.SERIALIZATION_FAILURE,
          "TRUNCATE or DROP TABLE would remove records that the transaction could not yet read; retry it, or use DELETE: table="
              + table.getDefinition().name());
    }
  }

  private static List<TableUpdate> listUpdatesAfter(
      CatalogState state, long tableId, long snapshotId) {
    return state.listSnapshotsAfter(snapshotId).stream()
        .flatMap(snapshot -> Stream.ofNullable(snapshot.commit()))
        .flatMap(commit -> commit.updates().stream())
        .filter(update -> update.tableId() == tableId)
        .toList();
  }

  private static boolean appendsFiles(TableUpdate update) {
    return update.operation() == Operation.APPEND
        && update.streamAddedPaths().findAny().isPresent();
  }

  static Optional<String> findFileConflict(
      CatalogState.Header header, TableState table, TableUpdate update) {
    return Stream.concat(
            update.removedFiles().stream()
                .filter(removed -> !table.isLive(removed))
                .map(RemovedFile::file),
            update.removedRejectedFiles().stream()
                .filter(file -> !table.getRejectedFileTree().contains(file)))
        .findFirst()
        .map(file -> "File is not live: path=" + file.path())
        .or(() -> KeyStates.findConflict(table.getKeyState(), update))
        .or(
            () ->
                findAddedFileConflict(
                    header,
                    table,
                    update.addedFiles(),
                    update.addedRejectedFiles(),
                    KeyStates.listNewPaths(table.getKeyState(), update)));
  }

  /** A deletion vector has no checksum of its rows, so with one only the counts are compared. */
  private static void validateReplacement(
      Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      long removedDeletionCount,
      long addedDeletionCount) {
    if (operation != Operation.COMPACT && operation != Operation.RETENTION) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected COMPACT or RETENTION: operation=" + operation);
    }
    validateDistinctPaths(removedFiles.stream().map(DataFile::path).toList());
    long removedRowCount =
        removedFiles.stream().mapToLong(DataFile::rowCount).sum() - removedDeletionCount;
    long addedRowCount =
        addedFiles.stream().mapToLong(DataFile::rowCount).sum() - addedDeletionCount;
    long removedChecksum = removedFiles.stream().mapToLong(DataFile::rowChecksum).sum();
    long addedChecksum = addedFiles.stream().mapToLong(DataFile::rowChecksum).sum();
    if (addedRowCount > removedRowCount
        || (operation == Operation.COMPACT
            && (addedRowCount != removedRowCount
                || (removedDeletionCount == 0 && addedChecksum != removedChecksum)))) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%s would change rows: removedRowCount=%d, addedRowCount=%d, removedChecksum=%x, addedChecksum=%x"
              .formatted(
                  operation, removedRowCount, addedRowCount, removedChecksum, addedChecksum));
    }
  }

  private static Optional<String> findAddedFileConflict(
      CatalogState.Header header,
      TableState table,
      List<DataFile> dataFiles,
      List<DataFile> rejectedFiles,
      List<String> newPaths) {
    return Stream.concat(
            dataFiles.stream().filter(table.getInlineFiles()::contains),
            rejectedFiles.stream().filter(table.getRejectedFileTree()::contains))
        .findFirst()
        .map(file -> "File is already live: path=" + file.path())
        .or(() -> findPathConflict(header, table.getDefinition().tableId(), newPaths));
  }

  private static Optional<String> findPathConflict(
      CatalogState.Header header, long tableId, List<String> paths) {
    validateDistinctPaths(paths);
    for (String path : paths) {
      ObjectPaths.TableObject object =
          ObjectPaths.parseTablePath(path)
              .filter(parsed -> parsed.tableId() == tableId)
              .orElseThrow(
                  () ->
                      new LogLakeException(
                          ErrorCode.INVALID_PARAMETER_VALUE,
                          "Path is not from allocateFilePath: path=%s, tableId=%d"
                              .formatted(path, tableId)));
      if (!object.storageId().equals(header.storageId()) || object.isFenced(header.uploadEpoch())) {
        return Optional.of(
            "The object may have been collected as an orphan: path=%s, uploadEpoch=%d"
                .formatted(path, header.uploadEpoch()));
      }
    }
    return Optional.empty();
  }

  private static void validateDistinctPaths(List<String> paths) {
    if (new HashSet<>(paths).size() != paths.size()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "A commit names a file twice: paths=" + paths);
    }
  }
}
