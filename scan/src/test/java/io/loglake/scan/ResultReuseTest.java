package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans that reuse partial results with the generic engine. */
class ResultReuseTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long START_MILLIS = 20_000 * DAY_MILLIS;
  private static final List<Shard> ONE_SHARD = List.of(Shard.of(BucketRange.ALL));
  private static final List<List<Shard>> SHARD_LISTS =
      List.of(
          ONE_SHARD,
          List.of(Shard.of(new BucketRange(0, 20_000)), Shard.of(new BucketRange(20_000, 60_000))),
          List.of(new Shard(BucketRange.ALL, 1, 3)));

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("scan.seedCount", 3));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void matchesGenericEngineWhileFilesAndTimeBoundsChange(long seed, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    Random random = workload.getRandom();
    List<Shard> shards = SHARD_LISTS.get((int) (seed % SHARD_LISTS.size()));
    Map<String, String> settings =
        Map.of(
            "scan.result_reuse",
            "always",
            "scan.streaming",
            seed % 2 == 0 ? "never" : "always",
            "cache.segment_rows",
            "8000",
            "cache.memory_size",
            seed % 4 == 2 ? "200KiB" : "1GiB");
    try (TestTable table = new TestTable(workload.schema, directory, settings)) {
      table.appendRows(workload.createRows(1000));
      List<PlanNode> plans =
          IntStream.range(0, 20)
              .mapToObj(
                  index -> index < 14 ? workload.createPlan() : workload.createFilteredAggregate())
              .toList();
      long reuseCount = 0;
      for (int round = 0; round < 10; round++) {
        TestTable.Snapshot previous = table.getSnapshot();
        changeFiles(table, workload, round);
        for (TestTable.Snapshot snapshot : List.of(table.getSnapshot(), previous)) {
          List<Batch> rows =
              shards.stream()
                  .flatMap(shard -> table.readRows(snapshot.files(), shard).stream())
                  .toList();
          for (PlanNode plan : plans) {
            PlanNode bounded =
                random.nextBoolean() ? plan : addFilter(plan, createTimeBound(snapshot, random));
            reuseCount +=
                checkResult(table, bounded, snapshot, shards, rows).getCount(Counter.PATH_REUSED);
          }
        }
      }
      assertThat(reuseCount).isGreaterThan(100);
    }
  }

  @ParameterizedTest(name = "isFunnel={0}")
  @ValueSource(booleans = {false, true})
  void scansOnlyTheBoundsAndNewFilesOfARepeatedRange(boolean isFunnel, @TempDir Path directory) {
    Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
    PlanNode plan =
        isFunnel
            ? Plans.countLevels(
                plans.funnel(
                    List.of(plans.compare("event_type", "in", "checkout", "purchase")),
                    List.of(),
                    3 * DAY_MILLIS,
                    List.of(
                        plans.compare("event_type", "=", "checkout"),
                        plans.compare("event_type", "=", "purchase"))))
            : Plans.aggregate(
                plans.scan(List.of()),
                List.of(plans.column("platform")),
                List.of(
                    Measure.of("sum", plans.column("amount")),
                    new Measure("count", true, List.of(plans.column("user_id")), null)));
    try (TestTable table =
        new TestTable(EventSchema.TABLE_SCHEMA, directory, Map.of("scan.streaming", "always"))) {
      IntStream.range(0, 6).forEach(day -> appendDay(table, day, 3));
      IntStream.range(0, 3).forEach(_ -> table.execute(plan, table.getSnapshot(), ONE_SHARD));
      appendDay(table, 4, 0);
      TestTable.Snapshot snapshot = table.getSnapshot();

      SimpleQueryContext context =
          checkResult(
              table,
              addFilter(plan, plans.compare("event_time", ">", START_MILLIS + DAY_MILLIS + 1000)),
              snapshot,
              ONE_SHARD,
              table.readRows(snapshot.files(), ONE_SHARD.getFirst()));

      assertThat(context.getCount(Counter.PATH_REUSED)).isEqualTo(1);
      assertThat(context.getCount(Counter.FILES_SCANNED)).isEqualTo(2);
    }
  }

  private static void appendDay(TestTable table, int day, int level) {
    long startMillis = START_MILLIS + day * DAY_MILLIS;
    EventBatchBuilder builder = new EventBatchBuilder(60_000);
    new EventGenerator(1, 100, 300, false, 0)
        .generateEvents(
            startMillis,
            startMillis + 300_000,
            _ -> true,
            event -> {
              if (event.getEventTimeMillis() >= startMillis) {
                builder.appendEvent(event, level, builder.getRowCount());
              }
            });
    table.commitChange(
        Operation.APPEND, List.of(table.writeFile(level, List.of(builder.build()))), List.of());
  }

  /** Appends rows, some of them late, or compacts files, or deletes a third of a file's rows. */
  private static void changeFiles(TestTable table, RandomWorkload workload, int round) {
    List<DataFile> files = table.getSnapshot().files();
    int index = workload.getRandom().nextInt(files.size());
    switch (round % 5) {
      case 2 -> table.compactFiles(files.subList(index, files.size()));
      case 4 -> {
        Batch rows = table.readRows(List.of(files.get(index)), ONE_SHARD.getFirst()).getFirst();
        int[] positions = IntStream.range(0, rows.rowCount()).filter(row -> row % 3 != 1).toArray();
        table.commitChange(
            Operation.DELETE,
            List.of(table.writeFile(1, List.of(rows.gather(positions, positions.length)))),
            List.of(files.get(index)));
      }
      default -> table.appendRows(workload.createRows(round % 2 == 0 ? 1000 : 20));
    }
    if (workload.getRandom().nextInt(3) == 0) {
      table.advanceClock(Duration.ofSeconds(11));
      table.runMaintenance();
    }
  }

  /** Returns a bound at or next to the first or last time of a file. */
  private static Expression createTimeBound(TestTable.Snapshot snapshot, Random random) {
    DataFile file = snapshot.files().get(random.nextInt(snapshot.files().size()));
    Plans plans = new Plans(snapshot.schema());
    return random.nextBoolean() && file.times().minMillis() != Long.MIN_VALUE
        ? plans.compare("event_time", random.nextBoolean() ? ">" : ">=", file.times().minMillis())
        : plans.compare("event_time", random.nextBoolean() ? "<" : "<=", file.times().maxMillis());
  }

  private static PlanNode addFilter(PlanNode plan, Expression predicate) {
    return plan instanceof PlanNode.TableScan
        ? new PlanNode.Filter(plan, predicate)
        : plan.withChildren(List.of(addFilter(plan.getChildren().getFirst(), predicate)));
  }

  private static SimpleQueryContext checkResult(
      TestTable table,
      PlanNode plan,
      TestTable.Snapshot snapshot,
      List<Shard> shards,
      List<Batch> rows) {
    SimpleQueryContext context = new SimpleQueryContext();
    assertThat(TestTable.countRows(table.execute(plan, snapshot, shards, context)))
        .as("version=%d, plan=%s", snapshot.version(), plan)
        .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
    return context;
  }
}
