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
import io.loglake.engine.memory.SimpleQueryContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows are wide because they have many columns, of which none is very wide. */
final class WideRowBatchTest {
  private static final int ROW_COUNT = 1000;
  private static final int TEXT_COLUMN_COUNT = 40;

  @Test
  void boundsTheBatchesOfAReadFromPagesByAllColumns(@TempDir Path directory) {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(10, "user_id", DataType.BIGINT, true));
    columns.add(new Column(13, "event_time", DataType.TIMESTAMP, true));
    for (int index = 0; index < TEXT_COLUMN_COUNT; index++) {
      columns.add(new Column(16 + 3 * index, "text" + index, DataType.VARCHAR, true));
    }
    TableSchema schema = TestTable.createSchema(columns, List.of());
    List<List<Object>> rows = createRows();
    List<DataType> types = schema.columns().stream().map(Column::type).toList();
    Plans plans = new Plans(schema);
    try (var table = new TestTable(schema, directory, Map.of())) {
      table.appendRows(Vectors.createBatch(types, rows));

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
      assertThat(
              TestTable.countRows(
                      batches.stream()
                          .flatMap(batch -> Vectors.toRows(types, batch).stream())
                          .toList())
                  .equals(TestTable.countRows(rows)))
          .isTrue();
    }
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
