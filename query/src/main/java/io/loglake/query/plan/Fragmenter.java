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
import io.loglake.scan.task.ScanPredicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
  private final StageEvaluator evaluator;

  /** The relations of the nodes that several plans read. */
  private final Map<PlanNode, Relation> relationBySharedNode = new IdentityHashMap<>();

  private Fragmenter(
      CatalogSnapshot snapshot,
      List<List<Batch>> constantInputs,
      StageEvaluator evaluator,
      Predicate<Placement.Shards> hasStripes) {
    this.snapshot = snapshot;
    this.evaluator = evaluator;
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
    if (relationBySharedNode.get(node) instanceof Relation shared) {
      return shared;
    }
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
          KeylessFunnel.tryMatch(aggregate) instanceof KeylessFunnel funnel
              ? distributeOverFunnel(aggregate, funnel)
              : distributeAggregate(aggregate, distribute(aggregate.input()));

      case PlanNode.Sort sort ->
          DeferredCalls.tryMatch(sort, this::distributeOnce) instanceof DeferredCalls calls
              ? distributeInTwoScans(calls)
              : pruneGroups(sort, distributeSort(sort, distribute(sort.input())));

      case PlanNode.Window window ->
          partitionBy(distribute(window.input()), window.partitionColumns()).append(node);
      case PlanNode.Join join ->
          joinFragmenter.distributeJoin(join, distribute(join.left()), distribute(join.right()));
      case PlanNode.UnionAll union ->
          distributeUnion(union.inputs().stream().map(this::distribute).toList());
    };
  }

  private Relation distributeOnce(PlanNode node) {
    Relation relation = distribute(node);
    relationBySharedNode.put(node, relation);
    return relation;
  }

  private Relation distributeInTwoScans(DeferredCalls calls) {
    List<Stage> stages = builder.createStages(distribute(calls.createWinnerPlan()));
    Relation winners = builder.gather(stages);
    relationBySharedNode.put(winners.plan(), winners);
    return distribute(
        calls.createResultPlan(
            winners.plan(), evaluator.readRows(stages.getFirst()).orElse(List.of())));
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
    if (!countsDistinctKeys
        && KeylessFunnel.isFunnelByUnit(aggregate)
        && split.get().isFinishRowWise()) {
      // A unit such as a session nearly always has one state, so combining would only rehash it.
      Relation states =
          builder.repartition(
              builder.createStages(input, Fragment.of(split.get().getPartial())),
              split.get().getGroupColumns());
      return states.replacePlan(split.get().createFinish(states.plan()));
    }
    List<Stage> partialStages =
        createPartialStages(split.get(), countsDistinctKeys ? input.requireWholeKeys() : input);
    topGroups.addAggregate(aggregate, split.get(), partialStages);
    return distributeSplit(split.get(), partialStages);
  }

  private Relation distributeOverFunnel(PlanNode.Aggregate aggregate, KeylessFunnel funnel) {
    Relation rows = distribute(funnel.getFunnel().input());
    PlanNode.Aggregate outer =
        funnel.canAddKey(rows) ? funnel.removeRedundantDistinct(aggregate) : aggregate;
    List<List<@Nullable Object>> shared =
        funnel.canAddKey(rows) && AggregateSplitter.split(outer, Set.of()).isPresent()
            ? findSharedIdentifiers(funnel, rows)
            : null;
    if (shared == null || shared.size() > KeylessFunnel.MAX_SHARED_COUNT) {
      return distributeAggregate(
          outer, funnel.appendOperators(distributeAggregate(funnel.getFunnel(), rows)));
    }
    if (shared.isEmpty()) {
      return distributeAggregate(outer, funnel.appendOperators(funnel.computeOnShards(rows)));
    }
    Expression isShared = funnel.matchIdentifiers(shared);
    List<Stage> partialStages = new ArrayList<>();
    Relation sharedRows = rows.replacePlan(new PlanNode.Filter(rows.plan(), isShared));
    Relation otherRows =
        rows.replacePlan(
            new PlanNode.Filter(rows.plan(), GroupPredicates.createComplement(isShared)));
    for (Relation units :
        List.of(
            distributeAggregate(funnel.getFunnel(), sharedRows),
            funnel.computeOnShards(otherRows))) {
      Relation input = funnel.appendOperators(units);
      partialStages.addAll(
          createPartialStages(
              AggregateSplitter.split(
                      (PlanNode.Aggregate) outer.withChildren(List.of(input.plan())), Set.of())
                  .orElseThrow(),
              input));
    }
    AggregateSplit split = AggregateSplitter.split(outer, Set.of()).orElseThrow();
    topGroups.addAggregate(outer, split, partialStages);
    return distributeSplit(split, partialStages);
  }

  private List<List<@Nullable Object>> findSharedIdentifiers(KeylessFunnel funnel, Relation rows) {
    Relation identifiers = funnel.listIdentifiers(rows);
    Relation partitions =
        builder.repartition(
            builder.createStages(identifiers),
            IntStream.range(0, identifiers.plan().getOutputTypes().size()).boxed().toList());
    PlanNode.Sort shared = funnel.selectSharedIdentifiers(partitions.plan());
    return builder.readRows(distributeSort(shared, partitions.replacePlan(shared.input())));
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
