package io.loglake.engine.plan;

import io.loglake.core.vector.BatchStream;
import org.jspecify.annotations.Nullable;

/** Supplies the leaves of a plan, and any larger subtree that it has a faster kernel for. */
@FunctionalInterface
public interface PlanSource {
  /**
   * The engine offers each node here, parents first. Returns the output of {@code node}, or null to
   * let the engine execute it. Never returns null for a {@code TableScan} or an {@code Input}.
   */
  @Nullable BatchStream tryOpen(PlanNode node);

  /** Returns whether an {@code Input} can be opened again after a part of it was read. */
  default boolean canReopenInputs() {
    return false;
  }
}
