package io.loglake.sql;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs an action on its own thread after a delay, unless it is canceled first. Thread-safe. */
final class Timeout {
  private final CompletableFuture<Boolean> hasExpired = new CompletableFuture<>();

  Timeout(Duration delay, Runnable action) {
    var _ =
        hasExpired
            .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(
                isExpired -> {
                  if (isExpired) {
                    Thread.startVirtualThread(action);
                  }
                });
  }

  void cancel() {
    hasExpired.complete(false);
  }
}
