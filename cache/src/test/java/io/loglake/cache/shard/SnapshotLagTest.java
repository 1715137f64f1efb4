package io.loglake.cache.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotLagTest {
  private final SnapshotLag lag = new SnapshotLag();
  private long latestVersion = 100;

  @Test
  void followsTheOldestSnapshotUpAtOnceAndDownSlowly() {
    runQueries(100, 0);
    assertThat(lag.getLagMillis()).isZero();

    runQueries(1, 6);
    assertThat(lag.getLagMillis()).isEqualTo(5000);

    runQueries(4, 0);
    assertThat(lag.getLagMillis()).isEqualTo(4000);
  }

  @Test
  void risesToItsLimitWhileNoQueryRuns() {
    runQueries(100, 0);

    advanceSecond();
    assertThat(lag.getLagMillis()).isEqualTo(1000);

    for (int second = 0; second < 30; second++) {
      advanceSecond();
    }
    assertThat(lag.getLagMillis()).isEqualTo(SnapshotLag.MAX_MILLIS);
  }

  private void runQueries(int secondCount, int missedVersionCount) {
    for (int second = 0; second < secondCount; second++) {
      lag.recordQuery(latestVersion + 1);
      lag.recordQuery(latestVersion + 1 - missedVersionCount);
      advanceSecond();
    }
  }

  /** The table gets one version a second. */
  private void advanceSecond() {
    latestVersion++;
    lag.updateLag(latestVersion, latestVersion * 1000);
  }
}
