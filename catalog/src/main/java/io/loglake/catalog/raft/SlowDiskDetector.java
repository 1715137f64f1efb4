package io.loglake.catalog.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when a leader resigns because its disk keeps taking longer than a command may wait,
 * without ever counting as stalled. Like {@link StallDetector}, it counts samples. Not thread-safe.
 */
final class SlowDiskDetector {
  private static final int MAX_SLOW_WRITE_COUNT = 2;
  private static final int WINDOW_SAMPLE_COUNT = 3 * StallDetector.MAX_SAMPLE_COUNT;
  private static final int RESIGNATION_SAMPLE_COUNT = StallDetector.MAX_SAMPLE_COUNT;

  private final Deque<Long> slowWriteIndexes = new ArrayDeque<>();
  private long sampleIndex;
  private long resignationEndIndex;
  private boolean wasSlow;

  void recordSample(boolean isSlow, boolean isLeader) {
    sampleIndex++;
    slowWriteIndexes.removeIf(index -> index < sampleIndex - WINDOW_SAMPLE_COUNT);
    if (isSlow && !wasSlow) {
      slowWriteIndexes.add(sampleIndex);
      if (isLeader && slowWriteIndexes.size() > MAX_SLOW_WRITE_COUNT) {
        startResignation();
      }
    }
    wasSlow = isSlow;
  }

  int getSlowWriteCount() {
    return slowWriteIndexes.size();
  }

  void startResignation() {
    resignationEndIndex = sampleIndex + RESIGNATION_SAMPLE_COUNT;
  }

  boolean isResigning() {
    return sampleIndex < resignationEndIndex;
  }
}
