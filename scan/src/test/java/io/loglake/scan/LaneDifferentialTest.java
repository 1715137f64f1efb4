package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the lane path with the generic engine where its rounded times are least exact: windows
 * and bounds within a millisecond of rows, gaps of any size, and rows far from all others.
 */
class LaneDifferentialTest {
  private static final int ROW_COUNT = 12_000;
  private static final int STEP_KIND_COUNT = 5;
  private static final int CLOSE_PAIR_COUNT = 150;
  private static final int QUERY_COUNT = 60;
  private static final int MAX_REQUEST_COUNT = 2000;
  private static final Shard SHARD = Shard.of(BucketRange.ALL);
  private static final TableSchema SCHEMA = FunnelDifferentialTest.createSchema();

  private final Plans plans = new Plans(SCHEMA);
  private final Random random = new Random();
  private final List<List<Object>> rows = new ArrayList<>();
  private long gapMillis;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("scan.seedCount", 8));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngine(long seed, @TempDir Path directory) {
    random.setSeed(seed * 0x9e3779b97f4a7c15L);
    gapMillis = List.of(4000L, 300L, 40_000L, 3_000_000L).get((int) (seed % 4));
    createRows(seed % 3 == 0 ? -1_000_000 : 1_700_000_000_000L);
    Map<Counter, Long> countByPath = new EnumMap<>(Counter.class);
    try (TestTable table =
        new TestTable(
            SCHEMA,
            directory,
            Map.of("cache.segment_rows", "32000", "scan.result_reuse", "never"))) {
      List<Long> repeatedKinds = createKinds();
      int appendedCount = 0;
      for (int rowCount : new int[] {6000, 4000, 1400, 500, 100}) {
        FunnelDifferentialTest.appendRows(
            table, rows.subList(appendedCount, appendedCount += rowCount));
        // A scan between the commits keeps the files in separate segments.
        runPlan(table, createPlan(repeatedKinds));
      }
      for (int count = 0; count < MAX_REQUEST_COUNT / 4; count++) {
        runPlan(table, createPlan(count % 2 == 0 ? repeatedKinds : createKinds()));
        table.awaitIndexBuilds();
      }
      List<Batch> batches = table.readRows(table.getSnapshot().files(), SHARD);
      for (int count = 0;
          countByPath.getOrDefault(Counter.PATH_FUNNEL_LANES, 0L) < QUERY_COUNT;
          count++) {
        assertThat(count).isLessThan(MAX_REQUEST_COUNT);
        PlanNode plan = createPlan(random.nextBoolean() ? repeatedKinds : createKinds());
        SimpleQueryContext context = new SimpleQueryContext();
        List<List<Object>> result =
            table.execute(
                plan, table.getSnapshot(), List.of(SHARD), context, StreamingPolicy.NEVER);
        for (Counter path : List.of(Counter.PATH_FUNNEL_LANES, Counter.PATH_CHAIN_INDEX)) {
          if (context.getCount(path) > 0) {
            countByPath.merge(path, 1L, Long::sum);
            assertThat(TestTable.countRows(result))
                .as("path=%s, plan=%s", path, plan)
                .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, batches)));
          }
        }
      }
    }
  }

  private static void runPlan(TestTable table, PlanNode plan) {
    table.execute(
        plan, table.getSnapshot(), List.of(SHARD), new SimpleQueryContext(), StreamingPolicy.NEVER);
  }

  private List<Long> createKinds() {
    return random.longs(random.nextInt(2, 6), 0, STEP_KIND_COUNT).boxed().toList();
  }

  private PlanNode createPlan(List<Long> kinds) {
    List<Expression> conjuncts = new ArrayList<>();
    long firstTime = selectTime();
    long secondTime = selectTime();
    if (random.nextInt(4) > 0) {
      conjuncts.add(plans.compare("event_time", ">=", Math.min(firstTime, secondTime)));
    }
    if (random.nextInt(3) == 0) {
      conjuncts.add(plans.compare("event_time", "<=", Math.max(firstTime, secondTime)));
    }
    if (random.nextBoolean()) {
      conjuncts.add(plans.compare("kind", "in", kinds.toArray()));
    }
    if (random.nextInt(6) == 0) {
      conjuncts.add(plans.compare("device", "<>", 1L));
    }
    long windowMillis =
        switch (random.nextInt(6)) {
          case 0, 1 -> List.of(60_000L, 600_000L, 86_400_000L).get(random.nextInt(3));
          case 2 -> Math.abs(firstTime - secondTime);
          default -> gapMillis * random.nextInt(1, 20) + random.nextInt(-1, 2);
        };
    return plans.funnel(
        conjuncts,
        random.nextInt(4) == 0
            ? List.of(plans.column(random.nextBoolean() ? "device" : "session"))
            : List.of(),
        windowMillis,
        kinds.stream().map(kind -> plans.compare("kind", "=", kind)).toList());
  }

  private long selectTime() {
    return (Long) rows.get(random.nextInt(rows.size())).get(1) + random.nextInt(-1, 2);
  }

  /** Gaps are nearly multiples of {@link #gapMillis}, so many chains end at a window's edge. */
  private void createRows(long startMillis) {
    int keyCount = List.of(40, 300, 2000).get(random.nextInt(3));
    // More codes leave a slot fewer bits for its gap.
    int otherKindCount = List.of(1, 400, 3000).get(random.nextInt(3));
    boolean hasOutliers = random.nextBoolean();
    // The two rows of these keys arrive apart and in any order, with times within a tick.
    for (long key = keyCount; key < keyCount + CLOSE_PAIR_COUNT; key++) {
      long time = startMillis + random.nextLong(600 * gapMillis);
      for (int row = 0; row < 2; row++) {
        long arrivalMillis = startMillis + random.nextLong(600 * gapMillis);
        addRow(key, time + random.nextInt(3), key, random.nextInt(STEP_KIND_COUNT), arrivalMillis);
      }
    }
    while (rows.size() < ROW_COUNT) {
      long key = random.nextInt(8) == 0 ? 1 : random.nextInt(keyCount);
      long session = random.nextLong();
      long arrivalMillis = startMillis + random.nextLong(600 * gapMillis);
      for (int left = (int) (25 * random.nextExponential()); left >= 0; left--) {
        arrivalMillis += Math.max(0, gapMillis * random.nextInt(3) + random.nextInt(-1, 2));
        long time = arrivalMillis - (random.nextInt(25) == 0 ? gapMillis * random.nextInt(200) : 0);
        if (hasOutliers && random.nextInt(3000) == 0) {
          time += Duration.ofHours(random.nextBoolean() ? 3 : -400_000).toMillis();
        }
        long kind =
            random.nextInt(4) == 0
                ? STEP_KIND_COUNT + random.nextInt(otherKindCount)
                : Long.numberOfTrailingZeros(random.nextLong()) % STEP_KIND_COUNT;
        addRow(key, time, session, kind, arrivalMillis);
      }
    }
    rows.sort(Comparator.comparingLong(row -> (Long) row.getLast()));
    rows.subList(ROW_COUNT, rows.size()).clear();
  }

  private void addRow(long key, long time, long session, long kind, long arrivalMillis) {
    rows.add(
        Arrays.asList(
            key, time, session, session & 3, 0L, kind, 0L, 0L, (long) rows.size(), arrivalMillis));
  }
}
