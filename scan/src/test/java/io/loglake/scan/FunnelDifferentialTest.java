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
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares funnels with the generic engine on sessions that interleave, span segments and have late
 * rows, so that levels depend on chains across runs, on ties and on the time range.
 */
class FunnelDifferentialTest {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final int HISTORY_MILLIS = 3_000_000;
  private static final int ROW_COUNT = 30_000;
  private static final int FILE_COUNT = 6;
  private static final int KIND_COUNT = 7;
  private static final int ITEM_COUNT = 100;
  private static final List<Counter> INDEX_PATHS =
      List.of(Counter.PATH_FUNNEL_LANES, Counter.PATH_CHAIN_INDEX, Counter.PATH_FUNNEL_POSTINGS);
  private static final TableSchema SCHEMA = createSchema();

  private final Plans plans = new Plans(SCHEMA);
  private final Random random = new Random();
  private int timeUnitMillis;
  private long timeScale = 1;
  private long rowPathCount;

  private record Arrival(long arrivalMillis, List<Object> row) {}

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("scan.seedCount", 8));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngine(long seed, @TempDir Path directory) {
    random.setSeed(seed * 0x9e3779b97f4a7c15L);
    timeUnitMillis = selectRandom(1, 1, 1000, 10_000);
    Map<String, String> settings =
        Map.of("cache.segment_rows", "8000", "scan.adaptive_indexes", "" + (seed % 4 != 3));
    try (TestTable table = new TestTable(SCHEMA, directory, settings)) {
      List<List<Object>> rows = createRows();
      for (int file = 0; file < FILE_COUNT; file++) {
        appendFile(table, rows, file);
        Shard shard =
            random.nextInt(5) == 0 ? new Shard(BucketRange.ALL, 1, 2) : Shard.of(BucketRange.ALL);
        checkFunnels(table, shard, file == FILE_COUNT - 1 ? 4 : 1);
        table.runMaintenance();
      }
    }
    assertThat(rowPathCount).isPositive();
  }

  /** With few prefixes and no filter, the third query always builds the indexes of both funnels. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngineWithIndexesThatAnotherFunnelBuilt(long seed, @TempDir Path directory) {
    random.setSeed(seed * 0x9e3779b97f4a7c15L);
    timeUnitMillis = selectRandom(1, 1, 1000);
    Shard shard = Shard.of(BucketRange.ALL);
    try (TestTable table = new TestTable(SCHEMA, directory, Map.of("cache.segment_rows", "8000"))) {
      List<List<Object>> newRows = createRows();
      for (int file = 0; file < FILE_COUNT; file++) {
        appendFile(table, newRows, file);
      }
      List<Long> repeatedKinds = List.of(1L, 2L, 5L);
      List<Long> otherKinds = List.of(1L, 3L, 3L, 4L);
      for (List<Long> kinds : List.of(otherKinds, repeatedKinds, repeatedKinds, repeatedKinds)) {
        table.execute(createPlainPlan(kinds, List.of()), table.getSnapshot(), List.of(shard));
      }
      List<Batch> rows = table.readRows(table.getSnapshot().files(), shard);
      for (int repetition = 0; repetition < 20; repetition++) {
        long startTime = createTime();
        checkPlan(
            table,
            shard,
            rows,
            createPlainPlan(
                selectRandom(otherKinds, repeatedKinds),
                List.of(
                    plans.compare("event_time", ">=", startTime),
                    plans.compare(
                        "event_time", "<", startTime + random.nextInt(HISTORY_MILLIS / 2)))));
      }
    }
  }

  /**
   * At a time scale of 100, rows span more than a chain index holds. At 500 they span 17 days,
   * which is more than a state holds, and the small segments are too long for a chain index.
   */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngineThroughLanesChainsAndPostings(long seed, @TempDir Path directory) {
    random.setSeed(seed * 0x9e3779b97f4a7c15L);
    timeUnitMillis = selectRandom(1, 1000, 10_000);
    timeScale = List.of(1, 1, 100, 500).get((int) (seed % 4));
    Shard shard = Shard.of(BucketRange.ALL);
    List<List<Long>> stepLists =
        Stream.generate(() -> random.longs(random.nextInt(2, 6), 0, KIND_COUNT).boxed().toList())
            .limit(3)
            .toList();
    SimpleQueryContext totals = new SimpleQueryContext();
    try (TestTable table =
        new TestTable(SCHEMA, directory, Map.of("cache.segment_rows", "32000"))) {
      List<List<Object>> newRows = createRows();
      int appendedCount = 0;
      for (int rowCount : new int[] {9000, 4000, 1500, 300, 8000, 1900, 20, 1900}) {
        appendRows(table, newRows.subList(appendedCount, appendedCount += rowCount));
        if (appendedCount < 14_000) {
          continue;
        }
        long lastTime = (Long) newRows.get(appendedCount - 1).getLast();
        List<Batch> rows = table.readRows(table.getSnapshot().files(), shard);
        for (int repetition = 0; repetition < 240; repetition++) {
          PlanNode plan = createLanePlan(stepLists.get(repetition % stepLists.size()), lastTime);
          SimpleQueryContext context = new SimpleQueryContext();
          List<List<Object>> result =
              table.execute(
                  plan, table.getSnapshot(), List.of(shard), context, StreamingPolicy.NEVER);
          if (repetition < 6 || repetition >= 222) {
            assertThat(TestTable.countRows(result))
                .as(
                    "paths=%s, plan=%s",
                    INDEX_PATHS.stream().filter(path -> context.getCount(path) > 0).toList(), plan)
                .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
            INDEX_PATHS.forEach(path -> totals.addCount(path, context.getCount(path)));
          }
        }
      }
    }
    assertThat(INDEX_PATHS)
        .filteredOn(path -> timeScale < 500 || path != Counter.PATH_CHAIN_INDEX)
        .allMatch(path -> totals.getCount(path) > 0);
  }

  private PlanNode createLanePlan(List<Long> kinds, long lastTime) {
    List<Expression> conjuncts = new ArrayList<>();
    long millis = selectRandom(lastTime - START_MILLIS, 2_000_000L * Math.min(timeScale, 50));
    long startTime = (lastTime - random.nextLong(millis)) / timeUnitMillis * timeUnitMillis;
    if (random.nextInt(8) > 0) {
      conjuncts.add(plans.compare("event_time", ">=", startTime));
    }
    if (random.nextInt(4) == 0) {
      long endTime = random.nextLong(startTime, lastTime + 1) / timeUnitMillis * timeUnitMillis;
      conjuncts.add(plans.compare("event_time", "<=", endTime));
    }
    if (random.nextBoolean()) {
      conjuncts.add(plans.compare("kind", "in", kinds.toArray()));
    }
    if (random.nextInt(4) == 0) {
      conjuncts.add(
          selectRandom(plans.compare("user_id", ">", 3L), plans.compare("device", "=", 1L)));
    }
    if (random.nextInt(6) == 0) {
      conjuncts.add(createItemCondition());
    }
    return plans.funnel(
        conjuncts,
        random.nextInt(4) == 0 ? List.of(plans.column("device")) : List.of(),
        selectRandom(0L, 10_000L, 60_000L, 60_000L, 300_000L, 3_600_000L, 604_800_000L),
        kinds.stream().map(kind -> plans.compare("kind", "=", kind)).toList());
  }

  private static void appendFile(TestTable table, List<List<Object>> rows, int file) {
    appendRows(
        table,
        rows.subList(rows.size() * file / FILE_COUNT, rows.size() * (file + 1) / FILE_COUNT));
  }

  static void appendRows(TestTable table, List<List<Object>> rows) {
    table.appendRows(
        Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows));
    table.advanceClock(Duration.ofSeconds(11));
  }

  private PlanNode createPlainPlan(List<Long> kinds, List<Expression> timeBounds) {
    List<Expression> conjuncts = new ArrayList<>(timeBounds);
    if (random.nextBoolean()) {
      conjuncts.add(plans.compare("kind", "in", kinds.toArray()));
    }
    return plans.funnel(
        conjuncts,
        selectRandom(List.of(), List.of(plans.column("device"))),
        selectRandom(45_000L, 60_000L, 300_000L, 1_800_000L),
        kinds.stream().map(kind -> plans.compare("kind", "=", kind)).toList());
  }

  private void checkFunnels(TestTable table, Shard shard, int sequenceCount) {
    List<Batch> rows = table.readRows(table.getSnapshot().files(), shard);
    for (int sequence = 0; sequence < sequenceCount; sequence++) {
      List<Long> kinds =
          random.longs(selectRandom(1, 2, 3, 3, 4, 5, 9, 32), 0, KIND_COUNT).boxed().toList();
      // The steps stay the same, so that later plans find their bitmaps.
      for (int repetition = 0; repetition < 14; repetition++) {
        checkPlan(table, shard, rows, createPlan(kinds));
      }
    }
  }

  private void checkPlan(TestTable table, Shard shard, List<Batch> rows, PlanNode plan) {
    SimpleQueryContext context = new SimpleQueryContext();
    Map<List<Object>, Long> expected = TestTable.countRows(TestTable.executeGeneric(plan, rows));
    for (StreamingPolicy policy : List.of(StreamingPolicy.NEVER, StreamingPolicy.ALWAYS)) {
      assertThat(
              TestTable.countRows(
                  table.execute(plan, table.getSnapshot(), List.of(shard), context, policy)))
          .as("policy=%s, shard=%s, plan=%s", policy, shard, plan)
          .isEqualTo(expected);
    }
    assertThat(context.getCount(Counter.PATH_STREAMED)).as("plan=%s", plan).isOne();
    assertThat(context.getCount(Counter.PATH_FUNNEL)).as("plan=%s", plan).isOne();
    rowPathCount += context.getCount(Counter.PATH_FUNNEL_ROWS);
  }

  private PlanNode createPlan(List<Long> kinds) {
    List<Expression> conjuncts = new ArrayList<>();
    if (random.nextInt(4) > 0) {
      conjuncts.add(plans.compare("kind", "in", kinds.toArray()));
    }
    long firstTime = createTime();
    long secondTime = createTime();
    if (random.nextInt(4) > 0) {
      conjuncts.add(plans.compare("event_time", ">=", Math.min(firstTime, secondTime)));
    }
    if (random.nextInt(3) == 0) {
      conjuncts.add(plans.compare("event_time", "<=", Math.max(firstTime, secondTime)));
    }
    if (random.nextInt(3) == 0) {
      conjuncts.add(createCondition());
    }
    if (random.nextInt(4) == 0) {
      conjuncts.add(createItemCondition());
    }
    List<Expression> groups =
        Stream.concat(
                selectRandom(
                    List.<String>of(),
                    List.<String>of(),
                    List.<String>of(),
                    List.of("device"),
                    List.of("device"),
                    List.of("page"),
                    List.of("session"),
                    List.of("page", "session"),
                    List.of("page", "device"))
                    .stream(),
                Stream.of("user_id"))
            .map(plans::column)
            .toList();
    PlanNode funnel =
        Plans.addFunnelModes(
            Plans.aggregate(plans.scan(conjuncts), groups, createMeasures(kinds)),
            random.nextInt(3) > 0
                ? "default"
                : selectRandom(
                    "strict_once", "strict_increase", "strict_order", "strict_once,strict_order"));
    return random.nextBoolean() ? funnel : createOuterAggregate(funnel, groups.size());
  }

  private List<Measure> createMeasures(List<Long> kinds) {
    List<Expression> arguments =
        new ArrayList<>(
            List.of(
                new Literal(
                    selectRandom(
                        0L,
                        3000L,
                        10_000L,
                        45_000L,
                        60_000L,
                        300_000L,
                        1_800_000L,
                        Long.MAX_VALUE / 2),
                    DataType.BIGINT),
                plans.column("event_time")));
    boolean hasCompoundSteps = random.nextInt(4) == 0;
    for (long kind : kinds) {
      Expression step = plans.compare("kind", "=", kind);
      arguments.add(
          hasCompoundSteps && random.nextBoolean()
              ? Plans.call(selectRandom("and", "and", "or"), step, createCondition())
              : step);
    }
    Expression filter = random.nextInt(5) == 0 ? createCondition() : null;
    List<Measure> measures =
        new ArrayList<>(
            List.of(new Measure(AggregateCall.FUNNEL_FUNCTION, false, arguments, filter)));
    Stream.of(
            new Measure(
                AggregateCall.FUNNEL_STEPS_FUNCTION,
                false,
                arguments.subList(1, arguments.size()),
                filter),
            new Measure(AggregateCall.FUNNEL_TIMES_FUNCTION, false, arguments, filter),
            selectRandom(
                Measure.of("count"),
                Measure.of(selectRandom("min", "max"), plans.column("event_time")),
                new Measure(
                    "min",
                    false,
                    List.of(plans.column(selectRandom("event_time", "device", "page"))),
                    createCondition()),
                new Measure("sum", false, List.of(plans.column("page")), arguments.getLast()),
                new Measure("count", true, List.of(plans.column("session")), null),
                new Measure(AggregateCall.FUNNEL_FUNCTION, false, arguments.subList(0, 3), null)))
        .filter(_ -> random.nextInt(5) == 0)
        .forEach(measures::add);
    return measures;
  }

  private PlanNode createOuterAggregate(PlanNode funnel, int groupCount) {
    List<Expression> columns = Expressions.createReferences(funnel.getOutputTypes());
    Expression level = columns.get(groupCount);
    Expression isConverted =
        Plans.call(">=", level, new Literal(selectRandom(0L, 1L, 2L, 2L), DataType.INTEGER));
    PlanNode units = random.nextInt(5) == 0 ? new PlanNode.Filter(funnel, isConverted) : funnel;
    List<Expression> breakdown = columns.subList(0, groupCount - 1);
    if (random.nextInt(3) == 0) {
      // These calls ignore the units of level 0.
      return Plans.aggregate(
          units,
          selectRandom(List.of(), breakdown, List.of(columns.getFirst())),
          List.of(
              new Measure("count", false, List.of(), isConverted),
              selectRandom(
                  Measure.of("sum", level),
                  Measure.of("count", Expressions.createGuardedValue(isConverted, level)),
                  new Measure("count", true, List.of(columns.get(groupCount - 1)), isConverted))));
    }
    return Plans.aggregate(
        units,
        selectRandom(List.of(), breakdown, List.of(level), List.of(columns.getFirst(), level)),
        List.of(
            Measure.of("count"),
            new Measure("count", false, List.of(), isConverted),
            selectRandom(
                Measure.of("sum", level),
                Measure.of("sum", FunctionCatalog.createCast(level, DataType.BIGINT)),
                Measure.of("count", columns.getFirst()),
                Measure.of("max", columns.getLast()),
                Measure.of("count", columns.getLast()),
                Measure.of(
                    "sum",
                    columns.getLast().type().equals(DataType.BIGINT) ? columns.getLast() : level),
                Measure.of("avg", level),
                new Measure(
                    "count",
                    true,
                    List.of(
                        Expressions.createGuardedValue(isConverted, columns.get(groupCount - 1))),
                    null),
                new Measure("count", true, List.of(columns.get(groupCount - 1)), isConverted))));
  }

  private Expression createItemCondition() {
    return plans.compare("item", "in", random.longs(2, 0, 12).boxed().toArray());
  }

  private Expression createCondition() {
    return plans.compare(
        selectRandom("device", "page"), selectRandom("=", "<>"), random.nextLong(3));
  }

  /** Returns rows in order of arrival. Key 0 is NULL, and key 1 is hot. */
  private List<List<Object>> createRows() {
    int keyCount = selectRandom(20, 150, 400);
    int meanLength = selectRandom(8, 60, 60, 150);
    int hotShare = selectRandom(2, 10, 50);
    boolean hasNullTimes = random.nextBoolean();
    List<Arrival> arrivals = new ArrayList<>();
    while (arrivals.size() < ROW_COUNT) {
      long key = random.nextInt(hotShare) == 0 ? 1 : random.nextInt(keyCount);
      long session = random.nextLong();
      long arrivalMillis = START_MILLIS + timeScale * random.nextInt(HISTORY_MILLIS);
      int kindLimit = selectRandom(KIND_COUNT - 3, KIND_COUNT);
      for (int left = (int) (meanLength * random.nextExponential()); left >= 0; left--) {
        arrivalMillis += random.nextInt(4000);
        long time =
            arrivalMillis - (random.nextInt(30) == 0 ? timeScale * random.nextInt(600_000) : 0);
        arrivals.add(
            new Arrival(
                arrivalMillis,
                Arrays.asList(
                    key == 0 ? null : key,
                    hasNullTimes && random.nextInt(200) == 0
                        ? null
                        : time / timeUnitMillis * timeUnitMillis,
                    session,
                    session & 3,
                    random.nextLong(3),
                    // Each kind is half as frequent as the one before.
                    (long) (Long.numberOfTrailingZeros(random.nextLong()) % kindLimit),
                    random.nextInt(5) == 0 ? null : random.nextLong(1 + random.nextInt(ITEM_COUNT)),
                    0L,
                    (long) arrivals.size(),
                    arrivalMillis)));
      }
    }
    return arrivals.stream()
        .sorted(Comparator.comparingLong(Arrival::arrivalMillis))
        .map(Arrival::row)
        .toList();
  }

  private long createTime() {
    return (START_MILLIS + random.nextInt(HISTORY_MILLIS)) / timeUnitMillis * timeUnitMillis;
  }

  static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>();
    for (String name :
        List.of("user_id", "event_time", "session", "device", "page", "kind", "item")) {
      columns.add(
          new Column(
              Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP * columns.size(),
              name,
              name.equals("event_time") ? DataType.TIMESTAMP : DataType.BIGINT,
              true));
    }
    columns.addAll(Column.HIDDEN_COLUMNS);
    return new TableSchema(columns, columns.get(0).fieldId(), columns.get(1).fieldId(), List.of());
  }

  @SafeVarargs
  private <T> T selectRandom(T... candidates) {
    return candidates[random.nextInt(candidates.length)];
  }
}
