package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.query.worker.SchedulingSimulation.Clients;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulingPolicyTest {
  private static final double PEAK_P99_SECONDS = simulatePeak();

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 100})
  void limitsTheDelayThatExpensiveScansCause(int maxCostFactor) {
    SchedulingSimulation mixed = new SchedulingSimulation();
    Clients regular = mixed.addPeakClients(_ -> "user");
    Clients expensive = mixed.addClients("user", 30, () -> mixed.drawLogUniform(3, maxCostFactor));
    mixed.runClients();

    assertThat(PEAK_P99_SECONDS).isLessThan(2.8);
    assertThat(regular.computePercentile(99)).isLessThan(1.5 * PEAK_P99_SECONDS);
    assertThat(expensive.computePercentile(50)).isLessThan(8);
    assertThat(expensive.computePercentile(99)).isLessThan(60);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 500})
  void limitsTheDelayThatAHeavyUserCausesWhateverItsConnections(int connectionCount) {
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients regular = simulation.addPeakClients(_ -> "user");
    Clients heavy =
        simulation.addClients("batch", connectionCount, () -> simulation.drawLogUniform(10, 100));
    simulation.runClients();

    assertThat(regular.computePercentile(99)).isLessThan(1.25 * PEAK_P99_SECONDS);
    assertThat(heavy.getCpuShare()).isBetween(0.15, 0.2);
  }

  @Test
  void givesEqualSharesToOrdinaryUsersWhateverTheirConnections() {
    SchedulingSimulation simulation = new SchedulingSimulation();
    simulation.addClients("many", 300, () -> 1);
    Clients few = simulation.addClients("few", 2, () -> 1);
    simulation.runClients();

    assertThat(few.getCpuShare()).isBetween(0.49, 0.51);
  }

  @Test
  void keepsTheTailOfArrivalOrderIfEachClientHasItsOwnUser() {
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients clients = simulation.addPeakClients(index -> "user" + index);
    simulation.runClients();

    assertThat(clients.computePercentile(99)).isLessThan(1.05 * PEAK_P99_SECONDS);
  }

  /** Most scans are heavy, so their cost is the ordinary one. */
  @ParameterizedTest
  @CsvSource({"batch, 2", "analyst, 0.05"})
  void letsShortScansPassHeavyOnesOfAnyUser(String userName, double maxSeconds) {
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients heavy = simulation.addClients("batch", 50, () -> 150);
    Clients reports = simulation.addOpenLoop(userName, Duration.ofSeconds(5), () -> 0.5);
    simulation.runClients();

    assertThat(heavy.computePercentile(99)).isGreaterThan(50);
    assertThat(reports.computePercentile(99)).isLessThan(maxSeconds);
  }

  @Test
  void keepsNewSessionsAndMinorUsersOutOfThePassesOfABusyUser() {
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, () -> false, () -> 0, () -> 0);
    for (int index = 0; index < 8; index++) {
      assertThat(
              policy
                  .openSchedule("user", 0, 10, false, CostHistory.CostClass.ORDINARY)
                  .canJoinPasses())
          .isTrue();
    }

    assertThat(
            policy
                .openSchedule("user", 0, 10, false, CostHistory.CostClass.UNKNOWN)
                .canJoinPasses())
        .isFalse();
    assertThat(
            policy
                .openSchedule("other", 0, 10, false, CostHistory.CostClass.ORDINARY)
                .canJoinPasses())
        .isFalse();
  }

  private static double simulatePeak() {
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients clients = simulation.addPeakClients(_ -> "user");
    simulation.runClients();
    return clients.computePercentile(99);
  }

  /** Their first scans load columns, in steps that cannot be preempted. */
  @Test
  void limitsTheDelayWhileExpensiveSessionsAreNew() {
    AtomicLong nowNanos = new AtomicLong();
    Queue<Runnable> threads = new ArrayDeque<>();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, threads::add, threads::add, () -> false, nowNanos::get, () -> 0);
    AtomicLong lastRegularNanos = new AtomicLong();
    for (int index = 0; index < 330; index++) {
      boolean isNew = index < 30;
      long costNanos = TimeUnit.MILLISECONDS.toNanos(isNew ? 400 : 10);
      SchedulingPolicy.TaskSchedule schedule =
          policy.openSchedule(
              "user",
              index,
              1000,
              false,
              isNew ? CostHistory.CostClass.UNKNOWN : CostHistory.CostClass.ORDINARY);
      schedule
          .getScheduler()
          .submit(
              schedule.getPriority(),
              () -> {
                nowNanos.addAndGet(costNanos);
                schedule.chargeSlice(costNanos, costNanos);
                schedule.close();
                if (!isNew) {
                  lastRegularNanos.set(nowNanos.get());
                }
              });
    }

    threads.remove().run();

    assertThat(nowNanos.get()).isEqualTo(TimeUnit.SECONDS.toNanos(15));
    assertThat(lastRegularNanos.get()).isLessThan(TimeUnit.SECONDS.toNanos(5));
  }

  /** Funnels cost 6 times as much as campaigns, and 10 to 20 times while they build indexes. */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.25, 0.5})
  void delaysNoLargeClassOfSessions(double buildingShare) {
    double meanFactor = 0.6 + 0.4 * (6 + 9 * buildingShare);
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients clients =
        simulation.addPeakClients(
            _ -> "user",
            (isFunnel, random) ->
                (!isFunnel
                        ? 1
                        : random.nextDouble() < buildingShare ? random.nextDouble(10, 20) : 6)
                    * random.nextDouble(0.4, 1.6)
                    / meanFactor);
    simulation.runClients();

    assertThat(clients.computePercentile(100)).isLessThan(4);
  }

  @Test
  void limitsNoNewSessionUntilTheNodeHasWarmedUp() {
    AtomicLong nowNanos = new AtomicLong();
    SchedulingPolicy policy =
        new SchedulingPolicy(
            1, Runnable::run, Runnable::run, () -> nowNanos.get() == 0, nowNanos::get, () -> 0);

    assertThat(
            LongStream.of(0, 20, 30)
                .mapToObj(
                    seconds -> {
                      nowNanos.set(TimeUnit.SECONDS.toNanos(seconds));
                      return policy
                          .openSchedule("user", 0, 10, false, CostHistory.CostClass.UNKNOWN)
                          .getPriority()
                          .level();
                    }))
        .containsExactly(Priority.Level.REGULAR, Priority.Level.REGULAR, Priority.Level.LIMITED);
  }

  @Test
  void ordersAnOutlierOfAnOrdinarySessionBeforeOlderCostlyScans() {
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, () -> false, () -> 0, () -> 0);
    Priority costly =
        policy
            .openSchedule(
                "user", -TimeUnit.MINUTES.toNanos(1), 10, false, CostHistory.CostClass.COSTLY)
            .getPriority();
    SchedulingPolicy.TaskSchedule outlier =
        policy.openSchedule("user", 0, 10, false, CostHistory.CostClass.ORDINARY);

    outlier.chargeSlice(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(1));

    assertThat(outlier.getPriority().level()).isEqualTo(costly.level());
    assertThat(outlier.getPriority().deadlineNanos()).isLessThan(costly.deadlineNanos());
  }

  @Test
  void limitsNewSessionsWhileAWarmNodeLoadsFurtherShards() {
    AtomicBoolean isLoading = new AtomicBoolean();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, isLoading::get, () -> 0, () -> 0);
    policy.openSchedule("user", 0, 10, false, CostHistory.CostClass.ORDINARY).close();
    isLoading.set(true);

    assertThat(
            policy
                .openSchedule("user", 0, 10, false, CostHistory.CostClass.UNKNOWN)
                .getPriority()
                .level())
        .isEqualTo(Priority.Level.LIMITED);
  }

  @Test
  void reportsTheBacklogWithoutCanceledTasksAndAStallOnlyWithoutProgress() {
    AtomicLong nowNanos = new AtomicLong();
    SchedulingPolicy policy =
        new SchedulingPolicy(2, Runnable::run, Runnable::run, () -> false, nowNanos::get, () -> 0);
    try (SchedulingPolicy.TaskSchedule finished =
        policy.openSchedule("user", 0, 10, false, CostHistory.CostClass.ORDINARY)) {
      finished.chargeSlice(1000, 2000);
    }
    SchedulingPolicy.TaskSchedule queued =
        policy.openSchedule("user", 0, 30, false, CostHistory.CostClass.ORDINARY);
    policy.openSchedule("user", 0, 50, false, CostHistory.CostClass.ORDINARY).leaveBacklog();
    assertThat(policy.measureLoad(true).backlogNanos()).isEqualTo(3000);

    nowNanos.set(TimeUnit.SECONDS.toNanos(11));
    assertThat(policy.measureLoad(true).isStalled()).isTrue();
    queued.chargeSlice(1, 1);
    assertThat(policy.measureLoad(true).isStalled()).isFalse();
  }
}
