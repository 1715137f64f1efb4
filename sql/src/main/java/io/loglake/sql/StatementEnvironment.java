package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.QueryPlan;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot, start time and session state that one statement is bound against. Closing it
 * releases the snapshot.
 */
final class StatementEnvironment implements BindEnvironment, AutoCloseable {
  private final SqlService service;
  private final SessionParameters parameters;
  private final UserAccount user;
  private final int processId;
  private final Transaction transaction;

  private final long startTimeMillis = System.currentTimeMillis();
  private volatile @Nullable CatalogSnapshot snapshot;
  private @Nullable Function<QueryPlan, Literal> scalarEvaluator;

  StatementEnvironment(
      SqlService service,
      int processId,
      SessionParameters parameters,
      UserAccount user,
      Transaction transaction) {
    this.transaction = transaction;
    this.service = service;
    this.processId = processId;
    this.parameters = parameters;
    this.user = user;
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  }

  /** Reserves heap until the running statement ends. */
  void reserveMemory(long bytes) {
  }

  UserAccount getUser() {
    return user;
  }

  SessionParameters getParameters() {
    return parameters;
  }

  /** Lets the binder run uncorrelated scalar subqueries. */
  void setScalarEvaluator(Function<QueryPlan, Literal> evaluator) {
    scalarEvaluator = evaluator;
  }

  /** Returns null if the statement has not read the catalog. */
  @Nullable Long findSnapshotId() {
    CatalogSnapshot current = snapshot;
    return current == null ? null : current.getSnapshotId();
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    CatalogSnapshot current = snapshot;
    if (current == null) {
      OptionalLong pinnedId = parameters.getSnapshotId();
      current =
          pinnedId.isPresent()
              ? service.getCatalog().openSnapshot(pinnedId.getAsLong())
              : service.getCatalog().openLatestSnapshot();
      snapshot = current;
      parameters.recordSnapshotRead(current.getSnapshotId());
    }
    return current;
  }

  @Override
  public Optional<BoundQuery> findSystemTable(String name, ColumnAllocator allocator) {
    transaction.checkCatalogRead();
    return service.getSystemTables().findTable(name, allocator, this);
  }

  @Override
  public String getParameter(String name) {
    return parameters.getValue(name.toLowerCase(Locale.ROOT));
  }

  @Override
  public long getStartTimeMillis() {
    return startTimeMillis;
  }

  @Override
  public long getTransactionTimeMillis() {
    return parameters.isInTransaction() ? parameters.getTransactionTimeMillis() : startTimeMillis;
  }

  @Override
  public ZoneId getTimeZone() {
  }

  @Override
  public Optional<Literal> evaluateScalar(Supplier<QueryPlan> plan) {

    return scalarEvaluator == null
        ? Optional.empty()
        : Optional.of(scalarEvaluator.apply(plan.get()));
  }

  @Override
  public void close() {
    CatalogSnapshot current = snapshot;
    if (current != null) {
      current.close();
    }
  }
}
