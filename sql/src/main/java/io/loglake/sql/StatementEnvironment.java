package io.loglake.sql;

import com.google.common.collect.Lists;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.RelationName;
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
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.binder.SelectPrivileges;
import io.loglake.sql.binder.SubplanRunner;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.Command;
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
 *
 * <p>Every table, view and target is bound against {@link #getDefinitionSnapshot} and the
 * transaction's own changes. Only under {@code snapshot_id} are tables read from another snapshot,
 * and then without those changes.
 */
final class StatementEnvironment implements BindEnvironment, AutoCloseable {
  private final SqlService service;
  private final SessionParameters parameters;
  private final UserAccount user;
  private final String searchPath;
  private final int processId;
  private final Transaction transaction;
  private final CommandExecutor commands;
  private final OptionalLong pinnedSnapshotId;

  private final long startTimeMillis = System.currentTimeMillis();
  private volatile @Nullable CatalogSnapshot snapshot;
  private volatile @Nullable CatalogSnapshot latestSnapshot;
  private volatile @Nullable CatalogSnapshot transactionSnapshot;

  private volatile @Nullable UserAccount viewOwner;
  private volatile @Nullable Privileges privileges;
  private volatile @Nullable NameResolver nameResolver;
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

  List<TableSnapshot> listReadableTables() {
    recordReadableRelationListing();
    return getSnapshot().getTables().stream()
        .filter(table -> !RelationName.isTemporaryRelation(table.getDefinition().name()))
        .filter(table -> getPrivileges().canReadTable(table.getDefinition().tableId()))
        .toList();
  }

  /** Records a read of every readable table's rows. Does not open a snapshot that may expire. */
  void recordTableContentsRead() {
    recordReadableRelationListing();
    if (pinnedSnapshotId.isEmpty()) {
      getDefinitionSnapshot().getTables().stream()
          .map(TableSnapshot::getDefinition)
          .filter(this::canListTable)
          .map(TableDefinition::tableId)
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

  /** Returns the tables on which the user has any privilege. */
  List<TableSnapshot> listAccessibleTables() {
    recordReadableRelationListing();
    return (isSnapshotPinned()
            ? getSnapshot().getTables().stream()
            : getDefinitions().listTables().stream().map(this::attachFiles))
        .filter(table -> canListTable(table.getDefinition()))
        .toList();
  }

  private boolean canListTable(TableDefinition table) {
    return getPrivileges().canListTable(table)
        || (viewOwner == null && transaction.getTemporarySchema().containsTable(table));
  }

  @Override
  public Optional<TableSnapshot> findTable(String name) {
    return isSnapshotPinned()
        ? getSnapshot().findTable(name)
        : getDefinitions().findTable(name).map(this::attachFiles);
  }

  @Override
  public Optional<TableSnapshot> findTable(long tableId) {
    return isSnapshotPinned()
        ? getSnapshot().findTable(tableId)
        : getDefinitions().findTable(tableId).map(this::attachFiles);
  }

  private TableSnapshot attachFiles(TableDefinition table) {
    return UncommittedTable.applyDefinition(getSnapshot(), table);
  }

  /** Returns {@link #getDefinitionSnapshot} after the DDL of earlier statements. */
  private CatalogReader getDefinitions() {
    return getPrivileges().getCatalog();
  }

  String getTemporarySchemaName() {
    return transaction.getTemporarySchema().getName();
  }

  List<ViewDefinition> listAccessibleViews() {
    recordReadableRelationListing();
    return listViews().stream().filter(getPrivileges()::canListView).toList();
  }

  /** The user's role and grants select the listed relations. */
  void recordReadableRelationListing() {
    reads.recordRelationListing();
    getPrivileges().listRoleNames().forEach(reads::addUser);
  }

  List<UserAccount> listAccounts() {
    return Lists.transform(listAccountPrivileges(), Privileges::getUser);
  }

  List<Privileges> listAccountPrivileges() {
    reads.recordUserListing();
    return getPrivileges().listAllAccounts();
  }

  private List<ViewDefinition> listViews() {
    return ViewDirectory.listViews(getDefinitions());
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
    reads.recordRelationListing();
    return findName(reference).map(RelationName::toCatalogName).flatMap(this::findOid);
  }

  private Optional<Long> findOid(String name) {
    return findTable(name)
        .map(table -> CatalogTables.computeOid(table.getDefinition().tableId()))
        .or(() -> findView(name).map(CatalogTables::computeOid));
  }

  @Override
  public void requireTable(String tableName) {
    String name =
        findName(new TableReference(null, tableName))
            .map(RelationName::toCatalogName)
            .filter(found -> findTable(found).isPresent())
            .orElse(tableName);
    getPrivileges()
        .checkSchemaPrivilege(
            Command.SchemaPrivilege.USAGE,
            SchemaDirectory.getContainingSchema(getPrivileges().getCatalog(), name));
    if (findTable(name).isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    if (pinnedSnapshotId.isEmpty() && !transaction.getChanges().redefinesRelation(name)) {
      reads.addTableName(name);
    }
  }

  @Override
  public Optional<ViewDefinition> findView(String name) {
    transaction.checkViewRead(name);
    Optional<ViewDefinition> view = ViewDirectory.findView(getDefinitions(), name);
    (transaction.getChanges().hasDefinitions() ? view.flatMap(this::findCommittedView) : view)
        .ifPresent(this::recordViewRead);
    return view;
  }

  private Optional<ViewDefinition> findCommittedView(ViewDefinition view) {
    return ViewDirectory.findView(CatalogReader.of(getDefinitionSnapshot()), view.viewId());
  }

  private void recordViewRead(ViewDefinition view) {
    // Replacing or dropping a view changes what it grants, which applies to the next statement.
    if (transactionSnapshot != null
        && getPrivileges().isRestricted()
        && !ViewDirectory.findView(CatalogReader.of(getLatestSnapshot()), view.name())
            .equals(Optional.of(view))) {
      throw PendingChanges.createConcurrentDdlError(view.name());
    }
    reads.addView(view);
  }

  @Override
  public Optional<ViewDefinition> findView(long viewId) {
    return ViewDirectory.findView(getDefinitions(), viewId).flatMap(view -> findView(view.name()));
  }

  @Override
  public Privileges getPrivileges() {
    Privileges current = privileges;
    if (current == null) {
      current = readPrivileges();
      privileges = current;
    }
    return current;
  }

  /** A user who reads every table now also reads every table of an earlier snapshot. */
  private Privileges readPrivileges() {
    CatalogReader catalog = transaction.readDefinitions(getDefinitionSnapshot());
    if (transactionSnapshot == null || user.isAdmin()) {
      return new Privileges(catalog, user);
    }
    var latest = new Privileges(transaction.readDefinitions(getLatestSnapshot()), user);
    return (latest.isRestricted()
            ? Privileges.readPrivileges(catalog, user.getIdentity())
            : new Privileges(catalog, user))
        .limitTo(latest);
  }

  @Override
  public SelectPrivileges getOwnerPrivileges(ViewDefinition view) {
    return getOwnerPrivileges(RelationId.ofView(view.viewId()));
  }

  /**
   * Makes the rest of the statement read as the owner of a materialized view. That includes system
   * tables and session functions, because the owner wrote the query and can read its stored rows.
   */
  void switchToOwner(RelationId view) {
    Privileges owner = getOwnerPrivileges(view);
    if (!owner.getUserName().equals(user.name())) {
      viewOwner = owner.getUser();
      privileges = owner;
      nameResolver = null;
    }
  }

  private Privileges getOwnerPrivileges(RelationId view) {
    Privileges reader = getPrivileges();
    Privileges owner = readOwnerPrivileges(reader.getCatalog(), view);
    // For such a reader, recordViewRead has found the view in the latest state too.
    return reader.isRestricted() && transactionSnapshot != null
        ? owner.limitTo(readOwnerPrivileges(reader.getLatest().getCatalog(), view))
        : owner;
  }

  private static Privileges readOwnerPrivileges(CatalogReader catalog, RelationId view) {
    String ownerName = Ownership.getOwnerName(catalog, view);
    return new Privileges(catalog, UserDirectory.getRole(catalog, ownerName));
  }

  @Override
  public NameResolver getNameResolver() {
    NameResolver current = nameResolver;
    if (current == null) {
      current =
          new SearchPath(
              getPrivileges(),
              searchPath,
              getTemporarySchemaName(),
              transaction.mayHaveTemporaryTables(),
              name -> isSnapshotPinned() && getSnapshot().findTable(name).isPresent());
      nameResolver = current;
    }
    return current;
  }

  @Override
  public Optional<RelationName> findName(TableReference reference) {
    if (reference.schemaName() instanceof String schemaName
        && SchemaDirectory.SYSTEM_NAMES.contains(schemaName)) {
      return Optional.empty();
    }
    Optional<RelationName> name = getNameResolver().findName(reference);
    if (transactionSnapshot instanceof CatalogSnapshot first && reference.schemaName() == null) {
      // A later relation in an earlier schema of the search path would change the name's meaning.
      SearchPath.listConfiguredNames(searchPath, user.name()).stream()
          .map(schemaName -> new RelationName(schemaName, reference.name()))
          .takeWhile(candidate -> !name.equals(Optional.of(candidate)))
          .forEach(candidate -> reads.addSkippedTarget(first, candidate.toCatalogName()));
    }
    return name;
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
    if (viewOwner != null) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "cannot set a parameter in the materialized view of another owner: name=" + name);
    }
    return commands.executeSetConfig(name, value, isLocal);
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
    if (transactionSnapshot == null
        && transaction.findSnapshot().orElse(null) instanceof CatalogSnapshot first) {
      transactionSnapshot = first;
      privileges = null;
      nameResolver = null;
    }
  }

  /** Needs no catalog quorum for an administrator. */
  boolean isRestricted() {
    return !getEffectiveUser().isAdmin() && getPrivileges().isRestricted();
  }

  /** Returns the user whose privileges apply: {@link #getUser} until {@link #switchToOwner}. */
  UserAccount getEffectiveUser() {
    return Objects.requireNonNullElse(viewOwner, user);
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

  boolean runsSubplans() {
    return runsSubplans;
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
    if (isSnapshotPinned() && getSnapshot().findTable(tableName).isPresent()) {
      return Optional.empty();
    }
    transaction.checkTableRead(getDefinitionSnapshot(), tableName, isSnapshotPinned());
    TransactionChanges changes = transaction.getChanges();
    if (!(getDefinitions().findTable(tableName).orElse(null) instanceof TableDefinition table)) {
      return Optional.empty();
    }
    if (changes.createsTable(table.tableId())) {
      return Optional.of(changes.mergeNewTableWrites(table, allowsUncommittedTables));
    }
    if (isSnapshotPinned()) {
      return Optional.empty();
    }
    TableDefinition committed =
        getDefinitionSnapshot().findTable(table.tableId()).orElseThrow().getDefinition();
    reads.addTable(committed);
    return changes.writesTable(table.tableId())
            || !UncommittedTable.isSameDefinition(committed, table)
        ? Optional.of(changes.mergeWrites(table))
        : Optional.empty();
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
        CommandExecutor.checkSnapshotPrivilege(getPrivileges().getLatest());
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

  /** Refuses a system table about files or records, which would miss the transaction's DDL. */
  void checkNoUncommittedDefinitions() {
    if (transaction.getChanges().hasDefinitions()) {
      throw TransactionChanges.createReadAfterDdlError("a system table of files or records");
    }
  }

  @Override
  public String getParameter(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    return viewOwner instanceof UserAccount owner && key.equals("session_authorization")
        ? owner.name()
        : parameters.getValue(key);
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
    transaction.getTemporarySchema().checkTablesExist(latest);
    return latest;
  }
}
