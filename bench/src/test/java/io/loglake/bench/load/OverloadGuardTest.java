package io.loglake.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.load.OverloadGuard.Admission;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverloadGuardTest {
  private static final Schedule SCHEDULE =
      new Schedule(0, 60_000, 120_000, 120_000, 180_000, 0, 1, 2, List.of());
  private final OverloadGuard guard = new OverloadGuard(1);

  private List<Admission> admitQueries(QueryClass queryClass, long startMillis, int count) {
    return Stream.generate(() -> guard.admitQuery(queryClass, startMillis, SCHEDULE))
        .limit(count)
        .toList();
  }

  @Test
  void limitsNothingIfTheBacklogOfTheWarmUpDrains() {
    List<Admission> warmUp = admitQueries(QueryClass.DASHBOARD, 0, 100);
    warmUp.forEach(Admission::close);

    assertThat(admitQueries(QueryClass.DASHBOARD, 60_000, 60)).noneMatch(Admission::isAborted);
    assertThat(warmUp).noneMatch(Admission::isAborted);
  }

  @Test
  void abortsAnExcessiveBacklogAndThenLimitsOnlyScans() {
    List<Admission> backlog = admitQueries(QueryClass.DASHBOARD, 0, 100);

    List<Admission> later = admitQueries(QueryClass.AD_HOC, 60_000, 40);

    assertThat(backlog).allMatch(Admission::isAborted);
    assertThat(later).filteredOn(admission -> !admission.isAborted()).hasSize(16);
    assertThat(admitQueries(QueryClass.LOOKUP, 60_000, 40)).noneMatch(Admission::isAborted);
    later.getFirst().close();
    assertThat(admitQueries(QueryClass.AD_HOC, 60_000, 2))
        .extracting(Admission::isAborted)
        .containsExactly(false, true);
  }
}
