package io.loglake.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final int SAMPLE_COUNT = 10 * StallDetector.MAX_SAMPLE_COUNT;

  private final StallDetector detector = new StallDetector();

  @Test
  void acceptsSlowProgressWithGrowingBacklog() {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      detector.recordSample(index / StallDetector.MAX_SAMPLE_COUNT, index + 1);
      assertThat(detector.isStalled()).isFalse();
    }
  }

  @Test
  void countsOnlySamplesWithPendingWork() {
    recordSamples(5, 5);
    detector.recordSample(5, 6);
    assertThat(detector.isStalled()).isFalse();

    recordSamples(5, 6);
    assertThat(detector.isStalled()).isTrue();

    detector.recordSample(6, 7);
    assertThat(detector.isStalled()).isFalse();
  }

  @Test
  void resignsOnlyLeaderWithRepeatedSlowWrites() {
    assertThat(isResigningAfter(true, 80, 80, 80)).isTrue();
    assertThat(isResigningAfter(true, 80, 1, 50, 1, 99)).isTrue();
    assertThat(isResigningAfter(false, 80, 80, 80)).isFalse();
    assertThat(isResigningAfter(true, 80, 80, 30, 30)).isFalse();
    assertThat(isResigningAfter(true, 80, 80, 80, 30, 30, 30)).isFalse();
  }

  private static boolean isResigningAfter(boolean isLeader, int... sampleCountsPerWrite) {
    var writes = new StallDetector();
    var slowDisk = new SlowDiskDetector();
    for (int position = 0; position < sampleCountsPerWrite.length; position++) {
      for (int index = 0; index < sampleCountsPerWrite[position]; index++) {
        writes.recordSample(position, position + 1);
        slowDisk.recordSample(writes.isSlow(), isLeader);
      }
    }
    return slowDisk.isResigning();
  }

  private void recordSamples(long position, long target) {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      detector.recordSample(position, target);
    }
  }
}
