package io.loglake.cache.column;

import io.loglake.core.vector.ColumnVector;

/** The values of one column of a segment. Valid while its block is referenced. */
public interface CachedColumn {
  /** Copies the values of {@code ranges} to the heap. */
  ColumnVector readValues(RowRanges ranges);

  /** Returns the bytes of text that {@link #readValues} would copy. */
  default long measureTextBytes(RowRanges ranges) {
    return 0;
  }
}
