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
  private final StageFactory factory;
  private final JoinFragmenter joinFragmenter;
  private final TopGroupsMatcher topGroups = new TopGroupsMatcher();
  private final StageEvaluator evaluator;

  /** The builders of the nodes that several plans read. */
  private final Map<PlanNode, StageBuilder> builderBySharedNode = new IdentityHashMap<>();

  private Fragmenter(
      CatalogSnapshot snapshot,
      List<List<Batch>> constantInputs,
      StageEvaluator evaluator,
      Predicate<StagePlacement.Shards> hasStripes) {
    this.snapshot = snapshot;
    this.evaluator = evaluator;
    this.constantInputs = constantInputs;
    factory = new StageFactory(constantInputs.size(), evaluator, hasStripes);
    joinFragmenter = new JoinFragmenter(snapshot, factory, evaluator::canBroadcast);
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
      Predicate<StagePlacement.Shards> hasStripes) {
    Fragmenter fragmenter = new Fragmenter(snapshot, request.inputs(), evaluator, hasStripes);
    StageBuilder root = fragmenter.factory.gather(fragmenter.distribute(request.plan()));
    return fragmenter.factory.createStages(root).getFirst();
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

  private StageBuilder distribute(PlanNode node) {
    if (builderBySharedNode.get(node) instanceof StageBuilder shared) {
      return shared;
    }
    return switch (node) {
      case PlanNode.TableScan scan -> distributeScan(scan, null);
      case PlanNode.Input input ->
          new StageBuilder(
              input,
              new StagePlacement.Coordinator(),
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

  private StageBuilder distributeOnce(PlanNode node) {
    StageBuilder builder = distribute(node);
    builderBySharedNode.put(node, builder);
    return builder;
  }

  private StageBuilder distributeInTwoScans(DeferredCalls calls) {
    List<Stage> stages = factory.createStages(distribute(calls.createWinnerPlan()));
    StageBuilder winners = factory.gather(stages);
    builderBySharedNode.put(winners.plan(), winners);
    return distribute(
        calls.createResultPlan(
            winners.plan(), evaluator.readRows(stages.getFirst()).orElse(List.of())));
  }

  private StageBuilder distributeScan(PlanNode.TableScan scan, @Nullable Expression predicate) {
    TableSnapshot table = snapshot.findTable(scan.tableId()).orElseThrow();
    TableSchema schema = table.getDefinition().schema();
    ScanPredicates predicates = ScanPredicates.extract(schema, scan.columns(), predicate);
    return new StageBuilder(
        scan,
        new StagePlacement.Shards(
            table, predicates.getBuckets(), predicates.times(), StagePlacement.Selection.ALL),
        Map.of(),
        List.of(StageFactory.findKeyColumns(scan, schema)),
        false);
  }

  private StageBuilder partitionBy(StageBuilder builder, List<Integer> columns) {
    return builder.isPartitionedBy(columns)
        ? builder.requireWholeKeys()
        : factory.repartition(factory.createStages(builder), columns);
  }

  private StageBuilder distributeAggregate(PlanNode.Aggregate aggregate, StageBuilder input) {
    // A DISTINCT call ignores NULL, but a group of NULL may have rows in several shards.
    Set<Integer> disjointColumns = new HashSet<>(input.findNullableKeys(snapshot));
    aggregate.groupColumns().forEach(disjointColumns::remove);
    Optional<AggregateSplit> split =
        input.isPartitionedBy(aggregate.groupColumns())
            ? Optional.empty()
            : AggregateSplitter.split(
                (PlanNode.Aggregate) aggregate.withChildren(List.of(input.plan())),
                disjointColumns);
    if (split.isEmpty()) {
      return partitionBy(input, aggregate.groupColumns()).append(aggregate);
    }
    boolean countsDistinctKeys =
        aggregate.calls().stream()
            .anyMatch(
                call ->
                    call.distinct() && !Collections.disjoint(call.arguments(), disjointColumns));
    if (!countsDistinctKeys
        && KeylessFunnel.isFunnelByUnit(aggregate)
        && split.get().isFinishRowWise()) {
      // A unit such as a session nearly always has one state, so combining would only rehash it.
      StageBuilder states =
          factory.repartition(
              factory.createStages(input, Fragment.of(split.get().getPartial())),
              split.get().getGroupColumns());
      return states.replacePlan(split.get().createFinish(states.plan()));
    }
    List<Stage> partialStages =
        createPartialStages(split.get(), countsDistinctKeys ? input.requireWholeKeys() : input);
    topGroups.addAggregate(aggregate, split.get(), partialStages);
    return distributeSplit(split.get(), partialStages);
  }

  private StageBuilder distributeOverFunnel(PlanNode.Aggregate aggregate, KeylessFunnel funnel) {
    StageBuilder rows = distribute(funnel.getFunnel().input());
    PlanNode.Aggregate outer =
        funnel.canAddKey(rows) ? funnel.removeRedundantDistinct(aggregate) : aggregate;
    List<List<@Nullable Object>> shared =
        funnel.canAddKey(rows) && AggregateSplitter.split(outer, Set.of()).isPresent()
            ? findSharedIdentifiers(funnel, rows)
            : null;
    if (shared == null
        || shared.size() > KeylessFunnel.MAX_SHARED_COUNT
        || !factory.canListValues(shared.size())) {
      return distributeAggregate(
          outer, funnel.appendOperators(distributeAggregate(funnel.getFunnel(), rows)));
    }
    if (shared.isEmpty()) {
      return distributeAggregate(outer, funnel.appendOperators(funnel.computeOnShards(rows)));
    }
    Expression isShared = funnel.matchIdentifiers(shared);
    List<Stage> partialStages = new ArrayList<>();
    StageBuilder sharedRows = rows.replacePlan(new PlanNode.Filter(rows.plan(), isShared));
    StageBuilder otherRows =
        rows.replacePlan(
            new PlanNode.Filter(rows.plan(), GroupPredicates.createComplement(isShared)));
    for (StageBuilder units :
        List.of(
            distributeAggregate(funnel.getFunnel(), sharedRows),
            funnel.computeOnShards(otherRows))) {
      StageBuilder input = funnel.appendOperators(units);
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

  private List<List<@Nullable Object>> findSharedIdentifiers(
      KeylessFunnel funnel, StageBuilder rows) {
    StageBuilder identifiers = funnel.listIdentifiers(rows);
    StageBuilder partitions =
        factory.repartition(
            factory.createStages(identifiers),
            IntStream.range(0, identifiers.plan().getOutputTypes().size()).boxed().toList());
    PlanNode.Sort shared = funnel.selectSharedIdentifiers(partitions.plan());
    return factory.readRows(distributeSort(shared, partitions.replacePlan(shared.input())));
  }

  private List<Stage> createPartialStages(AggregateSplit split, StageBuilder input) {
    return factory.createStages(input, StageFactory.createPartialFragment(split));
  }

  private StageBuilder distributeSplit(AggregateSplit split, List<Stage> partialStages) {
    StageBuilder partialRows = factory.repartition(partialStages, split.getGroupColumns());
    StageBuilder combined = partialRows.replacePlan(split.createCombine(partialRows.plan()));
    if (!split.isFinishRowWise() && !combined.isOnCoordinator()) {
      Optional<AggregateSplit> finishSplit = split.splitFinish(combined.plan());
      if (finishSplit.isPresent()) {
        return distributeSplit(finishSplit.get(), createPartialStages(finishSplit.get(), combined));
      }
      combined = factory.gather(combined);
    }
    return combined.replacePlan(split.createFinish(combined.plan()));
  }

  private StageBuilder distributeSort(PlanNode.Sort sort, StageBuilder input) {
    if (input.isOnCoordinator() || sort.limit() < 0) {
      return factory.gather(input).append(sort);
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
    return factory.gather(factory.createStages(input, fragment)).append(sort);
  }

  /** Lets a top-N of groups skip the groups that cannot be in its result. */
  private StageBuilder pruneGroups(PlanNode.Sort sort, StageBuilder sorted) {
    StagePlacement.TopGroups placement = topGroups.tryMatch(sort);
    return placement == null
        ? sorted
        : factory.gather(
            List.of(new Stage(Fragment.of(sorted.plan()), placement, sorted.inputs())));
  }

  private StageBuilder distributeUnion(List<StageBuilder> branches) {
    boolean isOnShards =
        branches.stream().allMatch(branch -> branch.placement() instanceof StagePlacement.Shards);
    List<StageBuilder> children =
        isOnShards ? branches : branches.stream().map(factory::gather).toList();
    Map<Integer, StageInput> inputs = new HashMap<>();
    Set<Integer> keyColumns = new HashSet<>(children.getFirst().getDisjointColumns());
    StagePlacement placement = children.getFirst().placement();
    for (StageBuilder child : children) {
      inputs.putAll(child.inputs());
      keyColumns.retainAll(child.getDisjointColumns());
      if (placement instanceof StagePlacement.Shards first
          && child.placement() instanceof StagePlacement.Shards second) {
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
    return new StageBuilder(
        new PlanNode.UnionAll(children.stream().map(StageBuilder::plan).toList()),
        placement,
        inputs,
        List.of(keyColumns),
        children.stream().anyMatch(StageBuilder::needsWholeKeys));
  }

  /** Places a fragment that reads two tables on the shards of the larger one. */
  static StagePlacement mergePlacements(
      StagePlacement.Shards first, StagePlacement.Shards second, @Nullable Set<Integer> buckets) {
    return new StagePlacement.Shards(
        first.table().getRowCount() >= second.table().getRowCount()
            ? first.table()
            : second.table(),
        buckets,
        TimeRange.ALL,
        StagePlacement.Selection.ALL);
  }
}
