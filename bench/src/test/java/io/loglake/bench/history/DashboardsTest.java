package io.loglake.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.loglake.bench.load.QueryRequest;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.DatasetOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DashboardsTest {
  private static final long PEAK_MILLIS = 1_800_000_123_000L;
  private static final Dataset DATASET =
      new DatasetOptions(0.03, Duration.ofDays(30))
          .createHistoryDataset("events", PEAK_MILLIS, 100, false);

  @Test
  void repeats400TextsWhoseRangesFollowNow() {
    Dashboards dashboards = new Dashboards(DATASET);
    SplittableRandom random = new SplittableRandom(1);
    Set<String> texts = new HashSet<>();
    Set<Long> rangeMinutes = new HashSet<>();

    for (int count = 0; count < 30_000; count++) {
      QueryRequest request = dashboards.drawQuery(random, 90);
      texts.add(request.bindTime().apply(PEAK_MILLIS + count).toSql("events", ""));
      long startMillis = request.bindTime().apply(PEAK_MILLIS + 90_000).range().startMillis();
      rangeMinutes.add((PEAK_MILLIS - startMillis) / 60_000);
    }

    assertThat(texts).hasSize(400).allMatch(text -> text.contains("now()"));
    assertThat(rangeMinutes).containsExactlyInAnyOrder(60L, 180L, 1230L, 1440L);
  }

  @Test
  void triplesTheRateForTenSecondsAMinuteAndKeepsTheMean() {
    double[] factors =
        LongStream.range(60, 120)
            .mapToDouble(second -> HistoryTraffic.getDashboardRateFactor(1000 * second))
            .toArray();

    assertThat(Arrays.stream(factors).filter(factor -> factor == 3 * factors[0])).hasSize(10);
    assertThat(Arrays.stream(factors).average().orElseThrow()).isCloseTo(1, within(1e-9));
  }
}
