package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialResultsTest {
  @Test
  void keepsRowsReservedWhileTheyWaitForTheConsumer() {
    MemoryPool pool = new MemoryPool(1 << 20, 1 << 20);
    QueryAccount account = new QueryAccount(pool);
    Batch batch = new Batch(List.of(new LongVector(new long[1000], null, 1000)), 1000);
    PartialResults results = new PartialResults(new PlanNode.Input(0, List.of(DataType.BIGINT)));
    for (int index = 0; index < 3; index++) {
      results.addBatch(batch, account);
    }
    results.combine(account);
    List<Long> reservedBytes = new ArrayList<>();

    results.drainBatches(account, _ -> reservedBytes.add(pool.getReservedBytes()));

    assertThat(reservedBytes).containsExactly(2 * batch.getSizeBytes(), batch.getSizeBytes(), 0L);
  }
}
