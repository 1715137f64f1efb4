package io.loglake.cache.column;

import io.loglake.cache.block.IntRanges;
import io.loglake.cache.block.NativeArray;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * An unsigned integer for each position of a {@link RowMapping}'s input, in native memory. NULL is
 * 0. Encoders add pages in the input's order, and read rows in the segment's.
 */
final class InputIntegers implements AutoCloseable {
  /** The number of ints of an integer, 1 or 2. The low half comes first. */
  final int width;

  private final NativeArray array = new NativeArray();
  private int[] numbers = new int[0];
  private int[] rowIntegers = new int[0];
  private long sizeBytes;

  InputIntegers(int width, int capacity) {
    this.width = width;
    array.resize(Integer.BYTES * ((long) width * capacity + IntRanges.PADDING));
  }

  /** Adds the rows of {@code part}, with {@code integers} instead of its values. */
  void addIntegers(DensePage part, int[] integers) {
    int length = width * part.rowCount();
    int[] source = integers;
    if (part.presence() instanceof long[] presence) {
      source = rowIntegers = IntArrays.grow(rowIntegers, length, 0);
      Arrays.fill(rowIntegers, 0, length, 0);
      spreadIntegers(integers, presence, rowIntegers);
    }
    MemorySegment.copy(source, 0, array.asSegment(), ValueLayout.JAVA_INT, sizeBytes, length);
    sizeBytes += (long) Integer.BYTES * length;
  }

  /** Adds the low bits of each number of {@code part} minus {@code origin}. */
  void addNumbers(DensePage part, long origin) {
    long[] values = ((LongVector) part.values()).values();
    int count = part.values().size();
    int[] target = numbers = IntArrays.grow(numbers, width * count, 0);
    if (width == 1) {
      for (int index = 0; index < count; index++) {
        target[index] = (int) values[index] - (int) origin;
      }
    } else {
      for (int index = 0; index < count; index++) {
        target[2 * index] = (int) (values[index] - origin);
        target[2 * index + 1] = (int) ((values[index] - origin) >>> Integer.SIZE);
      }
    }
    addIntegers(part, target);
  }

  /** Returns an array for the integers of any batch of {@code rows}. */
  int[] createBatchArray(RowMapping rows) {
    return new int[width * rows.getMaxBatchRows() + IntRanges.PADDING];
  }

  /**
   * Writes the integers of a batch of runs to the start of {@code target}, and returns their count.
   */
  int readRuns(RowMapping rows, int firstRun, int endRun, int[] target) {
    int count = rows.runStarts[endRun] - rows.runStarts[firstRun];
    rows.gatherRows(array.getAddress(), width, rows.runStarts[firstRun], count, target);
    return count;
  }

  @Override
  public void close() {
    array.close();
  }

  private void spreadIntegers(int[] source, long[] presence, int[] target) {
    for (int word = 0, next = 0; word < presence.length; word++) {
      long bits = presence[word];
      int start = width * Long.SIZE * word;
      // Adding its lowest bit to one sequence of set bits clears all of them.
      if (bits != 0 && (bits & (bits + Long.lowestOneBit(bits))) == 0) {
        int length = width * Long.bitCount(bits);
        System.arraycopy(
            source, next, target, start + width * Long.numberOfTrailingZeros(bits), length);
        next += length;
      } else if (width == 1) {
        for (; bits != 0; bits &= bits - 1) {
          target[start + Long.numberOfTrailingZeros(bits)] = source[next++];
        }
      } else {
        for (; bits != 0; bits &= bits - 1, next += 2) {
          System.arraycopy(source, next, target, start + 2 * Long.numberOfTrailingZeros(bits), 2);
        }
      }
    }
  }
}
