package io.loglake.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.LoadResult.TableState;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PhasesTest {
  /** A cold start of 40 s, varied clients from 200 s, and a node down from 410 s to 490 s. */
  @Test
  void separatesColdStartVariedClientsAndOutage() {
    List<QueryTiming> queries = new ArrayList<>();
    for (long second = 0; second < 600; second++) {
      long latencySeconds = second < 40 ? 12 : 1 + second / 200;
      if (second < 420 || second >= 450) {
        for (QueryClass queryClass : List.of(QueryClass.FUNNEL, QueryClass.CAMPAIGN)) {
          queries.add(
              new QueryTiming(
                  queryClass, second * 1000, latencySeconds * 1_000_000, 0, "node", "", 0, ""));
        }
      }
    }
    List<TableState> states =
        LongStream.rangeClosed(0, 60)
            .mapToObj(
                index ->
                    new TableState(index * 10_000, 1, 1, 1, 1, index > 41 && index < 50 ? 2 : 3))
            .toList();

    Phases phases =
        Phases.create(
            new Schedule(0, 60_000, 200_000, 600_000, 660_000, 0, 1, 0, List.of()),
            queries,
            states);

    assertThat(phases.firstScansSeconds()).isEqualTo(12);
    assertThat(phases.settledSeconds()).isEqualTo(40);
    assertThat(phases.normal().computeScanP99()).isEqualTo(1);
    assertThat(phases.normal().scansPerSecond()).isEqualTo(2);
    assertThat(phases.withVaried().computeScanP99()).isEqualTo(2);
    assertThat(phases.outage().computeScanP99()).isEqualTo(3);
    assertThat(phases.outage().endSeconds()).isEqualTo(550);
    // Only the scans of seconds 398 to 419 and 450 to 456 end in the minute from 400 s.
    assertThat(phases.worstMinuteScansPerSecond()).isEqualTo(2 * 29 / 60.0);
  }
}
