package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.Interval;
import io.loglake.scan.Plans.Measure;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the aggregate kernel with the generic engine, on any groups and measures. */
class AggregateDifferentialTest {
  private static final List<Shard> SHARDS =
      List.of(
          Shard.of(new BucketRange(0, 20_000)),
          Shard.of(new BucketRange(20_000, BucketRange.ALL.end())));

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("scan.seedCount", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void runsEveryShapeInTheKernel(long seed, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    Random random = workload.getRandom();
    Plans plans = new Plans(workload.schema);
    try (TestTable table =
        new TestTable(workload.schema, directory, Map.of("cache.segment_rows", "10000"))) {
      IntStream.of(12_000, 3000, 40)
          .forEach(rowCount -> table.appendRows(workload.createRows(rowCount)));
      List<Batch> rows = table.readRows(table.getSnapshot().files(), Shard.of(BucketRange.ALL));
      for (int index = 0; index < 40; index++) {
        PlanNode plan =
            Plans.aggregate(
                plans.scan(selectSome(listPredicates(plans, random), random.nextInt(3), random)),
                selectSome(
                    listValues(plans, random),
                    random.nextInt(10) == 0 ? 7 : random.nextInt(4),
                    random),
                selectSome(listMeasures(plans, random), 1 + random.nextInt(4), random));
        compareWithEngine(table, plan, rows);
      }
      // Long runs are cut at the bounds of these bins.
      for (long widthMicros : List.of(7_000_000L, 60_000_000L, 240_000_000L)) {
        Expression bin =
            Plans.call(
                "date_bin",
                new Literal(Interval.ofMicros(widthMicros), DataType.INTERVAL),
                plans.column("event_time"),
                new Literal(1234L, DataType.TIMESTAMP));
        compareWithEngine(
            table,
            Plans.aggregate(
                plans.scan(List.of(listPredicates(plans, random).getLast())),
                List.of(bin),
                listMeasures(plans, random)),
            rows);
      }
      // The partial plan of count(DISTINCT x) groups by x and has no call.
      for (String name : List.of("wide", "event_time", "amount", "session", "url")) {
        List<Expression> groups =
            new ArrayList<>(selectSome(listValues(plans, random), random.nextInt(3), random));
        groups.add(plans.column(name));
        compareWithEngine(table, Plans.aggregate(plans.scan(List.of()), groups, List.of()), rows);
      }
    }
  }

  @Test
  void mergesGroupsOfSegmentsWithAndWithoutCodes(@TempDir Path directory) {
    TableSchema schema =
        TestTable.createSchema(
            List.of(
                new Column(10, "user_id", DataType.BIGINT, true),
                new Column(13, "event_time", DataType.TIMESTAMP, true),
                new Column(16, "item_id", DataType.BIGINT, true)),
            List.of());
    Plans plans = new Plans(schema);
    try (TestTable table = new TestTable(schema, directory, Map.of())) {
      // The first shard has 50 items, and the second overflows the dictionary during the first
      // query.
      List<List<Object>> rows =
          LongStream.range(0, 120_000)
              .<List<Object>>mapToObj(
                  row ->
                      List.of(
                          row % 5000,
                          row,
                          SHARDS.getFirst().buckets().contains(Buckets.computeBucket(row % 5000))
                              ? row % 50
                              : row,
                          0L,
                          row,
                          0L))
              .toList();
      Batch batch = Vectors.createBatch(schema.columns().stream().map(Column::type).toList(), rows);
      table.appendRows(batch);

      compareWithEngine(
          table,
          Plans.aggregate(
              plans.scan(List.of()),
              List.of(plans.column("item_id")),
              List.of(
                  Measure.of("count"),
                  new Measure("count", true, List.of(plans.column("user_id")), null))),
          List.of(batch));
      // The items of the second shard are now flat and without codes.
      compareWithEngine(
          table,
          Plans.aggregate(
              plans.scan(List.of()),
              List.of(plans.column("user_id")),
              List.of(Measure.of("sum", plans.column("item_id")))),
          List.of(batch));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "America/Havana, 2025-11-02T05:00:00Z, false",
    "America/St_Johns, 2010-11-07T02:31:00Z, false",
    "Australia/Lord_Howe, 2025-04-05T15:00:00Z, true",
    "Asia/Kathmandu, 2025-03-31T18:15:00Z, false",
    "+00:07, 2025-01-01T00:00:00Z, false"
  })
  void groupsByCalendarFunctionsAroundTransitions(
      String zone, Instant transition, boolean hasNullTimes, @TempDir Path directory) {
    TableSchema schema =
        TestTable.createSchema(
            List.of(
                new Column(10, "user_id", DataType.BIGINT, true),
                new Column(13, "event_time", DataType.TIMESTAMPTZ, true)),
            List.of());
    Plans plans = new Plans(schema);
    Random random = new Random(1);
    Batch batch =
        Vectors.createBatch(
            schema.columns().stream().map(Column::type).toList(),
            LongStream.range(0, 30_000)
                .<List<Object>>mapToObj(
                    row ->
                        Arrays.asList(
                            row / 4,
                            hasNullTimes && row % 101 == 0
                                ? null
                                : (Object)
                                    (transition.toEpochMilli()
                                        + (row / 4 % 400 - 200) * 600_000
                                        + random.nextLong(900_000)),
                            0L,
                            row,
                            0L))
                .toList());
    Expression time = plans.column("event_time");
    Expression localTime =
        new Expression.Call("cast", List.of(time, Plans.text(zone)), DataType.TIMESTAMP);
    try (TestTable table = new TestTable(schema, directory, Map.of())) {
      table.appendRows(batch);
      for (Expression group :
          List.of(
              FunctionCatalog.createCast(localTime, DataType.DATE),
              Plans.call("date_trunc", Plans.text("hour"), localTime),
              Plans.call("date_trunc", Plans.text("minute"), localTime),
              Plans.call("date_part", Plans.text("hour"), localTime),
              Plans.call("date_part", Plans.text("year"), localTime),
              new Expression.Call(
                  "date_trunc", List.of(Plans.text("day"), time, Plans.text(zone)), time.type()))) {
        compareWithEngine(
            table,
            Plans.aggregate(
                plans.scan(
                    List.of(
                        plans.compare(
                            "event_time",
                            ">=",
                            transition.toEpochMilli() - random.nextLong(50_000_000)))),
                List.of(group),
                List.of(Measure.of("count"), Measure.of("min", time), Measure.of("max", time))),
            List.of(batch));
      }
    }
  }

  private static void compareWithEngine(TestTable table, PlanNode plan, List<Batch> rows) {
    Map<List<Object>, Long> expected = TestTable.countRows(TestTable.executeGeneric(plan, rows));
    // The third use of an expression makes it a derived column.
    for (int repetition = 0; repetition < 3; repetition++) {
      SimpleQueryContext context = new SimpleQueryContext();
      assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), SHARDS, context)))
          .as("plan=%s", plan)
          .isEqualTo(expected);
      assertThat(context.getCount(Counter.PATH_AGGREGATE)).as("plan=%s", plan).isEqualTo(1);
    }
  }

  private static <T> List<T> selectSome(List<T> candidates, int count, Random random) {
    return random.ints(count, 0, candidates.size()).mapToObj(candidates::get).toList();
  }

  private static List<Expression> listPredicates(Plans plans, Random random) {
    return List.of(
        plans.compare("kind", "=", "buy"),
        plans.compare("device", "<>", "device" + random.nextInt(4)),
        plans.compare("campaign", "in", random.nextLong(32), random.nextLong(64)),
        plans.compare("amount", ">", random.nextLong(100_000)),
        plans.compare("event_time", ">=", 1_700_000_000_000L + random.nextLong(500_000)));
  }

  private static List<Expression> listValues(Plans plans, Random random) {
    return Stream.concat(
            Stream.of(
                    "user_id",
                    "event_time",
                    "session",
                    "device",
                    "campaign",
                    "kind",
                    "category",
                    "amount",
                    "wide",
                    "ratio",
                    "url",
                    "tags")
                .map(plans::column),
            Stream.of(
                Plans.text("constant"),
                Plans.call(
                    "date_trunc",
                    Plans.text(List.of("second", "minute", "week", "month").get(random.nextInt(4))),
                    plans.column("event_time")),
                Plans.call("element_at", plans.column("tags"), Plans.text("a")),
                Plans.call("right", plans.column("url"), new Literal(2L, DataType.INTEGER)),
                Plans.call(
                    "case",
                    plans.compare("category", "<", random.nextLong(1500)),
                    Plans.text("low"),
                    Plans.text("high")),
                plans.compare("amount", ">", random.nextLong(100_000)),
                plans.compare("wide", ">", 0L),
                Plans.call("is_null", plans.column("user_id")),
                Plans.call("coalesce", plans.column("device"), plans.column("kind"))))
        .toList();
  }

  private static List<Measure> listMeasures(Plans plans, Random random) {
    List<Expression> value = selectSome(listValues(plans, random), 1, random);
    // Sums of these DOUBLE values are exact in any order.
    Expression quarters =
        Plans.call(
            "*",
            FunctionCatalog.createCast(plans.column("category"), DataType.DOUBLE),
            new Literal(0.25, DataType.DOUBLE));
    Expression amount = plans.column("amount");
    return Stream.of(
            Measure.of("count"),
            new Measure("count", true, List.of(plans.column("user_id")), null),
            new Measure("count", random.nextBoolean(), value, null),
            new Measure("sum", random.nextBoolean(), List.of(amount), null),
            Measure.of(random.nextBoolean() ? "sum" : "avg", quarters),
            Measure.of("sum", Plans.call("*", amount, new Literal(3L, DataType.INTEGER))),
            Measure.of("avg", Plans.call("coalesce", amount, new Literal(7L, amount.type()))),
            Measure.of("sum", plans.column(random.nextBoolean() ? "wide" : "campaign")),
            Measure.of("max", plans.column(random.nextBoolean() ? "url" : "event_time")),
            Measure.of(
                random.nextBoolean() ? "sum" : "count",
                Plans.call(
                    "/",
                    FunctionCatalog.createCast(
                        plans.column(random.nextBoolean() ? "wide" : "amount"), DataType.NUMERIC),
                    new Literal(new BigDecimal("7.0"), DataType.NUMERIC))),
            Measure.of("sum", Plans.call("*", amount, plans.column("wide"))),
            Measure.of("count", plans.column(random.nextBoolean() ? "url" : "device")),
            Measure.of("sum", plans.column("category")),
            Measure.of("min", plans.column("session")),
            Measure.of("median", plans.column("category")))
        .map(
            measure ->
                new Measure(
                    measure.function(),
                    measure.distinct(),
                    measure.arguments(),
                    random.nextInt(3) == 0
                        ? selectSome(listPredicates(plans, random), 1, random).getFirst()
                        : null))
        .toList();
  }
}
