package io.loglake.scan.filter;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.segment.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Compares a {@link FixedColumn} with a set in its stored form, without decoding any row. */
final class StoredValueScan {
  private StoredValueScan() {}

  /**
   * Clears the {@code rows} whose code, or number in a column without codes, is not in {@code set}.
   */
  static void restrictRows(
      SegmentReader reader, int fieldId, FixedColumn column, IntegerSet set, long[] rows) {
    restrictRows(reader, () -> new EntryIndex(reader, fieldId, column), column, set, rows);
  }

  /** The same for a scan whose result is cached, so that its {@link EntryIndex} need not be. */
  static void restrictRowsOnce(
      SegmentReader reader, FixedColumn column, IntegerSet set, long[] rows) {
    List<Block> blocks = new ArrayList<>();
    try {
      restrictRows(
          reader,
          () -> {
            blocks.add(EntryIndex.buildBlock(reader.getRuns(), column));
            return new EntryIndex(blocks.getLast(), column);
          },
          column,
          set,
          rows);
    } finally {
      blocks.forEach(Block::release);
    }
  }

  private static void restrictRows(
      SegmentReader reader,
      Supplier<EntryIndex> indexSource,
      FixedColumn column,
      IntegerSet set,
      long[] rows) {
    if (column.getEntryCount() == reader.getRuns().getRowCount()) {
      new ArrayMatcher(column.getEntries(), column.getBase(), set).restrictElements(rows);
      return;
    }
    if (column.getEntryCount() == 0) {
      new RunBoundaries(reader).restrictRows(matchRunValues(reader, column, set), rows);
      return;
    }
    EntryIndex index = indexSource.get();
    long[] entries = findCandidateEntries(index, rows);
    new ArrayMatcher(index.getEntries(), column.getBase(), set).restrictElements(entries);
    if (column.isSparse()) {
      restrictSparseRows(index, entries, set.hasNull() ? -1 : 0, rows);
    } else {
      restrictDenseRows(
          index, entries, new RunBoundaries(reader), matchRunValues(reader, column, set), rows);
    }
  }

  private static long[] matchRunValues(SegmentReader reader, FixedColumn column, IntegerSet set) {
    long[] runs = Bitmaps.createFull(reader.getRuns().getRunCount());
    new ArrayMatcher(column.getRunValues(), column.getBase(), set).restrictElements(runs);
    return runs;
  }

  /** Returns a bitmap of the entries of {@code rows}. */
  private static long[] findCandidateEntries(EntryIndex index, long[] rows) {
    long[] entries = new long[index.getEntryCount() / Long.SIZE + 2];
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(rows, first); words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        Bitmaps.writeBits(
            entries,
            index.getFirstEntry(word),
            Long.compress(rows[word], index.getEntryRows(word)));
      }
    }
    return entries;
  }

  /** {@code nullMask} is -1 if NULL matches, and otherwise 0. */
  private static void restrictSparseRows(
      EntryIndex index, long[] entries, long nullMask, long[] rows) {
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(rows, first); words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        rows[word] &= mergeMatches(index, entries, word, nullMask);
      }
    }
  }

  private static void restrictDenseRows(
      EntryIndex index, long[] entries, RunBoundaries boundaries, long[] runs, long[] rows) {
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(rows, first); words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        rows[word] &= mergeMatches(index, entries, word, boundaries.expandRuns(runs, word));
      }
    }
  }

  /**
   * Returns for each row of {@code word} the bit of its entry, or without one its bit of {@code
   * otherRows}.
   */
  private static long mergeMatches(EntryIndex index, long[] entries, int word, long otherRows) {
    long entryRows = index.getEntryRows(word);
    return Long.expand(Bitmaps.readBits(entries, index.getFirstEntry(word)), entryRows)
        | (otherRows & ~entryRows);
  }
}
