package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CpuSchedulerTest {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void runsTheEarliestDeadlineFirstWhileADriverWaitsForIo() throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CpuScheduler scheduler = new CpuScheduler(1, 0, threads, () -> 0);
      Priority priority = addTask(scheduler, "user");
      Semaphore isQueued = new Semaphore(0);
      Semaphore isIoDone = new Semaphore(0);
      CountDownLatch isFinished = new CountDownLatch(1);
      scheduler.submit(
          priority,
          () -> {
            isQueued.acquireUninterruptibly();
            events.add("before I/O");
            scheduler.releaseCore();
            isIoDone.acquireUninterruptibly();
            scheduler.acquireCore(priority);
            events.add("after I/O");
            isFinished.countDown();
          });
      scheduler.submit(
          priority.withDeadline(20),
          () -> {
            isIoDone.release();
            events.add("late");
          });
      scheduler.submit(priority.withDeadline(10), () -> events.add("early"));
      isQueued.release();
      assertThat(isFinished.await(30, TimeUnit.SECONDS)).isTrue();
    }

    assertThat(events).containsExactly("before I/O", "early", "late", "after I/O");
  }

  @Test
  void startsTheDriversOfOtherUsersWhileOneHasAllIoWaiters() {
    CpuScheduler scheduler = new CpuScheduler(1, 0, Runnable::run, () -> 0);
    Priority batch = addTask(scheduler, "batch");
    scheduler.addIoWaiters(batch, 16);

    scheduler.submit(batch, () -> events.add("batch"));
    scheduler.submit(addTask(scheduler, "analyst"), () -> events.add("analyst"));

    assertThat(events).containsExactly("analyst");
  }

  @Test
  void delaysAUserByTheCpuTimeOfItsLoads() {
    Queue<Runnable> threads = new ArrayDeque<>();
    CpuScheduler scheduler = new CpuScheduler(1, 0, threads::add, () -> 0);
    Priority batch = addTask(scheduler, "batch");
    scheduler.submit(batch, () -> scheduler.chargeTime(batch, 1_000_000_000, 1_000_000_000));
    scheduler.submit(batch, () -> events.add("batch"));
    scheduler.submit(addTask(scheduler, "analyst"), () -> events.add("analyst"));

    threads.remove().run();

    assertThat(events).containsExactly("analyst", "batch");
  }

  @Test
  void boundsThePermitsOfAUserAndStillGrantsOneToAnother() throws InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CpuScheduler scheduler = new CpuScheduler(1, 0, threads, () -> 0);
      Priority batch = addTask(scheduler, "batch");
      CountDownLatch isFinished = new CountDownLatch(1);
      Runnable analystDriver =
          () -> {
            Priority analyst = addTask(scheduler, "analyst");
            scheduler.acquirePermit(analyst);
            events.add("analyst");
            scheduler.releasePermit(analyst);
            scheduler.releasePermit(batch);
          };

      scheduler.submit(
          batch,
          () -> {
            scheduler.submit(addTask(scheduler, "analyst"), analystDriver);
            for (int index = 0; index < 3; index++) {
              scheduler.acquirePermit(batch);
              events.add("batch");
            }
            isFinished.countDown();
          });
      isFinished.await();
    }

    assertThat(events).containsExactly("batch", "batch", "analyst", "batch");
  }

  @Test
  void leavesACoreToARegularLoadUntilItEndsOrStalls() {
    AtomicLong nowNanos = new AtomicLong();
    CpuScheduler scheduler = new CpuScheduler(1, 0, Runnable::run, nowNanos::get);
    Priority regular = addTask(scheduler, "analyst");
    Priority limited = new Priority(scheduler.getUser("batch"), Priority.Level.LIMITED, 0, 0);
    scheduler.addTasks(limited, 1);
    scheduler.chargeTime(limited, 1_000_000_000, 1_000_000_000);
    Runnable finishLoad = scheduler.startLoad(regular);

    scheduler.submit(limited, () -> events.add("first"));
    assertThat(events).isEmpty();

    finishLoad.run();
    assertThat(events).containsExactly("first");

    var _ = scheduler.startLoad(regular);
    nowNanos.set(TimeUnit.SECONDS.toNanos(3));
    scheduler.submit(limited, () -> events.add("second"));
    assertThat(events).containsExactly("first", "second");
  }

  private static Priority addTask(CpuScheduler scheduler, String userName) {
    Priority priority = new Priority(scheduler.getUser(userName), Priority.Level.REGULAR, 0, 0);
    scheduler.addTasks(priority, 1);
    return priority;
  }
}
