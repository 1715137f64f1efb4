package io.loglake.scan;

import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.aggregate.AggregatePath;
import io.loglake.scan.funnel.FunnelPath;
import io.loglake.scan.rows.RowPath;
import io.loglake.scan.streaming.StreamingPath;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.scan.task.ScanScope;
import org.jspecify.annotations.Nullable;

/** Offers each node of a plan to the scan paths. */
record ShardSource(ScanScope scope, StreamingPolicy streamingPolicy) implements PlanSource {
  @Override
  public @Nullable BatchStream tryOpen(PlanNode node) {
    if (StreamingPath.tryMatch(scope, node, streamingPolicy) instanceof StreamingPath path) {
      return path.tryOpen();
    }
    BatchStream cohortRows = scope.resources().usesKernels ? CohortPath.tryOpen(scope, node) : null;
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
