package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Scans read a wide column from the files' pages until loading it would have cost less. */
class StreamedColumnTest {
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
                  new Column(13, "event_time", DataType.TIMESTAMP, true),
              new Column(16, "session_id", DataType.BIGINT, true),
                  new Column(19, "url", DataType.VARCHAR, true)),
          List.of());
  private static final List<Shard> ONE_SHARD = List.of(Shard.of(BucketRange.ALL));
  private static final Plans PLANS = new Plans(SCHEMA);
  private static final Map<String, String> SETTINGS =
      Map.of("cache.disk_size", "0", "scan.adaptive_indexes", "false");
  private static final int ROW_COUNT = 120_000;
  private static final long URL_BYTES = 50L * ROW_COUNT;

  private static TestTable table;
  private static List<Batch> allRows;

  @BeforeAll
  static void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, SETTINGS);
    table.commitChange(Operation.APPEND, List.of(writeFile(0), writeFile(1)), List.of());
    allRows = table.readRows(table.getSnapshot().files(), ONE_SHARD.getFirst());
  }

  @AfterAll
  static void closeTable() {
    table.close();
  }

  static Stream<PlanNode> listPlans() {
    Expression like = PLANS.compare("url", "like", "%=77%");
    Expression isRecent = PLANS.compare("event_time", ">", 70_000L);
    return Stream.of(
        Plans.aggregate(
            PLANS.scan(List.of(like)),
            List.of(PLANS.column("session_id")),
            List.of(Plans.Measure.of("count"))),
        Plans.aggregate(
            PLANS.scan(List.of(isRecent, like)),
            List.of(PLANS.column("user_id")),
            List.of(Plans.Measure.of("max", PLANS.column("event_time")))),
        Plans.aggregate(
            PLANS.scan(List.of(isRecent)),
            List.of(PLANS.column("session_id")),
            List.of(Plans.Measure.of("max", PLANS.column("url")))));
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void loadsTheColumnOnlyAfterSeveralScans(PlanNode plan) {
    table.restartService();
    Map<List<Object>, Long> expected = TestTable.countRows(TestTable.executeGeneric(plan, allRows));
    List<Boolean> isLoaded = new ArrayList<>();

    for (int scan = 0; scan < 4; scan++) {
      assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), ONE_SHARD)))
          .isEqualTo(expected);
      isLoaded.add(table.service.getCache().getMemoryBytes() > URL_BYTES);
    }

    assertThat(isLoaded).startsWith(false, false).endsWith(true);
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void accountsForItsWindowsUntilTheSegmentIsClosed(PlanNode plan) {
    table.restartService();

    assertThat(measureMaxBatchBytes(table, plan, TestTable.executeGeneric(plan, allRows)))
        .isGreaterThan(500_000);
  }

  @Test
  void holdsThePagesOfOnlySomeOfManyFiles(@TempDir Path directory) {
    try (TestTable manyFiles = new TestTable(SCHEMA, directory, SETTINGS)) {
      manyFiles.commitChange(
          Operation.APPEND,
          IntStream.range(0, 64).mapToObj(index -> writeFullPage(manyFiles, index)).toList(),
          List.of());
      PlanNode plan = listPlans().toList().getLast();
      List<List<Object>> expectedRows =
          TestTable.executeGeneric(
              plan, manyFiles.readRows(manyFiles.getSnapshot().files(), ONE_SHARD.getFirst()));

      assertThat(measureMaxBatchBytes(manyFiles, plan, expectedRows))
          .isBetween(16L << 20, 40L << 20);
    }
  }

  /** Also checks the result of {@code plan}, and that all bytes are released. */
  private static long measureMaxBatchBytes(
      TestTable source, PlanNode plan, List<List<Object>> expectedRows) {
    LongSummaryStatistics totals = new LongSummaryStatistics();
    AtomicLong batchBytes = new AtomicLong();
    QueryContext delegate = new SimpleQueryContext();
    QueryContext context =
        Reflection.newProxy(
            QueryContext.class,
            (_, method, arguments) -> {
              if (method.getName().equals("addBatchBytes")) {
                totals.accept(batchBytes.addAndGet((Long) arguments[0]));
              }
              return method.invoke(delegate, arguments);
            });

    assertThat(TestTable.countRows(source.execute(plan, source.getSnapshot(), ONE_SHARD, context)))
        .isEqualTo(TestTable.countRows(expectedRows));
    assertThat(batchBytes.get()).isZero();
    return totals.getMax();
  }

  /** Writes one page of 1 MB with rows of all users. */
  private static DataFile writeFullPage(TestTable target, int fileIndex) {
    Random random = new Random(fileIndex);
    List<List<Object>> rows =
        LongStream.range(0, 4000)
            .mapToObj(
                row ->
                    Arrays.<Object>asList(
                        row,
                        100_000L + fileIndex,
                        row % 7,
                        random.nextLong() + "x".repeat(230),
                        (long) fileIndex,
                        row,
                        0L))
            .toList();
    return target.writeFile(
        2,
        List.of(Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows)));
  }

  /** Both files have rows of each user, whose sessions overlap. */
  private static DataFile writeFile(int parity) {
    Random random = new Random(parity);
    List<List<Object>> rows =
        LongStream.range(0, ROW_COUNT)
            .filter(row -> row % 2 == parity)
            .mapToObj(
                row ->
                    Arrays.<Object>asList(
                        row / 100 % 300,
                        row,
                        (row + (row % 25 == 0 ? 50 : 0)) / 50,
                        row % 13 == 0
                            ? null
                            : "https://example.test/a/long/common/path?item=" + random.nextLong(),
                        0L,
                        row,
                        0L))
            .toList();
    return table.writeFile(
        2,
        List.of(Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows)));
  }
}
