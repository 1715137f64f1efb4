package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.PostingFunnel.SELECTED;
import static io.loglake.scan.funnel.PostingFunnel.UNKNOWN;

import io.loglake.scan.filter.Bitmaps;
import java.util.Arrays;

/** Ascending rows of one segment that satisfy the selective condition of a funnel. */
abstract sealed class PostingCursor {
  final PostingFunnel.Segment segment;
  final int end;
  int next;

  private PostingCursor(PostingFunnel.Segment segment, int start, int end) {
    this.segment = segment;
    this.end = end;
    next = start;
  }

  /**
   * Fills {@code rows} with the next ones before {@code endRow} that the steps may select, and
   * {@code flags} as {@link PostingFunnel#flagsByCode}. Returns their count, which is 0 only at the
   * end.
   */
  abstract int readRows(int endRow, int[] rows, long[] flags);

  /** May exceed the number of rows. */
  int countRemaining() {
    return end - next;
  }

  /** The rows that a scan of the column has found. */
  static final class Listed extends PostingCursor {
    private final int[] listedRows;

    /** {@code bitmap} has {@code count} rows. */
    Listed(PostingFunnel.Segment segment, long[] bitmap, int count) {
      super(segment, 0, count);
      listedRows = new int[count + Long.SIZE];
      for (int word = 0, position = 0; position < count; word += Long.SIZE) {
        position =
            Bitmaps.listBits(
                bitmap,
                word,
                Bitmaps.matchNonzeroWords(bitmap, word),
                word << 6,
                listedRows,
                position);
      }
    }

    @Override
    int readRows(int endRow, int[] rows, long[] flags) {
      int found = Arrays.binarySearch(listedRows, next, Math.min(end, next + rows.length), endRow);
      int count = (found < 0 ? ~found : found) - next;
      System.arraycopy(listedRows, next, rows, 0, count);
      Arrays.fill(flags, 0, count, SELECTED | UNKNOWN);
      next += count;
      return count;
    }
  }

  /** The list of one code in a {@link PostingIndex}. */
  static final class Indexed extends PostingCursor {
    private final PostingIndex index;
    private final long[] flagsByClass = new long[PostingIndex.CLASS_MASK + 1];

    /** The row from which the distance of the posting {@link #next} counts. */
    private int lastRow;

    Indexed(PostingFunnel.Segment segment, PostingIndex index, int code, long[] flagsByCode) {
      super(segment, index.getListStart(code), index.getListStart(code + 1));
      this.index = index;
      for (int stepClass = 0; stepClass < PostingIndex.OTHER_CLASS; stepClass++) {
        flagsByClass[stepClass] = flagsByCode[index.getStepCode(stepClass)];
      }
      flagsByClass[PostingIndex.OTHER_CLASS] = SELECTED | UNKNOWN;
    }

    @Override
    int readRows(int endRow, int[] rows, long[] flags) {
      int position = next;
      int row = lastRow;
      int count = 0;
      for (; position < end && count < rows.length; position++) {
        int posting = index.getPosting(position);
        int stepClass = posting & PostingIndex.CLASS_MASK;
        int isSkip = StepMasks.testLess(PostingIndex.OTHER_CLASS, stepClass);
        int nextRow =
            row + (posting >>> PostingIndex.CLASS_BITS << (PostingIndex.DISTANCE_BITS & -isSkip));
        if (nextRow >= endRow) {
          break;
        }
        row = nextRow;
        rows[count] = row;
        flags[count] = flagsByClass[stepClass];
        count += (int) (flagsByClass[stepClass] >>> Integer.SIZE) & 1;
      }
      next = position;
      lastRow = row;
      return count;
    }
  }
}
