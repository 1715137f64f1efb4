package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePacingTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          level, buckets, cores, slowdown, paced, minutes, expected
          2,     2048,    450,   1,        true,  0,       1
          2,     65536,   450,   1,        true,  0,       29
          2,     65536,   450,   8,        true,  0,       2
          2,     2048,    450,   1,        true,  5,       4
          2,     2048,    450,   1,        true,  9999,    2147483647
          2,     2048,    450,   4,        false, 0,       4
          2,     2048,    0,     1,        true,  0,       2147483647
          1,     2048,    450,   8,        true,  0,       2147483647
          """)
  void limitsTasksByTheQueryCoresOfTheBuckets(
      int outputLevel,
      int bucketCount,
      int queryCoreCount,
      int slowdownFactor,
      boolean isPaced,
      long elapsedMinutes,
      int expectedTaskCount) {
    DataFile file =
        new DataFile("a", 1, 1, 1, 1, new BucketRange(0, bucketCount), TimeRange.ALL, 0, Map.of());

    assertThat(
            new MergePacing(queryCoreCount, slowdownFactor)
                .computeMaxTaskCount(
                    JobPlan.createMerge(List.of(file), outputLevel),
                    isPaced,
                    60_000 * elapsedMinutes))
        .isEqualTo(expectedTaskCount);
  }
}
