package io.loglake.scan;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.RowRanges;
import io.loglake.scan.filter.Selection;

/**
 * The groups of a batch of row ranges, as entries. Either every row has an entry, or an entry
 * covers consecutive rows of one range. Reused between batches.
 */
final class RangeGroups {
  final RowRanges ranges = new RowRanges();
  final Prefetcher prefetcher = new Prefetcher();
  boolean hasEntryPerRow;

  /** Whether each range has up to 64 rows, of which only those in its mask count. */
  boolean isMasked;

  long[] masks = new long[0];
  int entryCount;

  /** The first entry of each range, then the entry count. */
  int[] firstEntries = new int[1];

  int[] groups = new int[0];

  /** The row count of each entry, unless {@link #hasEntryPerRow}. */
  int[] lengths = new int[0];

  /**
   * Starts to describe {@link #ranges}. There is room for one entry per row if {@code
   * hasManyEntries}, else per range.
   */
  void startEntries(boolean isPerRow, boolean hasManyEntries) {
    hasEntryPerRow = isPerRow;
    entryCount = 0;
    if (firstEntries.length <= ranges.getCount()) {
      firstEntries = new int[2 * ranges.getCount()];
    }
    int capacity = hasManyEntries ? ranges.getRowCount() : ranges.getCount();
    if (groups.length < capacity) {
      groups = new int[capacity + capacity / 4];
    }
    if (!isPerRow && lengths.length < capacity) {
      lengths = new int[groups.length];
    }
  }

  /**
   * Sets the ranges to the rows that {@code selection} has in {@code runs[from..to)}. Rows that are
   * scattered over their runs are cheaper to describe by masks than by ranges.
   */
  void collectRows(Selection selection, int[] runs, int from, int to) {
    ranges.clear();
    isMasked = 2 * selection.prefetchRuns(runs, from, to, prefetcher) > to - from;
    for (int index = from; index < to; index++) {
      int run = runs[index];
      if (!isMasked) {
        selection.collectRun(run, ranges);
        continue;
      }
      for (int offset = selection.getStart(run), end = selection.getEnd(run);
          offset < end;
          offset += Long.SIZE) {
        long rows = selection.matchRows(run, offset, end);
        if (rows != 0) {
          masks = Accumulator.ensureCapacity(masks, ranges.getCount() + 1);
          masks[ranges.getCount()] = rows;
          ranges.addRange(run, offset, Long.SIZE - Long.numberOfLeadingZeros(rows));
        }
      }
    }
  }

  /** Returns whether the row at {@code index} from the start of {@code range} counts. */
  boolean isSelected(int range, int index) {
    return index >= 0
        && index < ranges.getLength(range)
        && (!isMasked || (masks[range] >>> index & 1) != 0);
  }

  void addEntry(int group, int length) {
    groups[entryCount] = group;
    lengths[entryCount++] = length;
  }

  /** Returns the group of the row at {@code index} within {@code range}. */
  int findGroup(int range, int index) {
    int entry = firstEntries[range];
    if (hasEntryPerRow) {
      return groups[entry + (isMasked ? Long.bitCount(masks[range] & ~(-1L << index)) : index)];
    }
    while (index >= lengths[entry]) {
      index -= lengths[entry++];
    }
    return groups[entry];
  }
}
