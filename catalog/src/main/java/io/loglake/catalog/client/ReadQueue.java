package io.loglake.catalog.client;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Combines concurrent linearizable reads into one, which a single thread takes and completes. */
final class ReadQueue {
  private final List<String> addresses;
  private final Semaphore readSignal = new Semaphore(0);
  private final AtomicReference<@Nullable CompletableFuture<Void>> nextRead =
      new AtomicReference<>();

  ReadQueue(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Returns the read that starts next. One that is already in flight could miss a commit. */
  CompletableFuture<Void> requestRead() {
    var created = new CompletableFuture<Void>();
    CompletableFuture<Void> waiting = nextRead.compareAndExchange(null, created);
    if (waiting != null) {
      return waiting;
    }
    readSignal.release();
    return created;
  }

  boolean awaitRead(Duration timeout) {
    try {
      requestRead().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (TimeoutException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog did not answer in time: addresses=" + addresses,
          exception);
    } catch (ExecutionException exception) {
      throw LogLakeException.from(exception);
    }
  }

  /** Blocks until a read is requested. */
  CompletableFuture<Void> takeNextRead() {
    try {
      readSignal.acquire();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
    return Objects.requireNonNull(nextRead.getAndSet(null));
  }
}
