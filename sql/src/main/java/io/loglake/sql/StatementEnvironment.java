package io.loglake.sql;

import com.google.common.base.Suppliers;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.Column;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.format.InsertedFileStream;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.binder.SelectPrivileges;
import io.loglake.sql.binder.SubplanRunner;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.NameResolver;
import io.loglake.sql.parser.TableReference;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.QueryPlan;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  private final String searchPath;
  private final int processId;
  private final Transaction transaction;
  private final CommandExecutor commands;

  private final Supplier<Privileges> privileges = Suppliers.memoize(this::readPrivileges);
  private final Supplier<NameResolver> nameResolver = Suppliers.memoize(this::createSearchPath);
  private final long startTimeMillis = System.currentTimeMillis();
  private volatile @Nullable CatalogSnapshot snapshot;
  private volatile @Nullable CatalogSnapshot latestSnapshot;
  private @Nullable PlanRunner runner;
  private boolean runsSubplans;
  private @Nullable ZoneId fixedZone;
  private boolean allowsUncommittedTables;

  StatementEnvironment(
      SqlService service,
      int processId,
      SessionParameters parameters,
      UserIdentity identity,
      CommandExecutor commands) {
    this.commands = commands;
    transaction = commands.getTransaction();
    this.service = service;
    this.processId = processId;
    this.parameters = parameters;
    searchPath = parameters.getSearchPath();
    // One quorum read serves both the authorization and the statement's snapshot.
    latestSnapshot =
        identity.equals(UserIdentity.ADMIN) ? null : service.getCatalog().openLatestSnapshot();
    try {
      user =
          identity.equals(UserIdentity.ADMIN)
              ? service.getUsers().getLocalAccount(identity)
              : UserDirectory.getAccount(CatalogReader.of(getLatestSnapshot()), identity);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Returns an administrator's environment outside any session, for validating a view. */
  static StatementEnvironment createDetached(SqlService service, ZoneId zone) {
    var parameters = new SessionParameters(UserDirectory.ADMIN_NAME, true, Duration.ZERO, Map.of());
    var commands =
        new CommandExecutor(service, 0, UserIdentity.ADMIN, parameters, new OpenQueries());
    StatementEnvironment environment = commands.createEnvironment();
    environment.fixedZone = zone;
    return environment;
  }

  private List<TableSnapshot> listReadableTables() {
    return getSnapshot().getTables().stream()
        .filter(table -> getPrivileges().canReadTable(table.getDefinition().tableId()))
        .toList();
  }

  /** As {@link #listReadableTables}, for a system table that describes their rows. */
  List<TableSnapshot> readTableContents() {
    List<TableSnapshot> tables = listReadableTables();
    tables.forEach(table -> transaction.recordTableRead(table.getDefinition().tableId()));
    return tables;
  }

  /** Returns the tables on which the user has any privilege. */
  List<TableSnapshot> listAccessibleTables() {
    return getSnapshot().getTables().stream()
        .filter(table -> getPrivileges().canListTable(table.getDefinition()))
        .toList();
  }

  List<ViewDefinition> listAccessibleViews() {
    return listViews().stream().filter(getPrivileges()::canListView).toList();
  }

  private List<ViewDefinition> listViews() {
    return ViewDirectory.listViews(getLatestSnapshot()::getProperties);
  }

  @Override
  public List<String> listRelationNames() {
    return Stream.concat(
            listAccessibleTables().stream().map(table -> table.getDefinition().name()),
            listAccessibleViews().stream().map(ViewDefinition::name))
        .toList();
  }

  @Override
  public Optional<Long> findRelationOid(TableReference reference) {
    return findName(reference).map(RelationName::toCatalogName).flatMap(this::findOid);
  }

  private Optional<Long> findOid(String name) {
    return getSnapshot()
        .findTable(name)
        .map(table -> CatalogTables.computeOid(table.getDefinition().tableId()))
        .or(() -> findView(name).map(CatalogTables::computeOid));
  }

  @Override
  public Optional<ViewDefinition> findView(String name) {
    transaction.checkViewRead(name);
    return ViewDirectory.findView(CatalogReader.of(getLatestSnapshot()), name);
  }

  @Override
  public Optional<ViewDefinition> findView(long viewId) {
    return listViews().stream()
        .filter(view -> view.viewId() == viewId)
        .findFirst()
        .flatMap(view -> findView(view.name()));
  }

  @Override
  public Privileges getPrivileges() {
    return privileges.get();
  }

  @Override
  public SelectPrivileges getOwnerPrivileges(ViewDefinition view) {
    // The view is from this snapshot. A later state may have dropped it, and its owner with it.
    CatalogReader catalog = CatalogReader.of(getLatestSnapshot());
    String ownerName = Ownership.getOwnerName(catalog, RelationId.ofView(view.viewId()));
    return new Privileges(catalog, UserDirectory.getRole(catalog, ownerName));
  }

  @Override
  public NameResolver getNameResolver() {
    return nameResolver.get();
  }

  @Override
  public Optional<RelationName> findName(TableReference reference) {
    return reference.schemaName() instanceof String schemaName
            && SchemaDirectory.SYSTEM_NAMES.contains(schemaName)
        ? Optional.empty()
        : getNameResolver().findName(reference);
  }

  private Privileges readPrivileges() {
    TransactionChanges changes = transaction.getChanges();
    return new Privileges(
        changes.affectsNameResolution(user)
            ? CatalogReader.of(changes.previewDefinitions())
            : CatalogReader.of(getLatestSnapshot()),
        user);
  }

  private NameResolver createSearchPath() {
    return new SearchPath(
        getPrivileges(), searchPath, name -> getSnapshot().findTable(name).isPresent());
  }

  String setParameter(String name, @Nullable String value, boolean isLocal) {
    return commands.executeSetConfig(name, value, isLocal, user);
  }

  List<String> listCursorNames() {
    return commands.listCursorNames();
  }

  @Override
  public SubplanRunner getSubplanRunner() {
    return Objects.requireNonNull(runner);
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

  /** Lets the statement read a table whose creation is not committed as an empty one. */
  void allowUncommittedTables() {
    allowsUncommittedTables = true;
  }

  @Override
  public BatchStream openInsertedFiles(TableWrite write, List<Column> columns) {
    return new InsertedFileStream(service.getObjectStore(), write.insertedFiles(), columns);
  }

  @Override
  public Optional<TableWrite> findPendingWrite(String tableName) {
    Optional<TableWrite> write = transaction.findPendingWrite(tableName, allowsUncommittedTables);
    getSnapshot()
        .findTable(tableName)
        // A written table that another session created after the snapshot has rows that this read
        // misses.
        .or(() -> write.flatMap(_ -> getLatestSnapshot().findTable(tableName)))
        .ifPresent(table -> transaction.recordTableRead(table.getDefinition().tableId()));
    // At a pinned snapshot, an earlier name reads that snapshot's rows.
    if (parameters.getSnapshotId().isEmpty()) {
      write
          .map(TableWrite::table)
          .or(() -> getSnapshot().findTable(tableName).map(TableSnapshot::getDefinition))
          .ifPresent(transaction.getChanges()::checkNotRenamed);
    }
    return write;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    CatalogSnapshot current = snapshot;
    if (current == null) {
      if (parameters.getSnapshotId().isPresent()) {
        CommandExecutor.checkSnapshotPrivilege(user);
      }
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
  public boolean hasJsonParameters() {
    return parameters.hasJsonParameters();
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

  CatalogSnapshot getLatestSnapshot() {
    CatalogSnapshot latest = latestSnapshot;
    if (latest == null) {
      latest = service.getCatalog().openLatestSnapshot();
      latestSnapshot = latest;
    }
    return latest;
  }
}
