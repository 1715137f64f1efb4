package io.loglake.scan.filter;

import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.TimeRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the rows that satisfy a condition on codes by a scan of its column, without an index. */
public final class CodeSearch {
  private CodeSearch() {}

  /**
   * Returns a bitmap of matching rows, which has at least those in {@code times}. Returns null if
   * the codes of {@code condition} cannot be listed.
   */
  public static long @Nullable [] findRows(
      Condition condition, FixedColumn column, Runs runs, TimeRange times) {
    if (!(condition.findCodes(column.getDictionary(), 0) instanceof IntegerSet codes)) {
      return null;
    }
    long[] candidateRuns = findOverlappingRuns(runs, times);
    // The bitmap has one spare word.
    long[] entries = Bitmaps.createEmpty(column.getEntryCount() + Long.SIZE);
    // Skipping costs a third of a scan, and saves little unless most runs are outside the times.
    if (2 * Bitmaps.countBits(candidateRuns) < runs.getRunCount()) {
      markEntries(entries, column, candidateRuns);
    } else {
      Arrays.fill(entries, -1);
    }
    entries[column.getEntryCount() >>> 6] &= ~(-1L << column.getEntryCount());
    entries[entries.length - 1] = 0;
    new ArrayMatcher(column.getEntries(), 0, codes).restrictElements(entries);
    return column.getEntryCount() == runs.getRowCount()
        ? entries
        : convertToRows(entries, column, runs, candidateRuns, codes);
  }

  private static long[] findOverlappingRuns(Runs runs, TimeRange times) {
    long[] bitmap = Bitmaps.createFull(runs.getRunCount());
    int lowRank = runs.findRank(times.minMillis());
    int highRank = runs.findRank(times.maxMillis());
    for (int word = 0; word << 6 < runs.getRunCount(); word++) {
      bitmap[word] &=
          ~runs.matchMaxRanksBelow(word, lowRank) & runs.matchMinRanksBelow(word, highRank + 1);
    }
    return bitmap;
  }

  /** Fills the words of {@code entries} that have an entry of the {@code candidateRuns}. */
  private static void markEntries(long[] entries, FixedColumn column, long[] candidateRuns) {
    for (int run : Bitmaps.listBits(candidateRuns, Bitmaps.countBits(candidateRuns))) {
      int firstWord = column.getFirstEntry(run) >>> 6;
      int lastWord = Math.max(firstWord, (column.getFirstEntry(run + 1) - 1) >> 6);
      entries[firstWord] = -1;
      entries[lastWord] = -1;
      if (lastWord - firstWord > 1) {
        Arrays.fill(entries, firstWord, lastWord, -1);
      }
    }
  }

  private static long[] convertToRows(
      long[] entries, FixedColumn column, Runs runs, long[] candidateRuns, IntegerSet codes) {
    long[] rows = Bitmaps.createRows(runs);
    for (int run : Bitmaps.listBits(candidateRuns, Bitmaps.countBits(candidateRuns))) {
      for (int offset = 0, length = runs.getLength(run); offset < length; offset += Long.SIZE) {
        long bits =
            column.isConstant(run)
                ? -codes.getMemberBit(column.getRunValue(run))
                : Bitmaps.readBits(entries, column.getFirstEntry(run) + offset);
        Bitmaps.writeBits(
            rows, runs.getStart(run) + offset, bits & Bitmaps.getLowBits(length - offset));
      }
    }
    return rows;
  }
}
