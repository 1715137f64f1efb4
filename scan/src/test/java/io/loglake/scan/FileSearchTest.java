package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileReader;
import io.loglake.format.DeletionVectors;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Equality conditions on uncached files read only what their secondary indexes find. */
class FileSearchTest {
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
              new Column(13, "event_time", DataType.TIMESTAMP, true),
              new Column(16, "kind", DataType.VARCHAR, true),
              new Column(19, "session_id", DataType.BIGINT, true),
              new Column(22, "order_id", DataType.VARCHAR, true),
              new Column(25, "event_id", DataType.INTEGER, true),
              new Column(28, "amount", DataType.DOUBLE, true),
              new Column(31, "attributes", DataType.MAP, true),
              new Column(34, "url", DataType.VARCHAR, true),
              new Column(37, "status", DataType.INTEGER, true),
              new Column(40, "shop", DataType.INTEGER, true)),
          List.of(16, 37));
  private static final List<Shard> ONE_SHARD = List.of(Shard.of(BucketRange.ALL));
  private static final int FILE_ROWS = 100_000;
  private static final int SESSION_ROWS = 20;
  private static final Plans PLANS = new Plans(SCHEMA);

  private static TestTable table;
  private static List<Batch> allRows;

  @BeforeAll
  static void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of("cache.disk_size", "0"));
    table.commitChange(
        Operation.APPEND,
        List.of(
            writeFile(2, 0, FILE_ROWS),
            writeFile(2, FILE_ROWS, FILE_ROWS),
            writeFile(1, 2 * FILE_ROWS, 3000),
            writeFile(0, 3 * FILE_ROWS, 200)),
        List.of());
    allRows = table.readRows(table.getSnapshot().files(), ONE_SHARD.getFirst());
  }

  @AfterAll
  static void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"purchase", "refund", "absent"})
  void readsSmallPartForRarePartitionValue(String kind) {
    assertThat(
            executeCold(countUsers(PLANS.compare("kind", "=", "view0")))
                .getCount(Counter.BYTES_PRUNED))
        .isZero();
    long commonBytes = table.store.readBytes.get();

    SimpleQueryContext context = executeCold(countUsers(PLANS.compare("kind", "=", kind)));

    assertThat(table.store.readBytes.get()).isLessThan(commonBytes / 10);
    assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isEqualTo(1);
    assertThat(context.getCount(Counter.PAGES_PRUNED)).isPositive();
  }

  @Test
  void readsBucketKeyOnlyIfTheQueryUsesIt() {
    Expression condition = PLANS.compare("kind", "in", "purchase", "error");
    PlanNode withKey = countUsers(condition);
    long withKeyBytes = executeCold(withKey).getCount(Counter.BYTES_PRUNED);

    SimpleQueryContext context =
        executeCold(
            Plans.aggregate(
                PLANS.scan(List.of(condition, PLANS.compare("event_time", ">", 5_000_000L))),
                List.of(PLANS.column("kind")),
                List.of(
                    Plans.Measure.of("count"), Plans.Measure.of("max", PLANS.column("amount")))));

    assertThat(context.getCount(Counter.BYTES_PRUNED)).isGreaterThan(withKeyBytes);
    assertThat(table.execute(withKey, table.getSnapshot(), ONE_SHARD))
        .isEqualTo(TestTable.executeGeneric(withKey, allRows));
  }

  @Test
  void countsEachByteAsReadOrPruned() {
    PlanNode plan = countUsers(PLANS.compare("kind", "=", "purchase"));
    List<Column> columns = Stream.of(10, 13, 16, 28).map(SCHEMA::getColumn).toList();
    DataFile file = table.getSnapshot().files().getFirst();
    long expectedBytes =
        DataFileReader.open(table.store, file, ReadPriority.SCAN)
            .join()
            .fetchBuckets(columns, BucketRange.ALL, TimeRange.ALL, ReadPriority.SCAN)
            .join()
            .getFetchedBytes();
    table.restartService();
    SimpleQueryContext context = new SimpleQueryContext();

    table.execute(plan, new TestTable.Snapshot(SCHEMA, 1, 0, List.of(file)), ONE_SHARD, context);

    assertThat(context.getCount(Counter.REMOTE_BYTES) + context.getCount(Counter.BYTES_PRUNED))
        .isEqualTo(expectedBytes);
  }

  static Stream<Expression> listIdConditions() {
    return Stream.of(
        PLANS.compare("session_id", "=", computeSessionId(12_345)),
        PLANS.compare("order_id", "=", "order-100233"),
        PLANS.compare("event_id", "=", -77L));
  }

  @ParameterizedTest
  @MethodSource("listIdConditions")
  void findsIdWithoutLoadingSegments(Expression condition) {
    SimpleQueryContext context =
        executeCold(PLANS.latestRows(List.of(condition), true, false, 100));

    assertThat(context.getCount(Counter.FILES_PRUNED)).isEqualTo(2);
    assertThat(context.getCount(Counter.ROWS_SCANNED)).isLessThan(300);
    assertThat(table.service.getCache().getMemoryBytes()).isLessThan(FILE_ROWS);
  }

  static Stream<Expression> listSearchableConditions() {
    return Stream.concat(
        listIdConditions(),
        Stream.of(
            PLANS.compare("kind", "=", "purchase"),
            PLANS.compare("kind", "in", "refund", "absent"),
            PLANS.compare("kind", "is_null"),
            PLANS.compare("status", "=", 500L),
            PLANS.compare("session_id", "=", computeSessionId(0)),
            PLANS.compare("url", "=", createUrl(4096)),
            PLANS.compare(
                "session_id",
                "in",
                LongStream.range(0, 100)
                    .mapToObj(index -> computeSessionId(2003 * index))
                    .toArray())));
  }

  @ParameterizedTest
  @MethodSource("listSearchableConditions")
  void returnsMatchingRowsOfEachShard(Expression condition) {
    PlanNode plan = PLANS.scan(List.of(condition));
    compareEachShard(plan);
    compareEachShard(
        new PlanNode.Project(plan, List.of(PLANS.column("event_time"), PLANS.column("url"))));
  }

  @ParameterizedTest
  @MethodSource("listSearchableConditions")
  void omitsDeletedRowsFromSearchesAndLookups(Expression condition) {
    Map<String, DeletionVector> vectors = new HashMap<>();
    List<Batch> liveRows = new ArrayList<>();
    for (int index = 0; index < allRows.size(); index++) {
      DataFile file = table.getSnapshot().files().get(index);
      BitSet positions = new BitSet();
      new Random(index).ints(file.rowCount() / 2, 0, (int) file.rowCount()).forEach(positions::set);
      vectors.put(
          file.path(),
          DeletionVectors.writeVector(
              table.store, UUID.randomUUID() + ".parquet", file, positions, 0));
      positions.flip(0, (int) file.rowCount());
      liveRows.add(
          allRows.get(index).gather(positions.stream().toArray(), positions.cardinality()));
    }
    var snapshot =
        new TestTable.Snapshot(
            SCHEMA,
            1,
            0,
            table.getSnapshot().files(),
            new KeyState(1, vectors, List.of(), List.of()));
    PlanNode rows = PLANS.scan(List.of(condition));
    Object key =
        TestTable.executeGeneric(rows, allRows).stream()
            .map(List::getFirst)
            .filter(Objects::nonNull)
            .findAny()
            .orElse(0L);
    for (PlanNode plan :
        List.of(
            rows,
            new PlanNode.Project(rows, List.of(PLANS.column("event_time"))),
            PLANS.scan(List.of(PLANS.compare(SCHEMA.columns().getFirst().name(), "=", key))))) {
      table.restartService();
      assertThat(TestTable.countRows(table.execute(plan, snapshot, ONE_SHARD)))
          .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, liveRows)));
    }
  }

  private static void compareEachShard(PlanNode plan) {
    for (Shard shard :
        List.of(
            Shard.of(new BucketRange(0, 8192)),
            Shard.of(new BucketRange(8192, 49_152)),
            new Shard(new BucketRange(49_152, Buckets.BUCKET_COUNT), 1, 2))) {
      table.restartService();
      SimpleQueryContext context = new SimpleQueryContext();
      assertThat(
              TestTable.countRows(
                  table.execute(plan, table.getSnapshot(), List.of(shard), context)))
          .isEqualTo(
              TestTable.countRows(
                  TestTable.executeGeneric(
                      plan, table.readRows(table.getSnapshot().files(), shard))));
      assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).as("shard=%s", shard).isEqualTo(1);
    }
  }

  @Test
  void runsFunnelOverSeveralRareValues() {
    SimpleQueryContext context =
        executeCold(
            PLANS.funnel(
                List.of(PLANS.compare("kind", "in", "purchase", "refund", "error")),
                List.of(),
                3_600_000,
                List.of(
                    PLANS.compare("kind", "=", "error"), PLANS.compare("kind", "=", "purchase"))));

    assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isPositive();
    assertThat(context.getCount(Counter.PATH_FUNNEL)).isPositive();
  }

  static Stream<Expression> listUnselectiveConditions() {
    return Stream.of(
        PLANS.compare("kind", "in", "purchase", "view1"),
        PLANS.compare("order_id", "is_null"),
        PLANS.compare(
            "session_id",
            "in",
            LongStream.range(0, 1000).mapToObj(index -> computeSessionId(200 * index)).toArray()));
  }

  @ParameterizedTest
  @MethodSource("listUnselectiveConditions")
  void loadsSegmentsForUnselectiveCondition(Expression condition) {
    assertThat(executeCold(countUsers(condition)).getCount(Counter.PATH_FILE_SEARCH)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"session_id", "order_id", "event_id", "url"})
  @Timeout(120)
  void findsIdsThroughPageFiltersAfterManyLookups(String column) {
    table.restartService();
    LongFunction<Object> idOfRow =
        row ->
            switch (column) {
              case "session_id" -> computeSessionId(row);
              case "order_id" -> "order-" + row;
              case "event_id" -> row - 1000;
              default -> createUrl(row);
            };
    // Filters are built in the background. With them, a file set without a candidate is not opened.
    SimpleQueryContext context;
    long absentRow = 10L * FILE_ROWS;
    do {
      context = new SimpleQueryContext();
      absentRow += SESSION_ROWS;
      table.execute(
          countUsers(PLANS.compare(column, "=", idOfRow.apply(absentRow))),
          table.getSnapshot(),
          ONE_SHARD,
          context);
      assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isPositive();
    } while (context.getCount(Counter.PAGES_PRUNED) > 0);

    assertThat(table.service.getCache().getMemoryBytes())
        .as("at most 3 bytes a value, and no row order")
        .isLessThan(6L * FILE_ROWS);
    for (long firstRow : new long[] {0, 333, 2 * FILE_ROWS + 133}) {
      PlanNode plan =
          PLANS.scan(
              List.of(
                  PLANS.compare(
                      column,
                      "in",
                      LongStream.range(0, 20)
                          .mapToObj(index -> idOfRow.apply(firstRow + 333 * 31 * index))
                          .toArray())));
      context = new SimpleQueryContext();
      assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), ONE_SHARD, context)))
          .isNotEmpty()
          .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, allRows)));
      assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isPositive();
    }
  }

  @Test
  void loadsAMissingColumnOfWhichASearchWouldReadMostPages() {
    executeCold(countUsers(PLANS.compare("kind", "=", "view0")));
    PlanNode plan =
        Plans.aggregate(
            PLANS.scan(List.of(PLANS.compare("kind", "=", "purchase"))),
            List.of(),
            List.of(Plans.Measure.of("max", PLANS.column("url"))));
    SimpleQueryContext context = new SimpleQueryContext();

    assertThat(table.execute(plan, table.getSnapshot(), ONE_SHARD, context))
        .isEqualTo(TestTable.executeGeneric(plan, allRows));
    assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isZero();
  }

  @Test
  void searchesTheStripesOfAHotKeyWhoseSessionsOverlap() {
    // Each of 2,000 sessions has rows in all pages, so the file has no index for them.
    List<List<Object>> rows =
        LongStream.range(0, FILE_ROWS)
            .mapToObj(
                row ->
                    Arrays.<Object>asList(
                        7L,
                        1000 * row,
                        "view0",
                        row % 2000,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        0L,
                        row,
                        0L))
            .toList();
    DataFile file =
        table.writeFile(
            2,
            List.of(
                Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows)));
    TableSnapshot snapshot = new TestTable.Snapshot(SCHEMA, 1, 0, List.of(file));
    Shard stripe = new Shard(file.buckets(), 1, 2);
    executeCold(countUsers(PLANS.compare("session_id", "=", computeSessionId(0))));

    for (long session = 0; session < 8; session++) {
      PlanNode plan = countUsers(PLANS.compare("session_id", "=", session));
      SimpleQueryContext context = new SimpleQueryContext();
      assertThat(table.execute(plan, snapshot, List.of(stripe), context))
          .isEqualTo(TestTable.executeGeneric(plan, table.readRows(List.of(file), stripe)));
      assertThat(context.getCount(Counter.ROWS_SCANNED)).isBetween(1L, 50L);
    }
  }

  @Test
  void searchesAColumnWithoutAnIndexOnlyForItsFirstQuery() {
    assertThat(
            executeCold(countUsers(PLANS.compare("shop", "=", 7L)))
                .getCount(Counter.PATH_FILE_SEARCH))
        .isPositive();
    assertThat(table.service.getCache().getMemoryBytes()).isLessThan(FILE_ROWS);

    PlanNode plan = countUsers(PLANS.compare("shop", "=", 8L));
    SimpleQueryContext context = new SimpleQueryContext();
    assertThat(table.execute(plan, table.getSnapshot(), ONE_SHARD, context))
        .isEqualTo(TestTable.executeGeneric(plan, allRows));
    assertThat(context.getCount(Counter.PATH_FILE_SEARCH)).isZero();
  }

  private static PlanNode countUsers(Expression condition) {
    return Plans.aggregate(
        PLANS.scan(List.of(condition)),
        List.of(),
        List.of(
            Plans.Measure.of("count"),
            Plans.Measure.of("max", PLANS.column("amount")),
            new Plans.Measure("count", true, List.of(PLANS.column("user_id")), null)));
  }

  /** Compares the result on an empty cache with that of the generic engine. */
  private static SimpleQueryContext executeCold(PlanNode plan) {
    table.restartService();
    table.store.readBytes.set(0);
    SimpleQueryContext context = new SimpleQueryContext();
    assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), ONE_SHARD, context)))
        .isNotEmpty()
        .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, allRows)));
    return context;
  }

  private static long computeSessionId(long row) {
    return new SplittableRandom(row / SESSION_ROWS).nextLong();
  }

  private static String createUrl(long row) {
    return "/item/" + new SplittableRandom(row).nextLong();
  }

  private static String selectKind(long row) {
    if (row % 333 == 0) {
      return "purchase";
    }
    if (row % 10_000 == 1) {
      return "refund";
    }
    if (row % 1000 == 2) {
      return null;
    }
    return row % 100 == 3 ? "error" : "view" + new SplittableRandom(row).nextInt(4);
  }

  private static DataFile writeFile(int level, long firstRow, int rowCount) {
    Random random = new Random(firstRow);
    List<List<Object>> rows =
        LongStream.range(firstRow, firstRow + rowCount)
            .mapToObj(
                row ->
                    Arrays.<Object>asList(
                        computeSessionId(row) % 97 == 0
                            ? null
                            : (Long) (computeSessionId(row) % 2000),
                        row % 5001 == 0 ? null : (Long) (1000 * row + random.nextInt(1000)),
                        selectKind(row),
                        computeSessionId(row),
                        row % 333 == 0 ? "order-" + row : null,
                        row - 1000,
                        row % 7 == 0 ? null : (Double) (random.nextInt(1000) / 4.0),
                        row % 5 == 0 ? null : Map.of("color", "c" + random.nextInt(7)),
                        createUrl(row),
                        row % 2000 == 5 ? 500L : 200L,
                        row % 200 == 0 ? null : (Long) new SplittableRandom(-row).nextLong(200),
                        0L,
                        row,
                        0L))
            .toList();
    return table.writeFile(
        level,
        List.of(Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows)));
  }
}
