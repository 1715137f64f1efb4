package io.loglake.cache.shard;

import java.util.Arrays;

/** Tracks how far back in time the recent scans of one shard have read. Thread-safe. */
final class ScannedTimeRange {
  /** The start of the range of a shard that has had too few scans. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final int WINDOW_SCAN_COUNT = 512;

  /** Fewer scans than this in a window do not extend the range. */
  private static final int MIN_SCAN_COUNT = 3;

  /** The earliest starts of the time ranges in the current window, ascending. */
  private final long[] earliestStartMillis = new long[MIN_SCAN_COUNT];

  private int scanCount;
  private long previousWindowMillis = UNKNOWN;

  ScannedTimeRange() {
    Arrays.fill(earliestStartMillis, UNKNOWN);
  }

  synchronized void recordScan(long startMillis) {
    if (startMillis < earliestStartMillis[MIN_SCAN_COUNT - 1]) {
      earliestStartMillis[MIN_SCAN_COUNT - 1] = startMillis;
      Arrays.sort(earliestStartMillis);
    }
    if (++scanCount == WINDOW_SCAN_COUNT) {
      previousWindowMillis = earliestStartMillis[MIN_SCAN_COUNT - 1];
      Arrays.fill(earliestStartMillis, UNKNOWN);
      scanCount = 0;
    }
  }

  /** Returns the earliest time that several recent scans have read, or {@link #UNKNOWN}. */
  synchronized long getStartMillis() {
    return Math.min(previousWindowMillis, earliestStartMillis[MIN_SCAN_COUNT - 1]);
  }
}
