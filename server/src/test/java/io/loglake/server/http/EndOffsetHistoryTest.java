package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EndOffsetHistoryTest {
  private final EndOffsetHistory history = new EndOffsetHistory();

  @Test
  void returnsTheNewestSampleThatIsSavedInEveryPartition() {
    history.addSample(10, new long[] {5, 5});
    history.addSample(20, new long[] {5, 5});
    history.addSample(30, new long[] {5, 9});
    history.addSample(40, new long[] {7, 9, 1});

    assertThat(history.advanceToSavedSample(_ -> 4)).isEmpty();
    assertThat(history.advanceToSavedSample(_ -> 8)).hasValue(20);
    assertThat(history.advanceToSavedSample(partition -> partition < 2 ? 9 : 0)).hasValue(30);
    assertThat(history.advanceToSavedSample(_ -> 9)).hasValue(40);
    assertThat(history.getSampleCount()).isEqualTo(1);
  }

  @Test
  void keepsFewSamplesAndCloseBoundsDuringALongStall() {
    long sampleCount = 100_000;
    for (long time = 0; time <= sampleCount; time++) {
      history.addSample(time, new long[] {time});
    }

    assertThat(history.getSampleCount()).isLessThan(100);
    for (long age = sampleCount; age > 0; age /= 2) {
      long savedOffset = sampleCount - age;
      assertThat(sampleCount - history.advanceToSavedSample(_ -> savedOffset).orElseThrow())
          .isBetween(age, age + age / 4);
    }
  }
}
