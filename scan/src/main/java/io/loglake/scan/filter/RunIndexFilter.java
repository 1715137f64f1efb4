package io.loglake.scan.filter;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the runs of some codes in a {@link RunIndex}, and compares the rows of the mixed ones. */
final class RunIndexFilter implements RowFilter {
  private static final int SAMPLE_ROWS = 1 << 15;

  private final FixedColumn column;
  private final IntegerSet codes;
  private final RunIndex index;
  private final ArrayMatcher entries;
  private final IntArrayList lists = new IntArrayList();
  private int mixedRunCount;
  private boolean isFlat;

  private RunIndexFilter(
      FixedColumn column, IntegerSet codes, RunIndex index, ArrayMatcher entries) {
    this.column = column;
    this.codes = codes;
    this.index = index;
    this.entries = entries;
    for (int range = 0; range < codes.getRangeCount(); range++) {
      for (long code = codes.getLow(range); code <= codes.getHigh(range); code++) {
        int list = index.findList((int) code);
        if (list >= 0) {
          lists.add(list);
          mixedRunCount += index.getListSize(list + 1);
        }
      }
    }
  }

  /**
   * Returns null if a bitmap of rows serves better, because {@code codes} are in more than one
   * mixed run per {@code maxRowsPerMatch} rows.
   */
  static @Nullable RowFilter tryCreate(
      SegmentReader reader,
      int fieldId,
      FixedColumn column,
      IntegerSet codes,
      int maxRowsPerMatch) {
    ArrayMatcher entries = new ArrayMatcher(column.getEntries(), 0, codes);
    // A column whose queried codes all have bitmaps never needs the much larger index.
    if (!RunIndex.isCached(reader, fieldId)
        && (isFrequent(column, entries, maxRowsPerMatch)
            || !RunIndex.shouldBuildIndex(reader, fieldId))) {
      return null;
    }
    RunIndexFilter filter =
        new RunIndexFilter(column, codes, new RunIndex(reader, fieldId), entries);
    Runs runs = reader.getRuns();
    filter.isFlat = column.getEntryCount() == runs.getRowCount();
    // In the long runs of a hot key, the postings of a frequent code understate its rows.
    return filter.mixedRunCount > runs.getRowCount() / maxRowsPerMatch
            || (filter.mixedRunCount > runs.getRunCount() / 2
                && isFrequent(column, entries, maxRowsPerMatch))
        ? null
        : filter;
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    long[] matches = new long[anyRuns.length];
    lists.forEach(list -> index.markRuns(list, matches));
    Bitmaps.intersect(allRuns, matches);
    lists.forEach(list -> index.markRuns(list + 1, matches));
    Bitmaps.intersect(anyRuns, matches);
  }

  @Override
  public long matchRows(int run, int offset) {
    int firstEntry = column.getFirstEntry(run);
    int entryCount = column.getFirstEntry(run + 1) - firstEntry;
    return entryCount == 0
        ? -codes.getMemberBit(column.getRunValue(run))
        : entries.matchElements(firstEntry + offset, Bitmaps.getLowBits(entryCount - offset));
  }

  @Override
  public boolean hasRowWords() {
    return isFlat;
  }

  @Override
  public void restrictRowWords(long[] candidates) {
    if (isFlat) {
      entries.restrictElements(candidates);
    }
  }

  @Override
  public void prefetchRows(int run, Prefetcher prefetcher) {
    int firstEntry = column.getFirstEntry(run);
    int entryCount = column.getFirstEntry(run + 1) - firstEntry;
    if (entryCount > 0) {
      column.getEntries().prefetchElements(firstEntry, entryCount, prefetcher);
    }
  }

  /** Tells from a sample whether more than one entry in {@code maxRowsPerMatch} matches. */
  private static boolean isFrequent(FixedColumn column, ArrayMatcher entries, int maxRowsPerMatch) {
    int wordCount = Math.min(column.getEntryCount(), SAMPLE_ROWS) / Long.SIZE;
    int maxMatchCount = wordCount * Long.SIZE / maxRowsPerMatch;
    int matchCount = 0;
    for (int word = 0; word < wordCount && matchCount <= maxMatchCount; word++) {
      matchCount +=
          Long.bitCount(entries.matchElements(word * (column.getEntryCount() / wordCount), -1));
    }
    return matchCount > maxMatchCount;
  }
}
