package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  @Test
  void runsTheEarliestDeadlineFirstWhileADriverWaitsForIo() throws InterruptedException {
    List<String> events = new CopyOnWriteArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CpuScheduler scheduler =
          new CpuScheduler(1, 0, threads, () -> List.of(Priority.Level.values()));
      Semaphore isQueued = new Semaphore(0);
      Semaphore isIoDone = new Semaphore(0);
      CountDownLatch isFinished = new CountDownLatch(1);
      scheduler.submit(
          new Priority(Priority.Level.REGULAR, 0),
          () -> {
            isQueued.acquireUninterruptibly();
            events.add("before I/O");
            scheduler.releaseCore(true);
            isIoDone.acquireUninterruptibly();
            scheduler.acquireCore(new Priority(Priority.Level.REGULAR, 0), true);
            events.add("after I/O");
            isFinished.countDown();
          });
      scheduler.submit(
          new Priority(Priority.Level.REGULAR, 20),
          () -> {
            isIoDone.release();
            events.add("late");
          });
      scheduler.submit(new Priority(Priority.Level.REGULAR, 10), () -> events.add("early"));
      isQueued.release();

      assertThat(isFinished.await(30, TimeUnit.SECONDS)).isTrue();
    }
    assertThat(events).containsExactly("before I/O", "early", "late", "after I/O");
  }
}
