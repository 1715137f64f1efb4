package io.loglake.query.plan;

import com.google.common.math.LongMath;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanPredicates;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a single-node plan into stages. Operators stay on the shards for as long as the bucket
 * key keeps their groups together; aggregation and top-N then run in two phases, and everything
 * else is repartitioned by hash or gathered.
 */
public final class Fragmenter {
  private static final int MAX_LOOKUP_BUCKET_COUNT = 16;

  private final CatalogSnapshot snapshot;
  private final List<List<Batch>> constantInputs;
  private final StageBuilder builder;
  private final JoinFragmenter joinFragmenter;
  private final TopGroupsMatcher topGroups = new TopGroupsMatcher();

  private Fragmenter(
      CatalogSnapshot snapshot,
      List<List<Batch>> constantInputs,
      StageEvaluator evaluator,
      Predicate<Placement.Shards> hasStripes) {
    this.snapshot = snapshot;
    this.constantInputs = constantInputs;
    builder = new StageBuilder(constantInputs.size(), evaluator, hasStripes);
    joinFragmenter = new JoinFragmenter(builder, evaluator::canBroadcast);
  }

  /**
   * Returns the root stage, which runs on the coordinator.
   *
   * @param hasStripes tells whether a placement selects any shard of the layout
   */
  public static Stage createRootStage(
      PlanExecutor.Request request,
      CatalogSnapshot snapshot,
      StageEvaluator evaluator,
      Predicate<Placement.Shards> hasStripes) {
    Fragmenter fragmenter = new Fragmenter(snapshot, request.inputs(), evaluator, hasStripes);
    Relation root = fragmenter.builder.gather(fragmenter.distribute(request.plan()));
    return fragmenter.builder.createStages(root).getFirst();
  }

  /**
   * Returns whether a scan of {@code buckets}, null for all, is small enough to run ahead of other
   * scans.
   */
  public static boolean isLookup(@Nullable Set<Integer> buckets) {
    return buckets != null && buckets.size() <= MAX_LOOKUP_BUCKET_COUNT;
  }

  /** Returns whether every table scan under {@code node} is a lookup. */
  public static boolean isLookup(PlanNode node, CatalogSnapshot snapshot) {
    if (node instanceof PlanNode.Filter(PlanNode.TableScan scan, Expression predicate)) {
      return isLookup(
          ScanPredicates.extract(
                  snapshot.findTable(scan.tableId()).orElseThrow().getDefinition().schema(),
                  scan.columns(),
                  predicate)
              .getBuckets());
    }
    return !(node instanceof PlanNode.TableScan)
        && node.getChildren().stream().allMatch(child -> isLookup(child, snapshot));
  }

  private Relation distribute(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> distributeScan(scan, null);
      case PlanNode.Input input ->
          new Relation(
              input,
              new Placement.Coordinator(),
              Map.of(input.inputId(), new StageInput.Constant(constantInputs.get(input.inputId()))),
              null,
              false);
      case PlanNode.Filter(PlanNode.TableScan scan, Expression predicate) ->
          distributeScan(scan, predicate).append(node);
      case PlanNode.Filter filter -> distribute(filter.input()).append(node);
      case PlanNode.Project project -> distribute(project.input()).append(node);
      case PlanNode.Replicate replicate -> distribute(replicate.input()).append(node);
      case PlanNode.Aggregate aggregate ->
          distributeAggregate(aggregate, distribute(aggregate.input()));
      case PlanNode.Sort sort -> pruneGroups(sort, distributeSort(sort, distribute(sort.input())));
      case PlanNode.Window window ->
          partitionBy(distribute(window.input()), window.partitionColumns()).append(node);
      case PlanNode.Join join ->
          joinFragmenter.distributeJoin(join, distribute(join.left()), distribute(join.right()));
      case PlanNode.UnionAll union ->
          distributeUnion(union.inputs().stream().map(this::distribute).toList());
    };
  }

  private Relation distributeScan(PlanNode.TableScan scan, @Nullable Expression predicate) {
    TableSnapshot table = snapshot.findTable(scan.tableId()).orElseThrow();
    TableSchema schema = table.getDefinition().schema();
    ScanPredicates predicates = ScanPredicates.extract(schema, scan.columns(), predicate);
    return new Relation(
        scan,
        new Placement.Shards(
            table, predicates.getBuckets(), predicates.times(), Placement.Selection.ALL),
        Map.of(),
        List.of(StageBuilder.findKeyColumns(scan, schema)),
        false);
  }

  private Relation partitionBy(Relation relation, List<Integer> columns) {
    return relation.isPartitionedBy(columns)
        ? relation.requireWholeKeys()
        : builder.repartition(builder.createStages(relation), columns);
  }

  private Relation distributeAggregate(PlanNode.Aggregate aggregate, Relation input) {
    Optional<AggregateSplit> split =
        input.isPartitionedBy(aggregate.groupColumns())
            ? Optional.empty()
            : AggregateSplitter.split(
                (PlanNode.Aggregate) aggregate.withChildren(List.of(input.plan())),
                input.getDisjointColumns());
    if (split.isEmpty()) {
      return partitionBy(input, aggregate.groupColumns()).append(aggregate);
    }
    boolean countsDistinctKeys =
        aggregate.calls().stream()
            .anyMatch(
                call ->
                    call.distinct()
                        && !Collections.disjoint(call.arguments(), input.getDisjointColumns()));
    List<Stage> partialStages =
        createPartialStages(split.get(), countsDistinctKeys ? input.requireWholeKeys() : input);
    topGroups.addAggregate(aggregate, split.get(), partialStages);
    return distributeSplit(split.get(), partialStages);
  }

  private List<Stage> createPartialStages(AggregateSplit split, Relation input) {
    return builder.createStages(input, StageBuilder.createPartialFragment(split));
  }

  private Relation distributeSplit(AggregateSplit split, List<Stage> partialStages) {
    Relation partialRows = builder.repartition(partialStages, split.getGroupColumns());
    Relation combined = partialRows.replacePlan(split.createCombine(partialRows.plan()));
    if (!split.isFinishRowWise() && !combined.isOnCoordinator()) {
      Optional<AggregateSplit> finishSplit = split.splitFinish(combined.plan());
      if (finishSplit.isPresent()) {
        return distributeSplit(finishSplit.get(), createPartialStages(finishSplit.get(), combined));
      }
      combined = builder.gather(combined);
    }
    return combined.replacePlan(split.createFinish(combined.plan()));
  }

  private Relation distributeSort(PlanNode.Sort sort, Relation input) {
    if (input.isOnCoordinator() || sort.limit() < 0) {
      return builder.gather(input).append(sort);
    }
    long rowCount = LongMath.saturatedAdd(sort.offset(), sort.limit());
    PlanNode plan = new PlanNode.Sort(input.plan(), sort.keys(), 0, rowCount);
    Fragment fragment =
        sort.keys().isEmpty()
            ? new Fragment(plan, null, rowCount)
            : new Fragment(
                plan,
                plan.withChildren(List.of(Fragment.createCombineInput(plan))),
                Long.MAX_VALUE);
    return builder.gather(builder.createStages(input, fragment)).append(sort);
  }

  /** Lets a top-N of groups skip the groups that cannot be in its result. */
  private Relation pruneGroups(PlanNode.Sort sort, Relation sorted) {
    Placement.TopGroups placement = topGroups.tryMatch(sort);
    return placement == null
        ? sorted
        : builder.gather(
            List.of(new Stage(Fragment.of(sorted.plan()), placement, sorted.inputs())));
  }

  private Relation distributeUnion(List<Relation> branches) {
    boolean isOnShards =
        branches.stream().allMatch(branch -> branch.placement() instanceof Placement.Shards);
    List<Relation> children =
        isOnShards ? branches : branches.stream().map(builder::gather).toList();
    Map<Integer, StageInput> inputs = new HashMap<>();
    Set<Integer> keyColumns = new HashSet<>(children.getFirst().getDisjointColumns());
    Placement placement = children.getFirst().placement();
    for (Relation child : children) {
      inputs.putAll(child.inputs());
      keyColumns.retainAll(child.getDisjointColumns());
      if (placement instanceof Placement.Shards first
          && child.placement() instanceof Placement.Shards second) {
        Set<Integer> firstBuckets = first.buckets();
        Set<Integer> secondBuckets = second.buckets();
        placement =
            mergePlacements(
                first,
                second,
                firstBuckets == null || secondBuckets == null
                    ? null
                    : Stream.concat(firstBuckets.stream(), secondBuckets.stream())
                        .collect(Collectors.toSet()));
      }
    }
    return new Relation(
        new PlanNode.UnionAll(children.stream().map(Relation::plan).toList()),
        placement,
        inputs,
        List.of(keyColumns),
        children.stream().anyMatch(Relation::needsWholeKeys));
  }

  /** Places a fragment that reads two tables on the shards of the larger one. */
  static Placement mergePlacements(
      Placement.Shards first, Placement.Shards second, @Nullable Set<Integer> buckets) {
    return new Placement.Shards(
        first.table().getRowCount() >= second.table().getRowCount()
            ? first.table()
            : second.table(),
        buckets,
        TimeRange.ALL,
        Placement.Selection.ALL);
  }
}
