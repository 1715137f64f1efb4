package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSortTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.VARCHAR);

  @ParameterizedTest
  @ValueSource(longs = {3, Long.MAX_VALUE})
  void mergesMoreRunsThanTheLimitHasExtentsFor(long keyCount, @TempDir Path directory) {
    assertSortsWithinLimit(
        new Random(1).longs(100_000, 0, keyCount).toArray(),
        key -> key + "x".repeat(500),
        directory);
  }

  @Test
  void sortsWideRowsThatAreAdjacentInSortOrder(@TempDir Path directory) {
    assertSortsWithinLimit(
        LongStream.range(0, 100_000).map(id -> id % 100 * 100_000 + id * 7919 % 99_991).toArray(),
        key -> key + "x".repeat(key < 100_000 ? 40_000 : 8),
        directory);
  }

  private static void assertSortsWithinLimit(
      long[] keys, LongFunction<String> payloadFactory, Path directory) {
    Iterator<Batch> batches =
        LongStream.of(keys)
            .mapToObj(key -> List.<Object>of(key, payloadFactory.apply(key)))
            .gather(Gatherers.windowFixed(500))
            .map(rows -> Vectors.createBatch(TYPES, rows))
            .iterator();
    BatchStream input = () -> batches.hasNext() ? batches.next() : null;
    PlanNode sort =
        new PlanNode.Sort(
            new PlanNode.Input(0, TYPES), List.of(new SortKey(0, false, false)), 0, -1);
    long[] expectedKeys = Arrays.stream(keys).sorted().toArray();
    int rowCount = 0;

    try (QueryAccount account = new QueryAccount(new MemoryPool(1 << 30, 8 << 20, directory));
        BatchStream rows =
            Engine.execute(sort, node -> node instanceof PlanNode.Input ? input : null, account)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          assertThat(Vectors.getValue(batch.getColumn(1), DataType.VARCHAR, row))
              .isEqualTo(payloadFactory.apply(expectedKeys[rowCount++]));
        }
      }
    }

    assertThat(rowCount).isEqualTo(keys.length);
  }
}
