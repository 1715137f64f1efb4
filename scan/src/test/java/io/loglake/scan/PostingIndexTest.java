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
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers distant postings and infrequent step codes, before and after the index is built. */
class PostingIndexTest {
  private static final int KIND_COUNT = 40;
  private static final int USER_COUNT = 1500;
  private static final int RARE_ITEM_COUNT = 8;
  private static final int HISTORY_MILLIS = 1_000_000;
  private static final List<String> NAMES = List.of("user_id", "event_time", "kind", "item");
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          IntStream.range(0, NAMES.size())
              .mapToObj(
                  index ->
                      new Column(
                          Column.FIRST_USER_FIELD_ID + index * Column.FIELD_ID_STEP,
                          NAMES.get(index),
                          index == 1 ? DataType.TIMESTAMP : DataType.BIGINT,
                          true))
              .toList(),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final Random random = new Random(1);

  @ParameterizedTest(name = "constantUserShare={0}")
  @ValueSource(doubles = {0, 0.3})
  void matchesGenericEngine(double constantUserShare, @TempDir Path directory) {
    Shard shard = Shard.of(BucketRange.ALL);
    int postingCount = 0;
    try (TestTable table =
        new TestTable(SCHEMA, directory, Map.of("cache.segment_rows", "64000"))) {
      table.appendRows(createRows(constantUserShare));
      List<Batch> rows = table.readRows(table.getSnapshot().files(), shard);
      for (int repetition = 0; repetition < 80; repetition++) {
        PlanNode plan = createPlan();
        SimpleQueryContext context = new SimpleQueryContext();

        List<List<Object>> result =
            table.execute(
                plan, table.getSnapshot(), List.of(shard), context, StreamingPolicy.NEVER);

        assertThat(TestTable.countRows(result))
            .as("plan=%s", plan)
            .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
        postingCount += context.getCount(Counter.PATH_FUNNEL_POSTINGS) > 0 ? 1 : 0;
      }
      assertThat(table.meters.get("loglake.cache.index.bytes").gauge().value()).isPositive();
    }
    assertThat(postingCount).isEqualTo(80);
  }

  private PlanNode createPlan() {
    List<Long> kinds = random.longs(3, 0, KIND_COUNT).boxed().toList();
    long startTime = random.nextLong(-HISTORY_MILLIS, HISTORY_MILLIS);
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(
        plans.compare("item", "in", random.nextLong(RARE_ITEM_COUNT), random.nextLong(12)));
    conjuncts.add(plans.compare("event_time", ">=", startTime));
    conjuncts.add(plans.compare("event_time", "<=", startTime + 2 * HISTORY_MILLIS));
    boolean selectsOnlySteps = random.nextBoolean();
    if (selectsOnlySteps) {
      conjuncts.add(plans.compare("kind", "in", kinds.toArray()));
    }
    return plans.funnel(
        conjuncts,
        random.nextBoolean() ? List.of(plans.column("item")) : List.of(),
        100_000,
        kinds.stream()
            .map(kind -> plans.compare("kind", selectsOnlySteps ? "=" : ">=", kind))
            .toList());
  }

  /** Few users have a rare item, so thousands of rows lie between its postings. */
  private Batch createRows(double constantUserShare) {
    List<List<Object>> rows = new ArrayList<>();
    for (long user = 0; user < USER_COUNT; user++) {
      long time = random.nextLong(HISTORY_MILLIS);
      boolean hasRareItem = random.nextInt(30) == 0;
      long rareItem = random.nextLong(RARE_ITEM_COUNT);
      boolean hasOneKind = random.nextDouble() < constantUserShare;
      for (int row = 0; row < 30; row++, time += random.nextInt(10_000)) {
        long kind = hasOneKind ? user % KIND_COUNT : random.nextLong(KIND_COUNT);
        long item =
            hasOneKind
                ? RARE_ITEM_COUNT + user % 50
                : hasRareItem && random.nextBoolean()
                    ? rareItem
                    : random.nextLong(RARE_ITEM_COUNT, 100);
        rows.add(Arrays.asList(user, time, kind, item, 0L, (long) rows.size(), 0L));
      }
    }
    return Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows);
  }
}
