package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares membership tests on the bucket key, under each scan path, with the generic engine. */
class CohortTest {
  private static final List<Shard> SHARDS =
      List.of(Shard.of(new BucketRange(0, 20_000)), Shard.of(new BucketRange(20_000, 60_000)));

  private static final Set<Counter> LEFT_JOIN_PATHS = ConcurrentHashMap.newKeySet();

  @AfterAll
  static void checkLeftJoinCoverage() {
    assertThat(LEFT_JOIN_PATHS)
        .containsExactlyInAnyOrder(Counter.PATH_COHORT, Counter.PATH_KEY_ORDER);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {0, 1, 2, 3})
  void matchesGenericEngine(long seed, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    try (TestTable table =
        new TestTable(workload.schema, directory, Map.of("cache.segment_rows", "3000"))) {
      IntStream.range(0, 3).forEach(_ -> table.appendRows(workload.createRows(3000)));
      List<Batch> rows =
          SHARDS.stream()
              .flatMap(shard -> table.readRows(table.getSnapshot().files(), shard).stream())
              .toList();
      for (int index = 0; index < 40; index++) {
        PlanNode plan =
            addCohorts(
                workload,
                index % 4 == 0 ? workload.createFilteredAggregate() : workload.createPlan());
        // The third use of a filtered aggregate may build a covering index.
        IntStream.range(0, index % 4 == 0 ? 2 : 0)
            .forEach(_ -> table.execute(plan, table.getSnapshot(), SHARDS));
        SimpleQueryContext context = new SimpleQueryContext();

        List<List<Object>> actual = table.execute(plan, table.getSnapshot(), SHARDS, context);

        assertThat(TestTable.countRows(actual))
            .as("plan=%s", plan)
            .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
        Counter path =
            context.getCount(Counter.PATH_KEY_ORDER) > 0 && hasLeftJoin(plan)
                ? Counter.PATH_KEY_ORDER
                : Counter.PATH_COHORT;
        assertThat(context.getCount(path)).as("plan=%s", plan).isPositive();
        if (hasLeftJoin(plan)) {
          LEFT_JOIN_PATHS.add(path);
        }
        assertThat(
                TestTable.countRows(
                    table.execute(
                        plan, table.getSnapshot(), SHARDS, context, StreamingPolicy.ALWAYS)))
            .as("streamed, plan=%s", plan)
            .isEqualTo(TestTable.countRows(actual));
        assertThat(context.getReservedBytes()).isZero();
      }
    }
  }

  private static boolean hasLeftJoin(PlanNode node) {
    return (node instanceof PlanNode.Join join && join.type() == PlanNode.JoinType.LEFT)
        || node.getChildren().stream().anyMatch(CohortTest::hasLeftJoin);
  }

  private static PlanNode addCohorts(RandomWorkload workload, PlanNode node) {
    if (!(node instanceof PlanNode.TableScan)) {
      return node.withChildren(List.of(addCohorts(workload, node.getChildren().getFirst())));
    }
    PlanNode joined = joinCohort(workload, node);
    return workload.getRandom().nextInt(3) == 0 ? joinCohort(workload, joined) : joined;
  }

  private static PlanNode joinCohort(RandomWorkload workload, PlanNode left) {
    Random random = workload.getRandom();
    Plans plans = new Plans(workload.schema);
    List<Integer> key = List.of(workload.schema.getColumnIndex(workload.schema.bucketFieldId()));
    long firstOffset = random.nextLong(9000);
    PlanNode members =
        plans.scan(
            List.of(
                plans.compare("_source_offset", ">=", firstOffset),
                plans.compare("_source_offset", "<", firstOffset + random.nextLong(1000))));
    return switch (random.nextInt(4)) {
      case 3 ->
          new PlanNode.Project(
              new PlanNode.Filter(
                  new PlanNode.Join(
                      PlanNode.JoinType.LEFT,
                      left,
                      Plans.aggregate(
                          members,
                          List.of(plans.column("user_id")),
                          List.of(Plans.Measure.of("count"))),
                      key,
                      List.of(0),
                      null),
                  Plans.call(
                      "is_distinct_from",
                      new Expression.ColumnReference(
                          left.getOutputTypes().size() + 1, DataType.BIGINT),
                      new Expression.Literal(1L, DataType.BIGINT))),
              Expressions.createReferences(left.getOutputTypes()));
      case 0 -> new PlanNode.Join(PlanNode.JoinType.SEMI, left, members, key, key, null);
      case 1 -> new PlanNode.Join(PlanNode.JoinType.ANTI, left, members, key, key, null);
      default ->
          new PlanNode.Project(
              new PlanNode.Join(
                  PlanNode.JoinType.INNER,
                  left,
                  new PlanNode.Aggregate(members, key, List.of()),
                  key,
                  List.of(0),
                  null),
              Expressions.createReferences(left.getOutputTypes()));
    };
  }
}
