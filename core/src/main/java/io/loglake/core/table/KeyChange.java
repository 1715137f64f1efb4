package io.loglake.core.table;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The part of a commit that changes the {@link KeyState}. Every commit that adds or removes data
 * files of a table with a primary key has one.
 *
 * @param baseVersion the commit conflicts unless this is the {@link KeyState#version}; TRUNCATE
 *     ignores it
 * @param deletionVectors replace those of the data files with these paths. A removed file loses its
 *     vector.
 * @param publishedBatchIds the snapshot ids of the oldest staged batches, which the commit removes
 */
public record KeyChange(
    long baseVersion,
    Map<String, DeletionVector> deletionVectors,
    List<Long> publishedBatchIds,
    List<DataFile> addedTombstoneFiles,
    List<DataFile> removedTombstoneFiles) {
  public KeyChange(long baseVersion, Map<String, DeletionVector> deletionVectors) {
    this(baseVersion, deletionVectors, List.of(), List.of(), List.of());
  }

  /** Returns the paths of the deletion vectors and of the added tombstone files. */
  public Stream<String> streamAddedPaths() {
    return Stream.concat(
        deletionVectors.values().stream().map(DeletionVector::path),
        addedTombstoneFiles.stream().map(DataFile::path));
  }
}
