package io.loglake.engine;

import static io.loglake.core.type.DataType.BIGINT;
import static io.loglake.core.type.DataType.BOOLEAN;
import static io.loglake.core.type.DataType.DOUBLE;
import static io.loglake.core.type.DataType.INTEGER;
import static io.loglake.core.type.DataType.TIMESTAMP;
import static io.loglake.core.type.DataType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AggregateSplitterTest {
  private static final List<DataType> TYPES =
      List.of(BIGINT, VARCHAR, INTEGER, DataType.createDecimal(12, 2), BOOLEAN, TIMESTAMP, BOOLEAN);
  private static final int PARTITION_COUNT = 3;
  private final Plans plans = new Plans();

  static IntStream listSeeds() {
    return IntStream.range(0, 150);
  }

  private static AggregateCall createPercentile(
      String function, int column, boolean descending, DataType type) {
    return new AggregateCall(
        function,
        List.of(column),
        List.of(new Literal(0.3, DOUBLE)),
        false,
        -1,
        List.of(new SortKey(column, descending, false)),
        type);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesTheUnsplitResult(int seed) {
    Random random = new Random(seed * 7919L);
    List<AggregateCall> candidates =
        List.of(
            Plans.createCall("count", TYPES, 0),
            Plans.createCall("count", TYPES, 1),
            Plans.createCall("sum", TYPES, 0),
            Plans.createCall("sum", TYPES, 2),
            Plans.createCall("avg", TYPES, 3),
            Plans.createCall("avg", TYPES, 2),
            Plans.createCall("min", TYPES, 1),
            Plans.createCall("bit_xor", TYPES, 2),
            Plans.createCall("bool_or", TYPES, 4),
            Plans.createCall("mode", TYPES, 1),
            Plans.createCall("median", TYPES, 3),
            createPercentile("percentile_cont", 2, true, DOUBLE),
            createPercentile("percentile_disc", 1, false, VARCHAR),
            new AggregateCall(
                "window_funnel",
                List.of(5, 4, 6, 4),
                List.of(new Literal(3L, BIGINT)),
                false,
                -1,
                List.of(),
                INTEGER));
    List<AggregateCall> calls =
        random
            .ints(1 + random.nextInt(4), 0, candidates.size())
            .mapToObj(
                index ->
                    Plans.modifyCall(
                        candidates.get(index),
                        index < 9 && random.nextBoolean(),
                        random.nextInt(3) == 0 ? 4 : -1))
            .toList();
    List<Integer> groupColumns = random.ints(random.nextInt(3), 0, 3).boxed().toList();
    PlanNode input =
        plans.addInput(
            TYPES,
            Plans.generateRows(TYPES, seed % 10 == 0 ? 0 : random.nextInt(400), 15, random),
            random);
    PlanNode.Aggregate aggregate = new PlanNode.Aggregate(input, groupColumns, calls);
    assertThat(Plans.sortRows(executeSplit(aggregate, random.nextBoolean())))
        .isEqualTo(Plans.sortRows(plans.readRows(aggregate)));
  }

  @Test
  void mergesMomentsAndSketches() {
    List<DataType> types = List.of(BIGINT, DOUBLE, DOUBLE);
    PlanNode input =
        plans.addInput(
            types,
            LongStream.range(0, 100_001)
                .mapToObj(index -> List.of(index, (double) index, 1e9 - 2.0 * (double) index))
                .toList(),
            new Random(1));
    List<Object> row =
        executeSplit(
                new PlanNode.Aggregate(
                    input,
                    List.of(),
                    List.of(
                        Plans.createCall("var_pop", types, 1),
                        Plans.createCall("regr_slope", types, 2, 1),
                        Plans.createCall("approx_count_distinct", types, 1),
                        new AggregateCall(
                            "approx_percentile",
                            List.of(1),
                            List.of(new Literal(0.9, DOUBLE)),
                            false,
                            -1,
                            List.of(),
                            DOUBLE))),
                false)
            .getFirst();
    assertThat((Double) row.get(0)).isBetween(833_349_999.99, 833_350_000.01);
    assertThat((Double) row.get(1)).isBetween(-2.000001, -1.999999);
    assertThat((Long) row.get(2)).isBetween(95_000L, 105_000L);
    assertThat((Double) row.get(3)).isBetween(88_000.0, 92_000.0);
  }

  @Test
  void keepsDistinctCountOfDisjointColumnPlain() {
    PlanNode.Aggregate aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Input(0, TYPES),
            List.of(1),
            List.of(
                Plans.modifyCall(Plans.createCall("count", TYPES, 0), true, -1),
                Plans.createCall("sum", TYPES, 3)));
    assertThat(AggregateSplitter.split(aggregate, Set.of(0)).orElseThrow().getPartial())
        .isEqualTo(aggregate);
  }

  @Test
  void doesNotSplitOrderedAggregation() {
    AggregateCall call =
        new AggregateCall(
            "array_agg",
            List.of(1),
            List.of(),
            false,
            -1,
            List.of(new SortKey(2, false, false)),
            DataType.createArray(VARCHAR));
    assertThat(
            AggregateSplitter.split(
                new PlanNode.Aggregate(new PlanNode.Input(0, TYPES), List.of(), List.of(call)),
                Set.of(0)))
        .isEmpty();
  }

  private List<List<Object>> executeSplit(
      PlanNode.Aggregate aggregate, boolean exchangesPartialRows) {
    List<PlanNode> partials =
        partitionRows(aggregate.input(), List.of(0)).stream()
            .map(shard -> createSplit(aggregate, shard).getPartial())
            .toList();
    AggregateSplit split = createSplit(aggregate, aggregate.input());
    PlanNode partialRows =
        new PlanNode.UnionAll(
            List.of(
                partials.getFirst(),
                split.createCombine(new PlanNode.UnionAll(partials.subList(1, PARTITION_COUNT)))));
    if (!exchangesPartialRows || split.getGroupColumns().isEmpty()) {
      return plans.readRows(split.createFinish(split.createCombine(partialRows)));
    }
    List<PlanNode> partitions =
        partitionRows(partialRows, split.getGroupColumns()).stream()
            .map(split::createCombine)
            .toList();
    if (split.isFinishRowWise()) {
      return plans.readRows(
          new PlanNode.UnionAll(partitions.stream().map(split::createFinish).toList()));
    }
    List<AggregateSplit> finishes =
        partitions.stream().map(partition -> split.splitFinish(partition).orElseThrow()).toList();
    return plans.readRows(
        finishes
            .getFirst()
            .createFinish(
                finishes
                    .getFirst()
                    .createCombine(
                        new PlanNode.UnionAll(
                            finishes.stream().map(AggregateSplit::getPartial).toList()))));
  }

  private static AggregateSplit createSplit(PlanNode.Aggregate aggregate, PlanNode input) {
    return AggregateSplitter.split(
            (PlanNode.Aggregate) aggregate.withChildren(List.of(input)), Set.of(0))
        .orElseThrow();
  }

  private List<PlanNode> partitionRows(PlanNode plan, List<Integer> keys) {
    List<List<Batch>> pieces =
        plans.readBatches(plan).stream()
            .map(batch -> HashPartitioner.partition(batch, keys, PARTITION_COUNT))
            .toList();
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(
            partition ->
                plans.addBatches(
                    plan.getOutputTypes(),
                    pieces.stream().map(piece -> piece.get(partition)).toList()))
        .toList();
  }
}
