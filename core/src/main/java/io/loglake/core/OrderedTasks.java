package io.loglake.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * Runs a bounded number of tasks at a time, and passes their results on in the order of submission,
 * on the submitting thread. Not thread-safe, and not usable after an exception.
 */
public final class OrderedTasks<T> implements AutoCloseable {
  private final int parallelism;
  private final ExecutorService executor;
  private final Consumer<T> resultConsumer;
  private final Deque<Future<T>> pendingResults = new ArrayDeque<>();

  /** No thread starts before the first task. */
  public OrderedTasks(int parallelism, ThreadFactory threadFactory, Consumer<T> resultConsumer) {
    this.parallelism = parallelism;
    this.resultConsumer = resultConsumer;
    executor = Executors.newFixedThreadPool(parallelism, threadFactory);
  }

  /**
   * Blocks while {@code parallelism} results are pending. Throws the failure of an earlier task.
   */
  public void submitTask(Callable<T> task) {
    while (pendingResults.size() >= parallelism
        || (!pendingResults.isEmpty() && pendingResults.getFirst().isDone())) {
      consumeFirstResult();
    }
    pendingResults.add(executor.submit(task));
  }

  /** Returns once all results are consumed. */
  public void awaitResults() {
    while (!pendingResults.isEmpty()) {
      consumeFirstResult();
    }
  }

  private void consumeFirstResult() {
    resultConsumer.accept(Futures.await(pendingResults.removeFirst()));
  }

  /** Interrupts the running tasks and waits for them, so that their memory is free. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
