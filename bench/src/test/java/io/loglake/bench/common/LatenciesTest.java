package io.loglake.bench.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  private static Latencies summarize(int failedCount) {
    return QueryTiming.summarizeLatencies(
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                index ->
                    new QueryTiming(
                        QueryClass.FUNNEL,
                        0,
                        index * 1_000_000L,
                        0,
                        "node",
                        index <= failedCount ? "53000" : "",
                        0,
                        ""))
            .toList());
  }

  @Test
  void countsFailedQueriesAsInfinite() {
    assertThat(summarize(0)).isEqualTo(new Latencies(100, 0, 50, 99, 100, 50.5));
    assertThat(summarize(1))
        .isEqualTo(
            new Latencies(100, 1, 51, 100, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY));
    assertThat(summarize(2).p99()).isInfinite();
  }
}
