package io.loglake.engine;

import static io.loglake.core.type.DataType.BIGINT;
import static io.loglake.core.type.DataType.BOOLEAN;
import static io.loglake.core.type.DataType.DOUBLE;
import static io.loglake.core.type.DataType.INTEGER;
import static io.loglake.core.type.DataType.MAP;
import static io.loglake.core.type.DataType.NUMERIC;
import static io.loglake.core.type.DataType.TIMESTAMP;
import static io.loglake.core.type.DataType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.engine.plan.PlanSource;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.value.ValueOrder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares operators with row-at-a-time definitions on random inputs. */
class OperatorTest {
  private static final List<DataType> TYPES =
      List.of(
          INTEGER, BIGINT, VARCHAR, DOUBLE, NUMERIC, BOOLEAN, MAP, DataType.createArray(INTEGER));
  private final Plans plans = new Plans();

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  private static List<Integer> chooseColumns(Random random) {
    return random.ints(random.nextInt(4), 0, TYPES.size()).boxed().toList();
  }

  private static List<SortKey> chooseKeys(Random random) {
    return chooseColumns(random).stream()
        .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  private static List<Object> selectValues(List<Object> row, List<Integer> columns) {
    return columns.stream().map(row::get).toList();
  }

  private static Comparator<List<Object>> createComparator(List<SortKey> keys) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> order =
          key.descending()
              ? (left, right) -> ValueOrder.compareBoxed(right, left)
              : ValueOrder::compareBoxed;
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column()),
              key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
    }
    return comparator;
  }

  private static List<Object> listValues(List<List<Object>> rows, int column) {
    return rows.stream().map(row -> row.get(column)).filter(Objects::nonNull).toList();
  }

  private static Object computeSum(List<List<Object>> rows, int column) {
    return listValues(rows, column).stream()
        .map(value -> new BigDecimal(value.toString()))
        .reduce(BigDecimal::add)
        .orElse(null);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void groupsByAnyKeyTypes(int seed) {
    Random random = new Random(seed * 7919L);
    List<List<Object>> rows =
        Plans.generateRows(
            TYPES,
            seed < 2 ? 150_000 : random.nextInt(6000),
            seed < 2 || seed % 2 == 0 ? 100_000 : 9,
            random);
    List<Integer> keys = seed < 2 ? List.of(1, 2).subList(0, seed + 1) : chooseColumns(random);
    PlanNode plan =
        new PlanNode.Aggregate(
            plans.addInput(TYPES, rows, random),
            keys,
            List.of(
                Plans.createCall("count", TYPES),
                Plans.createCall("sum", TYPES, 1),
                Plans.createCall("sum", TYPES, 4),
                Plans.createCall("max", TYPES, 2),
                Plans.modifyCall(Plans.createCall("count", TYPES, 1), true, 5)));
    Map<List<Object>, List<List<Object>>> groups =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> selectValues(row, keys), LinkedHashMap::new, Collectors.toList()));
    List<List<Object>> expected =
        groups.entrySet().stream()
            .map(
                group ->
                    Stream.concat(
                            group.getKey().stream(),
                            Stream.of(
                                (long) group.getValue().size(),
                                computeSum(group.getValue(), 1),
                                computeSum(group.getValue(), 4),
                                listValues(group.getValue(), 2).stream()
                                    .max(ValueOrder::compareBoxed)
                                    .orElse(null),
                                listValues(
                                        group.getValue().stream()
                                            .filter(row -> Objects.equals(row.get(5), 1L))
                                            .toList(),
                                        1)
                                    .stream()
                                    .distinct()
                                    .count()))
                        .toList())
            .toList();
    assertThat(Plans.sortRows(plans.readRows(plan))).isEqualTo(Plans.sortRows(expected));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sortsStablyWithOffsetAndLimit(int seed) {
    Random random = new Random(seed * 7919L);
    List<List<Object>> rows =
        Plans.generateRows(TYPES, random.nextInt(8000), seed % 2 == 0 ? 100_000 : 9, random);
    List<SortKey> keys = chooseKeys(random);
    long offset = random.nextInt(3) * 20L;
    long limit = random.nextBoolean() ? -1 : random.nextInt(700);
    assertThat(
            plans.readRows(
                new PlanNode.Sort(plans.addInput(TYPES, rows, random), keys, offset, limit)))
        .isEqualTo(
            rows.stream()
                .sorted(createComparator(keys))
                .skip(offset)
                .limit(limit < 0 ? rows.size() : limit)
                .toList());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void joinsAsNestedLoopsDo(int seed) {
    Random random = new Random(seed * 7919L);
    List<List<Object>> left =
        Plans.generateRows(TYPES, seed % 13 == 0 ? 0 : random.nextInt(150), 7, random);
    List<List<Object>> right =
        Plans.generateRows(TYPES, seed % 11 == 0 ? 0 : random.nextInt(150), 9, random);
    List<Integer> keys = chooseColumns(random);
    Expression condition =
        random.nextBoolean()
            ? null
            : FunctionCatalog.createCall(
                "<",
                List.of(
                    new ColumnReference(0, INTEGER), new ColumnReference(TYPES.size(), INTEGER)));
    java.util.function.BiPredicate<List<Object>, List<Object>> matches =
        (first, second) ->
            keys.stream()
                    .allMatch(
                        key -> first.get(key) != null && first.get(key).equals(second.get(key)))
                && (condition == null
                    || (first.getFirst() instanceof Long low
                        && second.getFirst() instanceof Long high
                        && low < high));
    List<Object> nulls = Collections.nCopies(TYPES.size(), null);
    for (JoinType type : JoinType.values()) {
      List<List<Object>> expected = new ArrayList<>();
      for (List<Object> row : left) {
        List<List<Object>> partners =
            right.stream().filter(other -> matches.test(row, other)).toList();
        if (type == JoinType.SEMI || type == JoinType.ANTI) {
          if (partners.isEmpty() == (type == JoinType.ANTI)) {
            expected.add(row);
          }
        } else {
          (partners.isEmpty() && (type == JoinType.LEFT || type == JoinType.FULL)
                  ? List.of(nulls)
                  : partners)
              .forEach(other -> expected.add(Stream.concat(row.stream(), other.stream()).toList()));
        }
      }
      right.stream()
          .filter(
              other ->
                  (type == JoinType.RIGHT || type == JoinType.FULL)
                      && left.stream().noneMatch(row -> matches.test(row, other)))
          .forEach(other -> expected.add(Stream.concat(nulls.stream(), other.stream()).toList()));
      List<List<Object>> actual =
          plans.readRows(
              new PlanNode.Join(
                  type,
                  plans.addInput(TYPES, left, random),
                  plans.addInput(TYPES, right, random),
                  keys,
                  keys,
                  condition));
      assertThat(com.google.common.collect.HashMultiset.create(actual))
          .as("%s", type)
          .isEqualTo(com.google.common.collect.HashMultiset.create(expected));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aggregatesWindowFrames(int seed) {
    Random random = new Random(seed * 7919L);
    List<List<Object>> rows = Plans.generateRows(TYPES, random.nextInt(200), 12, random);
    List<SortKey> keys = List.of(new SortKey(0, random.nextBoolean(), random.nextBoolean()));
    PlanNode.Frame frame =
        new PlanNode.Frame(
            random.nextBoolean(),
            random.nextInt(3) == 0 ? null : random.nextLong(-3, 2),
            random.nextInt(3) == 0 ? null : random.nextLong(-2, 4));
    List<AggregateCall> calls =
        List.of(
            Plans.createCall("rank", TYPES),
            Plans.createCall("lag", TYPES, 2),
            Plans.createCall("count", TYPES, 2),
            Plans.createCall("sum", TYPES, 1),
            Plans.createCall("sum", TYPES, 4),
            Plans.createCall("min", TYPES, 2),
            Plans.createCall("last_value", TYPES, 6));
    List<List<Object>> expected = new ArrayList<>();
    Comparator<List<Object>> order = createComparator(keys);
    for (List<List<Object>> partition :
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> selectValues(row, List.of(5)), LinkedHashMap::new, Collectors.toList()))
            .values()) {
      partition.sort(order);
      for (int index = 0; index < partition.size(); index++) {
        List<Object> row = partition.get(index);
        int current = index;
        BiFunction<Integer, Long, Integer> compareToBound =
            (other, offset) ->
                frame.isRows()
                    ? Long.compare(other, current + offset)
                    : order.compare(
                        partition.get(other),
                        row.getFirst() instanceof Long key
                            ? List.of(key + (keys.getFirst().descending() ? -offset : offset))
                            : row);
        List<List<Object>> frameRows =
            IntStream.range(0, partition.size())
                .filter(
                    other ->
                        (frame.startOffset() == null
                                || compareToBound.apply(other, frame.startOffset()) >= 0)
                            && (frame.endOffset() == null
                                || compareToBound.apply(other, frame.endOffset()) <= 0))
                .mapToObj(partition::get)
                .toList();
        expected.add(
            Stream.concat(
                    row.stream(),
                    Stream.of(
                        1
                            + partition.stream()
                                .filter(other -> order.compare(other, row) < 0)
                                .count(),
                        index == 0 ? null : partition.get(index - 1).get(2),
                        (long) listValues(frameRows, 2).size(),
                        computeSum(frameRows, 1),
                        computeSum(frameRows, 4),
                        listValues(frameRows, 2).stream()
                            .min(ValueOrder::compareBoxed)
                            .orElse(null),
                        frameRows.isEmpty() ? null : frameRows.getLast().get(6)))
                .toList());
      }
    }
    assertThat(
            plans.readRows(
                new PlanNode.Window(
                    plans.addInput(TYPES, rows, random), List.of(5), keys, frame, calls)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void findsLongestFunnelChain(int seed) {
    Random random = new Random(seed * 7919L);
    List<DataType> types = List.of(INTEGER, TIMESTAMP, BOOLEAN, BOOLEAN, BOOLEAN, BOOLEAN);
    List<List<Object>> rows =
        Plans.generateRows(types, 300, 40, random).stream()
            .map(
                row ->
                    IntStream.range(0, 6)
                        .mapToObj(
                            column ->
                                column > 1 && random.nextBoolean() ? (Object) 0L : row.get(column))
                        .toList())
            .toList();
    long windowMillis = seed % 12;
    AggregateCall call =
        new AggregateCall(
            "window_funnel",
            List.of(1, 2, 3, 4, 5),
            List.of(new Literal(windowMillis, BIGINT)),
            false,
            -1,
            List.of(),
            INTEGER);
    for (List<Object> result :
        plans.readRows(
            new PlanNode.Aggregate(
                plans.addInput(types, rows, random), List.of(0), List.of(call)))) {
      List<List<Object>> events =
          rows.stream()
              .filter(
                  row -> Objects.equals(row.getFirst(), result.getFirst()) && row.get(1) != null)
              .toList();
      assertThat(result.get(1))
          .isEqualTo(
              events.stream()
                  .mapToLong(
                      first -> searchChain(events, first, 0, (Long) first.get(1) + windowMillis))
                  .max()
                  .orElse(0));
    }
  }

  private static long searchChain(
      List<List<Object>> events, List<Object> event, int step, long deadline) {
    if (step == 4 || !Objects.equals(event.get(2 + step), 1L) || (Long) event.get(1) > deadline) {
      return 0;
    }
    return 1
        + events.stream()
            .filter(next -> (Long) next.get(1) >= (Long) event.get(1))
            .mapToLong(next -> searchChain(events, next, step + 1, deadline))
            .max()
            .orElse(0);
  }

  @Test
  void aggregatesMillionsOfRowsInPartitions() {
    int groupCount = 500_003;
    List<Batch> batches =
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    new Batch(
                        List.of(
                            new LongVector(
                                LongStream.range(4000L * index, 4000L * (index + 1))
                                    .map(row -> row % groupCount * 7919)
                                    .toArray(),
                                null,
                                4000)),
                        4000))
            .toList();
    PlanNode counts =
        new PlanNode.Aggregate(
            plans.addBatches(List.of(BIGINT), batches),
            List.of(0),
            List.of(Plans.createCall("count", TYPES)));
    assertThat(
            plans.readRows(
                new PlanNode.Aggregate(
                    counts, List.of(1), List.of(Plans.createCall("count", TYPES)))))
        .containsExactlyInAnyOrder(List.of(7L, 24L), List.of(8L, groupCount - 24L));
    SimpleQueryContext context = new SimpleQueryContext(8 << 20);
    assertThatThrownBy(() -> Engine.execute(counts, plans.getSource(), context).readAll())
        .extracting("errorCode")
        .isEqualTo(ErrorCode.OUT_OF_MEMORY);
    assertThat(context.getReservedBytes()).isZero();
  }

  @Test
  void findsDistinctKeysInsideAndOutsideADenseRange() {
    Random random = new Random(1);
    List<List<Object>> rows =
        IntStream.range(0, 200_000)
            .mapToObj(
                row ->
                    Collections.<Object>singletonList(
                        row % 50 == 0 ? null : random.nextLong(-5L * row - 1, 200_000 + 5L * row)))
            .toList();
    List<Batch> batches =
        com.google.common.collect.Lists.partition(rows, 4000).stream()
            .map(part -> Vectors.createBatch(List.of(BIGINT), part))
            .toList();
    assertThat(
            Plans.sortRows(
                plans.readRows(
                    new PlanNode.Aggregate(
                        plans.addBatches(List.of(BIGINT), batches), List.of(0), List.of()))))
        .isEqualTo(Plans.sortRows(rows.stream().distinct().toList()));
  }

  @Test
  void rereadsATableInPassesInsteadOfExceedingTheMemoryLimit() {
    Random random = new Random(1);
    List<DataType> types = TYPES.subList(0, 3);
    List<Batch> batches =
        Stream.generate(
                () -> Vectors.createBatch(types, Plans.generateRows(types, 500, 100_000, random)))
            .limit(100)
            .toList();
    PlanNode scan =
        new PlanNode.TableScan(
            1,
            IntStream.range(0, 3)
                .mapToObj(index -> new Column(index, "c" + index, types.get(index), true))
                .toList());
    PlanSource source = node -> node.equals(scan) ? BatchStream.of(batches) : null;
    for (PlanNode plan :
        List.of(
            new PlanNode.Aggregate(scan, List.of(2, 0), List.of(Plans.createCall("max", types, 2))),
            new PlanNode.Join(JoinType.FULL, scan, scan, List.of(0), List.of(0), null),
            new PlanNode.Window(
                scan,
                List.of(0),
                List.of(new SortKey(2, false, false)),
                new PlanNode.Frame(true, null, 0L),
                List.of(Plans.createCall("count", types))))) {
      Function<QueryContext, List<List<Object>>> readRows =
          context ->
              Plans.sortRows(
                  Engine.execute(plan, source, context).readAll().stream()
                      .flatMap(batch -> Vectors.toRows(plan.getOutputTypes(), batch).stream())
                      .toList());
      SimpleQueryContext limitedContext = new SimpleQueryContext(2_000_000);
      assertThat(readRows.apply(limitedContext))
          .isEqualTo(readRows.apply(new SimpleQueryContext()));
      assertThat(limitedContext.getReservedBytes()).isZero();
    }
  }

  @Test
  void failsAtMemoryLimitAndReleasesEverything() {
    Random random = new Random(1);
    PlanNode input =
        plans.addInput(TYPES, Plans.generateRows(TYPES, 20_000, 100_000, random), random);
    for (PlanNode plan :
        List.of(
            new PlanNode.Aggregate(input, List.of(2), List.of()),
            new PlanNode.Aggregate(
                input, List.of(), List.of(Plans.createCall("array_agg", TYPES, 2))),
            new PlanNode.Sort(input, List.of(new SortKey(1, false, false)), 0, -1),
            new PlanNode.Join(JoinType.INNER, input, input, List.of(1), List.of(1), null),
            new PlanNode.Window(
                input,
                List.of(0),
                List.of(),
                new PlanNode.Frame(true, null, null),
                List.of(Plans.createCall("count", TYPES))))) {
      SimpleQueryContext context = new SimpleQueryContext(500_000);
      assertThatThrownBy(() -> Engine.execute(plan, plans.getSource(), context).readAll())
          .extracting("errorCode")
          .isEqualTo(ErrorCode.OUT_OF_MEMORY);
      assertThat(context.getReservedBytes()).isZero();
    }
  }

  @Test
  void stopsCrossJoinOnCancellation() {
    Random random = new Random(1);
    PlanNode input = plans.addInput(TYPES, Plans.generateRows(TYPES, 5000, 10, random), random);
    SimpleQueryContext context = new SimpleQueryContext();
    try (BatchStream stream =
        Engine.execute(
            new PlanNode.Join(JoinType.INNER, input, input, List.of(), List.of(), null),
            plans.getSource(),
            context)) {
      assertThat(stream.readBatch().rowCount()).isLessThanOrEqualTo(Batches.MAX_ROW_COUNT);
      context.cancel(new LogLakeException(ErrorCode.QUERY_CANCELED, "Canceled by the test"));
      assertThatThrownBy(stream::readBatch).hasMessage("Canceled by the test");
    }
    assertThat(context.getReservedBytes()).isZero();
  }

  @Test
  void buildsBroadcastJoinTableOnce() {
    Random random = new Random(1);
    PlanNode left = plans.addInput(TYPES, Plans.generateRows(TYPES, 500, 100, random), random);
    PlanNode right = plans.addInput(TYPES, Plans.generateRows(TYPES, 500, 100, random), random);
    PlanNode join = new PlanNode.Join(JoinType.INNER, left, right, List.of(2), List.of(2), null);
    AtomicInteger buildCount = new AtomicInteger();
    PlanSource source =
        node -> {
          buildCount.addAndGet(node.equals(right) ? 1 : 0);
          return plans.getSource().tryOpen(node);
        };
    SimpleQueryContext context = new SimpleQueryContext();
    try (SharedJoinTables tables = new SharedJoinTables(Set.of(1), context)) {
      assertThat(
              IntStream.range(0, 8)
                  .parallel()
                  .map(
                      _ ->
                          Engine.execute(join, source, context, tables).readAll().stream()
                              .mapToInt(Batch::rowCount)
                              .sum())
                  .toArray())
          .containsOnly(plans.readRows(join).size());
    }
    assertThat(buildCount).hasValue(1);
    assertThat(context.getReservedBytes()).isZero();
  }
}
