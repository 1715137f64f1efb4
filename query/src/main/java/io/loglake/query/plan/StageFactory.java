package io.loglake.query.plan;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.plan.JoinInliner;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.plan.StagePlacement.Selection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the stages of a {@link StageBuilder}, and builders that read their outputs. */
final class StageFactory {
  /** Each task decodes the rows of an inlined join, and hashes them once per expression. */
  static final int MAX_INLINED_ROW_COUNT = 65_536;

  private static final long MAX_INLINED_BYTES = 4 << 20;

  /** Constants in a plan cannot spill, and a worker reserves about 20 times their size. */
  private static final long LIMIT_BYTES_PER_INLINED_BYTE = 128;

  /** What an element of an IN list counts as, because each is encoded with its type. */
  private static final long LISTED_VALUE_BYTES = 40;

  private final StageEvaluator evaluator;
  private final Predicate<StagePlacement.Shards> hasStripes;
  private int nextInputId;

  StageFactory(
      int firstInputId, StageEvaluator evaluator, Predicate<StagePlacement.Shards> hasStripes) {
    nextInputId = firstInputId;
    this.evaluator = evaluator;
    this.hasStripes = hasStripes;
  }

  List<Stage> createStages(StageBuilder builder) {
    return createStages(builder, Fragment.of(builder.plan()));
  }

  /**
   * Returns the stages whose concatenated outputs are the rows of {@code fragment} over {@code
   * builder}.
   */
  List<Stage> createStages(StageBuilder builder, Fragment fragment) {
    if (!(builder.placement() instanceof StagePlacement.Shards shards)
        || !builder.needsWholeKeys()
        || !hasStripes.test(select(shards, Selection.ONLY_STRIPES))) {
      return List.of(new Stage(fragment, builder.placement(), builder.inputs()));
    }
    Stage wholeKeys =
        new Stage(fragment, select(shards, Selection.WITHOUT_STRIPES), builder.inputs());
    // Only an output without a combine step could be streamed later, so any other may start early.
    Runnable startWholeKeys =
        fragment.combinePlan() == null ? () -> {} : () -> evaluator.startStage(wholeKeys);
    List<Stage> hotKeys =
        new StripeStages(this, evaluator, select(shards, Selection.ONLY_STRIPES), builder.inputs())
            .tryCreateStages(fragment, startWholeKeys);
    return hotKeys != null
        ? Stream.concat(Stream.of(wholeKeys), hotKeys.stream()).toList()
        : List.of(new Stage(fragment, select(shards, Selection.WHOLE_BUCKETS), builder.inputs()));
  }

  /**
   * Returns {@code join} as operators over {@code left} alone, or null. May run the right side's
   * stages.
   */
  @Nullable PlanNode tryInlineJoin(
      PlanNode.Join join, PlanNode left, Supplier<@Nullable List<Stage>> rightStages) {
    List<Stage> stages = JoinInliner.isCandidate(join) ? rightStages.get() : null;
    if (stages == null
        || evaluator.measureBytes(stages)
            > Math.min(MAX_INLINED_BYTES, computeMaxConstantBytes())) {
      return null;
    }
    return evaluator
        .readRows(createStages(gather(stages)).getFirst())
        .filter(rows -> rows.stream().mapToLong(Batch::rowCount).sum() <= MAX_INLINED_ROW_COUNT)
        .map(rows -> JoinInliner.tryInline(join, left, rows))
        .orElse(null);
  }

  /** Returns whether the query's memory limit allows predicates with {@code valueCount} values. */
  boolean canListValues(int valueCount) {
    return valueCount * LISTED_VALUE_BYTES <= computeMaxConstantBytes();
  }

  private long computeMaxConstantBytes() {
    return evaluator.getMemoryLimitBytes() / LIMIT_BYTES_PER_INLINED_BYTE;
  }

  /** Runs {@code builder} and returns its rows, or none in a dry run. */
  List<List<@Nullable Object>> readRows(StageBuilder builder) {
    return evaluator.readRows(createStages(gather(builder)).getFirst()).orElse(List.of()).stream()
        .flatMap(batch -> Vectors.toRows(builder.plan().getOutputTypes(), batch).stream())
        .toList();
  }

  static Fragment createPartialFragment(AggregateSplit split) {
    return new Fragment(
        split.getPartial(),
        split.createCombine(Fragment.createCombineInput(split.getPartial())),
        Long.MAX_VALUE);
  }

  StageBuilder gather(StageBuilder builder) {
    return builder.isOnCoordinator() ? builder : gather(createStages(builder));
  }

  StageBuilder gather(List<Stage> stages) {
    return openInput(new StageInput.Complete(stages), new StagePlacement.Coordinator(), null);
  }

  /**
   * Opens the outputs of {@code stages} partitioned by {@code keyColumns}, or gathered if there is
   * none.
   */
  StageBuilder repartition(List<Stage> stages, List<Integer> keyColumns) {
    return keyColumns.isEmpty()
        ? gather(stages)
        : openInput(
            new StageInput.Partitioned(stages, keyColumns),
            new StagePlacement.HashPartitions(),
            keyColumns.stream().map(Set::of).toList());
  }

  /** Returns the output columns of a filtered and projected scan that are the bucket key. */
  static Set<Integer> findKeyColumns(PlanNode node, TableSchema schema) {
    return node instanceof PlanNode.TableScan scan
        ? StageBuilder.findIndexes(
            scan.columns(), column -> column.fieldId() == schema.bucketFieldId())
        : StageBuilder.mapColumns(node, findKeyColumns(node.getChildren().getFirst(), schema));
  }

  private StageBuilder openInput(
      StageInput input, StagePlacement placement, @Nullable List<Set<Integer>> keys) {
    int inputId = nextInputId++;
    List<DataType> types = input.producers().getFirst().getFragment().plan().getOutputTypes();
    return new StageBuilder(
        new PlanNode.Input(inputId, types), placement, Map.of(inputId, input), keys, false);
  }

  private static StagePlacement.Shards select(StagePlacement.Shards shards, Selection selection) {
    return new StagePlacement.Shards(shards.table(), shards.buckets(), shards.times(), selection);
  }
}
