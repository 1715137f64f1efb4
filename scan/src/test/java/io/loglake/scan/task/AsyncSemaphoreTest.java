package io.loglake.scan.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsyncSemaphoreTest {
  private static void cancelUnlessGranted(CompletableFuture<Boolean> permit) {
    if (!permit.isDone()) {
      throw new CancellationException();
    }
  }

  @Test
  void skipsCanceledWaiter() {
    AsyncSemaphore semaphore = new AsyncSemaphore(1);
    Runnable release = semaphore.acquirePermit(AsyncSemaphoreTest::cancelUnlessGranted);
    assertThatThrownBy(() -> semaphore.acquirePermit(AsyncSemaphoreTest::cancelUnlessGranted))
        .isInstanceOf(CancellationException.class);

    release.run();

    assertThat(semaphore.acquirePermit(AsyncSemaphoreTest::cancelUnlessGranted)).isNotNull();
    assertThatThrownBy(() -> semaphore.acquirePermit(AsyncSemaphoreTest::cancelUnlessGranted))
        .isInstanceOf(CancellationException.class);
  }
}
