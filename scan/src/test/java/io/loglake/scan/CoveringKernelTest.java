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
import io.loglake.scan.Plans.Measure;
import io.loglake.scan.aggregate.CoveringKernel;
import io.loglake.scan.filter.UsageTracker;
import io.loglake.scan.task.ResultMemory;
import io.loglake.scan.task.ScanResources;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.TableRead;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the covering kernel itself, so that a silent fallback to another kernel fails the test. */
class CoveringKernelTest {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final List<Shard> SHARDS =
      List.of(Shard.of(new BucketRange(0, 30_000)), Shard.of(new BucketRange(30_000, 65_536)));
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "account", DataType.BIGINT, true),
              new Column(13, "time", DataType.TIMESTAMP, true),
              new Column(16, "visit", DataType.BIGINT, true),
              new Column(19, "source", DataType.INTEGER, true),
              new Column(22, "city", DataType.VARCHAR, true),
              new Column(25, "screen", DataType.INTEGER, true),
              new Column(28, "price", DataType.createDecimal(12, 2), true),
              new Column(31, "size", DataType.BIGINT, true)),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final List<List<Object>> rows = new ArrayList<>();
  private TestTable table;
  private ScanResources resources;
  private List<Batch> expectedInput;
  private long rangeIndexCount;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of());
    resources = new ScanResources(true, new UsageTracker(true), 1);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void matchesGenericEngineOnSessionsAndHotKeys(long seed) {
    Random random = new Random(seed);
    // The first file gives one code of the hot key more rows than an entry can hold.
    for (int rowCount : new int[] {200_000, 20_000, 300}) {
      // The second seed has too many screens for packed pairs.
      addSessions(random, rowCount, seed == 1 ? 400 : 6000);
      commitRows();
      // A query fixes the segments of the files so far, so that keys span several.
      table.execute(plans.latestRows(List.of(), true, false, 1), table.getSnapshot(), SHARDS);
    }

    for (int query = 0; query < 60; query++) {
      PlanNode.Aggregate plan = createAggregate(random, query % 2 == 0 ? "size" : "price");
      Map<List<Object>, Long> expectedRows = computeExpectedRows(plan);

      assertThat(computeRows(plan)).as("plan=%s", plan).isEqualTo(expectedRows);
      // Repetitions add a range index, unless a column has many values.
      for (int use = 0; use < 25 && query % 4 < 3; use++) {
        computeRows(plan);
        table.awaitIndexBuilds();
      }
      assertThat(computeRows(plan)).as("repeated plan=%s", plan).isEqualTo(expectedRows);
    }
    assertThat(rangeIndexCount).isGreaterThan(20);
  }

  @Test
  void clipsHotKeyBetweenAndWithinItsStripes() {
    for (int row = 0; row < 120_000; row++) {
      long time = START_MILLIS + row / 40_000 * 3_600_000L + row % 40_000;
      addRow(0L, time, row, (long) row % 7, "city" + row % 5, 1, row % 50 == 0 ? (Long) 5L : null);
    }
    commitRows();

    for (long startMillis : new long[] {20_000, 1_800_000, 3_600_001, 7_239_999}) {
      PlanNode.Aggregate plan =
          (PlanNode.Aggregate)
              Plans.aggregate(
                  plans.scan(
                      List.of(
                          plans.compare("source", "=", 3L),
                          plans.compare("time", ">=", START_MILLIS + startMillis))),
                  List.of(plans.column("city")),
                  List.of(
                      Measure.of("count"),
                      createKeyCount(),
                      Measure.of("sum", plans.column("price"))));
      Map<List<Object>, Long> expectedRows = computeExpectedRows(plan);
      for (int use = 0; use < 10; use++) {
        assertThat(computeRows(plan)).isEqualTo(expectedRows);
        table.awaitIndexBuilds();
      }
    }
    assertThat(rangeIndexCount).isPositive();
  }

  @Test
  void indexesMoreThan16BitsOfCodesButDoesNotGroupByThem() {
    for (int row = 0; row < 160_000; row++) {
      addRow(
          (long) row / 2,
          START_MILLIS + row,
          row / 2,
          (long) row / 2 % 5,
          "city" + row / 2,
          1,
          null);
    }
    commitRows();
    Object[] cities = IntStream.range(0, 80).mapToObj(index -> "city" + 1000 * index).toArray();
    List<Expression> conditions = List.of(plans.compare("city", "in", cities));
    PlanNode.Aggregate bySource = countKeys(conditions, List.of(plans.column("source")));

    assertThat(computeRows(countKeys(List.of(), List.of(plans.column("city"))))).isNull();
    assertThat(computeRows(bySource)).isEqualTo(computeExpectedRows(bySource));
  }

  @Test
  void declinesColumnThatVariesInShortRuns() {
    for (int row = 0; row < 80_000; row++) {
      addRow((long) row / 4, START_MILLIS + row, row / 4, (long) row % 4, "city", 1, null);
    }
    commitRows();
    PlanNode.Aggregate plan = countKeys(List.of(plans.compare("source", "=", 1L)), List.of());

    assertThat(computeRows(plan, List.of(Shard.of(BucketRange.ALL)))).isNull();
    assertThat(table.execute(plan, table.getSnapshot(), SHARDS)).containsExactly(List.of(20_000L));
  }

  @Test
  void keepsIndexForNarrowRangeAfterDecliningTooManyTimeBins() {
    // The two times are 65,536 minutes apart, so their bins have the same low bits.
    addRow(1L, START_MILLIS - 65_536 * 60_000L, 1, 1L, "city", 1, 5L);
    addRow(1L, START_MILLIS, 1, 1L, "city", 1, 5L);
    commitRows();
    Expression isSource = plans.compare("source", "=", 1L);
    List<Expression> minute =
        List.of(Plans.call("date_trunc", Plans.text("minute"), plans.column("time")));
    PlanNode.Aggregate narrow =
        countKeys(List.of(isSource, plans.compare("time", ">=", START_MILLIS)), minute);

    assertThat(computeRows(countKeys(List.of(isSource), minute))).isNull();
    assertThat(computeRows(narrow)).hasSize(1).isEqualTo(computeExpectedRows(narrow));
  }

  @Test
  void returnsOneRowWithoutGroupsOrInput() {
    addRow(1L, START_MILLIS, 1, 1L, "city", 1, null);
    commitRows();

    assertThat(computeRows(countKeys(List.of(plans.compare("source", "=", 2L)), List.of())))
        .containsOnlyKeys(List.of(List.<Object>of(0L)));
  }

  private PlanNode.Aggregate countKeys(List<Expression> conjuncts, List<Expression> groups) {
    return (PlanNode.Aggregate)
        Plans.aggregate(plans.scan(conjuncts), groups, List.of(createKeyCount()));
  }

  private Measure createKeyCount() {
    return new Measure("count", true, List.of(plans.column("account")), null);
  }

  private PlanNode.Aggregate createAggregate(Random random, String valueColumn) {
    Expression isNull = Plans.call("is_null", plans.column("source"));
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(
        selectRandom(
            random,
            List.of(
                plans.compare("source", "=", 0L),
                plans.compare("source", "in", random.nextLong(9), random.nextLong(300)),
                plans.compare("source", ">", random.nextLong(300)),
                isNull,
                Plans.call("not", isNull))));
    for (String operator : List.of(">=", "<")) {
      if (random.nextBoolean()) {
        conjuncts.add(
            plans.compare("time", operator, START_MILLIS + random.nextLong(-700_000, 1_200_000)));
      }
    }
    List<Expression> groups =
        new ArrayList<>(
            selectRandom(
                random,
                List.of(
                    List.of(),
                    List.of(plans.column("source")),
                    List.of(plans.column("city")),
                    List.of(plans.column("screen")),
                    List.of(
                        Plans.call("date_trunc", Plans.text("minute"), plans.column("time"))))));
    if (groups.equals(List.of(plans.column("source"))) && random.nextBoolean()) {
      conjuncts.removeFirst();
    }
    List<Measure> measures =
        new ArrayList<>(
            List.of(
                Measure.of("count"),
                Measure.of("sum", plans.column("price")),
                Measure.of(
                    selectRandom(random, List.of("min", "max", "sum")),
                    plans.column(valueColumn))));
    switch (random.nextInt(4)) {
      case 0 -> groups.add(plans.column("account"));
      case 1 -> measures.add(Measure.of("count", plans.column("price")));
      default -> measures.add(createKeyCount());
    }
    return (PlanNode.Aggregate) Plans.aggregate(plans.scan(conjuncts), groups, measures);
  }

  /** Account 0 is hot and has short sessions, so its rows stay in time order. */
  private void addSessions(Random random, int rowCount, int screenCount) {
    while (rows.size() < rowCount) {
      boolean isHot = random.nextInt(40) > 0;
      Long account = isHot ? (Long) 0L : random.nextInt(20) == 0 ? null : 1 + random.nextLong(60);
      Long source =
          random.nextInt(8) == 0 ? null : random.nextInt(4) > 0 ? 0 : random.nextLong(300);
      long visit = random.nextLong();
      long time = START_MILLIS + random.nextInt(1_000_000);
      for (int count = 1 + random.nextInt(isHot ? 3 : 120); count > 0; count--) {
        time += random.nextInt(3) * 1000L;
        addRow(
            account,
            time - (random.nextInt(30) == 0 ? random.nextLong(isHot ? 600_000 : 9_000_000) : 0),
            visit,
            source,
            "city" + (visit & 7),
            // Some runs of the hot key have one screen, and so no entries in its column.
            time / 100_000 % 3 == 0 ? 7 : random.nextInt(screenCount),
            random.nextInt(20) == 0 ? (Long) random.nextLong(-1000, 1L << 36) : null);
      }
    }
  }

  private void addRow(
      Long account, long time, long visit, Long source, String city, long screen, Long price) {
    Long size = rows.size() % 7 == 0 ? null : (visit >> 40) + rows.size();
    rows.add(Arrays.asList(account, time, visit, source, city, screen, price, size, 0L, 0L, 0L));
  }

  private void commitRows() {
    table.appendRows(
        Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows));
    rows.clear();
    expectedInput = table.readRows(table.getSnapshot().files(), Shard.of(BucketRange.ALL));
  }

  private Map<List<Object>, Long> computeExpectedRows(PlanNode plan) {
    return TestTable.countRows(TestTable.executeGeneric(plan, expectedInput));
  }

  private Map<List<Object>, Long> computeRows(PlanNode.Aggregate plan) {
    return computeRows(plan, SHARDS);
  }

  /** Returns the result of the third use, which builds the indexes, or null if it declines. */
  private Map<List<Object>, Long> computeRows(PlanNode.Aggregate plan, List<Shard> shards) {
    Batch result = null;
    for (int use = 0; use < 3 && result == null; use++) {
      SimpleQueryContext context = new SimpleQueryContext();
      result =
          CoveringKernel.tryComputeRows(
              new ScanScope(
                      table.service.getCache().getTable(table.getSnapshot()),
                      table.service.getCache().getTable(table.getSnapshot()).leaseDictionaries(),
                      table.getSnapshot(),
                      shards,
                      List.of(),
                      context,
                      resources)
                  .createTask(
                      TableRead.tryMatch(plan.input(), table.getSnapshot().getDefinition())),
              plan,
              new ResultMemory(new SimpleQueryContext()));
      rangeIndexCount += context.getCount(Counter.PATH_RANGE_INDEX);
    }
    return result == null
        ? null
        : TestTable.countRows(Vectors.toRows(plan.getOutputTypes(), result));
  }

  private static <T> T selectRandom(Random random, List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
