package io.loglake.scan.task;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A fair semaphore whose waiters give up their core and can be canceled. Thread-safe. */
public final class AsyncSemaphore {
  private final int permitCount;

  /** The first {@code permitCount} requests hold the permits. */
  private final List<CompletableFuture<Boolean>> requests = new ArrayList<>();

  AsyncSemaphore(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Waits for a permit in {@code waiter}, and returns the action that releases it. */
  public Runnable acquirePermit(Consumer<CompletableFuture<Boolean>> waiter) {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    Runnable release = () -> updateRequests(() -> requests.remove(request));
    updateRequests(() -> requests.add(request));
    try {
      waiter.accept(request);
    } catch (RuntimeException | Error failure) {
      release.run();
      throw failure;
    }
    return release;
  }

  private void updateRequests(Runnable update) {
    List<CompletableFuture<Boolean>> holders;
    synchronized (requests) {
      update.run();
      holders = requests.stream().limit(permitCount).toList();
    }
    holders.forEach(holder -> holder.complete(true));
  }
}
