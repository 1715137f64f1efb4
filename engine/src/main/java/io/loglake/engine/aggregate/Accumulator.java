package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;

/** The state of one aggregate call for all groups. */
public interface Accumulator {
  /** Makes room for {@code groupCount} groups. The count never decreases. */
  void ensureGroups(int groupCount);

  /** Adds row {@code i} of {@code arguments} to group {@code groups[i]}. */
  void addRows(int[] groups, Batch arguments);

  /** Notes that the first argument of all later rows exceeds that of all rows so far. */
  default void finishInterval() {}

  /**
   * Returns the results of the groups {@code start..start + count}. Rows may still be added
   * afterward.
   */
  ColumnVector getResults(int start, int count);
}
