package io.loglake.catalog;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each task on its own thread until closed. A task that fails runs again after its interval.
 */
final class PeriodicTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  void startTask(String name, Duration interval, Runnable task) {
    threads.add(Thread.ofPlatform().daemon().name(name).start(() -> runTask(name, interval, task)));
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void runTask(String name, Duration interval, Runnable task) {
    boolean hasFailed = false;
    while (!isClosed) {
      try {
        task.run();
        hasFailed = false;
      } catch (RuntimeException exception) {
        if (!isClosed && !hasFailed) {
          if (exception instanceof LogLakeException known
              && known.getErrorCode() == ErrorCode.UNAVAILABLE) {
            LOGGER.info("Task {} will retry: {}", name, exception.getMessage());
          } else {
            LOGGER.warn("Task {} failed and will retry", name, exception);
          }
        }
        hasFailed = true;
      }
      try {
        Thread.sleep(hasFailed ? Comparators.max(interval, MIN_RETRY_DELAY) : interval);
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
