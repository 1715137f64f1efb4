package io.loglake.sql;

import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.vector.Batch;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.QueryContext;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans sample queries against a private catalog, so that the JVM loads and compiles the SQL layer
 * before clients need it.
 */
final class PlannerWarmUp implements PlanExecutor {
  private static final int BACKGROUND_ROUND_COUNT = 500;
  private static final String CREATE_TABLE =
      """
      CREATE TABLE samples (sample_key BIGINT, sample_time TIMESTAMP(3), label VARCHAR, amount DECIMAL(12, 2), category INTEGER)
      WITH (time_column = 'sample_time', bucket_by = 'sample_key')""";
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM samples WHERE sample_key = 4000000000 ORDER BY sample_time DESC LIMIT 100",
          """
      SELECT date_trunc('minute', sample_time), count(*), count(DISTINCT sample_key), sum(amount) FILTER (WHERE label = 'a')
      FROM samples WHERE category IN (1, 2) AND sample_time BETWEEN TIMESTAMP '2026-01-01 00:00:00' AND '2026-01-02'::timestamp
      GROUP BY 1 ORDER BY 2 DESC LIMIT 20""",
          """
      SELECT level, count(*) FROM (
        SELECT window_funnel(INTERVAL '30' MINUTE, sample_time, label = 'a', label = 'b') AS level FROM samples
        WHERE sample_time >= now() - INTERVAL '1 hour' AND label IN ('a', 'b') GROUP BY sample_key) AS levels
      GROUP BY level ORDER BY level""");

  private final SqlSession session =
      new SqlService(new LocalCatalog(), this, new MemoryObjectStore(), Settings.DEFAULTS)
          .openSession(UserDirectory.ADMIN_NAME, Map.of());

  /**
   * Plans each query once, which loads the classes, and repeats that on a background thread for the
   * compiler.
   */
  void startWarmUp() {
    runStatement(CREATE_TABLE);
    QUERIES.forEach(this::runStatement);
    Thread.ofPlatform()
        .daemon()
        .name("sql-warm-up")
        .start(
            () ->
                IntStream.range(0, BACKGROUND_ROUND_COUNT)
                    .forEach(_ -> QUERIES.forEach(this::runStatement)));
  }

  private void runStatement(String sql) {
    session.prepareStatement(sql, List.of()).execute(List.of()).rows().readAll();
  }

  @Override
  public Execution startQuery(Request request) {
    return new Execution() {
      @Override
      public @Nullable Batch readBatch() {
        return null;
      }

      @Override
      public void cancel(LogLakeException cause) {}

      @Override
      public long getCount(QueryContext.Counter counter) {
        return 0;
      }

      @Override
      public String describeSlowestTask() {
        return "";
      }
    };
  }

  @Override
  public List<String> explainQuery(Request request) {
    return List.of();
  }
}
