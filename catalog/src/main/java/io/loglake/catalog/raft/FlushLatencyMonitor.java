package io.loglake.catalog.raft;

/**
 * Classifies a disk by its flushes of the last 30 seconds. The gap between the two thresholds keeps
 * members with similar disks from resigning in turn. One thread records, and any thread may read.
 */
final class FlushLatencyMonitor {
  /** A command waits for the flush in progress and for its own, within 4 seconds. */
  private static final int SLOW_SAMPLE_COUNT = 15;

  private static final int MAX_FAST_SAMPLE_COUNT = SLOW_SAMPLE_COUNT / 2;
  private static final int MIN_SLOW_FLUSH_COUNT = 5;

  private final SlowDiskDetector slowFlushes = new SlowDiskDetector();
  private final SlowDiskDetector delayedFlushes = new SlowDiskDetector();
  private volatile boolean isSlow;
  private volatile boolean isFast;

  /** {@code pendingSampleCount} is the number of samples for which the current flush has run. */
  void recordSample(long pendingSampleCount) {
    slowFlushes.recordSample(pendingSampleCount >= SLOW_SAMPLE_COUNT, false);
    delayedFlushes.recordSample(pendingSampleCount > MAX_FAST_SAMPLE_COUNT, false);
    isSlow = slowFlushes.getSlowWriteCount() >= MIN_SLOW_FLUSH_COUNT;
    isFast = delayedFlushes.getSlowWriteCount() == 0 && pendingSampleCount <= MAX_FAST_SAMPLE_COUNT;
  }

  boolean isSlow() {
    return isSlow;
  }

  boolean isFast() {
    return isFast;
  }
}
