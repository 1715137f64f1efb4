package io.loglake.cache.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.CpuAccount;
import org.junit.jupiter.api.Test;

class LoadRoundsTest {
  @Test
  void alternatesANewAccountWithTheQueuedLoadsOfAnother() {
    LoadRounds rounds = new LoadRounds();
    CpuAccount batch = (_, _) -> {};
    CpuAccount analyst = (_, _) -> {};
    for (int index = 0; index < 100; index++) {
      assertThat(rounds.assignRound(batch)).isEqualTo(index);
    }

    rounds.recordStart(10);

    assertThat(rounds.assignRound(analyst)).isEqualTo(10);
    assertThat(rounds.assignRound(analyst)).isEqualTo(11);
    assertThat(rounds.assignRound(batch)).isEqualTo(100);
  }
}
