package io.loglake.scan;

import io.loglake.cache.column.RowRanges;
import java.util.Arrays;

/**
 * The groups of a batch of row ranges. A range has one entry if its rows share a group, and one per
 * row otherwise. Reused between batches.
 */
final class RangeGroups {
  final RowRanges ranges = new RowRanges();
  int[] firstEntries = new int[1];
  int[] entries = new int[0];

  void computeGroups(Grouping grouping) {
    int count = ranges.getCount();
    if (firstEntries.length <= count) {
      firstEntries = new int[2 * count];
    }
    int entryCount = 0;
    for (int range = 0; range < count; range++) {
      int run = ranges.getRun(range);
      int group = grouping.getRunGroup(run);
      int length = group == Grouping.MIXED ? ranges.getLength(range) : 1;
      if (entryCount + length > entries.length) {
        entries = Arrays.copyOf(entries, 2 * (entryCount + length));
      }
      if (group == Grouping.MIXED) {
        grouping.readGroups(run, ranges.getOffset(range), length, entries, entryCount);
      } else {
        entries[entryCount] = group;
      }
      entryCount += length;
      firstEntries[range + 1] = entryCount;
    }
  }

  /** Returns 1 if {@code range} has an entry per row, and 0 if it has one for all. */
  int getEntryStride(int range) {
    return firstEntries[range + 1] - firstEntries[range] > 1 ? 1 : 0;
  }
}
