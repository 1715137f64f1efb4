package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.SubplanRunner;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.QueryPlan;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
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
  private @Nullable SubplanRunner runner;
  private final Transaction transaction;

  /** All references to a view in one statement get the same definition. */
  private final Map<String, Optional<ViewDefinition>> viewsByName = new HashMap<>();

  private final long startTimeMillis = System.currentTimeMillis();
  private volatile @Nullable CatalogSnapshot snapshot;
  private boolean arePropertiesCurrent;
  private @Nullable UserAccount reader;
  private @Nullable ZoneId fixedZone;
  private boolean allowsUncommittedTables;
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

  /** Returns an administrator's environment outside any session, for validating a view. */
  static StatementEnvironment createDetached(SqlService service, ZoneId zone) {
    String name = UserDirectory.ADMIN_NAME;
    SessionParameters parameters = new SessionParameters(name, true, Duration.ZERO, Map.of());
    StatementEnvironment environment =
        new StatementEnvironment(
            service,
            0,
            parameters,
            service.getAccount(name),
            new Transaction(
                service,
                name,
                parameters,
                _ -> {
                  throw new IllegalStateException("A detached environment commits nothing");
                }));
    environment.fixedZone = zone;
    return environment;
  }

  /** Returns the user as of every GRANT and REVOKE that was acknowledged before the statement. */
  UserAccount getReader() {
    if (reader == null) {
      if (!user.name().equals(UserDirectory.ADMIN_NAME)) {
        refreshProperties();
      }
      reader = service.getAccount(user.name());
    }
    return reader;
  }

  /** Costs nothing if the statement has opened the latest snapshot, which has the same effect. */
  private void refreshProperties() {
    if (!arePropertiesCurrent) {
      service.getCatalog().openLatestSnapshot().close();
      arePropertiesCurrent = true;
    }
  }

  List<TableSnapshot> listReadableTables() {
    return getSnapshot().getTables().stream()
        .filter(table -> canReadTable(table.getDefinition().tableId()))
        .toList();
  }

  List<ViewDefinition> listReadableViews() {
    refreshProperties();
    return service.listViews().stream().filter(view -> canReadView(view.viewId())).toList();
  }

  @Override
  public List<String> listRelationNames() {
    return Stream.concat(
            listReadableTables().stream().map(table -> table.getDefinition().name()),
            listReadableViews().stream().map(ViewDefinition::name))
        .toList();
  }

  @Override
  public Optional<ViewDefinition> findView(String name) {
    refreshProperties();
    return viewsByName.computeIfAbsent(name, service.getViews()::findView);
  }

  @Override
  public boolean canReadTable(long tableId) {
    return getReader().canReadTable(tableId);
  }

  @Override
  public boolean canReadView(long viewId) {
    return getReader().canReadView(viewId);
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  /** Sets a session parameter, or resets it if {@code value} is null. Returns the new value. */
  String setParameter(String name, @Nullable String value, boolean isLocal) {
    transaction.prepareChange();
    Long snapshotId =
        name.equals("snapshot_id") && value != null
            ? com.google.common.primitives.Longs.tryParse(value)
            : null;
    if (snapshotId != null) {
      try (CatalogSnapshot latest = service.getCatalog().openLatestSnapshot()) {
        if (snapshotId > latest.getSnapshotId()) {
          throw new LogLakeException(
              ErrorCode.INVALID_PARAMETER_VALUE,
              "snapshot %d does not exist yet; the latest is %d"
                  .formatted(snapshotId, latest.getSnapshotId()));
        }
      }
      service.getCatalog().openSnapshot(snapshotId).close();
    }
    parameters.setValue(name, value, isLocal);
    return name.equals("all") || (isLocal && value != null)
        ? String.valueOf(value)
        : parameters.getValue(name);
  }

  List<String> listCursorNames() {
    Backend backend = service.getQueries().findBackend(processId);
    return backend == null ? List.of() : backend.listCursorNames();
  }

  void setRunner(SubplanRunner newRunner) {
    runner = newRunner;
  }

  @Override
  public SubplanRunner getSubplanRunner() {
    return Objects.requireNonNull(runner);
  }

  /** Reserves heap until the running statement ends. */
  void reserveMemory(long bytes) {
    getSubplanRunner().reserveMemory(bytes);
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

  /** Lets the statement read a table whose creation is not committed as an empty one. */
  void allowUncommittedTables() {
    allowsUncommittedTables = true;
  }

  @Override
  public Optional<TableWrite> findPendingWrite(String tableName) {
    return transaction.findPendingWrite(tableName, allowsUncommittedTables);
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
      arePropertiesCurrent |= pinnedId.isEmpty();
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
    return fixedZone != null ? fixedZone : parameters.getTimeZone();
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
