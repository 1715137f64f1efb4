package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/**
 * The position of each row of a segment in the input that the segment is built from. A run whose
 * rows are adjacent in the input stores only its first position, and is copied as a whole.
 */
public final class RowMapping {
  final int runCount;
  final int[] runStarts;
  final int[] firstPositions;

  /** For each run, its index in {@link #entries}. A contiguous run has no entry. */
  final int[] firstEntries;

  /** The positions of all rows of the runs that are not contiguous. */
  final int[] entries;

  private RowMapping(int[] runStarts, int[] firstPositions, int[] firstEntries, int[] entries) {
    runCount = firstPositions.length;
    this.runStarts = runStarts;
    this.firstPositions = firstPositions;
    this.firstEntries = firstEntries;
    this.entries = entries;
  }

  /** Returns a mapping with a run of one row for each of {@code positions}. */
  public static RowMapping ofSingleRows(int[] positions) {
    return new RowMapping(
        IntStream.rangeClosed(0, positions.length).toArray(),
        positions,
        new int[positions.length + 1],
        new int[0]);
  }

  /** Reads the result of {@link #encode}. */
  public static RowMapping decode(Block block, Runs runs) {
    Builder builder = new Builder();
    int[] positions = new int[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < runs.getRunCount(); run++) {
      int length = runs.getLength(run);
      int firstPosition = RowExtents.findContiguousStart(block, run, length);
      if (firstPosition < 0) {
        RowExtents.decodeRun(block, run, positions);
        builder.entries.addElements(builder.entries.size(), positions, 0, length);
      }
      builder.finishRun(firstPosition < 0 ? positions[0] : firstPosition, length);
    }
    return builder.build();
  }

  /** Returns the positions of {@code ranges} from the result of {@link #encode}. */
  public static int[] readPositions(Block block, RowRanges ranges) {
    int[] positions = new int[ranges.getRowCount()];
    int[] runPositions = new int[Runs.MAX_RUN_LENGTH];
    for (int range = 0, count = 0; count < positions.length; count += ranges.getLength(range++)) {
      if (range == 0 || ranges.getRun(range) != ranges.getRun(range - 1)) {
        RowExtents.decodeRun(block, ranges.getRun(range), runPositions);
      }
      System.arraycopy(
          runPositions, ranges.getOffset(range), positions, count, ranges.getLength(range));
    }
    return positions;
  }

  public Block encode() {
    return RowExtents.encode(this);
  }

  /** Returns the mapping to {@code targetByPosition[position]} instead of {@code position}. */
  public RowMapping translatePositions(int[] targetByPosition) {
    Builder builder = new Builder();
    int[] positions = new int[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < runCount; run++) {
      copyPositions(run, positions, 0);
      for (int offset = 0; offset < getLength(run); offset++) {
        positions[offset] = targetByPosition[positions[offset]];
      }
      builder.addRun(positions, 0, getLength(run));
    }
    return builder.build();
  }

  public long getSizeBytes() {
    return Integer.BYTES * (3L * runCount + entries.length);
  }

  int getRowCount() {
    return runStarts[runCount];
  }

  int getLength(int run) {
    return runStarts[run + 1] - runStarts[run];
  }

  boolean isContiguous(int run) {
    return firstEntries[run] == firstEntries[run + 1];
  }

  /** Returns the position of every row. */
  int[] listPositions() {
    int[] positions = new int[getRowCount()];
    for (int run = 0; run < runCount; run++) {
      copyPositions(run, positions, runStarts[run]);
    }
    return positions;
  }

  void copyPositions(int run, int[] target, int start) {
    int length = getLength(run);
    if (isContiguous(run)) {
      int firstPosition = firstPositions[run];
      for (int offset = 0; offset < length; offset++) {
        target[start + offset] = firstPosition + offset;
      }
    } else {
      System.arraycopy(entries, firstEntries[run], target, start, length);
    }
  }

  /** Collects the runs of a mapping in order. */
  public static final class Builder {
    private final IntArrayList runStarts = IntArrayList.of(0);
    private final IntArrayList firstPositions = new IntArrayList();
    private final IntArrayList firstEntries = IntArrayList.of(0);
    private final IntArrayList entries = new IntArrayList();

    /** Adds a run of the rows at {@code positions[start..end)}. */
    public void addRun(int[] positions, int start, int end) {
      int distance = positions[start] - start;
      int differences = 0;
      for (int row = start; row < end; row++) {
        differences |= positions[row] - row - distance;
      }
      if (differences != 0) {
        entries.addElements(entries.size(), positions, start, end - start);
      }
      finishRun(positions[start], end - start);
    }

    private void finishRun(int firstPosition, int length) {
      runStarts.add(runStarts.topInt() + length);
      firstPositions.add(firstPosition);
      firstEntries.add(entries.size());
    }

    public RowMapping build() {
      return new RowMapping(
          runStarts.toIntArray(),
          firstPositions.toIntArray(),
          firstEntries.toIntArray(),
          entries.toIntArray());
    }
  }
}
