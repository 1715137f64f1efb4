package io.loglake.core;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Waits for and combines futures. */
public final class Futures {
  private Futures() {}

  /** Returns whether {@code future} completes, with any outcome, within {@code timeout}. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (ExecutionException | CancellationException | TimeoutException _) {
      return future.isDone();
    }
  }

  /** Returns the results of {@code futures} in order, once all have completed. Does not block. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Starts {@code operation} on {@code executor}. Canceling the result cancels the operation's
   * future, or prevents its start.
   */
  public static <T> CompletableFuture<T> startCancelable(
      Supplier<CompletableFuture<T>> operation, Executor executor) {
    CompletableFuture<CompletableFuture<T>> started = new CompletableFuture<>();
    CompletableFuture<T> result = started.thenCompose(future -> future);
    var _ =
        result.whenComplete(
            (_, _) -> {
              var _ = started.thenAccept(future -> future.cancel(false));
            });
    var _ = started.completeAsync(() -> result.isDone() ? result : operation.get(), executor);
    return result;
  }

  /** Waits for {@code future} and throws its failure as a {@link LogLakeException}. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (ExecutionException | CancellationException exception) {
      throw LogLakeException.from(exception);
    }
  }
}
