package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares windows, aggregates and joins in key order with the generic engine. */
class OrderedPathTest {
  private static final List<List<Shard>> SHARD_LISTS =
      List.of(
          List.of(Shard.of(BucketRange.ALL)),
          List.of(Shard.of(new BucketRange(0, 100)), Shard.of(new BucketRange(100, 60_000))),
          List.of(new Shard(BucketRange.ALL, 1, 3)));

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("scan.seedCount", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngine(long seed, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    RandomKeyedPlans plans = new RandomKeyedPlans(workload);
    List<Shard> shards = SHARD_LISTS.get((int) (seed % SHARD_LISTS.size()));
    try (TestTable table = createTable(workload, directory, seed % 2 == 0 ? "never" : "always")) {
      List<Batch> rows =
          shards.stream()
              .flatMap(shard -> table.readRows(table.getSnapshot().files(), shard).stream())
              .toList();
      SimpleQueryContext context = new SimpleQueryContext();
      for (int index = 0; index < 24; index++) {
        checkPlan(table, plans.createPlan(), shards, rows, context);
      }

      assertThat(context.getCount(Counter.PATH_KEY_ORDER)).isGreaterThan(12);
      assertThat(context.getCount(Counter.DECLINED_DATA_ERROR)).isZero();
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngineOnInequalityJoins(long seed, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    RandomKeyedPlans plans = new RandomKeyedPlans(workload);
    Map<String, String> settings = Map.of("scan.streaming", seed % 2 == 0 ? "never" : "always");
    try (TestTable table = new TestTable(workload.schema, directory, settings)) {
      for (int round = 0; round < 3; round++) {
        table.appendRows(workload.createRows(500));
      }
      List<Batch> rows = readAllRows(table);
      SimpleQueryContext context = new SimpleQueryContext();
      for (int index = 0; index < 40; index++) {
        checkPlan(table, plans.createInequalityJoin(), SHARD_LISTS.getFirst(), rows, context);
      }

      assertThat(context.getCount(Counter.PATH_KEY_ORDER)).isEqualTo(40);
      assertThat(context.getCount(Counter.DECLINED_DATA_ERROR)).isZero();
      assertThat(context.getCount(Counter.DECLINED_MEMORY)).isZero();
    }
  }

  @ParameterizedTest(name = "streaming={0}")
  @ValueSource(strings = {"never", "always"})
  void raisesNoErrorForRowsThatAJoinConditionSkips(String streaming, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(1);
    Plans plans = new Plans(workload.schema);
    PlanNode left =
        new PlanNode.Project(
            plans.scan(List.of()), List.of(plans.column("user_id"), plans.column("category")));
    PlanNode right =
        Plans.aggregate(
            plans.scan(List.of()),
            List.of(plans.column("user_id")),
            List.of(Measure.of("max", plans.column("category"))));
    Expression category = new ColumnReference(1, DataType.INTEGER);
    Expression condition =
        Plans.call(
            "and",
            Plans.call("=", category, new ColumnReference(3, DataType.INTEGER)),
            Plans.call("<>", category, new Literal(0L, DataType.INTEGER)),
            Plans.call(
                "<", Plans.call("/", new Literal(9L, DataType.INTEGER), category), category));
    PlanNode plan =
        new PlanNode.Join(PlanNode.JoinType.LEFT, left, right, List.of(0), List.of(0), condition);
    try (TestTable table = createTable(workload, directory, streaming)) {
      SimpleQueryContext context = new SimpleQueryContext();

      checkPlan(table, plan, SHARD_LISTS.getFirst(), readAllRows(table), context);

      assertThat(context.getCount(Counter.DECLINED_DATA_ERROR)).isPositive();
    }
  }

  @ParameterizedTest(name = "streaming={0}")
  @ValueSource(strings = {"never", "always"})
  void joinsAHotKeyThatExceedsTheMemoryLimit(String streaming, @TempDir Path directory) {
    int firstId = Column.FIRST_USER_FIELD_ID;
    TableSchema schema =
        TestTable.createSchema(
            List.of(
                new Column(firstId, "user_id", DataType.BIGINT, true),
                new Column(firstId + Column.FIELD_ID_STEP, "event_time", DataType.TIMESTAMP, true)),
            List.of());
    Plans plans = new Plans(schema);
    PlanNode events =
        new PlanNode.Project(
            plans.scan(List.of()), List.of(plans.column("user_id"), plans.column("event_time")));
    PlanNode starts =
        Plans.aggregate(
            events,
            List.of(plans.column("user_id")),
            List.of(Measure.of("min", plans.column("event_time"))));
    PlanNode plan =
        Plans.aggregate(
            new PlanNode.Join(
                PlanNode.JoinType.INNER,
                events,
                starts,
                List.of(0),
                List.of(0),
                Plans.call(
                    ">", plans.column("event_time"), new ColumnReference(3, DataType.TIMESTAMP))),
            List.of(),
            List.of(Measure.of("count")));
    try (TestTable table = new TestTable(schema, directory, Map.of("scan.streaming", streaming))) {
      table.appendRows(
          Vectors.createBatch(
              schema.columns().stream().map(Column::type).toList(),
              LongStream.range(0, 300_000)
                  .mapToObj(row -> List.of(row < 1000 ? row % 100 : 7, row, 0L, row, row))
                  .toList()));
      SimpleQueryContext context = new SimpleQueryContext(4 << 20);

      assertThat(table.execute(plan, table.getSnapshot(), SHARD_LISTS.getFirst(), context))
          .containsExactly(List.of(299_900L));
      assertThat(context.getCount(Counter.DECLINED_MEMORY)).isPositive();
      assertThat(context.getReservedBytes()).isZero();
    }
  }

  private static TestTable createTable(RandomWorkload workload, Path directory, String streaming) {
    TestTable table =
        new TestTable(
            workload.schema,
            directory,
            Map.of("scan.streaming", streaming, "cache.segment_rows", "4000"));
    for (int round = 0; round < 4; round++) {
      table.appendRows(workload.createRows(3000));
      if (round < 2) {
        table.compactFiles(List.of(table.getSnapshot().files().getLast()));
      }
    }
    return table;
  }

  private static List<Batch> readAllRows(TestTable table) {
    return table.readRows(table.getSnapshot().files(), Shard.of(BucketRange.ALL));
  }

  private static void checkPlan(
      TestTable table,
      PlanNode plan,
      List<Shard> shards,
      List<Batch> rows,
      SimpleQueryContext context) {
    assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), shards, context)))
        .as("plan=%s", plan)
        .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
    assertThat(context.getReservedBytes()).isZero();
  }
}
