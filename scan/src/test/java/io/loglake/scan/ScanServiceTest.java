package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what scans fetch, and the cases that small random tables do not reach. */
class ScanServiceTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Shard SHARD = Shard.of(BucketRange.ALL);

  private final EventGenerator generator = new EventGenerator(1, 500, 300, true, 0);
  private final Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
  private final PlanNode report =
      Plans.aggregate(
          plans.scan(List.of(plans.compare("channel", "=", "email"))),
          List.of(plans.column("page")),
          List.of(
              new Measure("count", true, List.of(plans.column("user_id")), null),
              Measure.of("sum", plans.column("amount"))));
  private TestTable table;
  private long nowMillis = START_MILLIS;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(EventSchema.TABLE_SCHEMA, directory, Map.of());
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void fetchesColumnsOnceForConcurrentQueries(@TempDir Path directory) {
    appendSeconds(60);
    try (TestTable reference = new TestTable(EventSchema.TABLE_SCHEMA, directory, Map.of())) {
      DataFile file = table.getSnapshot().files().getFirst();
      reference.store.writeObject(file.path(), table.store.readObject(file.path()).join()).join();
      reference.commitChange(TableChange.Operation.APPEND, List.of(file), List.of());
      reference.execute(report, reference.getSnapshot(), List.of(SHARD));

      try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
        IntStream.range(0, 16)
            .forEach(
                _ ->
                    threads.execute(
                        () -> table.execute(report, table.getSnapshot(), List.of(SHARD))));
      }

      assertThat(table.getLoadedBytes()).isPositive().isEqualTo(reference.getLoadedBytes());
    }
  }

  @Test
  void fetchesNothingForQueriesAfterCommitsAndCompaction() {
    appendSeconds(30);
    table.service.setOwnedShards(table.getSnapshot(), List.of(SHARD));
    IntStream.range(0, 3).forEach(_ -> checkResult(report));

    for (int round = 0; round < 6; round++) {
      appendSeconds(2);
      if (round % 3 == 2) {
        table.compactFiles(table.getSnapshot().files());
      }
      assertThat(checkResult(report).getCount(Counter.REMOTE_BYTES)).isZero();
      table.advanceClock(Duration.ofSeconds(11));
      table.runMaintenance();
      assertThat(checkResult(report).getCount(Counter.REMOTE_BYTES)).isZero();
    }

    assertThat(getView().hasReplacedFiles()).isFalse();
  }

  @Test
  void neitherPrefetchesRareColumnsNorEvictsOthersForThem(@TempDir Path directory) {
    table.close();
    table =
        new TestTable(
            EventSchema.TABLE_SCHEMA,
            directory,
            Map.of("cache.memory_size", "3MiB", "cache.disk_size", "0"));
    appendSeconds(240);
    table.service.setOwnedShards(table.getSnapshot(), List.of(SHARD));
    IntStream.range(0, 1200)
        .forEach(_ -> table.execute(report, table.getSnapshot(), List.of(SHARD)));
    // The request counts decay, as those of a standby shard without queries do.
    IntStream.range(0, 900).forEach(_ -> table.runMaintenance());
    List<Column> prefetched = table.service.listPrefetchedColumns(table.getSnapshot());

    table.service.addColumnsInUse(
        Map.of(
            TestTable.TABLE_ID,
            EventSchema.TABLE_SCHEMA.columns().stream().map(Column::fieldId).toList()));
    for (String name :
        List.of(
            "event_id",
            "item_id",
            "shop_id",
            "duration_ms",
            "category_id",
            "_source_offset",
            "_arrival_time")) {
      PlanNode rare =
          Plans.aggregate(
              plans.scan(List.of()), List.of(), List.of(Measure.of("max", plans.column(name))));
      IntStream.range(0, 10).forEach(_ -> table.execute(rare, table.getSnapshot(), List.of(SHARD)));
    }

    assertThat(table.meters.counter("loglake.cache.evicted.bytes").count()).isPositive();
    assertThat(table.service.listPrefetchedColumns(table.getSnapshot())).isEqualTo(prefetched);
    assertThat(table.service.isWarm()).isTrue();
    assertThat(table.service.getMissNanos()).isZero();
    assertThat(checkResult(report).getCount(Counter.REMOTE_BYTES)).isZero();
  }

  @Test
  void countsLoadsOfEvictedBlocksAsMisses(@TempDir Path directory) {
    table.close();
    table =
        new TestTable(
            EventSchema.TABLE_SCHEMA,
            directory,
            Map.of("cache.memory_size", "64KiB", "cache.disk_size", "0"));
    appendSeconds(240);
    PlanNode count =
        Plans.aggregate(
            plans.scan(List.of(plans.compare("event_time", ">", START_MILLIS + 9000))),
            List.of(),
            List.of(Measure.of("count")));
    try (SegmentReader reader =
        getView().openReaders(List.of(), TimeRange.ALL, table.createReadContext()).getFirst()) {
      reader.getRuns();
    }

    table.execute(count, table.getSnapshot(), List.of(SHARD));

    assertThat(table.service.getMissNanos()).isPositive();
  }

  @Test
  void mergesSmallSegmentsWithoutFetching() {
    for (int round = 0; round < 8; round++) {
      appendSeconds(1);
      checkResult(report);
    }
    long loadedBytes = table.getLoadedBytes();

    table.runMaintenance();
    checkResult(report);

    assertThat(getView().openReaders(List.of(), TimeRange.ALL, table.createReadContext()))
        .hasSize(1);
    assertThat(table.getLoadedBytes()).isEqualTo(loadedBytes);
  }

  @Test
  void mergesSegmentsWhoseTextKeysAreReadInSeveralParts(@TempDir Path directory) {
    TableSchema schema =
        TestTable.createSchema(
            List.of(
                new Column(10, "key", DataType.VARCHAR, true),
                new Column(13, "time", DataType.TIMESTAMP, true)),
            List.of());
    table.close();
    table = new TestTable(schema, directory, Map.of());
    PlanNode scan = new Plans(schema).scan(List.of());
    for (int round = 0; round < 2; round++) {
      table.appendRows(
          Vectors.createBatch(
              schema.columns().stream().map(Column::type).toList(),
              IntStream.range(8000 * round, 8000 * (round + 1))
                  .asLongStream()
                  .mapToObj(
                      offset ->
                          List.<Object>of(
                              "%0200d".formatted(offset),
                              START_MILLIS + offset,
                              0L,
                              offset,
                              START_MILLIS))
                  .toList()));
      checkResult(scan);
    }

    table.runMaintenance();

    checkResult(scan);
    assertThat(getView().openReaders(List.of(), TimeRange.ALL, table.createReadContext()))
        .hasSize(1);
  }

  @Test
  void readsCompactedFilesWhenTheirCachedInputsAreDeleted() {
    appendSeconds(30);
    checkResult(report);
    List<DataFile> inputs = table.getSnapshot().files();
    table.compactFiles(inputs);
    inputs.forEach(file -> table.store.deleteObject(file.path()).join());
    assertThat(getView().hasReplacedFiles()).isTrue();

    checkResult(plans.scan(List.of(plans.compare("region", "=", "region_7"))));
    checkResult(
        Plans.aggregate(
            plans.scan(List.of()),
            List.of(plans.column("platform")),
            List.of(Measure.of("count"))));
  }

  @Test
  void readsOnlyPagesOfWideColumnsForLookup() {
    appendSeconds(400);
    Session session = generator.openSession(generator.findSessionIndex(START_MILLIS + 100_000));
    PlanNode lookup =
        plans.latestRows(
            List.of(plans.compare("user_id", "=", session.getUserId())), true, true, 10);
    checkResult(lookup);

    long pageBytes = checkResult(lookup).getCount(Counter.REMOTE_BYTES);

    assertThat(pageBytes)
        .isPositive()
        .isLessThan(table.getSnapshot().files().getFirst().sizeBytes() / 8);
    assertThat(table.service.getCache().getMemoryBytes())
        .isLessThan(20 * table.getSnapshot().getRowCount());
  }

  @Test
  void loadsASegmentThatManyLookupsHaveMissed() throws InterruptedException {
    appendSeconds(30);
    long userId = 0;

    // The load runs in the background, after 32 misses; a lookup has two passes.
    while (countLookupMisses(userId++) > 0) {
      assertThat(userId).isLessThan(1000);
      Thread.sleep(userId > 40 ? 20 : 0);
    }

    assertThat(userId).isGreaterThan(16);
  }

  @Test
  void loadsTheKeysOfAStoredSegmentAfterAFewLookups() throws InterruptedException {
    appendSeconds(100);
    List<DataFile> inputs = table.getSnapshot().files();
    DataFile file = table.writeStoredFile(table.readRows(inputs, SHARD));
    assertThat(SegmentEncoder.hasSegment(file)).isTrue();
    table.commitChange(TableChange.Operation.COMPACT, List.of(file), inputs);

    for (long absentUserId = 0; absentUserId < 4; absentUserId++) {
      countLookupMisses(absentUserId);
    }

    Segment segment =
        table
            .service
            .getCache()
            .getTable(table.getSnapshot())
            .getView(table.getSnapshot(), SHARD)
            .getFileSets()
            .getFirst()
            .getSegments()
            .getFirst();
    for (int attempt = 0; !segment.getBlocks().contains(BlockKey.Structure.KEYS); attempt++) {
      assertThat(attempt).isLessThan(3000);
      Thread.sleep(10);
    }
    assertThat(countLookupMisses(4)).isZero();
    assertThat(segment.getBlocks().contains(BlockKey.Structure.TIMES)).isFalse();
  }

  @Test
  void selectsDistinctValuesOfColumnsThatAreConstantInSomeRuns() {
    appendSeconds(100);

    for (String column : List.of("session_id", "campaign_id", "item_id", "amount", "url")) {
      checkResult(
          Plans.aggregate(
              plans.scan(List.of(plans.compare("event_time", ">", START_MILLIS + 40_000))),
              List.of(plans.column("platform"), plans.column(column)),
              List.of()));
    }
  }

  @Test
  void answersAfterColumnOutgrowsItsDictionary() {
    PlanNode byEvent =
        Plans.aggregate(
            plans.scan(List.of(plans.compare("event_id", ">", 0L))),
            List.of(plans.column("event_id")),
            List.of(Measure.of("count")));
    PlanNode byUrl =
        Plans.aggregate(
            plans.scan(List.of(plans.compare("url", "like", "%77"))),
            List.of(plans.column("url")),
            List.of(Measure.of("count")));

    for (int round = 0; round < 2; round++) {
      appendSeconds(80);
      checkResult(byEvent);
      checkResult(byUrl);
    }
    table.runMaintenance();

    checkResult(byEvent);
    checkResult(byUrl);
  }

  @Test
  void computesStepMasksAndIndexedFunnelsOfSessions() {
    appendSeconds(300);
    List<Expression> steps =
        Stream.of("search", "add_to_cart", "checkout", "purchase")
            .map(type -> plans.compare("event_type", "=", type))
            .toList();
    List<Expression> range = List.of(plans.compare("event_time", ">=", START_MILLIS - 100_000));

    for (long windowMillis : new long[] {10_000, 17_000, 60_000, 100_000, 1_800_000}) {
      PlanNode funnel = plans.funnel(range, List.of(plans.column("region")), windowMillis, steps);
      checkResult(Plans.countLevels(funnel));
      checkResult(Plans.addStepMask(funnel));
    }
  }

  private ShardView getView() {
    return table
        .service
        .getCache()
        .getTable(table.getSnapshot())
        .getView(table.getSnapshot(), SHARD);
  }

  private SimpleQueryContext checkResult(PlanNode plan) {
    SimpleQueryContext context = new SimpleQueryContext();
    List<List<Object>> expected =
        TestTable.executeGeneric(plan, table.readRows(table.getSnapshot().files(), SHARD));
    assertThat(
            TestTable.countRows(table.execute(plan, table.getSnapshot(), List.of(SHARD), context)))
        .isEqualTo(TestTable.countRows(expected));
    assertThat(expected).isNotEmpty();
    return context;
  }

  private long countLookupMisses(long userId) {
    SimpleQueryContext context = new SimpleQueryContext();
    table.execute(
        plans.latestRows(List.of(plans.compare("user_id", "=", userId)), true, true, 10),
        table.getSnapshot(),
        List.of(SHARD),
        context);
    return context.getCount(Counter.CACHE_MISSES);
  }

  private void appendSeconds(int seconds) {
    EventBatchBuilder rows = new EventBatchBuilder(1000 * seconds);
    long firstOffset = table.getSnapshot().getRowCount();
    generator.generateEvents(
        nowMillis,
        nowMillis + 1000L * seconds,
        _ -> true,
        event -> rows.appendEvent(event, 0, firstOffset + rows.getRowCount()));
    nowMillis += 1000L * seconds;
    table.appendRows(rows.build());
  }
}
