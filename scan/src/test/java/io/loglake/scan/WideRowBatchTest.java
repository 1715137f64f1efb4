package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows are wide because they have many columns, of which none is very wide. */
final class WideRowBatchTest {
  private static final int ROW_COUNT = 1100;
  private static final int TEXT_COLUMN_COUNT = 40;

  private final TableSchema schema = createSchema();
  private final List<DataType> types = schema.columns().stream().map(Column::type).toList();
  private final List<List<Object>> rows = createRows();
  private final Plans plans = new Plans(schema);
  private TestTable table;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(schema, directory, Map.of("cache.memory_size", "1GiB"));
    table.appendRows(Vectors.createBatch(types, rows));
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void boundsTheBatchesOfAReadFromPagesByAllColumns() {
    assertBoundedBatches();
  }

  @Test
  void leavesAnExpressionOfManyColumnsToTheEngineAndBoundsTheBatchesOfTheirCodes() {
    Expression totalLength =
        IntStream.range(0, TEXT_COLUMN_COUNT)
            .<Expression>mapToObj(
                index ->
                    new Expression.Call(
                        "length", List.of(plans.column("text" + index)), DataType.INTEGER))
            .reduce(
                (left, right) -> new Expression.Call("+", List.of(left, right), DataType.INTEGER))
            .orElseThrow();
    SimpleQueryContext context = new SimpleQueryContext();

    assertThat(
            table.execute(
                Plans.aggregate(
                    plans.scan(List.of()),
                    List.of(),
                    List.of(Plans.Measure.of("sum", totalLength))),
                table.getSnapshot(),
                List.of(Shard.of(BucketRange.ALL)),
                context))
        .containsExactly(List.of(1000L * ROW_COUNT * TEXT_COLUMN_COUNT));

    assertThat(context.getCount(Counter.DECLINED_MEMORY)).isPositive();
    assertBoundedBatches();
  }

  private void assertBoundedBatches() {
    List<Batch> batches;
    try (BatchStream stream =
        Objects.requireNonNull(
            table
                .service
                .createSource(
                    table.getSnapshot(), Shard.of(BucketRange.ALL), new SimpleQueryContext())
                .tryOpen(plans.scan(List.of(plans.compare("user_id", "=", 7L)))))) {
      batches = stream.readAll();
    }

    assertThat(batches.stream().mapToLong(Batch::getSizeBytes).max().orElseThrow())
        .isLessThan(20 << 20);
    List<List<Object>> readRows =
        batches.stream().flatMap(batch -> Vectors.toRows(types, batch).stream()).toList();
    assertThat(TestTable.countRows(readRows).equals(TestTable.countRows(rows))).isTrue();
  }

  private static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(10, "user_id", DataType.BIGINT, true));
    columns.add(new Column(13, "event_time", DataType.TIMESTAMP, true));
    for (int index = 0; index < TEXT_COLUMN_COUNT; index++) {
      columns.add(new Column(16 + 3 * index, "text" + index, DataType.VARCHAR, true));
    }
    return TestTable.createSchema(columns, List.of());
  }

  private static List<List<Object>> createRows() {
    Random random = new Random(1);
    byte[] bytes = new byte[500];
    List<List<Object>> rows = new ArrayList<>();
    for (long rowId = 0; rowId < ROW_COUNT; rowId++) {
      List<Object> row = new ArrayList<>(List.of(7L, rowId));
      for (int index = 0; index < TEXT_COLUMN_COUNT; index++) {
        random.nextBytes(bytes);
        row.add(HexFormat.of().formatHex(bytes));
      }
      row.addAll(List.of(0L, rowId, 0L));
      rows.add(row);
    }
    return rows;
  }
}
