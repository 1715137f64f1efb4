package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyState;
import io.loglake.format.DeletionVectors;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Stores the deletion vectors of one commit. */
record VectorWriter(Catalog catalog, ObjectStore store, long tableId) {
  private static final int CONCURRENT_FILE_COUNT = 8;

  BitSet readPositions(@Nullable DeletionVector vector) {
    return Futures.await(DeletionVectors.readPositions(store, vector, ReadPriority.BACKGROUND));
  }

  /** Returns a vector with the rows of {@code previous} and {@code addedRows}. */
  DeletionVector extendVector(
      DataFile file, @Nullable DeletionVector previous, RowPositions addedRows) {
    BitSet positions = readPositions(previous);
    positions.or(addedRows.decompressBitmap());
    return DeletionVectors.writeVector(
        store,
        catalog.allocateFilePath(tableId),
        file,
        positions,
        previous == null ? 0 : previous.erasureId());
  }

  /**
   * Extends the vectors in {@code state} of those {@code files} that have {@code addedRows}. Both
   * maps are by the path of the file.
   */
  Map<String, DeletionVector> extendVectors(
      List<DataFile> files, KeyState state, Map<String, RowPositions> addedRows) {
    return mapFiles(
        files.stream().filter(file -> addedRows.containsKey(file.path())).toList(),
        file ->
            extendVector(
                file, state.findVector(file), Objects.requireNonNull(addedRows.get(file.path()))));
  }

  /** Applies {@code mapper} to several files at a time, and returns the results by path. */
  static <T> Map<String, T> mapFiles(Collection<DataFile> files, Function<DataFile, T> mapper) {
    return files.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FILE_COUNT, file -> Map.entry(file.path(), mapper.apply(file))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
