package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.value.BatchCodec;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutputReaderTest {
  private static final long PAGE_BYTES = OutputBuffer.PAGE_BYTES;
  private static final int PAGE_ROW_COUNT = (int) (PAGE_BYTES / Long.BYTES);

  private final MemoryPool pool = new MemoryPool(3 * PAGE_BYTES, 5 * PAGE_BYTES / 2);

  @Test
  void reservesTheCurrentAndTheRequestedPageUntilItIsClosed() {
    Batch rows =
        new Batch(
            List.of(new LongVector(new long[PAGE_ROW_COUNT], null, PAGE_ROW_COUNT)),
            PAGE_ROW_COUNT);
    byte[] page = Protocol.encodeMessage(false, List.of(BatchCodec.encode(List.of(rows))));

    try (OutputReader reader =
        openReader((_, _, _, _) -> CompletableFuture.completedFuture(page))) {
      for (int index = 0; index < 5; index++) {
        assertThat(reader.readBatch()).isNotNull();
        assertThat(pool.getReservedBytes()).isGreaterThanOrEqualTo(2 * PAGE_BYTES);
      }
    }

    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void refusesToRequestAPageThatTheNodeHasNoMemoryFor() {
    RpcClient silentWorker = (_, _, _, _) -> new CompletableFuture<>();
    try (OutputReader _ = openReader(silentWorker);
        OutputReader _ = openReader(silentWorker)) {
      assertThatThrownBy(() -> openReader(silentWorker))
          .isInstanceOfSatisfying(
              LogLakeException.class,
              failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED));
    }
  }

  @Test
  void countsTheElementsOfAnArrayInATaskOutput() {
    Object[] arrays = {Collections.nCopies(1_000_000, "an element")};
    OutputBuffer output = new OutputBuffer(new QueryAccount(pool), false, false);

    assertThatThrownBy(() -> output.addBatch(new Batch(List.of(new ObjectVector(arrays, 1)), 1)))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.OUT_OF_MEMORY));
  }

  private OutputReader openReader(RpcClient rpc) {
    return new OutputReader(
        rpc,
        new Protocol.OutputLocation("worker", "output", 10 * PAGE_BYTES),
        null,
        Duration.ofMinutes(1),
        Long.MAX_VALUE,
        new QueryAccount(pool));
  }
}
