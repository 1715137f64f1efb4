package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.engine.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class QueryAccountTest {
  @Test
  void letsOtherVirtualThreadsRunBesideComputingOnes() {
    try (QueryAccount account = new QueryAccount(new MemoryPool(1 << 20, 1 << 20))) {
      int threadCount = 2 * Runtime.getRuntime().availableProcessors();
      CountDownLatch started = new CountDownLatch(threadCount);
      Executor threads = Thread::startVirtualThread;
      for (int index = 0; index < threadCount; index++) {
        var _ =
            CompletableFuture.runAsync(
                () -> {
                  started.countDown();
                  while (true) {
                    account.checkCanceled();
                  }
                },
                threads);
      }

      assertThat(Uninterruptibles.awaitUninterruptibly(started, Duration.ofMinutes(2))).isTrue();
    }
  }
}
