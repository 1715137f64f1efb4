package io.loglake.scan.ordered;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.streaming.PathSelector;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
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

  /** Returns null if the other plan of {@code plan} costs less on the cached data. */
  public @Nullable BatchStream tryOpen(ScanPlan.KeyOrder plan) {
    PlanNode node = plan.node();
    TableDefinition table = scope.getDefinition();
    if (plan.isOptional()
        && !new KeyOrderPlanner(table, this::hasStreamedScan, this::isCostlyInKernel)
            .isCheapest(node)) {
      return null;
    }
    return node instanceof PlanNode.Aggregate aggregate
            && KeyedPlan.findKeyColumns(table, node) == null
        ? openAggregate(
            aggregate, Objects.requireNonNull(KeyedPlan.findKeyColumns(table, aggregate.input())))
        : openRows(node, null);
  }

  /** The aggregate kernel works per run, but decodes the key of each group. */
  private boolean isCostlyInKernel(PlanNode.Aggregate aggregate) {
    return KeyOrderPlanner.hasDistinctCall(aggregate)
        || hasShortRuns(
            scope.createStreamingTask(
                Objects.requireNonNull(
                    TableRead.tryMatch(aggregate.input(), scope.getDefinition()))));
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
                        new SplitStream(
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
