package io.loglake.scan.covering;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The result rows of a {@link CoveringScan}. */
public final class GroupCounts {
  final IntArrayList groups = new IntArrayList();

  /** The key count in the high half and the row count in the low half. */
  final LongArrayList totals = new LongArrayList();

  public int getCount() {
    return groups.size();
  }

  /** Adds the row of an aggregate without group columns and without input. */
  public void addEmptyGroup() {
    groups.add(0);
    totals.add(0);
  }

  public int[] copyGroups() {
    return groups.toIntArray();
  }

  public ColumnVector buildRowCounts() {
    return buildCounts(0);
  }

  public ColumnVector buildKeyCounts() {
    return buildCounts(Integer.SIZE);
  }

  private ColumnVector buildCounts(int shift) {
    long[] source = totals.elements();
    long[] counts = new long[totals.size()];
    for (int row = 0; row < counts.length; row++) {
      counts[row] = source[row] >>> shift & 0xffff_ffffL;
    }
    return new LongVector(counts, null, counts.length);
  }
}
