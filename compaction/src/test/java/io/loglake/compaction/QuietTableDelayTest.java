package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.compaction.CompactionPolicy.Candidate;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuietTableDelayTest {
  @ParameterizedTest
  @CsvSource({"2000, 1, 85000", "2000, 2, 17000", "2000, 5, 5000", "2000000, 5, 85000"})
  void delaysOnlyTinyFilesDuringASlowdown(
      long sizeBytes, int slowdownFactor, long expectedAgeMillis) {
    var file =
        new DataFile("file", 0, 10, sizeBytes, 0, BucketRange.ALL, TimeRange.ALL, 0, Map.of());

    assertThat(QuietTableDelay.scaleAges(List.of(new Candidate(file, 85_000)), slowdownFactor))
        .containsExactly(new Candidate(file, expectedAgeMillis));
  }
}
