package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EndOffsetHistoryTest {
  private final EndOffsetHistory history = new EndOffsetHistory(0);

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

  @Test
  void estimatesAnAgeOnlyForUnsavedRecordsOrMissingSamples() {
    EndOffsetHistory history = new EndOffsetHistory(100);
    assertThat(history.estimateAgeNanos(_ -> 0, 110, 30)).as("before a sample").isZero();
    assertThat(history.estimateAgeNanos(_ -> 0, 140, 30)).as("Kafka never answered").isEqualTo(40);

    history.addSample(150, new long[] {5});
    assertThat(history.estimateAgeNanos(_ -> 4, 155, 30)).as("an earlier backlog").isEqualTo(55);
    assertThat(history.estimateAgeNanos(_ -> 5, 155, 30)).as("all saved").isZero();

    history.addSample(160, new long[] {6});
    assertThat(history.estimateAgeNanos(_ -> 5, 165, 30)).as("a new record").isEqualTo(15);
    assertThat(history.estimateAgeNanos(_ -> 6, 165, 30)).as("saved again").isZero();
    assertThat(history.estimateAgeNanos(_ -> 6, 200, 30))
        .as("Kafka stopped answering")
        .isEqualTo(40);
  }
}
