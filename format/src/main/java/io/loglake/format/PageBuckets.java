package io.loglake.format;

import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The rows that some buckets have in one page.
 *
 * @param buckets ascending, and not empty
 * @param bounds the first row of each bucket, and the row after its last
 */
public record PageBuckets(IntList buckets, IntList bounds) {
  public RowRange getRows(int index) {
    return new RowRange(bounds.getInt(2 * index), bounds.getInt(2 * index + 1));
  }

  /** Returns the rows from the first bucket to the last. */
  public RowRange getSpan() {
    return new RowRange(bounds.getInt(0), bounds.getInt(bounds.size() - 1));
  }
}
