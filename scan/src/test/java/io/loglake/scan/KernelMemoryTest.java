package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reservations of the kernels' accumulators and results. */
class KernelMemoryTest {
  /** A covering index is refused for more than 65,536 keys of one row each. */
  private static final int KEY_COUNT = 60_000;

  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));
  private static final TableSchema SCHEMA =
      new TableSchema(
          Stream.concat(
                  Stream.of(
                      new Column(10, "user_id", DataType.BIGINT, true),
                      new Column(13, "event_time", DataType.TIMESTAMP, true),
                      new Column(16, "kind", DataType.VARCHAR, true),
                      new Column(19, "number", DataType.INTEGER, true)),
                  Column.HIDDEN_COLUMNS.stream())
              .toList(),
          10,
          13,
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private TestTable table;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of());
    table.appendRows(
        Vectors.createBatch(
            SCHEMA.columns().stream().map(Column::type).toList(),
            LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> List.<Object>of(key, key, "view", key % 100, 0L, key, 0L))
                .toList()));
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void declinesBeforeItAllocatesAccumulatorsBeyondTheLimit() {
    PlanNode pivot =
        groupByKey(
            List.of(),
            LongStream.range(0, 100)
                .mapToObj(number -> plans.compare("number", "=", number))
                .map(filter -> new Measure("sum", false, List.of(plans.column("number")), filter))
                .toList());
    warmCache(pivot);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    SimpleQueryContext context = new SimpleQueryContext(8 << 20);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(tryOpenKernel(pivot, context)).isNull();

    // All accumulators together have 96 MB.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(48 << 20);
    assertThat(context.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"aggregate", "covering"})
  void fallsBackToTheEngineIfTheResultExceedsTheLimit(String kernel) {
    PlanNode plan = createPlan(kernel);
    warmCache(plan);
    SimpleQueryContext context = new SimpleQueryContext(14 << 20);

    assertThat(tryOpenKernel(plan, context)).isNull();
    assertThat(table.execute(plan, table.getSnapshot(), SHARDS, context).size())
        .isEqualTo(KEY_COUNT);
    assertThat(context.getReservedBytes()).isZero();
  }

  @Test
  void leavesOnlyTheSplitThatExceedsTheLimitToTheEngine() {
    PlanNode plan = createPlan("aggregate");
    List<Shard> shards =
        Stream.of(
                new BucketRange(0, 1000),
                new BucketRange(1000, 64_000),
                new BucketRange(64_000, Buckets.BUCKET_COUNT))
            .map(Shard::of)
            .toList();
    var expectedRows = TestTable.countRows(table.execute(plan, table.getSnapshot(), SHARDS));
    SimpleQueryContext context = new SimpleQueryContext(14 << 20);

    assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), shards, context)))
        .isEqualTo(expectedRows);
    assertThat(context.getCount(QueryContext.Counter.PATH_AGGREGATE)).isEqualTo(2);
    assertThat(context.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"aggregate", "covering", "funnel"})
  void reservesTheResultUntilItIsReadOrClosed(String kernel) {
    PlanNode plan = createPlan(kernel);
    warmCache(plan);
    SimpleQueryContext context = new SimpleQueryContext();
    Objects.requireNonNull(tryOpenKernel(plan, context)).close();
    assertThat(context.getReservedBytes()).isZero();

    List<Batch> batches = new ArrayList<>();
    try (BatchStream rows = Objects.requireNonNull(tryOpenKernel(plan, context))) {
      assertThat(context.getReservedBytes())
          .isGreaterThanOrEqualTo(8L * KEY_COUNT * plan.getOutputTypes().size());
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        assertThat(batch.getSizeBytes()).isLessThan(2 << 20);
        batches.add(batch);
      }
      assertThat(context.getReservedBytes()).isZero();
    }
    assertThat(
            batches.stream()
                .map(batch -> (LongVector) batch.getColumn(0))
                .flatMapToLong(keys -> Arrays.stream(keys.values(), 0, keys.size()))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, KEY_COUNT).toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"distinct", "tuples", "distinct count", "funnel", "levels", "modes"})
  void declinesAndReleasesStateBeyondTheLimit(String kernel) {
    PlanNode plan = createPlan(kernel);
    warmCache(plan);
    SimpleQueryContext context = new SimpleQueryContext(8L * KEY_COUNT);

    assertThat(tryOpenKernel(plan, context)).isNull();
    assertThat(context.getReservedBytes()).isZero();
  }

  private PlanNode createPlan(String kernel) {
    List<Expression> isView = List.of(plans.compare("kind", "=", "view"));
    List<Measure> sums = Collections.nCopies(30, Measure.of("sum", plans.column("number")));
    PlanNode scan = plans.scan(List.of());
    List<Expression> times = List.of(plans.column("event_time"));
    List<Expression> tuples = List.of(plans.column("number"), plans.column("event_time"));
    return switch (kernel) {
      case "distinct" -> Plans.aggregate(scan, tuples, List.of());
      case "tuples" -> Plans.aggregate(scan, tuples, List.of(Measure.of("count")));
      case "distinct count" ->
          Plans.aggregate(
              scan,
              List.of(plans.column("kind")),
              List.of(new Measure("count", true, times, null)));
      case "levels" -> Plans.countLevels(plans.funnel(List.of(), times, 10, isView));
      case "modes" -> Plans.addFunnelModes(createPlan("funnel"), "strict_order");
      case "aggregate" -> groupByKey(List.of(), sums);
      case "covering" -> groupByKey(isView, sums);
      default -> plans.funnel(List.of(), List.of(), 10, isView);
    };
  }

  private PlanNode groupByKey(List<Expression> conjuncts, List<Measure> measures) {
    return Plans.aggregate(plans.scan(conjuncts), List.of(plans.column("user_id")), measures);
  }

  /** Loads the columns of {@code plan}, and repeats it until it has its indexes. */
  private void warmCache(PlanNode plan) {
    for (int query = 0; query < 4; query++) {
      Objects.requireNonNull(tryOpenKernel(plan, new SimpleQueryContext())).close();
    }
  }

  private @Nullable BatchStream tryOpenKernel(PlanNode plan, QueryContext context) {
    return table.service.createSource(table.getSnapshot(), SHARDS, context).tryOpen(plan);
  }
}
