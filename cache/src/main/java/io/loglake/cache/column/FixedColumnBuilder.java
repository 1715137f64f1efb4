package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.ChangeBitmap;
import io.loglake.cache.column.FixedColumnSections.Layout;
import java.util.Arrays;

/**
 * Chooses the layout of a {@link FixedColumn}, and fills it batch by batch from {@link
 * InputIntegers}.
 */
final class FixedColumnBuilder {
  private final InputIntegers input;
  private final RowMapping rows;
  private final int bits;
  private final long bias;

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
    values = input.createBatchArray(rows);
    width = input.width;
  }

  Block buildCodes(long[] codeSample) {
    try (FixedColumnSections sections =
        createSections(selectLayout(FixedColumnSections.NOMINAL_CODE_BITS))) {
      addRows(sections);
      return sections.buildCodes(codeSample);
    }
  }

  Block buildNumbers(long base, boolean isSparse) {
    try (FixedColumnSections sections =
        createSections(isSparse ? Layout.SPARSE : selectLayout(bits))) {
      addRows(sections);
      return sections.buildNumbers(base);
    }
  }

  private FixedColumnSections createSections(Layout layout) {
    return new FixedColumnSections(
        layout, bits, width, rows.runCount, layout == Layout.FLAT ? rows.getRowCount() : 0);
  }

  private Layout selectLayout(int nominalBits) {
    int sampleCount = Math.min(FixedColumnSections.LAYOUT_SAMPLE_COUNT, rows.runCount);
    long rowCount = rows.getRowCount();
    int constantCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      int run = rows.findRun((int) (rowCount * sample / sampleCount));
      int length = width * input.readRuns(rows, run, run + 1, values);
      constantCount += Arrays.equals(values, 0, length - width, values, width, length) ? 1 : 0;
    }
    return FixedColumnSections.prefersFlatLayout(
            nominalBits, rowCount, rows.runCount, constantCount, sampleCount)
        ? Layout.FLAT
        : Layout.RUNS;
  }

  private void addRows(FixedColumnSections sections) {
    RunBatch batch = sections.getLayout() == Layout.FLAT ? null : new RunBatch(sections);
    for (int run = 0, endRun; run < rows.runCount; run = endRun) {
      endRun = rows.findBatchEnd(run);
      if (batch == null) {
        int count = input.readRuns(rows, run, endRun, values);
        sections.addEntries(convertToStored(values, count), values, count);
      } else {
        batch.addRuns(run, endRun);
      }
    }
  }

  /** Converts {@code count} input {@code integers} to stored ones, and returns the same array. */
  private int[] convertToStored(int[] integers, int count) {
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
    return integers;
  }

  private static void subtractFromNonzeros(int[] values, int count, int subtrahend) {
    for (int index = 0; index < count; index++) {
      // A number or its negation has the sign bit, unless it is 0.
      values[index] = (values[index] - subtrahend) & (values[index] | -values[index]) >> 31;
    }
  }

  /** Splits the {@link #values} of a batch into run values and entries. */
  private final class RunBatch {
    private final FixedColumnSections sections;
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

    RunBatch(FixedColumnSections sections) {
      this.sections = sections;
      isSparse = sections.getLayout() == Layout.SPARSE;
      hasRunValues =
          FixedColumnSections.hasRunValues(sections.getLayout(), rows.getRowCount(), rows.runCount);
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
      int runCount = endRun - firstRun;
      sections.addRuns(convertToStored(batchRunValues, runCount), batchFirstEntries, runCount);
      sections.addEntries(convertToStored(values, entryCount), presentRows, entryCount);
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
        batchFirstEntries[index] = sections.getEntryCount() + entryCount;
        if (hasRunValues && changes.countChanges(width * start, width * (end - 1) + 1) == 0) {
          int valueBits = copyInteger(start, batchRunValues, index);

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
