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

  private final long[] runBuffer;
  private long[] values = new long[0];
  private int valueCount;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  private NumberColumnEncoder(int inputRowCount) {
    this.inputRowCount = inputRowCount;
    presenceWords = new long[inputRowCount / Long.SIZE + 1];
    wordRanks = new int[presenceWords.length];
    runBuffer = new long[Math.min(inputRowCount, Runs.MAX_RUN_LENGTH)];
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
      if (!readRun(rows, run, base)) {
        runValues[run] = 0;
      } else if (Arrays.equals(runBuffer, 0, length - 1, runBuffer, 1, length)) {
        runValues[run] = runBuffer[0];
      } else {
        entries.addValues(
            runBuffer, isSparse ? removeNulls(length, entryOffsets, entries.size()) : length);
      }
      firstEntries[run + 1] = entries.size();
    }
    return FixedColumn.createBlock(
        new FixedColumn.Layout(false, isSparse, width, base),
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

  /** Puts the stored integers of {@code run} in the buffer, or returns false if all are NULL. */
  private boolean readRun(RowMapping rows, int run, long base) {
    int length = rows.getLength(run);
    if (!rows.isContiguous(run)) {
      int firstEntry = rows.firstEntries[run];
      for (int offset = 0; offset < length; offset++) {
        int position = rows.entries[firstEntry + offset];
        boolean isPresent = (presenceWords[position / Long.SIZE] >>> position & 1) != 0;
        runBuffer[offset] = isPresent ? values[countValuesBefore(position)] - base : 0;
      }
      return true;
    }
    int start = rows.firstPositions[run];
    int index = countValuesBefore(start);
    int endIndex = countValuesBefore(start + length);
    if (index == endIndex) {
      return false;
    }
    Arrays.fill(runBuffer, 0, length, 0);
    int word = start / Long.SIZE;
    for (long bits = presenceWords[word] & -1L << start; index < endIndex; bits &= bits - 1) {
      while (bits == 0) {
        bits = presenceWords[++word];
      }
      runBuffer[word * Long.SIZE + Long.numberOfTrailingZeros(bits) - start] =
          values[index++] - base;
    }
    return true;
  }

  private int countValuesBefore(int position) {
    int word = position / Long.SIZE;
    return wordRanks[word] + Long.bitCount(presenceWords[word] & ~(-1L << position));
  }

  /** Moves the values of the buffer to its start, records their offsets and returns their count. */
  private int removeNulls(int length, char[] entryOffsets, int firstEntry) {
    int count = 0;
    for (int offset = 0; offset < length; offset++) {
      if (runBuffer[offset] != 0) {
        entryOffsets[firstEntry + count] = (char) offset;
        runBuffer[count++] = runBuffer[offset];
      }
    }
    return count;
  }
}
