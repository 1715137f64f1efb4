package io.loglake.engine;

import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.PlanNode;

/** Executes plans on the calling thread, one batch at a time. */
public final class Engine {
  private Engine() {}

  /** Opens {@code plan}. Closing the stream releases all memory that its operators reserved. */
  public static BatchStream execute(PlanNode plan, PlanSource source, QueryContext context) {
    throw new UnsupportedOperationException();
  }

  /**
   * Opens {@code plan} and takes the hash tables of its broadcast joins from {@code joinTables}.
   */
  public static BatchStream execute(
      PlanNode plan, PlanSource source, QueryContext context, SharedJoinTables joinTables) {
    throw new UnsupportedOperationException();
  }
}
