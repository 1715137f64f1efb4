package io.loglake.cache.segment;

import io.loglake.core.table.DataFile;

/** Tells from the metadata of a file how much heap its rows take to decode. */
public final class RowWeights {
  /**
   * A segment is built one column at a time on the heap, so a column wider than this limits its
   * rows.
   */
  private static final int WIDE_COLUMN_BYTES = 256;

  private static final int WIDE_COLUMN_BYTES_PER_WEIGHT = 32;

  private static final long MIN_WIDE_RUN_FILE_BYTES = 1 << 30;

  private RowWeights() {}

  /** Returns how many ordinary rows take as much heap to decode as one row of {@code file}. */
  public static int computeRowWeight(DataFile file) {
    return file.widestColumnBytes() > WIDE_COLUMN_BYTES
        ? file.widestColumnBytes() / WIDE_COLUMN_BYTES_PER_WEIGHT
        : 1;
  }

  /**
   * Returns whether a few adjacent rows of {@code file} may hold over 32 MiB of text although its
   * width says less. The width is then 32 times the mean.
   */
  public static boolean mayHaveWideRun(DataFile file) {
    return computeRowWeight(file) > 1
        && file.widestColumnBytes() * file.rowCount() > MIN_WIDE_RUN_FILE_BYTES;
  }
}
