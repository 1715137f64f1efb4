package io.loglake.compaction;

import io.loglake.core.table.RowIdSet;
import io.loglake.core.vector.Batch;
import java.util.BitSet;

/** Tests rows against the ids that a DELETE selected, and records which matched. Thread-safe. */
final class RowIdMatcher {
  private final RowIdSet rowIds;
  private final long distinctIdCount;
  private final BitSet matchedIndexes = new BitSet();

  RowIdMatcher(RowIdSet rowIds) {
    this.rowIds = rowIds;
    distinctIdCount = rowIds.countDistinctIds();
  }

  RowIdSet getRowIds() {
    return rowIds;
  }

  /** Returns whether the id at {@code row} of {@code ids} was selected. */
  boolean matchRow(Batch ids, int row) {
    int index = rowIds.findIndex(ids, row);
    if (index >= 0) {
      synchronized (this) {
        matchedIndexes.set(index);
      }
    }
    return index >= 0;
  }

  synchronized long countUnmatchedIds() {
    return distinctIdCount - matchedIndexes.cardinality();
  }
}
