package io.loglake.sql.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Removes the sorts whose order no result depends on, such as that of DISTINCT ON in an aggregated
 * subquery. A sort gathers all rows on one node.
 */
final class UnusedSorts {
  /** What the consumer of a node needs. */
  private enum Order {
    REQUIRED,
    /** The rounding of a floating-point sum follows the order, but a join does not preserve it. */
    REQUIRED_ABOVE_JOINS,
    UNUSED
  }

  private UnusedSorts() {}

  static PlanNode removeSorts(PlanNode root) {
    return removeSorts(root, Order.REQUIRED);
  }

  private static PlanNode removeSorts(PlanNode node, Order order) {
    if (order == Order.UNUSED
        && node instanceof PlanNode.Sort sort
        && sort.offset() == 0
        && sort.limit() < 0) {
      return removeSorts(sort.input(), order);
    }
    Order inputOrder =
        switch (node) {
          case PlanNode.Filter filter when Expressions.isDeterministic(filter.predicate()) -> order;
          case PlanNode.Project project
              when project.expressions().stream().allMatch(Expressions::isDeterministic) ->
              order;
          case PlanNode.Join _ when order != Order.REQUIRED -> Order.UNUSED;
          case PlanNode.Aggregate aggregate ->
              aggregate.calls().stream()
                  .map(UnusedSorts::findOrder)
                  .min(Comparator.naturalOrder())
                  .orElse(order);
          default -> Order.REQUIRED;
        };
    List<PlanNode> children = new ArrayList<>();
    for (PlanNode child : node.getChildren()) {
      children.add(removeSorts(child, inputOrder));
    }
    return node.withChildren(children);
  }

  private static Order findOrder(AggregateCall call) {
    if (call.function().equals("sum") || call.function().equals("avg")) {
      return call.type().equals(DataType.DOUBLE) ? Order.REQUIRED_ABOVE_JOINS : Order.UNUSED;
    }
    return AggregateRegistry.ignoresRowOrder(call.function()) ? Order.UNUSED : Order.REQUIRED;
  }
}
