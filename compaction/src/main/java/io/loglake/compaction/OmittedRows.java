package io.loglake.compaction;

import com.google.common.collect.Maps;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.format.DeletionVectors;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table with a primary key that a merge does not copy, by the path of their file.
 *
 * @param discardedRecords see {@link KeyTask.Result#discardedRows}
 */
record OmittedRows(
    Map<String, DeletionVector> deletionVectors, Map<String, RowPositions> discardedRecords) {
  static final OmittedRows NONE = new OmittedRows(Map.of(), Map.of());

  long countRows() {
    return deletionVectors.values().stream().mapToLong(DeletionVector::rowCount).sum()
        + discardedRecords.values().stream().mapToLong(RowPositions::rowCount).sum();
  }

  /** Returns null if {@code files} have no such row. */
  @Nullable OmittedRows selectFiles(List<DataFile> files) {
    Set<String> paths = files.stream().map(DataFile::path).collect(Collectors.toSet());
    var selected =
        new OmittedRows(
            Maps.filterKeys(deletionVectors, paths::contains),
            Maps.filterKeys(discardedRecords, paths::contains));
    return selected.countRows() == 0 ? null : selected;
  }

  BitSet readPositions(ObjectStore store, DataFile file) {
    return discardedRecords.get(file.path()) instanceof RowPositions positions
        ? positions.decompressBitmap()
        : Futures.await(
            DeletionVectors.readPositions(
                store, deletionVectors.get(file.path()), ReadPriority.BACKGROUND));
  }
}
