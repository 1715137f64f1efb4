package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads of few rows from the files' pages need bounded memory, however many pages they touch. */
class ScatteredRowsTest {
  private static final List<Shard> ONE_SHARD = List.of(Shard.of(BucketRange.ALL));
  private static final Map<String, String> SETTINGS = Map.of("cache.disk_size", "0");

  @TempDir private Path directory;

  @Test
  void fetchesScatteredRowsInBoundedWindows() {
    TableSchema schema = createSchema(1);
    Batch rows = createRows(schema, 12_000, 30, 3000);
    Plans plans = new Plans(schema);
    PlanNode plan = plans.latestRows(List.of(), true, false, 30);
    try (TestTable table = createTable(schema, rows)) {
      // Loads the runs and the times, and samples the file for its cluster column.
      table.execute(
          Plans.aggregate(
              plans.scan(List.of()),
              List.of(),
              List.of(Plans.Measure.of("max", plans.column("event_time")))),
          table.getSnapshot(),
          ONE_SHARD);
      table.store.readBytes.set(0);
      table.store.maxReadBytes.set(0);

      List<List<Object>> result = table.execute(plan, table.getSnapshot(), ONE_SHARD);

      assertThat(result)
          .hasSize(30)
          .containsExactlyInAnyOrderElementsOf(TestTable.executeGeneric(plan, List.of(rows)));
      assertThat(table.store.readBytes.get()).isGreaterThan(16 << 20);
      assertThat(table.store.maxReadBytes.get()).isLessThanOrEqualTo(4 << 20);
    }
  }

  @Test
  void reservesTheDecodedValuesOfAllColumns() {
    TableSchema schema = createSchema(40);
    Plans plans = new Plans(schema);
    PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 0L)));
    try (TestTable table = createTable(schema, createCompressibleRows(schema))) {
      SimpleQueryContext context = new SimpleQueryContext(8 << 20);

      assertThatThrownBy(() -> table.execute(plan, table.getSnapshot(), ONE_SHARD, context))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_MEMORY);

      assertThat(context.getReservedBytes()).isZero();
      assertThat(table.execute(plan, table.getSnapshot(), ONE_SHARD)).hasSize(1000);
    }
  }

  @Test
  void readsManyColumnsInPartsThatFitASmallLimit() {
    TableSchema schema = createSchema(40);
    Plans plans = new Plans(schema);
    PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 0L)));
    try (TestTable table = createTable(schema, createRows(schema, 1000, 1, 600))) {
      assertThat(
              table.execute(plan, table.getSnapshot(), ONE_SHARD, new SimpleQueryContext(8 << 20)))
          .hasSize(1000);
    }
  }

  @Test
  void reservesCopiesOfOnlyOneColumn() {
    TableSchema schema = createSchema(40);
    Plans plans = new Plans(schema);
    PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 0L)));
    try (TestTable table = createTable(schema, createCompressibleRows(schema))) {
      assertThat(
              table.execute(plan, table.getSnapshot(), ONE_SHARD, new SimpleQueryContext(32 << 20)))
          .hasSize(1000);
    }
  }

  @Test
  void reservesRepeatedTextOnce() {
    TableSchema schema = createSchema(40);
    List<DataType> types = schema.columns().stream().map(Column::type).toList();
    List<Object> row = Vectors.toRows(types, createRows(schema, 1, 1, 600)).getFirst();
    Plans plans = new Plans(schema);
    PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 0L)));
    try (TestTable table =
        createTable(schema, Vectors.createBatch(types, Collections.nCopies(1000, row)))) {
      assertThat(
              table.execute(plan, table.getSnapshot(), ONE_SHARD, new SimpleQueryContext(8 << 20)))
          .hasSize(1000);
    }
  }

  @Test
  @Timeout(120)
  void releasesTheMemoryOfPagesThatWereReadAhead() throws InterruptedException {
    TableSchema schema = createSchema(1);
    Plans plans = new Plans(schema);
    PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 3L)));
    try (TestTable table = createTable(schema, createRows(schema, 1000, 10, 600))) {
      assertThat(table.execute(plan, table.getSnapshot(), ONE_SHARD)).hasSize(100);

      var memory = table.service.getCache().getTable(table.getSnapshot()).getLoader().getMemory();
      // A load releases its own memory after it has returned its blocks.
      while (memory.getReservedBytes() != 0) {
        Thread.sleep(10);
      }
    }
  }

  private TestTable createTable(TableSchema schema, Batch rows) {
    TestTable table = new TestTable(schema, directory, SETTINGS);
    table.commitChange(Operation.APPEND, List.of(table.writeFile(2, List.of(rows))), List.of());
    return table;
  }

  private static TableSchema createSchema(int textColumnCount) {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(10, "user_id", DataType.BIGINT, true));
    columns.add(new Column(13, "event_time", DataType.TIMESTAMP, true));
    IntStream.range(0, textColumnCount)
        .forEach(
            index ->
                columns.add(new Column(16 + 3 * index, "text" + index, DataType.VARCHAR, true)));
    return TestTable.createSchema(columns, List.of());
  }

  /** Returns 1,000 rows of one user with distinct texts of 800 bytes, whose file is small. */
  private static Batch createCompressibleRows(TableSchema schema) {
    List<DataType> types = schema.columns().stream().map(Column::type).toList();
    return Vectors.createBatch(
        types,
        Vectors.toRows(types, createRows(schema, 1000, 1, 6)).stream()
            .map(
                row ->
                    row.stream()
                        .map(value -> value instanceof String text ? text.repeat(100) : value)
                        .toList())
            .toList());
  }

  private static Batch createRows(
      TableSchema schema, int rowCount, int userCount, int randomBytes) {
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (long index = 0; index < rowCount; index++) {
      List<Object> row = new ArrayList<>(List.of(index % userCount, index));
      while (row.size() < schema.columns().size() - Column.HIDDEN_COLUMNS.size()) {
        byte[] payload = new byte[randomBytes];
        random.nextBytes(payload);
        row.add(Base64.getEncoder().encodeToString(payload));
      }
      row.addAll(List.of(0L, index, 0L));
      rows.add(row);
    }
    return Vectors.createBatch(schema.columns().stream().map(Column::type).toList(), rows);
  }
}
