package io.loglake.sql.binder;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.QueryPlan;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** What the binder needs from the session that runs a statement. */
public interface BindEnvironment {
  /** Returns the statement's snapshot, which the first call opens. */
  CatalogSnapshot getSnapshot();

  /** Returns a table of the schema {@code system}. */
  Optional<BoundQuery> findSystemTable(String name, ColumnAllocator allocator);

  /** Returns a run-time parameter; throws UNDEFINED_OBJECT for an unknown name. */
  String getParameter(String name);

  long getStartTimeMillis();

  int getProcessId();

  /** Returns the time of BEGIN, or the start time of a statement outside a transaction. */
  long getTransactionTimeMillis();

  ZoneId getTimeZone();

  /**
   * Runs a plan that outputs one row of one column. Returns empty if the statement is only being
   * explained.
   */
  Optional<Literal> evaluateScalar(Supplier<QueryPlan> plan);
}
