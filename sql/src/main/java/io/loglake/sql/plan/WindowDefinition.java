package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The OVER clause of a call. */
public record WindowDefinition(
    List<Expression> partitioning, List<Ordering> ordering, PlanNode.Frame frame) {
  /** RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW. */
  public static final PlanNode.Frame DEFAULT_FRAME = new PlanNode.Frame(false, null, 0L);

  public List<Expression> getExpressions() {
    return Stream.concat(partitioning.stream(), ordering.stream().map(Ordering::expression))
        .toList();
  }

  public WindowDefinition transformExpressions(UnaryOperator<Expression> transform) {
    return new WindowDefinition(
        partitioning.stream().map(transform).toList(),
        Ordering.transformAll(ordering, transform),
        frame);
  }
}
