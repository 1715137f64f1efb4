package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.query.worker.SchedulingSimulation.Clients;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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
    Clients expensive =
        mixed.addClients(
            "user", 30, CostClass.COSTLY, () -> mixed.drawLogUniform(3, maxCostFactor));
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
        simulation.addClients(
            "batch", connectionCount, CostClass.COSTLY, () -> simulation.drawLogUniform(10, 100));
    simulation.runClients();

    assertThat(regular.computePercentile(99)).isLessThan(1.25 * PEAK_P99_SECONDS);
    assertThat(heavy.getCpuShare()).isBetween(0.15, 0.2);
  }

  @Test
  void givesEqualSharesToOrdinaryUsersWhateverTheirConnections() {
    SchedulingSimulation simulation = new SchedulingSimulation();
    simulation.addClients("many", 300, CostClass.ORDINARY, () -> 1);
    Clients few = simulation.addClients("few", 2, CostClass.ORDINARY, () -> 1);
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
  @CsvSource({
    "batch, 2, ORDINARY",
    "analyst, 0.05, ORDINARY",
    "batch, 2, COSTLY",
    "analyst, 0.05, COSTLY"
  })
  void letsShortScansPassHeavyOnesOfAnyUser(
      String userName, double maxSeconds, CostClass costClass) {
    SchedulingSimulation simulation = new SchedulingSimulation();
    Clients heavy = simulation.addClients("batch", 50, costClass, () -> 150);
    Clients reports = simulation.addOpenLoop(userName, Duration.ofSeconds(5), costClass, () -> 0.5);
    simulation.runClients();

    assertThat(heavy.computePercentile(99)).isGreaterThan(50);
    assertThat(reports.computePercentile(99)).isLessThan(maxSeconds);
  }

  @Test
  void letsACostlyScanOfFewRowsPassLargeOnesThatHaveNotStarted() {
    Queue<Runnable> threads = new ArrayDeque<>();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, threads::add, threads::add, () -> false, () -> 0, () -> 0);
    List<Long> order = new ArrayList<>();
    long deadlineNanos = 0;
    for (long rowCount : new long[] {80_000_000, 70_000_000, 10_000_000, 100_000}) {
      SchedulingPolicy.TaskSchedule schedule =
          policy.openSchedule("user", deadlineNanos++, rowCount, false, CostClass.COSTLY);
      schedule.getScheduler().submit(schedule.getPriority(), () -> order.add(rowCount));
    }

    threads.remove().run();

    assertThat(order).containsExactly(80_000_000L, 100_000L, 10_000_000L, 70_000_000L);
  }

  @Test
  void keepsCostlyQueriesAndMinorUsersOutOfThePassesOfABusyUser() {
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, () -> false, () -> 0, () -> 0);
    for (int index = 0; index < 8; index++) {
      assertThat(policy.openSchedule("user", 0, 10, false, CostClass.ORDINARY).canJoinPasses())
          .isTrue();
    }

    assertThat(policy.openSchedule("user", 0, 10, false, CostClass.COSTLY).canJoinPasses())
        .isFalse();
    assertThat(policy.openSchedule("other", 0, 10, false, CostClass.ORDINARY).canJoinPasses())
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
  void limitsTheDelayFromTheFirstCostlyScan() {
    AtomicLong nowNanos = new AtomicLong();
    Queue<Runnable> threads = new ArrayDeque<>();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, threads::add, threads::add, () -> false, nowNanos::get, () -> 0);
    AtomicLong lastRegularNanos = new AtomicLong();
    for (int index = 0; index < 330; index++) {
      boolean isCostly = index < 30;
      long costNanos = TimeUnit.MILLISECONDS.toNanos(isCostly ? 400 : 10);
      SchedulingPolicy.TaskSchedule schedule =
          policy.openSchedule(
              "user", index, 1000, false, isCostly ? CostClass.COSTLY : CostClass.ORDINARY);
      schedule
          .getScheduler()
          .submit(
              schedule.getPriority(),
              () -> {
                nowNanos.addAndGet(costNanos);
                schedule.chargeSlice(costNanos, costNanos);
                schedule.close();
                if (!isCostly) {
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
  void limitsQueriesByTheirClassWhileTheNodeLoadsItsShards() {
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, () -> true, () -> 0, () -> 0);

    assertThat(
            Stream.of(CostClass.ORDINARY, CostClass.COSTLY, CostClass.UNCACHED)
                .map(
                    costClass ->
                        policy.openSchedule("user", 0, 10, false, costClass).getPriority().level()))
        .containsExactly(Priority.Level.REGULAR, Priority.Level.LIMITED, Priority.Level.LIMITED);
  }

  @Test
  void runsAnOutlierOfAnOrdinaryQueryBeforeTheOlderLimitedScansOfAnyUser() {
    Queue<Runnable> threads = new ArrayDeque<>();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, threads::add, threads::add, () -> false, () -> 0, () -> 0);
    SchedulingPolicy.TaskSchedule outlier =
        policy.openSchedule("user", 0, 10, false, CostClass.ORDINARY);
    outlier.chargeSlice(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(1));
    outlier.chargeSlice(TimeUnit.MILLISECONDS.toNanos(400), TimeUnit.MILLISECONDS.toNanos(400));
    List<String> order = new ArrayList<>();
    for (String userName : List.of("running", "user", "other")) {
      Priority priority =
          policy
              .openSchedule(userName, -TimeUnit.MINUTES.toNanos(1), 10, false, CostClass.UNCACHED)
              .getPriority();
      outlier.getScheduler().submit(priority, () -> order.add(userName));
    }
    outlier.getScheduler().submit(outlier.getPriority(), () -> order.add("outlier"));

    threads.remove().run();

    assertThat(outlier.getPriority().level()).isNotEqualTo(Priority.Level.REGULAR);
    assertThat(order).containsExactly("running", "outlier", "user", "other");
  }

  @Test
  void servesDashboardsBesideABacklogOfOldScansOfTheSameUsers() {
    SchedulingSimulation simulation = new SchedulingSimulation();
    List<Clients> dashboards = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      simulation.addClients("user" + index, 2, CostClass.UNCACHED, () -> 30);
      dashboards.add(
          simulation.addOpenLoop(
              "user" + index, Duration.ofMillis(2000 + index), CostClass.ORDINARY, () -> 1));
    }
    simulation.runClients();

    assertThat(dashboards).allMatch(clients -> clients.computePercentile(99) < 1);
  }

  @Test
  void reportsTheBacklogWithoutCanceledTasksAndAStallOnlyWithoutProgress() {
    AtomicLong nowNanos = new AtomicLong();
    SchedulingPolicy policy =
        new SchedulingPolicy(2, Runnable::run, Runnable::run, () -> false, nowNanos::get, () -> 0);
    try (SchedulingPolicy.TaskSchedule finished =
        policy.openSchedule("user", 0, 10, false, CostClass.ORDINARY)) {
      finished.chargeSlice(1000, 2000);
    }
    SchedulingPolicy.TaskSchedule queued =
        policy.openSchedule("user", 0, 30, false, CostClass.ORDINARY);
    policy.openSchedule("user", 0, 50, false, CostClass.ORDINARY).leaveBacklog();
    policy.openSchedule("user", 0, 70, false, CostClass.UNCACHED).leaveBacklog();
    var _ = policy.openSchedule("user", 0, 90, false, CostClass.UNCACHED);
    assertThat(policy.measureLoad().backlogNanos()).isEqualTo(3000);

    nowNanos.set(TimeUnit.SECONDS.toNanos(11));
    assertThat(policy.measureLoad().isStalled()).isTrue();
    queued.chargeSlice(1, 1);
    assertThat(policy.measureLoad().isStalled()).isFalse();
  }
}
