package io.loglake.cache.column;

import com.google.common.primitives.Longs;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.ChangeBitmap;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the layout of a {@link FixedColumn}, and fills it batch by batch from {@link
 * InputIntegers}.
 */
final class FixedColumnBuilder implements AutoCloseable {
  private static final int SAMPLE_COUNT = 64;

  /** The index of this many runs takes 32 KiB, which is negligible for a segment. */
  private static final int MAX_SMALL_RUN_COUNT = 8192;

  private static final double MIN_CONSTANT_SHARE = 0.75;

  /** With shorter runs, a value for every run would take most of a sparse column. */
  private static final int MIN_MEAN_SPARSE_RUN_LENGTH = 8;

  /**
   * The width of a code in the choice of a layout. The real width grows with the dictionary, and
   * indexes rely on every load of a segment giving the same entries.
   */
  private static final int NOMINAL_CODE_BITS = Byte.SIZE;

  private final InputIntegers input;
  private final RowMapping rows;
  private final int bits;
  private final long bias;
  private final PackedIntegers runValues;
  private final PackedIntegers firstEntries;
  private final PackedIntegers entryOffsets = new PackedIntegers(Character.SIZE, 0);
  private PackedIntegers entries;
  private long allRunValueBits;

  /** The input integers of the rows of the current batch. */
  private final int[] values;

  private final int width;

  /**
   * The stored integer of a row is 0 for NULL, and otherwise its {@code input} minus {@code bias}.
   */
  FixedColumnBuilder(InputIntegers input, long bias, int bits, RowMapping rows) {
    this.input = input;
    this.bias = bias;
    this.bits = bits;
    this.rows = rows;
    entries = new PackedIntegers(bits, 0);
    runValues = new PackedIntegers(bits, rows.runCount);
    firstEntries = new PackedIntegers(Integer.SIZE, rows.runCount + 1);
    values = input.createBatchArray(rows);
    width = input.width;
  }

  Block buildCodes(long[] codeSample) {
    return buildBlock(true, false, 0, codeSample);
  }

  Block buildNumbers(long base, boolean isSparse) {
    return buildBlock(false, isSparse, base, new long[0]);
  }

  @Override
  public void close() {
    List.of(runValues, firstEntries, entries, entryOffsets).forEach(PackedIntegers::close);
  }

  private Block buildBlock(boolean isCoded, boolean isSparse, long base, long[] codeSample) {
    boolean isFlat = !isSparse && prefersFlatLayout(isCoded ? NOMINAL_CODE_BITS : bits);
    if (isFlat) {
      entries = new PackedIntegers(bits, rows.getRowCount());
      for (int run = 0, endRun; run < rows.runCount; run = endRun) {
        endRun = rows.findBatchEnd(run);
        addStored(values, input.readRuns(rows, run, endRun, values), entries);
      }
    } else {
      addRuns(isSparse);
    }
    long[] header = {
      ColumnCodec.FIXED,
      isCoded ? 1 : 0,
      isSparse ? 1 : 0,
      isFlat ? 1 : 0,
      base,
      entries.size(),
      bits,
      allRunValueBits == 0 ? 1 : bits
    };
    return Block.create(
        Longs.concat(header, codeSample),
        allRunValueBits == 0
            ? MemorySegment.ofArray(new byte[Math.ceilDiv(rows.runCount, Byte.SIZE)])
            : runValues.asSegment(),
        entries.size() == 0 ? MemorySegment.NULL : firstEntries.asSegment(),
        entries.asSegment(),
        entryOffsets.asSegment());
  }

  /**
   * Estimates from a sample of the rows whether constant runs would save less than their index
   * costs.
   */
  private boolean prefersFlatLayout(int nominalBits) {
    int sampleCount = Math.min(SAMPLE_COUNT, rows.runCount);
    long rowCount = rows.getRowCount();
    int constantCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      int run = rows.findRun((int) (rowCount * sample / sampleCount));
      int length = width * input.readRuns(rows, run, run + 1, values);
      constantCount += Arrays.equals(values, 0, length - width, values, width, length) ? 1 : 0;
    }
    // Fresh segments have short runs, and in a flat column kernels must group them row by row.
    if (rows.runCount <= MAX_SMALL_RUN_COUNT && constantCount >= MIN_CONSTANT_SHARE * sampleCount) {
      return false;
    }
    // A constant run also saves kernels time, so narrow values count as bytes.
    long valueBits = Math.max(Byte.SIZE, nominalBits);
    return constantCount < sampleCount
        && valueBits * rowCount * constantCount / sampleCount
            <= (valueBits + Integer.SIZE) * rows.runCount;
  }

  /**
   * Converts {@code count} input {@code integers} to stored ones, and adds them to {@code target}.
   */
  private void addStored(int[] integers, int count, PackedIntegers target) {
    if (width == 1 && bias != 0) {
      subtractFromNonzeros(integers, count, (int) bias);
    }
    for (int index = 0; width == 2 && index < 2 * count; index += 2) {
      long value =
          (long) integers[index + 1] << Integer.SIZE | Integer.toUnsignedLong(integers[index]);
      long stored = (value - bias) & (value | -value) >> 63;
      integers[index] = (int) stored;
      integers[index + 1] = (int) (stored >>> Integer.SIZE);
    }
    target.addIntegers(integers, width, count);
  }

  private static void subtractFromNonzeros(int[] values, int count, int subtrahend) {
    for (int index = 0; index < count; index++) {
      // A number or its negation has the sign bit, unless it is 0.
      values[index] = (values[index] - subtrahend) & (values[index] | -values[index]) >> 31;
    }
  }

  private void addRuns(boolean isSparse) {
    RunBatch batch = new RunBatch(isSparse);
    for (int run = 0, endRun; run < rows.runCount; run = endRun) {
      endRun = rows.findBatchEnd(run);
      batch.addRuns(run, endRun);
    }
    firstEntries.addInts(new int[] {entries.size()}, 1);
  }

  /** Splits the {@link #values} of a batch into run values and entries. */
  private final class RunBatch {
    private final boolean isSparse;
    private final boolean hasRunValues;
    private final int[] batchFirstEntries =
        new int[Math.min(rows.runCount, rows.getMaxBatchRows())];
    private final int[] batchRunValues = new int[width * batchFirstEntries.length];
    private final ChangeBitmap changes = new ChangeBitmap();

    /** In a sparse column, the rows that are not NULL. The offsets of the entries replace them. */
    private final int[] presentRows;

    private int nextPresentRow;
    private int entryCount;

    RunBatch(boolean isSparse) {
      this.isSparse = isSparse;
      hasRunValues = !isSparse || rows.runCount <= rows.getRowCount() / MIN_MEAN_SPARSE_RUN_LENGTH;
      presentRows = new int[isSparse ? values.length : 0];
    }

    void addRuns(int firstRun, int endRun) {
      int length = width * input.readRuns(rows, firstRun, endRun, values);
      if (isSparse) {
        listPresentRows(length);
      }
      changes.reset(length - width + 1);
      changes.addDifferences(values, width, -1, 0);
      Arrays.fill(batchRunValues, 0, width * (endRun - firstRun), 0);
      splitRuns(firstRun, endRun);
      addStored(batchRunValues, endRun - firstRun, runValues);
      firstEntries.addInts(batchFirstEntries, endRun - firstRun);
      addStored(values, entryCount, entries);
      if (isSparse) {
        entryOffsets.addInts(presentRows, entryCount);
      }
    }

    /** Ends the list with the row count. */
    private void listPresentRows(int length) {
      changes.reset(length + 1);
      changes.addDifferences(values, 0, 0, 0);
      int count = changes.listStarts(presentRows);
      // Each start follows an int that is not 0, and both halves of an integer may be listed.
      for (int index = 1, next = -1, previousRow = -1; index <= count; index++) {
        int row = (presentRows[index] - 1) >>> (width - 1);
        next += Integer.signum(row - previousRow);
        presentRows[next] = row;
        previousRow = row;
      }
      nextPresentRow = 0;
    }

    /** Moves the entries to the start of {@link #values}. */
    private void splitRuns(int firstRun, int endRun) {
      int[] starts = rows.runStarts;
      entryCount = 0;
      for (int index = 0, start = 0, end; index < endRun - firstRun; index++, start = end) {
        end = starts[firstRun + index + 1] - starts[firstRun];
        batchFirstEntries[index] = entries.size() + entryCount;
        if (hasRunValues && changes.countChanges(width * start, width * (end - 1) + 1) == 0) {
          int valueBits = copyInteger(start, batchRunValues, index);
          allRunValueBits |= valueBits;
          nextPresentRow += valueBits == 0 ? 0 : end - start;
        } else if (isSparse) {
          for (int row; (row = presentRows[nextPresentRow]) < end; nextPresentRow++) {
            var _ = copyInteger(row, values, entryCount);
            presentRows[entryCount++] = row - start;
          }
        } else {
          System.arraycopy(
              values, width * start, values, width * entryCount, width * (end - start));
          entryCount += end - start;
        }
      }
    }

    /** Returns 0 only if the integer of {@code row} is 0. */
    private int copyInteger(int row, int[] target, int index) {
      int first = values[width * row];
      int last = values[width * row + width - 1];
      target[width * index] = first;
      target[width * index + width - 1] = last;
      return first | last;
    }
  }
}
