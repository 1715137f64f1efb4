package io.loglake.core.table;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table with a primary key has beside its data files. See docs/internals/primary-keys.md.
 *
 * @param version the id of the last commit that had a {@link KeyChange}, or 0
 * @param deletionVectors by the path of their data file
 * @param stagedBatches in commit order
 * @param tombstoneFiles the published deletions that have a sequence value, which reject older
 *     records
 */
public record KeyState(
    long version,
    Map<String, DeletionVector> deletionVectors,
    List<StagedBatch> stagedBatches,
    List<DataFile> tombstoneFiles) {
  public static final KeyState EMPTY = new KeyState(0, Map.of(), List.of(), List.of());

  public @Nullable DeletionVector findVector(DataFile file) {
    return deletionVectors.get(file.path());
  }

  /** Returns the vectors of those {@code files} that have one, by the path of the file. */
  public Map<String, DeletionVector> selectVectors(Collection<DataFile> files) {
    Map<String, DeletionVector> selected = new HashMap<>();
    for (DataFile file : files) {
      if (findVector(file) instanceof DeletionVector vector) {
        selected.put(file.path(), vector);
      }
    }
    return selected;
  }

  public long countLiveRows(DataFile file) {
    return file.rowCount()
        - (findVector(file) instanceof DeletionVector vector ? vector.rowCount() : 0);
  }

  /** Returns the paths of the deletion vectors, staged files and tombstone files. */
  public Stream<String> streamPaths() {
    return Stream.concat(
        deletionVectors.values().stream().map(DeletionVector::path),
        Stream.concat(
                stagedBatches.stream().flatMap(StagedBatch::streamFiles), tombstoneFiles.stream())
            .map(DataFile::path));
  }
}
