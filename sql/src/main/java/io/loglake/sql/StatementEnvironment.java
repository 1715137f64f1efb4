package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.format.InsertedFileStream;
import io.loglake.sql.binder.BindEnvironment;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.SubplanRunner;
import io.loglake.sql.binder.ViewDefinition;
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
 *
 * <p>Every table, view and target is bound against {@link #getDefinitionSnapshot} and the
 * transaction's own changes. Only under {@code snapshot_id} are tables read from another snapshot,
 * and then without those changes.
 */
final class StatementEnvironment implements BindEnvironment, AutoCloseable {
  private final SqlService service;
  private final SessionParameters parameters;
  private final UserAccount user;
  private final int processId;
  private final Transaction transaction;
  private final CommandExecutor commands;
  private final OptionalLong pinnedSnapshotId;

  private final long startTimeMillis = System.currentTimeMillis();
  private volatile @Nullable CatalogSnapshot snapshot;
  private volatile @Nullable CatalogSnapshot latestSnapshot;
  private volatile @Nullable CatalogSnapshot transactionSnapshot;

  /**
   * For a restricted user, the account in {@link #transactionSnapshot}. That snapshot has the rows
   * and columns that were removed before a later grant.
   */
  private volatile UserAccount snapshotUser;

  private volatile ReadSet reads = new ReadSet();
  private volatile boolean readsHiddenValues;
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
    pinnedSnapshotId = parameters.getSnapshotId();
    // One quorum read serves both the authorization and the statement's snapshot.
    latestSnapshot =
        identity.equals(UserIdentity.ADMIN) ? null : service.getCatalog().openLatestSnapshot();
    try {
      user =
          service
              .getUsers()
              .readAccount(prefix -> getLatestSnapshot().getProperties(prefix), identity);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    snapshotUser = user;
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

  List<TableSnapshot> listReadableTables() {
    recordReadableRelationListing();
    return getSnapshot().getTables().stream()
        .filter(table -> canReadTable(table.getDefinition().tableId()))
        .toList();
  }

  /** Records a read of every readable table's rows. Does not open a snapshot that may expire. */
  void recordTableContentsRead() {
    recordReadableRelationListing();
    if (pinnedSnapshotId.isEmpty()) {
      getDefinitionSnapshot().getTables().stream()
          .map(table -> table.getDefinition().tableId())
          .filter(this::canReadTable)
          .forEach(reads::addTableId);
    }
  }

  /** As {@link #listReadableTables}, for a read of the tables' rejected records. */
  List<TableSnapshot> readRejectedRecordTables() {
    if (pinnedSnapshotId.isEmpty()) {
      reads.recordRejectedRecordsRead();
    }
    return listReadableTables();
  }

  List<ViewDefinition> listReadableViews() {
    recordReadableRelationListing();
    return listViews().stream().filter(view -> canReadView(view.viewId())).toList();
  }

  /** The user's role and grants select the listed relations. */
  private void recordReadableRelationListing() {
    reads.recordRelationListing();
    reads.addUser(user.name());
  }

  List<UserAccount> listAccounts() {
    reads.recordUserListing();
    return service.getUsers().listAccounts(getDefinitionSnapshot());
  }

  /** Returns the name of a table that a grant refers to, also if the user may not read it. */
  Optional<String> findTableName(long tableId) {
    reads.recordRelationListing();
    return getSnapshot().findTable(tableId).map(table -> table.getDefinition().name());
  }

  private List<ViewDefinition> listViews() {
    return ViewDirectory.listViews(getDefinitionSnapshot()::getProperties);
  }

  @Override
  public List<String> listRelationNames() {
    return Stream.concat(
            listReadableTables().stream().map(table -> table.getDefinition().name()),
            listReadableViews().stream().map(ViewDefinition::name))
        .toList();
  }

  @Override
  public Optional<Long> findRelationOid(String name) {
    reads.recordRelationListing();
    return getSnapshot()
        .findTable(name)
        .map(table -> CatalogTables.computeOid(table.getDefinition().tableId()))
        .or(() -> findView(name).map(CatalogTables::computeOid));
  }

  @Override
  public void requireTable(String name) {
    if (getSnapshot().findTable(name).isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    if (pinnedSnapshotId.isEmpty()) {
      reads.addTableName(name);
    }
  }

  @Override
  public Optional<ViewDefinition> findView(String name) {
    transaction.checkViewRead(name);
    Optional<ViewDefinition> view = ViewDirectory.findView(getDefinitionSnapshot(), name);
    view.ifPresent(this::recordViewRead);
    return view;
  }

  private void recordViewRead(ViewDefinition view) {
    if (user.canReadView(view.viewId()) && !snapshotUser.canReadView(view.viewId())) {
      throw createLaterGrantError(view.name());
    }
    // Replacing or dropping a view changes what it grants, which applies to the next statement.
    if (transactionSnapshot != null
        && user.isRestricted()
        && !ViewDirectory.findView(getLatestSnapshot(), view.name()).equals(Optional.of(view))) {
      throw PendingChanges.createConcurrentDdlError(view.name());
    }
    reads.addView(view);
  }

  private static LogLakeException createLaterGrantError(String relationName) {
    return new LogLakeException(
        ErrorCode.SERIALIZATION_FAILURE,
        "SELECT on \"%s\" was granted after the transaction's snapshot; retry the transaction"
            .formatted(relationName));
  }

  @Override
  public Optional<ViewDefinition> findView(long viewId) {
    return listViews().stream()
        .filter(view -> view.viewId() == viewId)
        .findFirst()
        .flatMap(view -> findView(view.name()));
  }

  @Override
  public boolean canReadTable(long tableId) {
    return user.canReadTable(tableId) && snapshotUser.canReadTable(tableId);
  }

  @Override
  public boolean canReadView(long viewId) {
    return user.canReadView(viewId) && snapshotUser.canReadView(viewId);
  }

  @Override
  public void recordHiddenValueRead() {
    readsHiddenValues = true;
  }

  /** Returns whether the statement's counters depend on rows that its user may not read. */
  boolean readsHiddenValues() {
    return readsHiddenValues;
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
    transaction.recordQuery(this::getLatestSnapshot);
    reads = transaction.adoptReads(reads);
    if (transaction.findSnapshot().orElse(null) instanceof CatalogSnapshot first) {
      transactionSnapshot = first;
      if (user.isRestricted()) {
        snapshotUser = service.getUsers().readAccount(first::getProperties, user.getIdentity());
      }
    }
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

  /** Returns whether {@code snapshot_id} was set when the statement began. */
  boolean isSnapshotPinned() {
    return pinnedSnapshotId.isPresent();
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
    MemoryAccount memory = new MemoryAccount(Cancellation.CONTEXT.get());
    return new InsertedFileStream(
        service.getObjectStore(),
        write.insertedFiles(),
        columns,
        bytes -> {
          memory.updateUsage(bytes);
          memory.release(memory.getUsedBytes() - bytes);
        });
  }

  @Override
  public Optional<TableWrite> findPendingWrite(String tableName) {
    TransactionChanges changes = transaction.getChanges();
    Optional<TableDefinition> stored = findDefinition(getSnapshot(), tableName);
    if (pinnedSnapshotId.isPresent() && stored.isPresent()) {
      return Optional.empty();
    }
    Optional<TableWrite> write =
        transaction.findPendingWrite(getDefinitionSnapshot(), tableName, allowsUncommittedTables);
    if (write.isPresent() && changes.createsTable(write.get().table().tableId())) {
      return write;
    }
    if (pinnedSnapshotId.isPresent()) {
      return Optional.empty();
    }
    write.ifPresent(pending -> PendingChanges.checkSameDefinition(pending.table(), stored));
    stored.ifPresent(
        table -> {
          if (user.canReadTable(table.tableId()) && !snapshotUser.canReadTable(table.tableId())) {
            throw createLaterGrantError(tableName);
          }
          changes.checkNotRenamed(table);
          reads.addTable(table);
        });
    return write;
  }

  /** Returns the definitions that the statement's target is bound against. */
  DefinitionBatch previewDefinitions() {
    return transaction.previewDefinitions(getDefinitionSnapshot());
  }

  /** Throws if a write to {@code tableName} is already known to conflict with another's DDL. */
  void checkWriteTarget(String tableName) {
    reads.checkSameTable(getDefinitionSnapshot(), tableName);
    if (transactionSnapshot != null && !transaction.getChanges().redefinesRelation(tableName)) {
      Optional<TableDefinition> bound = findDefinition(getDefinitionSnapshot(), tableName);
      Optional<TableDefinition> latest = findDefinition(getLatestSnapshot(), tableName);
      if (bound.isPresent()) {
        PendingChanges.checkSameDefinition(bound.get(), latest);
      } else if (latest.isPresent()) {
        throw PendingChanges.createConcurrentDdlError(tableName);
      }
    }
  }

  private static Optional<TableDefinition> findDefinition(CatalogSnapshot source, String name) {
    return source.findTable(name).map(TableSnapshot::getDefinition);
  }

  /** Returns the transaction's snapshot, or else the latest one. Its files may have expired. */
  CatalogSnapshot getDefinitionSnapshot() {
    return Objects.requireNonNullElseGet(transactionSnapshot, this::getLatestSnapshot);
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    CatalogSnapshot current = snapshot;
    if (current == null) {
      if (pinnedSnapshotId.isPresent()) {
        CommandExecutor.checkSnapshotPrivilege(user);
        current = service.getCatalog().openSnapshot(pinnedSnapshotId.getAsLong());
      } else if (transactionSnapshot instanceof CatalogSnapshot first) {
        current = service.getCatalog().openSnapshot(first.getSnapshotId());
      } else {
        current = getLatestSnapshot();
      }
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
