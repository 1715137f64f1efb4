package io.loglake.engine.hash;

import java.util.Arrays;

/**
 * Reduces runs of equal tuples to their first rows, so that input sorted by its key is hashed once
 * per run.
 */
final class RunCompactor {
  static final int SAMPLE_ROW_COUNT = 128;
  private final long[][] firstRows;
  private int[] runIndexes = new int[0];
  private int[] runStarts = new int[0];
  private int[] runIds = new int[0];

  RunCompactor(int width) {
    firstRows = new long[width][0];
  }

  /**
   * Writes the ids as {@link TupleTable#findIds} does, or returns false if few rows repeat their
   * predecessor.
   */
  boolean tryFindIds(
      TupleTable table,
      long[][] columns,
      int count,
      boolean insertsAbsent,
      long[] hashes,
      int[] ids) {
    if (count < SAMPLE_ROW_COUNT) {
      return false;
    }
    if (runIndexes.length < count) {
      runIndexes = new int[count];
      runStarts = new int[count + 1];
      runIds = new int[count];
      Arrays.setAll(firstRows, _ -> new long[count]);
    }
    if (findRuns(columns, SAMPLE_ROW_COUNT, hashes) > SAMPLE_ROW_COUNT / 2) {
      return false;
    }
    int runCount = findRuns(columns, count, hashes);
    for (int column = 0; column < columns.length; column++) {
      for (int run = 0; run < runCount; run++) {
        firstRows[column][run] = columns[column][runStarts[run]];
      }
    }
    table.findIds(firstRows, runCount, insertsAbsent, hashes, runIds);
    for (int row = 0; row < count; row++) {
      ids[row] = runIds[runIndexes[row]];
    }
    return true;
  }

  private int findRuns(long[][] columns, int count, long[] differences) {
    Arrays.fill(differences, 0, count, 0);
    for (long[] values : columns) {
      for (int row = 1; row < count; row++) {
        differences[row] |= values[row] ^ values[row - 1];
      }
    }
    int run = 0;
    for (int row = 1; row < count; row++) {
      runStarts[run + 1] = row;
      run += (int) ((differences[row] | -differences[row]) >>> 63);
      runIndexes[row] = run;
    }
    return run + 1;
  }
}
