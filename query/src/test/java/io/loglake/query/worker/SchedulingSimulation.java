package io.loglake.query.worker;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;

/** Clients on one core in simulated time, with the real policy and scheduler. */
final class SchedulingSimulation {
  /** The cost of the mean scan at 150 scans a second. */
  private static final double MEAN_COST_NANOS = 1e9 / 150;

  /** The mean of row counts that are log-uniform from 1,000 to 200,000. */
  private static final double MEAN_ROW_COUNT = 199_000 / Math.log(200);

  private static final long WARM_UP_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final long END_NANOS = TimeUnit.MINUTES.toNanos(32);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final NavigableMap<Long, Runnable> arrivalsByNanos = new TreeMap<>();
  private long nowNanos;
  private final SchedulingPolicy policy =
      new SchedulingPolicy(1, threads::add, threads::add, () -> false, () -> nowNanos, () -> 0);

  /** What a group of clients has observed. */
  static final class Clients {
    private final List<Double> latencySeconds = new ArrayList<>();
    private long cpuNanos;

    double computePercentile(int percentile) {
      return Quantiles.percentiles().index(percentile).compute(latencySeconds);
    }

    double getCpuShare() {
      return (double) cpuNanos / END_NANOS;
    }
  }

  private record Session(
      String userName, CostClass costClass, DoubleSupplier costFactor, Clients clients) {}

  Clients addPeakClients(IntFunction<String> getUserName) {
    return addPeakClients(
        getUserName, (isFunnel, _) -> (isFunnel ? 1.55 : 0.63) * random.nextDouble(0.4, 1.6));
  }

  /** Adds 300 closed-loop clients, of which two in five run funnels. */
  Clients addPeakClients(
      IntFunction<String> getUserName, BiFunction<Boolean, SplittableRandom, Double> costFactor) {
    Clients clients = new Clients();
    for (int index = 0; index < 300; index++) {
      boolean isFunnel = index % 5 < 2;
      startLoop(
          new Session(
              getUserName.apply(index),
              CostClass.ORDINARY,
              () -> costFactor.apply(isFunnel, random),
              clients));
    }
    return clients;
  }

  /** Adds closed-loop clients whose rows cost {@code costFactor} times those of the peak. */
  Clients addClients(String userName, int count, CostClass costClass, DoubleSupplier costFactor) {
    Clients clients = new Clients();
    for (int index = 0; index < count; index++) {
      startLoop(new Session(userName, costClass, costFactor, clients));
    }
    return clients;
  }

  /** Adds a scan every {@code interval}. Closed-loop clients must keep the core busy. */
  Clients addOpenLoop(
      String userName, Duration interval, CostClass costClass, DoubleSupplier costFactor) {
    Session session = new Session(userName, costClass, costFactor, new Clients());
    for (long nanos = 0; nanos < END_NANOS; nanos += interval.toNanos()) {
      long freeNanos = nanos;
      while (arrivalsByNanos.containsKey(freeNanos)) {
        freeNanos++;
      }
      arrivalsByNanos.put(freeNanos, () -> startScan(session, () -> {}));
    }
    return session.clients;
  }

  void runClients() {
    threads.remove().run();
  }

  double drawLogUniform(double minimum, double maximum) {
    return minimum * Math.pow(maximum / minimum, random.nextDouble());
  }

  private void startLoop(Session session) {
    if (nowNanos < END_NANOS) {
      startScan(session, () -> startLoop(session));
    }
  }

  private void startScan(Session session, Runnable onFinish) {
    long startNanos = nowNanos;
    long rowCount = (long) drawLogUniform(1000, 200_000);
    SchedulingPolicy.TaskSchedule schedule =
        policy.openSchedule(session.userName, startNanos, rowCount, false, session.costClass);
    submitSlice(
        schedule,
        session.clients,
        (long) (MEAN_COST_NANOS * session.costFactor.getAsDouble() * rowCount / MEAN_ROW_COUNT),
        () -> {
          if (startNanos > WARM_UP_NANOS) {
            session.clients.latencySeconds.add((nowNanos - startNanos) / 1e9);
          }
          onFinish.run();
        });
  }

  private void submitSlice(
      SchedulingPolicy.TaskSchedule schedule,
      Clients clients,
      long remainingNanos,
      Runnable onFinish) {
    schedule
        .getScheduler()
        .submit(
            schedule.getPriority(),
            () -> {
              long sliceNanos = Math.min(remainingNanos, SchedulingPolicy.TIME_SLICE_NANOS);
              nowNanos += sliceNanos;
              clients.cpuNanos += nowNanos < END_NANOS ? sliceNanos : 0;
              while (arrivalsByNanos.floorKey(nowNanos) != null) {
                arrivalsByNanos.pollFirstEntry().getValue().run();
              }
              schedule.chargeSlice(sliceNanos, sliceNanos);
              if (sliceNanos < remainingNanos) {
                submitSlice(schedule, clients, remainingNanos - sliceNanos, onFinish);
              } else {
                schedule.close();
                onFinish.run();
              }
            });
  }
}
