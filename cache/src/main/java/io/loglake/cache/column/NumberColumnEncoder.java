package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lays out numbers without codes as a {@link FixedColumn}. It holds the input as a bitmap of the
 * positions that are not NULL and their values, so a mostly NULL column costs little per row.
 */
final class NumberColumnEncoder {
  private static final int SPARSE_DENSITY_DIVISOR = 4;

  private final int inputRowCount;
  private final long[] presenceWords;

  /** For each of {@link #presenceWords}, the number of values before it. */
  private final int[] wordRanks;

  /** The stored integers of the current run that are not NULL, and their offsets in it. */
  private final long[] runEntries;

  private final char[] runOffsets;
  private long[] values = new long[0];
  private int valueCount;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  private NumberColumnEncoder(int inputRowCount) {
    this.inputRowCount = inputRowCount;
    presenceWords = new long[inputRowCount / Long.SIZE + 1];
    wordRanks = new int[presenceWords.length];
    runEntries = new long[Math.min(inputRowCount, Runs.MAX_RUN_LENGTH)];
    runOffsets = new char[runEntries.length];
  }

  /** Encodes the integers or doubles at the positions of {@code rows}. */
  static Block encodeNumbers(Iterable<ColumnVector> parts, int inputRowCount, RowMapping rows) {
    NumberColumnEncoder encoder = new NumberColumnEncoder(inputRowCount);
    int start = 0;
    for (ColumnVector part : parts) {
      encoder.addPart(
          part instanceof DoubleVector doubles ? toBits(doubles) : (LongVector) part, start);
      start += part.size();
    }
    for (int word = 1; word < encoder.wordRanks.length; word++) {
      encoder.wordRanks[word] =
          encoder.wordRanks[word - 1] + Long.bitCount(encoder.presenceWords[word - 1]);
    }
    return encoder.encodeRuns(rows);
  }

  private static LongVector toBits(DoubleVector doubles) {
    long[] bits = new long[doubles.size()];
    Arrays.setAll(bits, row -> Double.doubleToRawLongBits(doubles.values()[row]));
    return new LongVector(bits, doubles.nulls(), bits.length);
  }

  private void addPart(LongVector part, int start) {
    if (valueCount + part.size() > values.length) {
      // The density so far predicts the total, which saves most of the copies of doubling.
      long expectedCount = (long) (1.125 * valueCount / Math.max(1, start) * inputRowCount);
      long capacity = Math.max(expectedCount, valueCount + valueCount / 2L) + part.size();
      values = Arrays.copyOf(values, (int) Math.min(inputRowCount, capacity));
    }
    int firstValue = valueCount;
    for (int from = 0, length; from < part.size(); from += length) {
      length = Math.min(part.size() - from, Long.SIZE - (start + from) % Long.SIZE);
      presenceWords[(start + from) / Long.SIZE] |= addValues(part, from, length) << start + from;
    }
    for (int index = firstValue; index < valueCount; index++) {
      minValue = Math.min(minValue, values[index]);
      maxValue = Math.max(maxValue, values[index]);
    }
  }

  /** Adds the values among up to 64 positions, and returns a bit for each. */
  private long addValues(LongVector part, int from, int length) {
    boolean[] nulls = part.nulls();
    if (nulls == null) {
      System.arraycopy(part.values(), from, values, valueCount, length);
      valueCount += length;
      return -1L >>> -length;
    }
    long word = 0;
    for (int offset = 0; offset < length; offset++) {
      word |= (nulls[from + offset] ? 0L : 1L) << offset;
    }
    for (long bits = word; bits != 0; bits &= bits - 1) {
      values[valueCount++] = part.values()[from + Long.numberOfTrailingZeros(bits)];
    }
    return word;
  }

  private Block encodeRuns(RowMapping rows) {
    long base = findBase();
    long maxStored = valueCount == 0 ? 0 : minValue == Long.MIN_VALUE ? -1 : maxValue - base;
    int width =
        maxStored >>> 8 == 0 ? 1 : maxStored >>> 16 == 0 ? 2 : maxStored >>> 32 == 0 ? 4 : 8;
    boolean isSparse = valueCount < inputRowCount / SPARSE_DENSITY_DIVISOR;
    long[] runValues = new long[rows.runCount];
    int[] firstEntries = new int[rows.runCount + 1];
    char[] entryOffsets = new char[isSparse ? valueCount : 0];
    PackedIntegers entries = new PackedIntegers(width, isSparse ? valueCount : rows.runCount);
    for (int run = 0; run < rows.runCount; run++) {
      int length = rows.getLength(run);
      int count =
          rows.isContiguous(run)
              ? readAdjacentRows(rows.firstPositions[run], length, base)
              : readScatteredRows(rows.entries, rows.firstEntries[run], length, base);
      if (count == length && Arrays.equals(runEntries, 0, length - 1, runEntries, 1, length)) {
        runValues[run] = runEntries[0];
      } else if (count > 0 && isSparse) {
        System.arraycopy(runOffsets, 0, entryOffsets, entries.size(), count);
        entries.addValues(runEntries, count);
      } else if (count > 0) {
        insertNulls(count, length);
        entries.addValues(runEntries, length);
      }
      firstEntries[run + 1] = entries.size();
    }
    return FixedColumn.createBlock(
        new FixedColumn.Layout(false, isSparse, width, Byte.SIZE * width, base),
        runValues,
        firstEntries,
        entries.toSegment(),
        entryOffsets);
  }

  /** Returns a number that stands for NULL, so it must not occur. Subtraction wraps around. */
  private long findBase() {
    long base = minValue - 1;
    if (minValue == Long.MIN_VALUE) {
      Set<Long> present =
          Arrays.stream(values, 0, valueCount)
              .filter(value -> value >= Long.MAX_VALUE - valueCount)
              .boxed()
              .collect(Collectors.toSet());
      while (present.contains(base)) {
        base--;
      }
    }
    return base;
  }

  /** Fills {@link #runEntries} and returns their count. */
  private int readAdjacentRows(int start, int length, long base) {
    int firstValue = countValuesBefore(start);
    int count = countValuesBefore(start + length) - firstValue;
    int word = start / Long.SIZE;
    long bits = presenceWords[word] & -1L << start;
    for (int index = 0; index < count; index++, bits &= bits - 1) {
      while (bits == 0) {
        bits = presenceWords[++word];
      }
      runOffsets[index] = (char) (word * Long.SIZE + Long.numberOfTrailingZeros(bits) - start);
      runEntries[index] = values[firstValue + index] - base;
    }
    return count;
  }

  /** Fills {@link #runEntries} and returns their count. */
  private int readScatteredRows(int[] positions, int start, int length, long base) {
    int count = 0;
    for (int offset = 0; offset < length; offset++) {
      int position = positions[start + offset];
      runOffsets[count] = (char) offset;
      count += (int) (presenceWords[position >>> 6] >>> position) & 1;
    }
    for (int index = 0; index < count; index++) {
      runEntries[index] = values[countValuesBefore(positions[start + runOffsets[index]])] - base;
    }
    return count;
  }

  private int countValuesBefore(int position) {
    int word = position >>> 6;
    return wordRanks[word] + Long.bitCount(presenceWords[word] & ~(-1L << position));
  }

  /** Moves each of the {@code count} entries to its offset, and clears the other rows. */
  private void insertNulls(int count, int length) {
    Arrays.fill(runEntries, count, length, 0);
    for (int index = count - 1; index >= 0 && count < length; index--) {
      long entry = runEntries[index];
      runEntries[index] = 0;
      runEntries[runOffsets[index]] = entry;
    }
  }
}
