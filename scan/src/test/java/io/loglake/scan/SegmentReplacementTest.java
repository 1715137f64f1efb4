package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The loads and index builds that run beside scans, as for the output of a compaction. */
class SegmentReplacementTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Shard SHARD = Shard.of(BucketRange.ALL);

  private final Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
  private final Expression timeBound = plans.compare("event_time", ">=", START_MILLIS + 20_000);
  private final List<PlanNode> reports =
      List.of(
          Plans.aggregate(
              plans.scan(List.of(plans.compare("channel", "=", "email"), timeBound)),
              List.of(plans.column("page")),
              List.of(new Measure("count", true, List.of(plans.column("user_id")), null))),
          Plans.countLevels(
              plans.funnel(
                  List.of(timeBound),
                  List.of(),
                  60_000,
                  List.of(
                      plans.compare("event_type", "=", "page_view"),
                      plans.compare("event_type", "=", "click")))));
  private TestTable table;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(EventSchema.TABLE_SCHEMA, directory, Map.of());
    EventBatchBuilder rows = new EventBatchBuilder(300_000);
    new EventGenerator(1, 500, 300, true, 0)
        .generateEvents(
            START_MILLIS,
            START_MILLIS + 300_000,
            _ -> true,
            event -> rows.appendEvent(event, 0, rows.getRowCount()));
    table.appendRows(rows.build());
    assertThat(table.getSnapshot().getRowCount()).isGreaterThan(SegmentLoader.SMALL_SEGMENT_ROWS);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void buildsTheIndexesInUseBeforeTheSwitch() {
    runReports(30);
    var expectedRows = runReports(1);

    compactAndMaintain();

    assertThat(getView().hasReplacedFiles()).isFalse();
    long warmBytes = measureViewBytes(SHARD);
    assertThat(runReports(10)).isEqualTo(expectedRows);
    // Indexes are 39% of the bytes. Only some time bounds need the 2 KB bitmap of tied runs.
    assertThat(measureViewBytes(SHARD)).isBetween(warmBytes, warmBytes + 4096);
  }

  @Test
  void buildsTheIndexesOfScannedShardsBeforeAStandbyIsWarm() {
    Shard owned = Shard.of(new BucketRange(0, 4096));
    Shard standby = Shard.of(new BucketRange(4096, Buckets.BUCKET_COUNT));
    var inputs = table.getSnapshot().files();
    table.commitChange(
        Operation.COMPACT, List.of(table.writeFile(2, table.readRows(inputs, SHARD))), inputs);
    runReports(30, owned);

    table.service.setOwnedShards(table.getSnapshot(), List.of(owned, standby));
    table.runMaintenance();

    assertThat(table.service.isWarm()).isTrue();
    long warmBytes = measureViewBytes(standby);
    runReports(10, standby);
    assertThat(measureViewBytes(standby)).isBetween(warmBytes, warmBytes + 4096);
  }

  @Test
  void keepsTheRequiredIndexesOfAStandbyThatGetsFewScans() {
    Shard owned = Shard.of(new BucketRange(0, Buckets.BUCKET_COUNT / 2));
    Shard standby = Shard.of(new BucketRange(Buckets.BUCKET_COUNT / 2, Buckets.BUCKET_COUNT));
    EventBatchBuilder rows = new EventBatchBuilder(400_000);
    new EventGenerator(2, 1000, 3000, false, 0)
        .generateEvents(
            START_MILLIS,
            START_MILLIS + 300_000,
            _ -> true,
            event -> rows.appendEvent(event, 1, rows.getRowCount()));
    table.commitChange(
        Operation.DELETE,
        List.of(table.writeFile(2, List.of(rows.build()))),
        table.getSnapshot().files());
    table.service.setOwnedShards(table.getSnapshot(), List.of(owned, standby));
    runReports(30, owned);
    Segment segment =
        getCache()
            .getView(table.getSnapshot(), standby)
            .getFileSets()
            .getFirst()
            .getSegments()
            .getFirst();
    Predicate<BlockKey> isRequiredIndex = key -> key instanceof BlockKey.Index && !key.isOptional();

    for (int round = 0; round < 3; round++) {
      table.runMaintenance();
    }
    long indexBytes = segment.getBlocks().getSizeBytes(1, isRequiredIndex);
    getCache().getBlocks().dropBlocks(segment.getBlocks(), isRequiredIndex);
    table.advanceClock(Duration.ofSeconds(6));
    table.runMaintenance();

    assertThat(indexBytes).isPositive();
    assertThat(segment.getBlocks().getSizeBytes(1, isRequiredIndex)).isEqualTo(indexBytes);
    runReports(3, standby);
    assertThat(segment.getBlocks().getSizeBytes(0, isRequiredIndex))
        .isBetween(indexBytes, indexBytes + 4096);
  }

  /** A scan that is preempted while it holds load memory would block all others on their cores. */
  @Test
  void loadsRareColumnsOnAnotherThreadAndChargesTheScan() {
    CompletableFuture<Thread> loadThread = new CompletableFuture<>();

    getCache()
        .getLoader()
        .loadRareColumns(
            getView().getFileSets().getFirst().getSegments().getFirst(),
            BlockKey.Structure.RUNS,
            List.of(),
            (_, _) -> loadThread.complete(Thread.currentThread()))
        .join()
        .releaseBlocks();

    assertThat(loadThread)
        .succeedsWithin(Duration.ofMinutes(1))
        .isNotSameAs(Thread.currentThread());
  }

  @Test
  void loadsNoOutputWhoseInputWasNotCached() {
    getView();

    compactAndMaintain();

    assertThat(getView().hasReplacedFiles()).isFalse();
    assertThat(table.getLoadedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"30000000, 31", "1000000000, 140"})
  void defersTheSwitchUntilTheBudgetAllowsItOrTheInputExpires(
      long earlierRowCount, int expectedDelaySeconds) {
    var expectedRows = runReports(3);
    table.service.setOwnedShards(table.getSnapshot(), List.of(SHARD));
    assertThat(getCache().getReplacementBudget().tryAcquireRows(earlierRowCount)).isTrue();

    compactAndMaintain();
    table.advanceClock(Duration.ofSeconds(expectedDelaySeconds - 10));
    table.runMaintenance();
    assertThat(getView().hasReplacedFiles()).isTrue();
    assertThat(runReports(1)).isEqualTo(expectedRows);

    table.advanceClock(Duration.ofSeconds(10));
    table.runMaintenance();
    assertThat(getView().hasReplacedFiles()).isFalse();
    long loadedBytes = table.getLoadedBytes();
    assertThat(runReports(1)).isEqualTo(expectedRows);
    assertThat(table.getLoadedBytes()).isEqualTo(loadedBytes);
  }

  private void compactAndMaintain() {
    table.compactFiles(table.getSnapshot().files());
    assertThat(getView().hasReplacedFiles()).isTrue();
    table.runMaintenance();
  }

  /** Returns the results of the last round. */
  private List<Map<List<Object>, Long>> runReports(int roundCount) {
    return runReports(roundCount, SHARD);
  }

  private List<Map<List<Object>, Long>> runReports(int roundCount, Shard shard) {
    return IntStream.range(0, roundCount)
        .mapToObj(
            _ ->
                reports.stream()
                    .map(plan -> table.execute(plan, table.getSnapshot(), List.of(shard)))
                    .map(TestTable::countRows)
                    .toList())
        .toList()
        .getLast();
  }

  private long measureViewBytes(Shard shard) {
    return getCache().getView(table.getSnapshot(), shard).getFileSets().stream()
        .flatMap(set -> set.getSegments().stream())
        .mapToLong(segment -> segment.getBlocks().getSizeBytes())
        .sum();
  }

  private TableCache getCache() {
    return table.service.getCache().getTable(table.getSnapshot());
  }

  private ShardView getView() {
    return getCache().getView(table.getSnapshot(), SHARD);
  }
}
