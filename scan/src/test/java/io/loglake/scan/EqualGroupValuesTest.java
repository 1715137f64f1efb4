package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values that are equal but not identical must not replace each other in different groups. */
class EqualGroupValuesTest {
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
              new Column(13, "event_time", DataType.TIMESTAMP, true),
              new Column(16, "ratio", DataType.DOUBLE, true),
              new Column(19, "duration", DataType.VARCHAR, true),
              new Column(22, "amount", DataType.VARCHAR, true)),
          List.of());

  private final Plans plans = new Plans(SCHEMA);

  @Test
  void keepsTheValueOfEachGroup(@TempDir Path directory) {
    Batch rows =
        Vectors.createBatch(
            SCHEMA.columns().stream().map(Column::type).toList(),
            LongStream.range(0, 200).mapToObj(EqualGroupValuesTest::createRow).toList());
    Expression key = plans.column("user_id");
    try (TestTable table = new TestTable(SCHEMA, directory, Map.of())) {
      table.appendRows(rows);
      for (Expression value :
          List.of(
              plans.column("ratio"),
              Plans.call("negate", plans.column("ratio")),
              Plans.call("array", plans.column("ratio")),
              FunctionCatalog.createCast(plans.column("duration"), DataType.INTERVAL),
              FunctionCatalog.createCast(plans.column("amount"), DataType.NUMERIC))) {
        for (PlanNode plan :
            List.of(
                Plans.aggregate(
                    plans.scan(List.of()), List.of(key, value), List.of(Measure.of("count"))),
                Plans.aggregate(
                    plans.scan(List.of()), List.of(value, plans.column("event_time")), List.of()),
                plans.funnel(
                    List.of(), List.of(value), 10, List.of(plans.compare("amount", "=", "1.0"))))) {
          assertThat(table.execute(plan, table.getSnapshot(), List.of(Shard.of(BucketRange.ALL))))
              .as("%s", plan)
              .containsExactlyInAnyOrderElementsOf(TestTable.executeGeneric(plan, List.of(rows)));
        }
      }
    }
  }

  private static List<Object> createRow(long row) {
    return row % 2 == 0
        ? List.of(row % 10, row, 0.0, "1 month", "1.0", 0L, row, 0L)
        : List.of(row % 10, row, -0.0, "30 days", "1.000", 0L, row, 0L);
  }
}
