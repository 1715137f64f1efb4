package io.loglake.format;

/**
 * The decoded text bytes a row of one column, by which readers size their buffers. Sorting puts the
 * rows of one key or time together, so a part of a file can be far wider than its mean.
 */
final class ColumnWidth {
  /** A shorter run of wide rows fits any reader's buffers. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** Bounds the number of parts into which one wide run makes readers split the whole file. */
  private static final long MAX_MEAN_FACTOR = 32;

  private long totalRowCount;
  private long totalBytes;
  private long windowRowCount;
  private long windowBytes;
  private long maxWindowRowBytes;

  void addPage(int rowCount, long textBytes) {
    totalRowCount += rowCount;
    totalBytes += textBytes;
    windowRowCount += rowCount;
    windowBytes += textBytes;
    if (windowBytes >= WINDOW_BYTES) {
      maxWindowRowBytes = Math.max(maxWindowRowBytes, windowBytes / windowRowCount);
      windowRowCount = 0;
      windowBytes = 0;
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the mean row size of the densest window, and at least that of the whole column. */
  int computeRowBytes() {
    return (int)
        Math.clamp(
            maxWindowRowBytes,
            totalBytes / totalRowCount,
            MAX_MEAN_FACTOR * totalBytes / totalRowCount);
  }
}
