package io.loglake.format;

import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.RleHybrid;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bit for each level or dictionary code of a page that has a given value. Of the definition
 * levels of a flat column, that is 1 for a row with a value and 0 for NULL.
 */
final class PresenceBitmap {
  /** Ends with a spare word, so that 64 bits can be read and written at any row. */
  private final long[] words;

  PresenceBitmap(int rowCount) {
    words = new long[rowCount / Long.SIZE + 2];
  }

  /** Reads the definition levels of a flat column's page. Returns null if no row is NULL. */
  static @Nullable PresenceBitmap read(ByteSource source, int rowCount) {
    PresenceBitmap bitmap = matchLevels(source, 1, 1, rowCount);
    return bitmap.countValues(rowCount) == rowCount ? null : bitmap;
  }

  /** As {@link #matchValues}, for levels, which follow their length in bytes. */
  static PresenceBitmap matchLevels(ByteSource source, int bitWidth, int level, int count) {
    int end = source.readInt() + source.getPosition();
    PresenceBitmap bitmap = matchValues(source, bitWidth, level, count);
    source.advance(end - source.getPosition());
    return bitmap;
  }

  /**
   * Compares {@code count} values of {@link RleHybrid} with {@code value}, without unpacking them.
   */
  static PresenceBitmap matchValues(ByteSource source, int bitWidth, int value, int count) {
    PresenceBitmap bitmap = new PresenceBitmap(count);
    for (int row = 0, length; row < count && value >>> bitWidth == 0; row += length) {
      int header = source.readVarInt();
      if ((header & 1) == 0) {
        length = Math.min(count - row, header >>> 1);
        boolean isMatch = RleHybrid.readRunValue(source, bitWidth) == value;
        for (int bit = 0; isMatch && bit < length; bit += Long.SIZE) {
          bitmap.setBits(row + bit, length - bit, -1);
        }
      } else {
        length = Math.min(count - row, (header >>> 1) * Byte.SIZE);
        bitmap.matchPackedValues(
            source.getArray(),
            source.advance((header >>> 1) * bitWidth),
            bitWidth,
            value,
            row,
            length);
      }
    }
    return bitmap;
  }

  /** Compares all lanes of {@code bitWidth} bits in a word at once. */
  private void matchPackedValues(
      byte[] bytes, int offset, int bitWidth, int value, int firstRow, int count) {
    long lowestBits = Long.divideUnsigned(-1L, (1L << bitWidth) - 1);
    long highestBits = lowestBits << (bitWidth - 1);
    int laneCount = Long.SIZE / bitWidth;
    for (int index = 0, position = offset;
        index < count;
        index += laneCount, position += Long.BYTES) {
      long differences = (long) ByteSink.LONGS.get(bytes, position) ^ lowestBits * value;
      // The sum carries into a lane's highest bit if any of its lower bits is set.
      long nonzeroLanes = ((differences & ~highestBits) + ~highestBits) | differences;
      setBits(firstRow + index, count - index, Long.compress(~nonzeroLanes, highestBits));
    }
  }

  /** Adds up to {@code maxCount} of {@code bits} from {@code row} on. */
  void setBits(int row, int maxCount, long bits) {
    long selected = bits & createMask(maxCount);
    words[row >>> 6] |= selected << row;
    words[(row >>> 6) + 1] |= selected >>> 1 >>> ~row;
  }

  /** Returns the bits of up to 64 rows from {@code row}, and none from {@code endRow} on. */
  long getBits(int row, int endRow) {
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
   * Returns a bitmap of {@code count} bits that has bit {@code n} of this one at the nth set bit of
   * {@code mask}.
   */
  PresenceBitmap expandTo(PresenceBitmap mask, int count) {
    PresenceBitmap expanded = new PresenceBitmap(count);
    for (int word = 0, next = 0;
        word < mask.words.length;
        next += Long.bitCount(mask.words[word++])) {
      expanded.words[word] = Long.expand(getBits(next, Integer.MAX_VALUE), mask.words[word]);
    }
    return expanded;
  }

  void intersect(PresenceBitmap other) {
    for (int word = 0; word < words.length; word++) {
      words[word] &= other.words[word];
    }
  }

  long[] getWords() {
    return words;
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
