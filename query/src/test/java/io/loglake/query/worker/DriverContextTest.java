package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DriverContextTest {
  private static final int DRIVER_COUNT = 12;

  /** Three such batches may be suspended. */
  private static final long BATCH_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final CountDownLatch unstartedDrivers = new CountDownLatch(DRIVER_COUNT);
  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicInteger maxBatchCount = new AtomicInteger();

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void boundsSuspendedBatchesAndStillStartsEveryDriver() throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      SchedulingPolicy policy =
          new SchedulingPolicy(1, threads, threads, () -> false, System::nanoTime, () -> 0);
      for (int index = 0; index < DRIVER_COUNT; index++) {
        SchedulingPolicy.TaskSchedule schedule =
            policy.openSchedule("user", System.nanoTime(), 0, false, CostClass.ORDINARY);
        DriverContext context =
            new DriverContext(new QueryAccount(new MemoryPool(0, 0)), schedule, 0, false);
        schedule.getScheduler().submit(schedule.getPriority(), () -> runDriver(context));
      }
      unstartedDrivers.await();
    }
    assertThat(maxBatchCount.get()).isLessThanOrEqualTo(4);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reservesLargeBatchesWhileItWaitsForTheConsumer() throws InterruptedException {
    MemoryPool pool = new MemoryPool(1 << 30, Long.MAX_VALUE);
    CompletableFuture<Boolean> hasCapacity = new CompletableFuture<>();
    long idleBytes;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      SchedulingPolicy.TaskSchedule schedule =
          new SchedulingPolicy(1, threads, threads, () -> false, System::nanoTime, () -> 0)
              .openSchedule("user", System.nanoTime(), 0, false, CostClass.ORDINARY);
      DriverContext context =
          new DriverContext(
              new QueryAccount(
                  pool.createQueryOwner("query", MemoryPool.Priority.SCAN, Long.MAX_VALUE)),
              schedule,
              0,
              false);
      CountDownLatch hasCore = new CountDownLatch(1);
      schedule
          .getScheduler()
          .submit(
              schedule.getPriority(),
              () -> {
                context.startStep(null);
                context.addBatchBytes(100 << 20);
                // The only core is free for this task once the driver waits.
                schedule.getScheduler().submit(schedule.getPriority(), hasCore::countDown);
                context.awaitConsumer(hasCapacity);
              });
      hasCore.await();
      idleBytes = pool.getReservedBytes();
      hasCapacity.complete(true);
    }
    assertThat(idleBytes).isBetween(90L << 20, 100L << 20);
    assertThat(pool.getReservedBytes()).isZero();
  }

  /** Computes batches of two time slices until all drivers have started. */
  private void runDriver(DriverContext context) {
    context.startStep(null);
    unstartedDrivers.countDown();
    while (unstartedDrivers.getCount() > 0) {
      context.addBatchBytes(BATCH_BYTES);
      maxBatchCount.accumulateAndGet(batchCount.incrementAndGet(), Math::max);
      long endNanos = System.nanoTime() + 2 * SchedulingPolicy.TIME_SLICE_NANOS;
      do {
        context.checkCanceled();
      } while (System.nanoTime() < endNanos);
      batchCount.decrementAndGet();
      context.addBatchBytes(-BATCH_BYTES);
      context.checkCanceled();
    }
  }
}
