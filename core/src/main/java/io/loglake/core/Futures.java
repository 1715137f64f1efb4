package io.loglake.core;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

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
