package io.loglake.scan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.aggregate.AggregatePath;
import io.loglake.scan.funnel.FunnelPath;
import io.loglake.scan.ordered.OrderedPath;
import io.loglake.scan.rows.RowPath;
import io.loglake.scan.streaming.PathSelector;
import io.loglake.scan.streaming.StreamingPath;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.scan.task.ScanScope;
import org.jspecify.annotations.Nullable;

/** Offers each node of a plan to the scan paths. */
record ShardSource(ScanScope scope, PathSelector selector, boolean usesKeyOrder)
    implements PlanSource {
  ShardSource(ScanScope scope, PathSelector selector) {
    this(scope, selector, scope.resources().usesKernels);
  }

  @Override
  public @Nullable BatchStream tryOpen(PlanNode node) {
    if (usesKeyOrder
        && new OrderedPath(scope, selector, part -> new ShardSource(part, selector, false))
                .tryOpen(node)
            instanceof BatchStream rows) {
      return rows;
    }
    if (selector.trySelectStreaming(scope, node) instanceof StreamingPath path) {
      return tryOpenStreamed(path, node);
    }
    try {
      return tryOpenCached(node);
    } catch (LogLakeException failure) {
      // The blocks that other queries pin may leave too little memory for those of a kernel.
      if (failure.getErrorCode() == ErrorCode.OVERLOADED
          && selector.tryForceStreaming(scope, node) instanceof StreamingPath path) {
        return tryOpenStreamed(path, node);
      }
      throw failure;
    }
  }

  /** A funnel runs in bounded memory only directly over its scan, so its cohorts become filters. */
  private @Nullable BatchStream tryOpenStreamed(StreamingPath path, PlanNode node) {
    BatchStream rows = path.tryOpen();
    if (rows == null) {
      return FunnelPath.matches(node) ? CohortPath.tryOpen(this, node) : null;
    }
    return new CacheFallbackStream(
        path,
        rows,
        () ->
            Engine.execute(
                node,
                new ShardSource(scope, new PathSelector(StreamingPolicy.NEVER), usesKeyOrder),
                scope.context()));
  }

  private @Nullable BatchStream tryOpenCached(PlanNode node) {
    BatchStream cohortRows = scope.resources().usesKernels ? CohortPath.tryOpen(this, node) : null;
    if (cohortRows != null) {
      return cohortRows;
    }
    if (scope.resources().usesKernels && FunnelPath.matches(node)) {
      return FunnelPath.tryOpen(scope, node);
    }
    return switch (node) {
      case PlanNode.Aggregate _ when !scope.resources().usesKernels -> null;

      case PlanNode.Aggregate aggregate -> AggregatePath.tryOpen(scope, aggregate);
      case PlanNode.Sort sort -> RowPath.tryOpenTopRows(scope, sort);
      default -> RowPath.tryOpenRows(scope, node);
    };
  }
}
