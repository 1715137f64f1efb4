package io.loglake.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  private final Queue<Runnable> queuedActions = new ArrayDeque<>();
  private final CompletableFuture<Integer> operation = new CompletableFuture<>();
  private int startCount;
  private final CompletableFuture<Integer> result =
      Futures.startCancelable(
          () -> {
            startCount++;
            return operation;
          },
          queuedActions::add);

  @Test
  void returnsTheResultOfTheOperation() {
    queuedActions.remove().run();
    operation.complete(7);
    assertThat(result).isCompletedWithValue(7);
  }

  @Test
  void cancelsAStartedOperation() {
    queuedActions.remove().run();
    result.cancel(false);
    assertThat(operation).isCancelled();
  }

  @Test
  void doesNotStartACanceledOperation() {
    result.cancel(false);
    queuedActions.remove().run();
    assertThat(startCount).isZero();
  }
}
