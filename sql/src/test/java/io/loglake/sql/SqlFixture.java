package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.ValueText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;

/**
 * A SQL service over an in-process catalog, with tables in memory and plans run by the engine on
 * one thread.
 */
final class SqlFixture implements PlanExecutor {
  final LocalCatalog catalog = new LocalCatalog();

  final MemoryObjectStore store = new MemoryObjectStore();
  final SqlService service = new SqlService(catalog, this, store, Settings.DEFAULTS);
  final SqlSession session = service.openSession("admin", Map.of());
  final List<PlanNode> executedPlans = new ArrayList<>();
  private final Map<Long, List<Batch>> batchesByTableId = new HashMap<>();

  /** Imitates shards that answer in a varying order. */
  boolean reversesAlternateScans;

  private int scanCount;

  SqlFixture() {
    queryRows(
        """
        CREATE TABLE events (user_id BIGINT, event_time TIMESTAMP(3) NOT NULL, event_type VARCHAR, campaign_id INTEGER,
          amount DECIMAL(12, 2), properties MAP<VARCHAR, VARCHAR>)
        WITH (time_column = 'event_time', partition_by = 'event_type', bucket_by = 'user_id')""");
    loadRows(
        "events",
        """
        SELECT n::bigint % 3, TIMESTAMP '2024-01-01' + n * INTERVAL '1 minute', (ARRAY['view', 'buy'])[n % 2 + 1], n,
          (n / 4.0)::decimal(12, 2), '{"plan": "pro"}'::map<varchar, varchar>
        FROM generate_series(1, 10) AS n""");
  }

  /** Returns each row as its text values joined by "|". */
  List<String> queryRows(String sql) {
    return queryRows(session, sql);
  }

  static List<String> queryRows(SqlSession session, String sql) {
    return executeStatement(session.prepareStatement(sql, List.of()), List.of()).stream()
        .map(row -> String.join("|", row))
        .toList();
  }

  static void assertErrorCode(SqlSession session, String sql, ErrorCode expectedCode) {
    assertThatThrownBy(() -> queryRows(session, sql), "%s", sql)
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }

  static List<List<String>> executeStatement(
      SqlSession.Statement statement, List<Object> parameters) {
    List<DataType> types =
        statement.getColumns().stream().map(SqlSession.ResultColumn::type).toList();
    return statement.execute(parameters).rows().readAll().stream()
        .flatMap(batch -> Vectors.toRows(types, batch).stream())
        .map(
            row ->
                IntStream.range(0, types.size())
                    .mapToObj(
                        index ->
                            row.get(index) == null
                                ? "NULL"
                                : ValueText.format(row.get(index), types.get(index)))
                    .toList())
        .toList();
  }

  private void loadRows(String tableName, String query) {
    batchesByTableId.put(
        catalog.openLatestSnapshot().findTable(tableName).orElseThrow().getDefinition().tableId(),
        session.prepareStatement(query, List.of()).execute(List.of()).rows().readAll());
  }

  @Override
  public Execution startQuery(Request request) {
    executedPlans.add(request.plan());
    SimpleQueryContext context = new SimpleQueryContext();
    BatchStream rows =
        Engine.execute(
            request.plan(),
            node ->
                switch (node) {
                  case PlanNode.Input input ->
                      BatchStream.of(request.inputs().get(input.inputId()));
                  case PlanNode.TableScan scan ->
                      BatchStream.of(
                          batchesByTableId.getOrDefault(scan.tableId(), List.of()).stream()
                              .map(
                                  batch ->
                                      scanCount++ % 2 == 1 && reversesAlternateScans
                                          ? reverseRows(batch)
                                          : batch)
                              .map(batch -> selectColumns(batch, scan.columns()))
                              .toList());
                  default -> null;
                },
            context);
    return new Execution() {
      @Override
      public Batch readBatch() {
        return rows.readBatch();
      }

      @Override
      public void cancel(LogLakeException cause) {
        context.cancel(cause);
      }

      @Override
      public long getCount(QueryContext.Counter counter) {
        return context.getCount(counter);
      }

      @Override
      public String describeSlowestTask() {
        return "local";
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  @Override
  public List<String> explainQuery(Request request) {
    return List.of(request.plan().toString());
  }

  private static Batch reverseRows(Batch batch) {
    int count = batch.rowCount();
    return batch.gather(IntStream.range(0, count).map(row -> count - 1 - row).toArray(), count);
  }

  private static Batch selectColumns(Batch batch, List<Column> columns) {
    return new Batch(
        columns.stream()
            .map(
                column ->
                    batch.getColumn(
                        (column.fieldId() - Column.FIRST_USER_FIELD_ID) / Column.FIELD_ID_STEP))
            .toList(),
        batch.rowCount());
  }

  TableDefinition getDefinition(String tableName) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.getTable(tableName).getDefinition();
    }
  }
}
