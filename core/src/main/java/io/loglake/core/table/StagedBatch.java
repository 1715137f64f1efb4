package io.loglake.core.table;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Committed records of a table with a primary key that no query sees yet. A publication turns the
 * oldest batches into rows.
 *
 * @param snapshotId the commit that added the batch, which orders its records among those of other
 *     batches; 0 before that commit
 * @param tombstoneFiles have the records that delete a key; see {@link
 *     PrimaryKey#createTombstoneSchema}
 * @param startOffsets the first offset of each source partition that the batch advances
 */
public record StagedBatch(
    long snapshotId,
    List<DataFile> dataFiles,
    List<DataFile> tombstoneFiles,
    List<DataFile> rejectedFiles,
    Map<Integer, Long> startOffsets) {
  public StagedBatch withSnapshotId(long newSnapshotId) {
    return new StagedBatch(newSnapshotId, dataFiles, tombstoneFiles, rejectedFiles, startOffsets);
  }

  public Stream<DataFile> streamFiles() {
    return Stream.of(dataFiles, tombstoneFiles, rejectedFiles).flatMap(List::stream);
  }
}
