package io.loglake.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.loglake.bench.load.LoadResult.TimedTrace;
import io.loglake.core.Json;
import io.loglake.query.trace.NodeTimes;
import io.loglake.query.trace.QueryTrace;
import io.loglake.query.trace.TaskPhase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeBreakdownTest {
  /** Query {@code index} takes {@code index} seconds, of which 40% are the long tail. */
  private static TimedTrace createTrace(int index) {
    long micros = 1_000_000L * index;
    NodeTimes nodes =
        new NodeTimes(
            20,
            0,
            micros / 10,
            micros / 2,
            micros / 10 * 9,
            List.of(0L, 0L, 3 * micros, 0L, 0L, micros, 0L),
            index % 4 == 0 ? "rarely-last" : "often-last",
            index == 100 ? TaskPhase.READ : TaskPhase.QUEUE,
            0);
    return new TimedTrace(
        index, new QueryTrace(QueryTrace.Kind.FUNNEL, micros, 0, 0, 20, 0, nodes));
  }

  @Test
  void reportsTypicalAndSlowestQueriesOfOnePhase() {
    List<TimedTrace> traces =
        IntStream.rangeClosed(1, 150)
            .mapToObj(index -> Json.decode(Json.encode(createTrace(index)), TimedTrace.class))
            .toList();

    TimeBreakdown time = TimeBreakdown.create(traces, 1, 101);

    assertThat(time.longTailShare()).isCloseTo(0.4, within(1e-9));
    assertThat(time.formatTable("normal").replaceAll(" +", " "))
        .contains(
            "| Time taken | 51,000 | 100,000 |",
            "| The long tail | 20,400 | 40,000 |",
            "| Up to the 90%, in percent: computing | 25 | 25 |",
            "| Queries whose last node was waiting for a disk or another node | 0 | 1 |",
            "Most often last: often-last 75%, rarely-last 25%");
  }

  @Test
  void reportsNothingWithoutTraces() {
    TimeBreakdown time = TimeBreakdown.create(List.of(), 0, 1);

    assertThat(time.longTailShare()).isNaN();
    assertThat(time.formatTable("normal")).isEmpty();
  }
}
