package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks lookups in an id column that a restart has restored from the disk cache. */
class RestoredValueIndexTest {
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));

  @Test
  void buildsValueIndexAfterRestart(@TempDir Path directory) {
    int firstId = Column.FIRST_USER_FIELD_ID;
    TableSchema schema =
        TestTable.createSchema(
            List.of(
                new Column(firstId, "user_id", DataType.BIGINT, true),
                new Column(firstId + Column.FIELD_ID_STEP, "event_time", DataType.TIMESTAMP, true),
                new Column(firstId + 2 * Column.FIELD_ID_STEP, "order_id", DataType.BIGINT, true)),
            List.of());
    Plans plans = new Plans(schema);
    PlanNode sumOfIds =
        Plans.aggregate(
            plans.scan(List.of()), List.of(), List.of(Measure.of("sum", plans.column("order_id"))));
    try (TestTable table = new TestTable(schema, directory, Map.of("cache.disk_size", "1GiB"))) {
      table.appendRows(
          Vectors.createBatch(
              schema.columns().stream().map(Column::type).toList(),
              LongStream.range(0, 200_000)
                  .mapToObj(row -> List.of(row % 1000, row, row, 0L, row, row))
                  .toList()));
      table.compactFiles(table.getSnapshot().files());
      table.service.setOwnedShards(table.getSnapshot(), SHARDS, List.of());
      for (int round = 0; round < 40; round++) {
        table.execute(sumOfIds, table.getSnapshot(), SHARDS);
        table.advanceClock(Duration.ofSeconds(1));
        table.runMaintenance();
      }

      table.restartService();
      table.service.setOwnedShards(table.getSnapshot(), SHARDS, List.of());

      assertThat(countIndexedLookups(table)).isPositive();
      assertThat(table.getLoadedBytes()).isZero();
    }
  }

  private static long countIndexedLookups(TestTable table) {
    Plans plans = new Plans(table.schema);
    long indexedCount = 0;
    for (long orderId = 0; orderId < 8; orderId++) {
      PlanNode plan =
          Plans.aggregate(
              plans.scan(List.of(plans.compare("order_id", "=", orderId))),
              List.of(),
              List.of(Measure.of("count")));
      SimpleQueryContext context = new SimpleQueryContext();
      assertThat(table.execute(plan, table.getSnapshot(), SHARDS, context))
          .containsExactly(List.of(1L));
      indexedCount += context.getCount(Counter.PATH_VALUE_INDEX);
    }
    return indexedCount;
  }
}
