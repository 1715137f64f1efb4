package io.loglake.catalog.state;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.StagedBatch;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** Validates and applies the changes of a table's {@link KeyState}. */
final class KeyStates {
  private KeyStates() {}

  /** Returns why {@code update} cannot follow {@code state}, if it cannot. */
  static Optional<String> findConflict(KeyState state, TableUpdate update) {
    KeyChange change = update.keyChange();
    if (change == null) {
      // Release 0.1 committed the files of tables with a key without a KeyChange.
      boolean changesFiles =
          update.removesAllFiles()
              || !update.addedFiles().isEmpty()
              || !update.removedFiles().isEmpty();
      return changesFiles && state.version() != 0
          ? Optional.of(
              "A change of the files of a table with a primary key needs a key version: tableId="
                  + update.tableId())
          : Optional.empty();
    }
    if (change.baseVersion() != state.version() && !update.removesAllFiles()) {
      return Optional.of(
          "The files of the table changed: baseVersion=%d, keyVersion=%d"
              .formatted(change.baseVersion(), state.version()));
    }
    List<Long> oldestIds =
        state.stagedBatches().stream()
            .limit(change.publishedBatchIds().size())
            .map(StagedBatch::snapshotId)
            .toList();
    return oldestIds.equals(change.publishedBatchIds())
        ? Optional.empty()
        : Optional.of(
            "The published batches are not the oldest staged ones: oldestIds=" + oldestIds);
  }

  static KeyState applyUpdate(KeyState state, long snapshotId, TableUpdate update) {
    if (update.stagedBatch() instanceof StagedBatch batch) {
      return new KeyState(
          state.version(),
          state.deletionVectors(),
          Stream.concat(state.stagedBatches().stream(), Stream.of(batch.withSnapshotId(snapshotId)))
              .toList(),
          state.tombstoneFiles());
    }
    if (!(update.keyChange() instanceof KeyChange change)) {
      return state;
    }
    TreePMap<String, DeletionVector> vectors =
        state.deletionVectors() instanceof TreePMap<String, DeletionVector> persistent
            ? persistent
            : TreePMap.from(state.deletionVectors());
    return new KeyState(
        snapshotId,
        vectors
            .minusAll(update.removedFiles().stream().map(removed -> removed.file().path()).toList())
            .plusAll(change.deletionVectors()),
        state.stagedBatches().stream().skip(change.publishedBatchIds().size()).toList(),
        Stream.concat(
                state.tombstoneFiles().stream()
                    .filter(file -> !change.removedTombstoneFiles().contains(file)),
                change.addedTombstoneFiles().stream())
            .toList());
  }

  /**
   * Returns the number of rows that the vectors of {@code update} add to those of {@code state}.
   */
  static long countNewlyDeletedRows(KeyState state, TableUpdate update) {
    return Stream.ofNullable(update.keyChange())
        .flatMap(change -> change.deletionVectors().entrySet().stream())
        .mapToLong(
            entry ->
                entry.getValue().rowCount()
                    - (state.deletionVectors().get(entry.getKey()) instanceof DeletionVector old
                        ? old.rowCount()
                        : 0))
        .sum();
  }

  /** Returns whether {@code update} removes a file whose rows a DELETE had only marked. */
  static boolean completesErasure(KeyState state, TableUpdate update) {
    return update.removedFiles().stream()
        .anyMatch(
            removed ->
                state.findVector(removed.file()) instanceof DeletionVector vector
                    && vector.isErasure());
  }

  /**
   * Returns the added paths of {@code update}, without the objects that it takes from {@code
   * state}.
   */
  static List<String> listNewPaths(KeyState state, TableUpdate update) {
    Set<String> knownPaths =
        update.keyChange() == null ? Set.of() : state.streamPaths().collect(Collectors.toSet());
    return update.streamAddedPaths().filter(path -> !knownPaths.contains(path)).toList();
  }

  static KeyState retainFiles(KeyState state, Set<String> paths) {
    UnaryOperator<List<DataFile>> filter =
        files -> files.stream().filter(file -> paths.contains(file.path())).toList();
    return new KeyState(
        state.version(),
        state.deletionVectors(),
        state.stagedBatches().stream()
            .map(
                batch ->
                    new StagedBatch(
                        batch.snapshotId(),
                        filter.apply(batch.dataFiles()),
                        filter.apply(batch.tombstoneFiles()),
                        filter.apply(batch.rejectedFiles()),
                        batch.startOffsets()))
            .toList(),
        filter.apply(state.tombstoneFiles()));
  }
}
