package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closed-loop clients on one core in simulated time, with the real policy and scheduler. */
class SchedulingPolicyTest {
  /** The cost of the mean scan at 150 scans a second. */
  private static final double MEAN_COST_NANOS = 1e9 / 150;

  /** The mean of row counts that are log-uniform from 1,000 to 200,000. */
  private static final double MEAN_ROW_COUNT = 199_000 / Math.log(200);

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 100})
  void limitsTheDelayThatExpensiveScansCause(int maxCostFactor) {
    Simulation alone = new Simulation(0, maxCostFactor);
    Simulation mixed = new Simulation(30, maxCostFactor);

    assertThat(computePercentile(alone.regularSeconds, 99)).isLessThan(2.8);
    assertThat(computePercentile(mixed.regularSeconds, 99))
        .isLessThan(1.5 * computePercentile(alone.regularSeconds, 99));
    assertThat(computePercentile(mixed.expensiveSeconds, 50)).isLessThan(8);
    assertThat(computePercentile(mixed.expensiveSeconds, 99)).isLessThan(60);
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
    Simulation simulation =
        new Simulation(
            0,
            3,
            (isFunnel, random) ->
                (!isFunnel
                        ? 1
                        : random.nextDouble() < buildingShare ? random.nextDouble(10, 20) : 6)
                    * random.nextDouble(0.4, 1.6)
                    / meanFactor);

    assertThat(computePercentile(simulation.regularSeconds, 100)).isLessThan(4);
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
                          .openSchedule(0, 10, false, CostHistory.CostClass.UNKNOWN)
                          .getPriority()
                          .level();
                    }))
        .containsExactly(Priority.Level.REGULAR, Priority.Level.REGULAR, Priority.Level.SHORT);
  }

  @Test
  void ordersAnOutlierOfAnOrdinarySessionBeforeOlderCostlyScans() {
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, () -> false, () -> 0, () -> 0);
    Priority costly =
        policy
            .openSchedule(-TimeUnit.MINUTES.toNanos(1), 10, false, CostHistory.CostClass.COSTLY)
            .getPriority();
    SchedulingPolicy.TaskSchedule outlier =
        policy.openSchedule(0, 10, false, CostHistory.CostClass.ORDINARY);

    outlier.chargeSlice(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(1));

    assertThat(outlier.getPriority().level()).isEqualTo(costly.level());
    assertThat(outlier.getPriority().deadlineNanos()).isLessThan(costly.deadlineNanos());
  }

  @Test
  void limitsNewSessionsWhileAWarmNodeLoadsFurtherShards() {
    AtomicBoolean isLoading = new AtomicBoolean();
    SchedulingPolicy policy =
        new SchedulingPolicy(1, Runnable::run, Runnable::run, isLoading::get, () -> 0, () -> 0);
    policy.openSchedule(0, 10, false, CostHistory.CostClass.ORDINARY).close();
    isLoading.set(true);

    assertThat(
            policy.openSchedule(0, 10, false, CostHistory.CostClass.UNKNOWN).getPriority().level())
        .isEqualTo(Priority.Level.SHORT);
  }

  @Test
  void reportsTheBacklogWithoutCanceledTasksAndAStallOnlyWithoutProgress() {
    AtomicLong nowNanos = new AtomicLong();
    SchedulingPolicy policy =
        new SchedulingPolicy(2, Runnable::run, Runnable::run, () -> false, nowNanos::get, () -> 0);
    try (SchedulingPolicy.TaskSchedule finished =
        policy.openSchedule(0, 10, false, CostHistory.CostClass.ORDINARY)) {
      finished.chargeSlice(1000, 2000);
    }
    SchedulingPolicy.TaskSchedule queued =
        policy.openSchedule(0, 30, false, CostHistory.CostClass.ORDINARY);
    policy.openSchedule(0, 50, false, CostHistory.CostClass.ORDINARY).leaveBacklog();
    assertThat(policy.measureLoad(true).backlogNanos()).isEqualTo(3000);

    nowNanos.set(TimeUnit.SECONDS.toNanos(11));
    assertThat(policy.measureLoad(true).isStalled()).isTrue();
    queued.chargeSlice(1, 1);
    assertThat(policy.measureLoad(true).isStalled()).isFalse();
  }

  private static double computePercentile(List<Double> values, int percentile) {
    return Quantiles.percentiles().index(percentile).compute(values);
  }

  private static final class Simulation {
    private final List<Double> regularSeconds = new ArrayList<>();
    private final List<Double> expensiveSeconds = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Runnable> threads = new ArrayDeque<>();
    private long nowNanos;
    private final SchedulingPolicy policy =
        new SchedulingPolicy(1, threads::add, threads::add, () -> false, () -> nowNanos, () -> 0);

    Simulation(int expensiveClientCount, int maxCostFactor) {
      this(
          expensiveClientCount,
          maxCostFactor,
          (isFunnel, random) -> (isFunnel ? 1.55 : 0.63) * random.nextDouble(0.4, 1.6));
    }

    Simulation(
        int expensiveClientCount,
        int maxCostFactor,
        BiFunction<Boolean, SplittableRandom, Double> regularCostFactor) {
      for (int index = 0; index < 300; index++) {
        boolean isFunnel = index % 5 < 2;
        startScan(
            new CostHistory(), () -> regularCostFactor.apply(isFunnel, random), regularSeconds);
      }
      for (int index = 0; index < expensiveClientCount; index++) {
        startScan(new CostHistory(), () -> drawLogUniform(3, maxCostFactor), expensiveSeconds);
      }
      threads.remove().run();
    }

    private double drawLogUniform(double minimum, double maximum) {
      return minimum * Math.pow(maximum / minimum, random.nextDouble());
    }

    private void startScan(
        CostHistory session, DoubleSupplier costFactor, List<Double> latencySeconds) {
      long startNanos = nowNanos;
      long rowCount = (long) drawLogUniform(1000, 200_000);
      SchedulingPolicy.TaskSchedule schedule =
          policy.openSchedule(startNanos, rowCount, false, session.getCostClass());
      submitSlice(
          schedule,
          (long) (MEAN_COST_NANOS * costFactor.getAsDouble() * rowCount / MEAN_ROW_COUNT),
          () -> {
            session.recordScan(schedule.computeExcessNanos());
            if (startNanos > TimeUnit.MINUTES.toNanos(2)) {
              latencySeconds.add((nowNanos - startNanos) / 1e9);
            }
            if (nowNanos < TimeUnit.MINUTES.toNanos(32)) {
              startScan(session, costFactor, latencySeconds);
            }
          });
    }

    private void submitSlice(
        SchedulingPolicy.TaskSchedule schedule, long remainingNanos, Runnable onFinish) {
      schedule
          .getScheduler()
          .submit(
              schedule.getPriority(),
              () -> {
                long sliceNanos = Math.min(remainingNanos, SchedulingPolicy.TIME_SLICE_NANOS);
                nowNanos += sliceNanos;
                schedule.chargeSlice(sliceNanos, sliceNanos);
                if (sliceNanos < remainingNanos) {
                  submitSlice(schedule, remainingNanos - sliceNanos, onFinish);
                } else {
                  schedule.close();
                  onFinish.run();
                }
              });
    }
  }
}
