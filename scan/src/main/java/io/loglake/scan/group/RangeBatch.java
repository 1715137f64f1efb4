package io.loglake.scan.group;

import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Bitmaps;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one segment, as ranges that each lie within one run and one word of a row bitmap.
 * Reused between batches.
 */
public final class RangeBatch {
  /** {@link #addRows} writes this many rows at a time, whether or not its mask has them. */
  static final int UNROLLED_ROW_COUNT = 4;

  /** From this many rows a word on, work per word costs less than work per row. */
  private static final int MIN_DENSE_ROW_COUNT = 8;

  public int count;

  /** Whether every range is one row. If so, {@link #masks} is unspecified. */
  public boolean isPerRow;

  public int[] runs = new int[0];

  /** The first row of each range, from the start of the segment. */
  public int[] rows = new int[0];

  /** The selected rows of each range, as a word of a row bitmap. */
  public long[] masks = new long[0];

  /**
   * Whether {@link Grouping#tryCutAtTimeBins} has made the ranges, so that a run may span several
   * time bins.
   */
  boolean isCutAtTimeBins;

  /** The result of {@link Grouping#findGroups}. */
  public int[] groups = new int[0];

  /**
   * If present, the single rows are all those of its words from {@link #firstWord} to before {@link
   * #endWord}.
   */
  long @Nullable [] denseRows;

  int firstWord;
  int endWord;

  /**
   * Notes that the single rows are those of {@code bitmap[from..to)}. Readers work on these words
   * if they are dense enough.
   */
  public void setSource(long[] bitmap, int from, int to) {
    // The last two words may extend past the columns.
    denseRows =
        count >= MIN_DENSE_ROW_COUNT * (to - from) && to <= bitmap.length - 2 ? bitmap : null;
    firstWord = from;
    endWord = to;
  }

  /** Removes all ranges and sets {@link #isPerRow}. */
  public void clear(boolean hasRangePerRow) {
    count = 0;
    isPerRow = hasRangePerRow;
    denseRows = null;
  }

  public void ensureCapacity(int rangeCount) {
    if (runs.length < rangeCount) {
      growArrays(Math.max(rangeCount, 2 * runs.length));
    }
  }

  private void growArrays(int capacity) {
    runs = Arrays.copyOf(runs, capacity);

    rows = Arrays.copyOf(rows, capacity);
    masks = Arrays.copyOf(masks, capacity);
    groups = Arrays.copyOf(groups, capacity);
  }

  /**
   * Appends a row for each bit of {@code mask}, from {@code offset} of the run that starts at
   * {@code runStart}.
   */
  public void addRows(int run, int runStart, int offset, long mask) {
    int index = count;
    count += Long.bitCount(mask);
    ensureCapacity(count + UNROLLED_ROW_COUNT);
    // A short run takes one iteration whatever its length, so the branch is predictable.
    do {
      for (int step = 0; step < UNROLLED_ROW_COUNT; step++, index++, mask &= mask - 1) {
        runs[index] = run;
        rows[index] = runStart + offset + Long.numberOfTrailingZeros(mask);
      }
    } while (mask != 0);
  }

  /** Sets this batch to the ranges of {@code source} at {@code indexes[0..indexCount)}. */
  void selectRanges(RangeBatch source, int[] indexes, int indexCount) {
    ensureCapacity(indexCount);
    isPerRow = source.isPerRow;
    denseRows = null;
    count = indexCount;
    for (int index = 0; index < indexCount; index++) {
      int sourceIndex = indexes[index];
      runs[index] = source.runs[sourceIndex];

      rows[index] = source.rows[sourceIndex];
    }
    for (int index = 0; index < indexCount && !isPerRow; index++) {
      masks[index] = source.masks[indexes[index]];
    }
  }

  /**
   * Sets this batch to the rows of another, {@code source}, that are in {@code bitmap}, with their
   * groups.
   */
  public void selectRows(RangeBatch source, long[] bitmap) {
    ensureCapacity(source.count + UNROLLED_ROW_COUNT);
    // Until the last loop, groups holds indexes of source.
    int[] indexes = groups;
    selectRanges(
        source,
        indexes,
        source.isPerRow
            ? source.matchRows(word -> bitmap[word], indexes)
            : source.matchRanges(bitmap, indexes));
    for (int index = 0; index < count && !isPerRow; index++) {
      int word = rows[index] >>> 6;
      setRange(index, runs[index], word, masks[index] & bitmap[word]);
    }
    for (int index = 0; index < count; index++) {
      indexes[index] = source.groups[indexes[index]];
    }
  }

  /**
   * Writes the indexes of the single rows that are in the {@code words} of a bitmap, and returns
   * their number. May overwrite {@link #UNROLLED_ROW_COUNT} more.
   */
  int matchRows(IntToLongFunction words, int[] indexes) {
    if (denseRows != null) {
      return matchDenseRows(denseRows, words, indexes);
    }
    int matchCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      indexes[matchCount] = index;
      matchCount += (int) (words.applyAsLong(row >>> 6) >>> row) & 1;
    }
    return matchCount;
  }

  private int matchDenseRows(long[] selected, IntToLongFunction words, int[] indexes) {
    int matchCount = 0;
    for (int word = firstWord, first = 0;
        word < endWord;
        first += Long.bitCount(selected[word++])) {
      matchCount =
          Bitmaps.appendBits(
              Long.compress(words.applyAsLong(word), selected[word]), first, indexes, matchCount);
    }
    return matchCount;
  }

  private int matchRanges(long[] bitmap, int[] indexes) {
    int matchCount = 0;
    for (int index = 0; index < count; index++) {
      long matches = bitmap[rows[index] >>> 6] & masks[index];
      indexes[matchCount] = index;
      matchCount += Long.signum(matches) & 1;
    }
    return matchCount;
  }

  /**
   * Returns the single rows of the ranges with their groups: this batch, or else {@code buffer}.
   */
  public RangeBatch listRows(RangeBatch buffer) {
    if (isPerRow) {
      return this;
    }
    buffer.setRows(this);
    for (int range = 0, index = 0; range < count; index += Long.bitCount(masks[range++])) {
      Arrays.fill(buffer.groups, index, index + Long.bitCount(masks[range]), groups[range]);
    }
    return buffer;
  }

  /** Sets this batch to the single rows of {@code ranges}, without groups. */
  public void setRows(RangeBatch ranges) {
    clear(true);

    for (int range = 0; range < ranges.count; range++) {
      int index = count;
      count += Long.bitCount(ranges.masks[range]);
      ensureCapacity(count + RowLister.PADDING);
      RowLister.listRows(
          ranges.masks[range], ranges.rows[range] & -Long.SIZE, 0, ranges.runs[range], this, index);
    }
  }

  /**
   * Sets the range at {@code index} to the rows of {@code mask} in {@code word} of a row bitmap.
   */
  public void setRange(int index, int run, int word, long mask) {
    runs[index] = run;
    rows[index] = (word << 6) + Long.numberOfTrailingZeros(mask);
    masks[index] = mask;
  }

  RowRanges listFirstRows(Runs segmentRuns) {
    RowRanges ranges = new RowRanges();
    for (int index = 0; index < count; index++) {
      ranges.extendRange(runs[index], rows[index] - segmentRuns.getStart(runs[index]), 1);
    }
    return ranges;
  }
}
