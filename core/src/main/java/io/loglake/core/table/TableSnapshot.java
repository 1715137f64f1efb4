package io.loglake.core.table;

import java.util.List;
import java.util.Map;

/** The immutable state of one table at one snapshot. Thread-safe. */
public interface TableSnapshot {
  TableDefinition getDefinition();

  /** Returns the id of the last commit to this table. Equal ids mean equal contents. */
  long getVersion();

  /** Returns the id of the last DELETE or TRUNCATE of this table, or 0. */
  long getErasureVersion();

  long getRowCount();

  /** Returns the data files that overlap both ranges. May block to load manifests. */
  List<DataFile> findFiles(BucketRange buckets, TimeRange times);

  /** Returns the files of rejected records; see {@link TableSchema#REJECTED_RECORDS}. */
  List<DataFile> getRejectedFiles();

  /** Returns the paths of the objects that list the table's older files. */
  default List<String> listManifestPaths() {
    return List.of();
  }

  /**
   * Returns an upper bound on how long before {@code nowMillis - periodMillis} the arrival time of
   * a record is that was committed since. It covers the records that expire by their arrival time.
   */
  default long computeArrivalDelayMillis(long nowMillis, long periodMillis) {
    return 0;
  }

  /** Readers must omit the rows in the deletion vectors of this state from {@link #findFiles}. */
  default KeyState getKeyState() {
    return KeyState.EMPTY;
  }

  /**
   * Returns the first offset of {@code partition} whose record queries do not see; 0 without a
   * position.
   */
  default long getVisibleOffset(int partition) {
    for (StagedBatch batch : getKeyState().stagedBatches()) {
      if (batch.startOffsets().get(partition) instanceof Long offset) {
        return offset;
      }
    }
    return getSourcePositions().get(partition) instanceof SourcePosition position
        ? position.nextOffset()
        : 0;
  }

  /**
   * Returns the committed position of each source partition that has one, staged records included.
   */
  Map<Integer, SourcePosition> getSourcePositions();
}
