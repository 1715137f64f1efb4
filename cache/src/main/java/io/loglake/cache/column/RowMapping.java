package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.IntRanges;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The runs of a segment, and the position of each row in the input that a block is built from. It
 * is valid while the block of its {@link RowExtents} is referenced. Not thread-safe.
 */
public final class RowMapping {
  /**
   * A batch is whole runs that start within this many rows, so that its arrays stay in the CPU
   * cache.
   */
  private static final int BATCH_ROWS = 2048;

  final int runCount;
  final int[] runStarts;
  private final RowExtents extents;
  private final int[] extentStarts;
  private final int[] extentShifts;

  public RowMapping(Runs runs, RowExtents extents) {
    this(listStarts(runs), extents);
  }

  private RowMapping(int[] runStarts, RowExtents extents) {
    runCount = runStarts.length - 1;
    this.runStarts = runStarts;
    this.extents = extents;
    extentStarts = new int[getMaxBatchRows() + 1];
    extentShifts = new int[getMaxBatchRows() + IntRanges.PADDING];
  }

  /** Returns a mapping with a run of one row for each position. */
  static RowMapping ofSingleRows(int rowCount) {
    return new RowMapping(IntStream.rangeClosed(0, rowCount).toArray(), new RowExtents(null));
  }

  /** Returns the mapping for an input that is already in the order of {@code runs}. */
  public static RowMapping createIdentity(Runs runs) {
    return new RowMapping(runs, new RowExtents(null));
  }

  /**
   * Returns the {@link RowExtents} of {@code targetByPosition[position]} instead of {@code
   * position}.
   */
  public Block translatePositions(int[] targetByPosition) {
    int[] positions = listPositions();
    for (int row = 0; row < positions.length; row++) {
      positions[row] = targetByPosition[positions[row]];
    }
    try (RowExtents.Builder builder = new RowExtents.Builder(positions.length)) {
      builder.addRows(positions, positions.length);
      return builder.build();
    }
  }

  int getRowCount() {
    return runStarts[runCount];
  }

  int findRun(int row) {
    int index = Arrays.binarySearch(runStarts, row);
    return index >= 0 ? index : ~index - 1;
  }

  int getMaxBatchRows() {
    return Math.min(getRowCount(), BATCH_ROWS + Runs.MAX_RUN_LENGTH);
  }

  /** Returns the run after the batch that starts with {@code firstRun}. */
  int findBatchEnd(int firstRun) {
    int index =
        Arrays.binarySearch(
            runStarts,
            firstRun,
            Math.min(runCount, firstRun + BATCH_ROWS),
            runStarts[firstRun] + BATCH_ROWS);
    return index < 0 ? ~index : index;
  }

  /** Returns the position of every row. */
  int[] listPositions() {
    int[] positions = new int[getRowCount()];
    extents.copyPositions(0, positions.length, positions, 0);
    return positions;
  }

  /**
   * Copies the rows of a batch from the native array {@code input}, which has {@code width} ints a
   * position.
   */
  void gatherRows(long input, int width, int firstRow, int count, int[] target) {
    int extentCount = extents.listExtents(firstRow, count, extentStarts, extentShifts);
    IntRanges.copyRanges(input, extentShifts, extentStarts, extentCount, width, target);
  }

  private static int[] listStarts(Runs runs) {
    int[] starts = new int[runs.getRunCount() + 1];
    for (int run = 0; run < starts.length; run++) {
      starts[run] = runs.getStart(run);
    }
    return starts;
  }
}
