package io.loglake.scan;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.RowRanges;

/**
 * The groups of a batch of row ranges, as entries. Either every row has an entry, or an entry
 * covers consecutive rows of one range. Reused between batches.
 */
final class RangeGroups {
  final RowRanges ranges = new RowRanges();
  final Prefetcher prefetcher = new Prefetcher();
  boolean hasEntryPerRow;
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

  void addEntry(int group, int length) {
    groups[entryCount] = group;
    lengths[entryCount++] = length;
  }

  /** Returns the group of the row at {@code index} within {@code range}. */
  int findGroup(int range, int index) {
    int entry = firstEntries[range];
    if (hasEntryPerRow) {
      return groups[entry + index];
    }
    while (index >= lengths[entry]) {
      index -= lengths[entry++];
    }
    return groups[entry];
  }
}
