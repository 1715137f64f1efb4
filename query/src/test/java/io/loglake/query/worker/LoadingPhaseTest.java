package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadingPhaseTest {
  private final LoadingPhase phase = new LoadingPhase();

  @Test
  void lastsFromAnEmptyCacheUntilAfterItIsWarm() {
    advanceRounds(500, true, true);
    advanceRounds(60, false, false);
    advanceRounds(10, true, false);
    assertThat(phase.isActive()).isTrue();

    advanceRounds(10, true, false);
    assertThat(phase.isActive()).isFalse();
  }

  @Test
  void startsAgainForNewShardsButNotForStandbys() {
    advanceRounds(5, false, false);
    assertThat(phase.isActive()).isFalse();

    phase.recordNewShards();
    advanceRounds(1, false, false);
    assertThat(phase.isActive()).isTrue();
  }

  @Test
  void endsOnANodeThatDoesNotBecomeWarm() {
    phase.recordNewShards();
    advanceRounds(120, false, false);

    assertThat(phase.isActive()).isFalse();
  }

  private void advanceRounds(int roundCount, boolean isWarm, boolean isEmpty) {
    for (int round = 0; round < roundCount; round++) {
      phase.advanceRound(isWarm, isEmpty);
    }
  }
}
