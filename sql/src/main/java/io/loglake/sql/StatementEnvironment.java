package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.QueryPlan;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private volatile @Nullable CatalogSnapshot latestSnapshot;
  private @Nullable PlanRunner runner;
  private boolean runsSubplans;

  StatementEnvironment(
      SqlService service,
      int processId,
      SessionParameters parameters,
      UserIdentity identity,
      Transaction transaction) {
    this.transaction = transaction;
    this.service = service;
    this.processId = processId;
    this.parameters = parameters;
    // One quorum read serves both the authorization and the statement's snapshot.
    latestSnapshot =
        identity.equals(UserIdentity.ADMIN) ? null : service.getCatalog().openLatestSnapshot();
    try {
      user = service.getUsers().getLocalAccount(identity);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  void setRunner(PlanRunner newRunner) {
    runner = newRunner;
  }

  /** Reserves heap until the running statement ends. */
  void reserveMemory(long bytes) {
    Objects.requireNonNull(runner).reserveMemory(bytes);
  }

  /** Records the statement as a query of the open transaction or batch, if there is one. */
  void joinTransaction() {
    transaction.beginStatement(startTimeMillis);
    transaction.recordQuery(() -> getLatestSnapshot().getSnapshotId());
  }

  UserAccount getUser() {
    return user;
  }

  SessionParameters getParameters() {
    return parameters;
  }

  /** Lets the binder run uncorrelated scalar subqueries. */
  void enableSubplans() {
    runsSubplans = true;
  }

  /** Returns null if the statement has not read the catalog. */
  @Nullable Long findSnapshotId() {
    CatalogSnapshot current = snapshot;
    return current == null ? null : current.getSnapshotId();
  }

  @Override
  public void checkTableRead(String tableName) {
    transaction.checkTableRead(tableName);
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    CatalogSnapshot current = snapshot;
    if (current == null) {
      OptionalLong pinnedId =
          parameters.getSnapshotId().isPresent()
              ? parameters.getSnapshotId()
              : transaction.getSnapshotId();
      current =
          pinnedId.isPresent()
              ? service.getCatalog().openSnapshot(pinnedId.getAsLong())
              : getLatestSnapshot();
      snapshot = current;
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
    return parameters.getTimeZone();
  }

  @Override
  public Optional<Literal> evaluateScalar(Supplier<QueryPlan> plan) {
    return runsSubplans
        ? Optional.of(Objects.requireNonNull(runner).evaluateScalar(plan.get()))
        : Optional.empty();
  }

  @Override
  public List<Batch> evaluateRows(QueryPlan plan) {
    List<Batch> batches = new ArrayList<>();
    try (BatchStream rows = Objects.requireNonNull(runner).openPlan(plan)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        reserveMemory(batch.getSizeBytes());
        batches.add(batch);
      }
    }
    return batches;
  }

  @Override
  public void close() {
    Stream.of(snapshot, latestSnapshot).filter(Objects::nonNull).forEach(CatalogSnapshot::close);
  }

  private CatalogSnapshot getLatestSnapshot() {
    CatalogSnapshot latest = latestSnapshot;
    if (latest == null) {
      latest = service.getCatalog().openLatestSnapshot();
      latestSnapshot = latest;
    }
    return latest;
  }
}
