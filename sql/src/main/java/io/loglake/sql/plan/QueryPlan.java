package io.loglake.sql.plan;

import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.function.Supplier;

/**
 * An executable plan.
 *
 * @param inputs describes each {@code PlanNode.Input}, indexed by its id
 * @param readsHiddenValues whether it reads a view of tables that the user may not read
 */
public record QueryPlan(PlanNode root, List<Input> inputs, boolean readsHiddenValues) {
  /** The origin of an input's rows. */
  public sealed interface Input {}

  /** Rows that the coordinator produces. */
  public record Rows(Supplier<BatchStream> opener) implements Input {}

  /**
   * The result of a plan that runs once, before its readers. It reads only inputs with lower ids.
   */
  public record Subplan(PlanNode root) implements Input {}
}
