package io.loglake.scan;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.aggregate.AggregatePath;
import io.loglake.scan.funnel.FunnelPath;
import io.loglake.scan.ordered.OrderedPath;
import io.loglake.scan.rows.RowPath;
import io.loglake.scan.streaming.PathSelector;
import io.loglake.scan.streaming.StreamingPath;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.TableRead;
import org.jspecify.annotations.Nullable;

/**
 * Opens the {@link ScanPlan} of each node that the engine offers, on the cache or on streamed
 * pages.
 */
record ShardSource(ScanScope scope, PathSelector selector, boolean usesKeyOrder)
    implements PlanSource {
  ShardSource(ScanScope scope, PathSelector selector) {
    this(scope, selector, scope.resources().usesKernels);
  }

  @Override
  public @Nullable BatchStream tryOpen(PlanNode node) {
    return tryOpenPlan(ScanPlanner.createPlan(node, scope.getDefinition()));
  }

  /** Returns null if the engine must run the operator of the plan's node. */
  private @Nullable BatchStream tryOpenPlan(ScanPlan plan) {
    if (plan instanceof ScanPlan.KeyOrder keyOrder) {
      BatchStream rows =
          usesKeyOrder
              ? new OrderedPath(scope, selector, part -> new ShardSource(part, selector, false))
                  .tryOpen(keyOrder)
              : null;
      return rows != null ? rows : tryOpenPlan(keyOrder.otherPlan());
    }
    PlanNode node = plan.node();
    if (selector.trySelectStreaming(scope, node) instanceof StreamingPath path) {
      return tryOpenStreamed(path, plan);
    }
    try {
      return tryOpenCached(plan);
    } catch (LogLakeException failure) {
      // The blocks that other queries pin may leave too little memory for those of a kernel.
      if (failure.getErrorCode() == ErrorCode.OVERLOADED
          && selector.tryForceStreaming(scope, node) instanceof StreamingPath path) {
        return tryOpenStreamed(path, plan);
      }
      throw failure;
    }
  }

  /** A funnel runs in bounded memory only directly over its scan, so its cohorts become filters. */
  private @Nullable BatchStream tryOpenStreamed(StreamingPath path, ScanPlan plan) {
    BatchStream rows = path.tryOpen();
    if (rows == null) {
      return plan instanceof ScanPlan.Cohort cohort && FunnelPath.matches(plan.node())
          ? CohortPath.tryOpen(this, cohort)
          : null;
    }
    return new CacheFallbackStream(
        path,
        rows,
        () ->
            Engine.execute(
                plan.node(),
                new ShardSource(scope, new PathSelector(StreamingPolicy.NEVER), usesKeyOrder),
                scope.context()));
  }

  private @Nullable BatchStream tryOpenCached(ScanPlan plan) {
    if (!scope.resources().usesKernels
        && !(plan instanceof ScanPlan.Rows || plan instanceof ScanPlan.LatestRows)) {
      return null;
    }
    return switch (plan) {
      case ScanPlan.Rows rows -> RowPath.openRows(scope, rows.read());
      case ScanPlan.LatestRows latestRows -> RowPath.tryOpen(scope, latestRows);
      case ScanPlan.Aggregate aggregate ->
          AggregatePath.tryOpen(scope, aggregate) instanceof BatchStream rows
              ? rows
              : tryOpenEachSplit(plan.node(), aggregate.read());
      case ScanPlan.Funnel funnel ->
          FunnelPath.tryOpen(scope, funnel) instanceof BatchStream rows
              ? rows
              : tryOpenEachSplit(plan.node(), funnel.read());
      case ScanPlan.Cohort cohort -> CohortPath.tryOpen(this, cohort);
      case ScanPlan.KeyOrder _, ScanPlan.EngineOperator _ -> null;
    };
  }

  /**
   * Starts a declined kernel again on each split, so that the engine computes only those on which
   * it fails again. Returns null if a row of {@code node} may combine several splits.
   */
  private @Nullable BatchStream tryOpenEachSplit(PlanNode node, TableRead read) {
    if (scope.shards().size() < 2
        || read.isLookup()
        || KeyColumns.find(node, _ -> scope.getSchema().bucketFieldId()) == null) {
      return null;
    }
    return new LazyStream(
        mapList(
            scope.shards(),
            shard ->
                () ->
                    Engine.execute(
                        node,
                        new ShardSource(scope.selectShard(shard), selector, usesKeyOrder),
                        scope.context())));
  }
}
