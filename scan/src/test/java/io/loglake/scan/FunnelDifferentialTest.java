package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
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
  private static final TableSchema SCHEMA = createSchema();

  private final Plans plans = new Plans(SCHEMA);
  private final Random random = new Random();
  private int timeUnitMillis;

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
        table.appendRows(
            Vectors.createBatch(
                SCHEMA.columns().stream().map(Column::type).toList(),
                rows.subList(
                    rows.size() * file / FILE_COUNT, rows.size() * (file + 1) / FILE_COUNT)));
        table.advanceClock(Duration.ofSeconds(11));
        Shard shard =
            random.nextInt(5) == 0 ? new Shard(BucketRange.ALL, 1, 2) : Shard.of(BucketRange.ALL);
        checkFunnels(table, shard, file == FILE_COUNT - 1 ? 4 : 1);
        table.runMaintenance();
      }
    }
  }

  private void checkFunnels(TestTable table, Shard shard, int sequenceCount) {
    List<Batch> rows = table.readRows(table.getSnapshot().files(), shard);
    for (int sequence = 0; sequence < sequenceCount; sequence++) {
      List<Long> kinds =
          random.longs(selectRandom(1, 2, 3, 3, 4, 5, 9), 0, KIND_COUNT).boxed().toList();
      // The steps stay the same, so that later plans find an index of every segment.
      for (int repetition = 0; repetition < 14; repetition++) {
        PlanNode plan = createPlan(kinds);
        assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), List.of(shard))))
            .as("shard=%s, plan=%s", shard, plan)
            .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
      }
    }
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
      conjuncts.add(
          plans.compare(
              selectRandom("device", "page"), selectRandom("=", "<>"), random.nextLong(3)));
    }
    PlanNode funnel =
        plans.funnel(
            conjuncts,
            Stream.ofNullable(selectRandom(null, null, null, "device", "device", "page"))
                .map(plans::column)
                .toList(),
            selectRandom(
                0L, 3000L, 10_000L, 45_000L, 60_000L, 300_000L, 1_800_000L, Long.MAX_VALUE / 2),
            kinds.stream().map(kind -> plans.compare("kind", "=", kind)).toList());
    return selectRandom(funnel, funnel, Plans.countLevels(funnel), Plans.addStepMask(funnel));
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
      long arrivalMillis = START_MILLIS + random.nextInt(HISTORY_MILLIS);
      int kindLimit = selectRandom(KIND_COUNT - 3, KIND_COUNT);
      for (int left = (int) (meanLength * random.nextExponential()); left >= 0; left--) {
        arrivalMillis += random.nextInt(4000);
        long time = arrivalMillis - (random.nextInt(30) == 0 ? random.nextInt(600_000) : 0);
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

  private static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>();
    for (String name : List.of("user_id", "event_time", "session", "device", "page", "kind")) {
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
