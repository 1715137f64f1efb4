package io.loglake.catalog.raft;

/**
 * Detects a position that stays behind its target without advancing. It counts samples and not
 * time, so a paused or starved process does not look stalled. Not thread-safe.
 */
final class StallDetector {
  /** At least 10 seconds, at the supervision interval of {@link RaftMember}. */
  static final int MAX_SAMPLE_COUNT = 100;

  /** The 4 seconds in which a command must reach the log. */
  private static final int SLOW_SAMPLE_COUNT = 40;

  private long lastPosition;
  private long sampleCount;

  void recordSample(long position, long target) {
    sampleCount = position < target && position == lastPosition ? sampleCount + 1 : 0;
    lastPosition = position;
  }

  long getSampleCount() {
    return sampleCount;
  }

  boolean isStalled() {
    return sampleCount > MAX_SAMPLE_COUNT;
  }

  boolean isSlow() {
    return sampleCount >= SLOW_SAMPLE_COUNT;
  }
}
