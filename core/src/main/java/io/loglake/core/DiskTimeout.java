package io.loglake.core;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the wait for disk operations that the caller can do without, because a call to a hung disk
 * cannot be interrupted. While an operation is overdue, no other one starts. Thread-safe.
 */
public final class DiskTimeout {
  private final Duration timeout;
  private final ExecutorService threads;
  private final AtomicInteger overdueCount = new AtomicInteger();

  public DiskTimeout(String threadNamePrefix, Duration timeout) {
    this.timeout = timeout;
    threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name(threadNamePrefix, 0).factory());
  }

  public boolean hasOverdueOperation() {
    return overdueCount.get() > 0;
  }

  /** Returns false if {@code operation} timed out or was skipped. */
  @CanIgnoreReturnValue
  public boolean tryRun(Runnable operation) {
    return tryRun(operation, () -> {});
  }

  /** If it returns false, {@code onAbandoned} runs as soon as {@code operation} is not running. */
  public boolean tryRun(Runnable operation, Runnable onAbandoned) {
    if (hasOverdueOperation()) {
      onAbandoned.run();
      return false;
    }
    CompletableFuture<Void> completion = CompletableFuture.runAsync(operation, threads);
    try {
      Uninterruptibles.getUninterruptibly(completion, timeout);
      return true;
    } catch (ExecutionException failure) {
      throw LogLakeException.from(failure);
    } catch (TimeoutException _) {
      overdueCount.incrementAndGet();
      var _ =
          completion.whenComplete(
              (_, _) -> {
                overdueCount.decrementAndGet();
                onAbandoned.run();
              });
      return false;
    }
  }
}
