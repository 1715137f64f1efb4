package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.loglake.cache.column.Runs;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.scan.streaming.StreamingPolicy;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases in which a kernel's shortcut does not hold, and it must start again or decline. */
class KernelFallbackTest {
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
              new Column(13, "event_time", DataType.TIMESTAMP, true),
              new Column(16, "kind", DataType.VARCHAR, true),
              new Column(19, "number", DataType.BIGINT, true)),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final List<List<Object>> rows = new ArrayList<>();
  private TestTable table;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of());
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void findsChainThroughRowsThatWereSkippedBeforeItsLastStepAppeared() {
    for (int row = 0; row < 2 * Runs.MAX_RUN_LENGTH; row++) {
      addRow(1, row, row % 4 < 2 ? "view" : "cart", row % 2);
    }
    addRow(1, 2 * Runs.MAX_RUN_LENGTH, "buy", 1);
    List<Expression> steps =
        Stream.of("view", "cart", "buy").map(kind -> plans.compare("kind", "=", kind)).toList();

    List<List<Object>> levels =
        execute(plans.funnel(List.of(), List.of(plans.column("number")), 10, steps));

    assertThat(levels).containsExactlyInAnyOrder(List.of(0L, 1L, 2L), List.of(1L, 1L, 3L));
  }

  @Test
  void findsChainAcrossRunsBeforeManyChainsThatExceedTheWindow() {
    for (long key = 1; key <= 2; key++) {
      for (int row = 0; row < Runs.MAX_RUN_LENGTH; row++) {
        addRow(key, row, "view", 0);
      }
      addRow(key, Runs.MAX_RUN_LENGTH - 1 + 9 + key, "buy", 0);
      for (int row = 0; row < 1000; row++) {
        addRow(key, 10_000 + 100 * row, row % 2 == 0 ? "view" : "buy", 0);
      }
    }
    List<Expression> steps =
        Stream.of("view", "buy").map(kind -> plans.compare("kind", "=", kind)).toList();

    List<List<Object>> levels = execute(plans.funnel(List.of(), List.of(), 10, steps));

    assertThat(levels).containsExactlyInAnyOrder(List.of(1L, 2L), List.of(2L, 1L));
  }

  @Test
  void sumsBeyondSixtyFourBits() {
    addRow(1, 0, "view", Long.MAX_VALUE);
    addRow(2, 0, "view", Long.MAX_VALUE);

    List<List<Object>> sums =
        execute(
            Plans.aggregate(
                plans.scan(List.of()),
                List.of(),
                List.of(Measure.of("sum", plans.column("number")))));

    assertThat(sums).containsExactly(List.of(new BigDecimal("18446744073709551614")));
  }

  @Test
  void raisesErrorOfPredicateOnlyForSelectedRows() {
    addRow(1, 0, "view", 0);
    addRow(1, 1, "cart", 5);
    Expression isDivisor =
        Plans.call(
            "=",
            Plans.call("%", new Literal(10L, DataType.BIGINT), plans.column("number")),
            new Literal(0L, DataType.BIGINT));
    List<Measure> count = List.of(Measure.of("count"));

    assertThat(
            execute(
                Plans.aggregate(
                    plans.scan(List.of(plans.compare("kind", "=", "cart"), isDivisor)),
                    List.of(),
                    count)))
        .containsExactly(List.of(1L));
    assertThatThrownBy(
            () -> execute(Plans.aggregate(plans.scan(List.of(isDivisor)), List.of(), count)))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO));
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void evaluatesChainedProjectionsWithoutInliningThem() {
    addRow(1, 0, "view", 7);
    PlanNode funnel =
        plans.funnel(List.of(), List.of(), 10, List.of(plans.compare("kind", "=", "view")));
    PlanNode levels = createProjectionChain(funnel);

    assertThat(
            execute(
                createProjectionChain(
                    new PlanNode.Project(plans.scan(List.of()), List.of(plans.column("number"))))))
        .containsExactly(List.of(7L));
    assertThat(
            execute(
                Plans.aggregate(
                    levels,
                    Expressions.createReferences(levels.getOutputTypes()),
                    List.of(Measure.of("count")))))
        .containsExactly(List.of(1L, 1L));
  }

  @Test
  void declinesGroupsBeyondMemoryLimit() {
    IntStream.range(0, 100_000).forEach(row -> addRow(row, row, "view", row % 100));
    execute(plans.scan(List.of(plans.compare("user_id", "=", 1L))));
    PlanNode plan =
        Plans.aggregate(
            plans.scan(List.of()),
            List.of(plans.column("user_id"), plans.column("number")),
            List.of(Measure.of("count")));

    assertThat(
            table
                .service
                .createSource(table.getSnapshot(), SHARDS, new SimpleQueryContext(2 << 20))
                .tryOpen(plan))
        .isNull();
    assertThat(
            table
                .service
                .createSource(table.getSnapshot(), SHARDS, new SimpleQueryContext())
                .tryOpen(plan))
        .isNotNull();
  }

  @Test
  void boundsTheBytesOfBatchesOfWideCompressibleText() {
    String padding = "x".repeat(100_000);
    IntStream.range(0, 2000).forEach(row -> addRow(row, row, row + padding, row));
    execute(Plans.aggregate(plans.scan(List.of()), List.of(), List.of(Measure.of("count"))));

    List<Batch> batches =
        Objects.requireNonNull(
                table
                    .service
                    .createSource(table.getSnapshot(), SHARDS, new SimpleQueryContext())
                    .tryOpen(plans.scan(List.of())))
            .readAll();

    assertThat(batches.stream().mapToInt(Batch::rowCount).sum()).isEqualTo(2000);
    assertThat(batches).allSatisfy(batch -> assertThat(batch.getSizeBytes()).isLessThan(8 << 20));
  }

  @Test
  void boundsTheBytesOfBatchesWithinOneRunOfWideText() {
    String padding = "x".repeat(100_000);
    IntStream.range(0, 500).forEach(row -> addRow(1, row, row + padding, row));
    Expression hasPrefix = plans.compare("kind", ">=", "7");
    assertThat(
            execute(
                Plans.aggregate(
                    plans.scan(List.of(hasPrefix)),
                    List.of(),
                    List.of(Measure.of("max", plans.column("number")), Measure.of("count")))))
        .containsExactly(List.of(99L, 33L));

    List<Batch> batches =
        Objects.requireNonNull(
                table
                    .service
                    .createSource(table.getSnapshot(), SHARDS, new SimpleQueryContext())
                    .tryOpen(plans.scan(List.of())))
            .readAll();

    assertThat(batches.stream().mapToInt(Batch::rowCount).sum()).isEqualTo(500);
    assertThat(batches).allSatisfy(batch -> assertThat(batch.getSizeBytes()).isLessThan(8 << 20));
  }

  @Test
  void accountsForDecodedTextUntilItsBatchEnds() {
    IntStream.range(0, 500).forEach(row -> addRow(1, row, row + "x".repeat(100_000), row));
    execute(Plans.aggregate(plans.scan(List.of()), List.of(), List.of(Measure.of("count"))));
    for (PlanNode plan :
        List.of(
            plans.scan(List.of()),
            Plans.aggregate(
                plans.scan(List.of(plans.compare("kind", ">=", "7"))),
                List.of(),
                List.of(Measure.of("count"))))) {
      List<Long> changes = new ArrayList<>();
      QueryContext delegate = new SimpleQueryContext();
      QueryContext context =
          Reflection.newProxy(
              QueryContext.class,
              (_, method, arguments) -> {
                if (method.getName().equals("addBatchBytes")) {
                  changes.add((Long) arguments[0]);
                }
                return method.invoke(delegate, arguments);
              });

      table.execute(plan, table.getSnapshot(), SHARDS, context);

      assertThat(changes).anyMatch(bytes -> bytes > 1 << 20);
      assertThat(changes.stream().mapToLong(Long::longValue).sum()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFewVeryWideAdjacentRowsInBoundedRequests(boolean isLookup) {
    assertWideRunIsDivided(isLookup, StreamingPolicy.AUTO, file -> file);
  }

  @ParameterizedTest
  @CsvSource({"true, AUTO", "false, ALWAYS"})
  void dividesAWideRunInAFileThatRecordsItsMeanWidth(boolean isLookup, StreamingPolicy policy) {
    assertWideRunIsDivided(
        isLookup,
        policy,
        file ->
            new DataFile(
                file.path(),
                file.level(),
                file.rowCount(),
                file.sizeBytes(),
                file.footerBytes(),
                file.buckets(),
                file.times(),
                file.rowChecksum(),
                file.hotBucketRowCounts(),
                (int) (48_000_000 / file.rowCount())));
  }

  @Test
  void readsAWideRunThatMatchesASearchInBoundedRequests() {
    Random random = new Random(1);
    byte[] bytes = new byte[75_000];
    IntStream.range(0, 300_000).forEach(row -> addRow(2 + row, row, "", row));
    for (int row = 0; row < 480; row++) {
      random.nextBytes(bytes);
      addRow(1, row, Base64.getEncoder().encodeToString(bytes), -1);
    }
    Batch batch = Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows);
    table.commitChange(
        TableChange.Operation.APPEND, List.of(table.writeFile(1, List.of(batch))), List.of());
    Expression length =
        new Expression.Call("length", List.of(plans.column("kind")), DataType.INTEGER);

    assertThat(
            execute(
                Plans.aggregate(
                    plans.scan(List.of(plans.compare("number", "=", -1L))),
                    List.of(),
                    List.of(Measure.of("sum", length)))))
        .containsExactly(List.of(48_000_000L));

    assertThat(table.store.maxReadBytes.get()).isLessThan(16 << 20);
  }

  private void assertWideRunIsDivided(
      boolean isLookup, StreamingPolicy policy, UnaryOperator<DataFile> describeFile) {
    Random random = new Random(1);
    byte[] bytes = new byte[750_000];
    IntStream.range(0, 300_000).forEach(row -> addRow(2 + row, row, "", row));
    for (int row = 0; row < 48; row++) {
      random.nextBytes(bytes);
      addRow(1, row, Base64.getEncoder().encodeToString(bytes), row);
    }
    table.commitChange(
        TableChange.Operation.APPEND,
        List.of(
            describeFile.apply(
                table.writeFile(
                    1,
                    List.of(
                        Vectors.createBatch(
                            SCHEMA.columns().stream().map(Column::type).toList(), rows))))),
        List.of());
    Expression length =
        new Expression.Call("length", List.of(plans.column("kind")), DataType.INTEGER);

    assertThat(
            table.execute(
                Plans.aggregate(
                    plans.scan(isLookup ? List.of(plans.compare("user_id", "=", 1L)) : List.of()),
                    List.of(),
                    List.of(Measure.of("sum", length), Measure.of("count"))),
                table.getSnapshot(),
                SHARDS,
                new SimpleQueryContext(),
                policy))
        .containsExactly(List.of(48_000_000L, isLookup ? 48L : 300_048L));

    assertThat(table.store.maxReadBytes.get()).isLessThan(16 << 20);
  }

  private void addRow(long key, long timeMillis, String kind, long number) {
    rows.add(List.of(key, timeMillis, kind, number, 0L, (long) rows.size(), 0L));
  }

  private List<List<Object>> execute(PlanNode plan) {
    if (table.getSnapshot().files().isEmpty()) {
      table.appendRows(
          Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows));
    }
    return table.execute(plan, table.getSnapshot(), SHARDS);
  }

  /** Returns 40 projections that each read the last column three times and keep its value. */
  private static PlanNode createProjectionChain(PlanNode input) {
    PlanNode plan = input;
    for (int step = 0; step < 40; step++) {
      Expression value = Expressions.createReferences(plan.getOutputTypes()).getLast();
      plan =
          new PlanNode.Project(
              plan, List.of(Plans.call("-", Plans.call("+", value, value), value)));
    }
    return plan;
  }
}
