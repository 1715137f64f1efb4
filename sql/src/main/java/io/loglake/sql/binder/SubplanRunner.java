package io.loglake.sql.binder;

import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext;
import io.loglake.sql.plan.QueryPlan;

/** Runs further plans within the limits of the statement that is executing. */
public interface SubplanRunner extends QueryContext {
  BatchStream openPlan(QueryPlan plan);
}
