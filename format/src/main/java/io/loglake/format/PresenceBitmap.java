package io.loglake.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The definition levels of one page of a flat column, one bit a row: 1 for a value, 0 for NULL. */
final class PresenceBitmap {
  /** Ends with a spare word, so that 64 bits can be read and written at any row. */
  private final long[] words;

  private PresenceBitmap(int rowCount) {
    words = new long[rowCount / Long.SIZE + 2];
  }

  /** Reads the levels of a page. Returns null if they are one run without NULL. */
  static @Nullable PresenceBitmap read(ByteSource source, int rowCount) {
    int end = source.readInt() + source.getPosition();
    PresenceBitmap bitmap = null;
    for (int row = 0; row < rowCount; ) {
      int header = source.readVarInt();
      boolean isRun = (header & 1) == 0;
      int length = Math.min(rowCount - row, isRun ? header >>> 1 : (header >>> 1) * Byte.SIZE);
      int offset = source.advance(isRun ? 1 : header >>> 1);
      long runBits = -source.getArray()[offset];
      if (isRun && runBits != 0 && length == rowCount) {
        break;
      }
      bitmap = bitmap == null ? new PresenceBitmap(rowCount) : bitmap;
      for (int bit = 0; bit < length; bit += Long.SIZE) {
        bitmap.setBits(
            row + bit,
            length - bit,
            isRun ? runBits : (long) ByteSink.LONGS.get(source.getArray(), offset + (bit >>> 3)));
      }
      row += length;
    }
    source.advance(end - source.getPosition());
    return bitmap;
  }

  private void setBits(int row, int maxCount, long bits) {
    long selected = bits & createMask(maxCount);
    words[row >>> 6] |= selected << row;
    words[(row >>> 6) + 1] |= selected >>> 1 >>> ~row;
  }

  /** Returns the bits of up to 64 rows from {@code row}, and none from {@code endRow} on. */
  private long getBits(int row, int endRow) {
    return (words[row >>> 6] >>> row | words[(row >>> 6) + 1] << 1 << ~row)
        & createMask(endRow - row);
  }

  private static long createMask(int maxCount) {
    return -1L >>> Math.max(0, Long.SIZE - maxCount);
  }

  /** Returns the number of values in the rows before {@code endRow}. */
  int countValues(int endRow) {
    int count = 0;
    for (int row = 0; row < endRow; row += Long.SIZE) {
      count += Long.bitCount(getBits(row, endRow));
    }
    return count;
  }

  /**
   * Copies the values of {@code rows} from {@code dense}, which has no NULL, to {@code values} at
   * {@code offset}, and sets {@code nulls}. The elements of NULL rows are not written.
   */
  void spreadNumbers(long[] dense, RowRange rows, long[] values, boolean[] nulls, int offset) {
    int next = countValues(rows.start());
    Arrays.fill(nulls, offset, offset + rows.getRowCount(), true);
    for (int row = rows.start(); row < rows.end(); row += Long.SIZE) {
      int base = offset + row - rows.start();
      for (long bits = getBits(row, rows.end()); bits != 0; bits &= bits - 1) {
        int position = base + Long.numberOfTrailingZeros(bits);
        values[position] = dense[next++];
        nulls[position] = false;
      }
    }
  }

  /** As {@link #spreadNumbers}, for dictionary codes; NULL is -1. */
  void spreadCodes(int[] dense, RowRange rows, int[] codes, int offset) {
    int next = countValues(rows.start());
    Arrays.fill(codes, offset, offset + rows.getRowCount(), -1);
    for (int row = rows.start(); row < rows.end(); row += Long.SIZE) {
      int base = offset + row - rows.start();
      for (long bits = getBits(row, rows.end()); bits != 0; bits &= bits - 1) {
        codes[base + Long.numberOfTrailingZeros(bits)] = dense[next++];
      }
    }
  }
}
