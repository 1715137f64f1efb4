package io.loglake.scan.aggregate;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.vector.ColumnVector;
import io.loglake.scan.group.RangeBatch;
import java.util.stream.Stream;

/** The state of one aggregate call for all groups. Its caller applies the FILTER clause. */
interface Measure {
  default Stream<Column> getColumns() {
    return Stream.empty();
  }

  /** Promises that until {@link #finishShard} the rows of each bucket key arrive together. */
  default void expectAdjacentKeys() {}

  /** Makes the following batches refer to the segment of {@code reader}. */
  default void bind(KeyOrdinals ordinals, SegmentReader reader) {}

  /** Makes room for the group ids below {@code groupLimit}. */
  void ensureGroups(int groupLimit);

  void addBatch(RangeBatch batch);

  /** Returns whether {@link #writeWeights} is supported. */
  default boolean hasWeights() {
    return false;
  }

  /**
   * For each range with a value, writes a non-negative upper bound of what it adds to the result,
   * at the index of its group. No two ranges of {@code batch} have the same group.
   */
  default void writeWeights(RangeBatch batch, double[] weights) {
    throw new UnsupportedOperationException();
  }

  default void finishShard() {}

  /** Returns the results of the groups {@code start..start + count}. */
  ColumnVector getResults(int start, int count);
}
