package io.loglake.core;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Blocking access to futures. */
public final class Futures {
  private Futures() {}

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
