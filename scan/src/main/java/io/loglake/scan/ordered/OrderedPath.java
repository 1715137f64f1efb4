package io.loglake.scan.ordered;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.engine.plan.SemiJoins;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.streaming.PathSelector;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the plans whose windows, joins or nested aggregates work within each bucket key. */
public final class OrderedPath {
  private final ScanScope scope;
  private final PathSelector selector;
  private final Function<ScanScope, PlanSource> otherPaths;

  /** {@code otherPaths} returns a source that does not use this path. */
  public OrderedPath(
      ScanScope scope, PathSelector selector, Function<ScanScope, PlanSource> otherPaths) {
    this.scope = scope;
    this.selector = selector;
    this.otherPaths = otherPaths;
  }

  /** Returns null unless {@code node} is such a plan, or an aggregate of one. */
  public @Nullable BatchStream tryOpen(PlanNode node) {
    if (hasKernelFunnel(node)
        || !(lacksKernel(node) || readsCostlyAggregate(node))
        || hasLookup(node)) {
      return null;
    }
    if (KeyedPlan.findKeyColumns(scope, node) != null) {
      return openRows(node, null);
    }
    return node instanceof PlanNode.Aggregate aggregate
            && KeyedPlan.findKeyColumns(scope, aggregate.input()) instanceof KeyColumns keys
        ? openAggregate(aggregate, keys)
        : null;
  }

  /** Returns whether the other paths would leave an operator on the keys to the generic engine. */
  private boolean lacksKernel(PlanNode node) {
    return switch (node) {
      case PlanNode.Window _ -> true;
      case PlanNode.Join join ->
          !isFilteredScan(join)
              && !join.getChildren().stream()
                  .allMatch(
                      side ->
                          findScanAggregate(side) instanceof PlanNode.Aggregate aggregate
                              && !hasStreamedScan(aggregate)
                              && !isCostlyInKernel(aggregate));
      case PlanNode.Aggregate aggregate ->
          !isFilteredScan(aggregate.input())
              && (lacksKernel(aggregate.input())
                  || KeyedPlan.findKeyColumns(scope, aggregate) != null);
      case PlanNode.Filter _, PlanNode.Project _ -> lacksKernel(node.getChildren().getFirst());
      default -> false;
    };
  }

  /** Returns whether {@code node} is a scan under filters, projections and cohorts. */
  private static boolean isFilteredScan(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _ -> true;
      case PlanNode.Join join -> SemiJoins.isMembershipTest(join) && isFilteredScan(join.left());
      case PlanNode.Filter _, PlanNode.Project _ -> isFilteredScan(node.getChildren().getFirst());
      default -> false;
    };
  }

  /**
   * Returns whether {@code node} aggregates the groups of a cached scan that {@link
   * #isCostlyInKernel}.
   */
  private boolean readsCostlyAggregate(PlanNode node) {
    return node instanceof PlanNode.Aggregate outer
        && findScanAggregate(outer.input()) instanceof PlanNode.Aggregate inner
        && !hasStreamedScan(inner)
        && isCostlyInKernel(inner);
  }

  /** Returns the aggregate by key of a scan that {@code node} filters and projects, or null. */
  private PlanNode.@Nullable Aggregate findScanAggregate(PlanNode node) {
    if (node instanceof PlanNode.Project || node instanceof PlanNode.Filter) {
      return findScanAggregate(node.getChildren().getFirst());
    }
    return node instanceof PlanNode.Aggregate aggregate
            && scope.tryMatchPipeline(aggregate.input()) != null
            && KeyedPlan.findKeyColumns(scope, aggregate) != null
            && !hasLookup(aggregate)
        ? aggregate
        : null;
  }

  /** The aggregate kernel works per run, but decodes the key of each group. */
  private boolean isCostlyInKernel(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream().anyMatch(AggregateCall::distinct)
        || hasShortRuns(
            scope.createStreamingTask(
                Objects.requireNonNull(scope.tryMatchPipeline(aggregate.input()))));
  }

  /** Samples the middle one of the first shard's cached segments. Returns true if there is none. */
  private boolean hasShortRuns(ScanTask task) {
    if (task.shards.isEmpty()) {
      return false;
    }
    List<SegmentReader> segments =
        scope
            .table()
            .getView(scope.snapshot(), task.shards.getFirst())
            .openReaders(List.of(), task.getTimes(), task)
            .stream()
            .filter(
                segment ->
                    segment.getTimeBounds().overlaps(task.getTimes())
                        && segment.hasBlock(BlockKey.Structure.RUNS))
            .toList();
    if (segments.isEmpty()) {
      return true;
    }
    try (SegmentReader segment = segments.get(segments.size() / 2)) {
      return !Condition.hasLongRuns(segment.getRuns());
    }
  }

  private boolean hasLookup(PlanNode node) {
    return scope.tryMatchPipeline(node) instanceof ScanPipeline pipeline
        ? ScanPredicates.extract(
                    scope.getSchema(), pipeline.scan().columns(), pipeline.getPredicate())
                .keys()
            != null
        : node.getChildren().stream().anyMatch(this::hasLookup);
  }

  /** Returns whether a part of {@code node} is a funnel that the funnel kernel computes. */
  private static boolean hasKernelFunnel(PlanNode node) {
    return (node instanceof PlanNode.Aggregate aggregate
            && isFilteredScan(aggregate.input())
            && aggregate.calls().stream()
                .anyMatch(call -> AggregateCall.FUNNEL_FUNCTIONS.contains(call.function())))
        || node.getChildren().stream().anyMatch(OrderedPath::hasKernelFunnel);
  }

  private BatchStream openAggregate(PlanNode.Aggregate node, KeyColumns keys) {
    FinalAggregate aggregate = new FinalAggregate(node, keys);
    return Engine.execute(
        aggregate.result,
        new PlanSource() {
          @Override
          public @Nullable BatchStream tryOpen(PlanNode input) {
            return input instanceof PlanNode.Input ? openRows(node.input(), aggregate) : null;
          }

          @Override
          public boolean canReopenInputs() {
            return true;
          }
        },
        scope.context());
  }

  private BatchStream openRows(PlanNode node, @Nullable FinalAggregate consumer) {
    scope.context().addCount(Counter.PATH_KEY_ORDER, 1);
    KeyedPlan plan = new KeyedPlan(scope, node, consumer, hasStreamedScan(node));
    PlanNode fallback = consumer == null ? node : consumer.appendKeys(node);
    return new LazyStream(
        scope.shards().stream()
            .<Supplier<BatchStream>>map(
                shard ->
                    () ->
                        new SliceStream(
                            scope, shard, plan, buckets -> openFallback(fallback, shard, buckets)))
            .toList());
  }

  private boolean hasStreamedScan(PlanNode node) {
    return scope.tryMatchPipeline(node) != null
        ? selector.trySelectStreaming(scope, node) != null
        : node.getChildren().stream().anyMatch(this::hasStreamedScan);
  }

  private BatchStream openFallback(PlanNode node, Shard shard, BucketRange buckets) {
    return Engine.execute(
        buckets.equals(shard.buckets())
            ? node
            : restrictScans(node, new BucketSample(buckets.start(), buckets.getBucketCount())),
        otherPaths.apply(scope.selectShard(shard)),
        scope.context());
  }

  private PlanNode restrictScans(PlanNode node, BucketSample sample) {
    if (node instanceof PlanNode.TableScan scan) {
      int key =
          scan.columns().stream()
              .map(Column::fieldId)
              .toList()
              .indexOf(scope.getSchema().bucketFieldId());
      return new PlanNode.Filter(
          scan, sample.createPredicate(new ColumnReference(key, scan.columns().get(key).type())));
    }
    return node.withChildren(
        node.getChildren().stream().map(child -> restrictScans(child, sample)).toList());
  }
}
