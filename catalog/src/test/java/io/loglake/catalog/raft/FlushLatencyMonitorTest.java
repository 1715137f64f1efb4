package io.loglake.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushLatencyMonitorTest {
  private final FlushLatencyMonitor monitor = new FlushLatencyMonitor();

  @Test
  void reportsRepeatedFlushesBelowSubmitTimeoutAsSlow() {
    recordFlushes(4, 36);
    assertThat(monitor.isSlow()).isFalse();
    recordFlushes(1, 36);
    assertThat(monitor.isSlow()).isTrue();
    assertThat(monitor.isFast()).isFalse();

    recordFlushes(150, 2);
    assertThat(monitor.isSlow()).isFalse();
    assertThat(monitor.isFast()).isTrue();
  }

  @Test
  void reportsNeitherAlmostSlowNorHungDiskAsFast() {
    recordFlushes(30, 12);
    assertThat(monitor.isSlow()).isFalse();
    assertThat(monitor.isFast()).isFalse();

    recordFlushes(1, 1000);
    assertThat(monitor.isFast()).isFalse();
  }

  private void recordFlushes(int flushCount, int samplesPerFlush) {
    for (int index = 0; index < flushCount * samplesPerFlush; index++) {
      monitor.recordSample(index % samplesPerFlush);
    }
  }
}
