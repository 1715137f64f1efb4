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

  /** Returns whether {@code call} has the same results for every order of rows that tie. */
  boolean ignoresPeerOrder(AggregateFunction call) {
    return switch (call.name()) {
      case "rank", "dense_rank", "percent_rank", "cume_dist" -> true;
      default -> call.ignoresRowOrder() && (!frame.isRows() || coversPartition());
    };
  }

  /** Returns whether further ORDER BY terms keep the results of {@code call} valid and fix them. */
  boolean allowsTieBreakers(AggregateFunction call) {
    boolean keepsFrames = frame.isRows() || coversPartition();
    return switch (call.name()) {
      case "row_number", "ntile", "lag", "lead" -> true;
      case "first_value" -> keepsFrames || frame.equals(DEFAULT_FRAME);
      case "last_value", "nth_value" -> keepsFrames;
      default -> keepsFrames && call.ignoresRowOrder();
    };
  }

  /** Returns the frame that selects the same rows after ORDER BY gets further terms. */
  PlanNode.Frame getFrameForTieBreakers() {
    return coversPartition() ? new PlanNode.Frame(true, null, null) : frame;
  }

  private boolean coversPartition() {
    return frame.startOffset() == null
        && (frame.endOffset() == null || (!frame.isRows() && ordering.isEmpty()));
  }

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
