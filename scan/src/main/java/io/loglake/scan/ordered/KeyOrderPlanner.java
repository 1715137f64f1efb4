package io.loglake.scan.ordered;

import static io.loglake.core.ShortLists.anyMatch;

import io.loglake.core.table.TableDefinition;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.TableRead;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which plans run in key order. */
public final class KeyOrderPlanner {
  private final TableDefinition table;
  private final Predicate<PlanNode> isStreamed;

  /** Tests an aggregate by key of a cached scan. */
  private final Predicate<PlanNode.Aggregate> isCostlyInKernel;

  KeyOrderPlanner(
      TableDefinition table,
      Predicate<PlanNode> isStreamed,
      Predicate<PlanNode.Aggregate> isCostlyInKernel) {
    this.table = table;
    this.isStreamed = isStreamed;
    this.isCostlyInKernel = isCostlyInKernel;
  }

  /**
   * Returns null unless key order can compute the node of {@code otherPlan} faster in some state of
   * the cache.
   */
  public static ScanPlan.@Nullable KeyOrder tryPlan(ScanPlan otherPlan, TableDefinition table) {
    PlanNode node = otherPlan.node();
    KeyOrderPlanner onShortRuns = new KeyOrderPlanner(table, _ -> false, _ -> true);
    if (hasKernelFunnel(node)
        || !onShortRuns.isCheapest(node)
        || onShortRuns.hasLookup(node)
        || (KeyedPlan.findKeyColumns(table, node) == null
            && !(node instanceof PlanNode.Aggregate aggregate
                && KeyedPlan.findKeyColumns(table, aggregate.input()) != null))) {
      return null;
    }
    KeyOrderPlanner onLongRuns =
        new KeyOrderPlanner(table, _ -> false, KeyOrderPlanner::hasDistinctCall);
    return new ScanPlan.KeyOrder(node, !onLongRuns.lacksKernel(node), otherPlan);
  }

  boolean isCheapest(PlanNode node) {
    return lacksKernel(node) || readsCostlyAggregate(node);
  }

  static boolean hasDistinctCall(PlanNode.Aggregate aggregate) {
    return anyMatch(aggregate.calls(), AggregateCall::distinct);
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
                              && !isStreamed.test(aggregate)
                              && !isCostlyInKernel.test(aggregate));
      case PlanNode.Aggregate aggregate ->
          !isFilteredScan(aggregate.input())
              && (lacksKernel(aggregate.input())
                  || KeyedPlan.findKeyColumns(table, aggregate) != null);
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
        && !isStreamed.test(inner)
        && isCostlyInKernel.test(inner);
  }

  /** Returns the aggregate by key of a scan that {@code node} filters and projects, or null. */
  private PlanNode.@Nullable Aggregate findScanAggregate(PlanNode node) {
    if (node instanceof PlanNode.Project || node instanceof PlanNode.Filter) {
      return findScanAggregate(node.getChildren().getFirst());
    }
    return node instanceof PlanNode.Aggregate aggregate
            && ScanPipeline.tryMatch(aggregate.input(), table) != null
            && KeyedPlan.findKeyColumns(table, aggregate) != null
            && !hasLookup(aggregate)
        ? aggregate
        : null;
  }

  private boolean hasLookup(PlanNode node) {
    return TableRead.tryMatch(node, table) instanceof TableRead read
        ? read.isLookup()
        : anyMatch(node.getChildren(), this::hasLookup);
  }

  /** Returns whether a part of {@code node} is a funnel that the funnel kernel computes. */
  private static boolean hasKernelFunnel(PlanNode node) {
    return (node instanceof PlanNode.Aggregate aggregate
            && isFilteredScan(aggregate.input())
            && aggregate.calls().stream()
                .anyMatch(call -> AggregateCall.FUNNEL_FUNCTIONS.contains(call.function())))
        || node.getChildren().stream().anyMatch(KeyOrderPlanner::hasKernelFunnel);
  }
}
