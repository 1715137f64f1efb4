package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.PlanBuilder;
import io.loglake.sql.plan.QueryPlan;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;

/**
 * Plans sample queries over a VALUES list until the JVM has compiled the parser and the planner.
 */
final class PlannerWarmUp implements BindEnvironment {
  private static final int REPETITION_COUNT = 200;
  private static final String TABLE =
      """
      WITH samples (sample_key, sample_time, label, amount) AS (VALUES (4000000000, now(), 'a', 1.50))
      """;
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM samples WHERE sample_key = $1 ORDER BY sample_time DESC LIMIT 100",
          """
      SELECT date_trunc('minute', sample_time), count(*), count(DISTINCT sample_key), sum(amount) FILTER (WHERE label = 'a')
      FROM samples WHERE sample_key IN (1, 2) AND sample_time BETWEEN TIMESTAMP '2026-01-01 00:00:00' AND '2026-01-02'::timestamp
      GROUP BY 1 ORDER BY 2 DESC LIMIT 20""",
          """
      SELECT level, count(*) FROM (
        SELECT window_funnel(INTERVAL '30' MINUTE, sample_time, label = 'a', label = 'b') AS level FROM samples
        WHERE sample_time >= now() - INTERVAL '1 hour' AND label IN ('a', 'b') GROUP BY sample_key) AS levels
      GROUP BY level ORDER BY level""");

  private PlannerWarmUp() {}

  static void planSampleQueries() {
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      for (String sql : QUERIES) {
        SqlNode tree = ((Command.Query) StatementParser.parseStatement(TABLE + sql)).tree();
        BoundQuery query =
            new Binder(new PlannerWarmUp(), List.of(DataType.BIGINT), List.of(1L))
                .bindStatement(tree);
        PlanBuilder.buildPlan(query.relation(), query.columns());
      }
    }
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    throw new IllegalStateException("Sample queries read no table");
  }

  @Override
  public Optional<BoundQuery> findSystemTable(String name, ColumnAllocator allocator) {
    return Optional.empty();
  }

  @Override
  public String getParameter(String name) {
    throw new IllegalStateException("Sample queries read no parameter: name=" + name);
  }

  @Override
  public long getStartTimeMillis() {
    return 0;
  }

  @Override
  public Optional<Literal> evaluateScalar(Supplier<QueryPlan> plan) {
    return Optional.empty();
  }
}
