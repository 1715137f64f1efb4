package io.loglake.catalog.state;

import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Catalog.FileChange;
import io.loglake.catalog.Catalog.Property;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.PropertyLimit;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import org.pcollections.TreePMap;

/** Validates the changes of a transaction against one catalog state, and creates its command. */
final class TransactionBuilder implements DefinitionBatch {
  private static final int MAX_TABLE_COUNT = 10_000;

  private final CatalogState state;
  private final CatalogView view;
  private final SnapshotState snapshot;
  private final long tableIdOffset;
  private final int minFieldId;
  private final Map<String, Optional<TableDefinition>> tablesByName = new HashMap<>();

  // These two are persistent collections, so that copyTo does not depend on their sizes.
  private PSet<String> readKeys = HashTreePSet.empty();
  private TreePMap<String, Command.SetProperty> propertyCommands = TreePMap.empty();

  private final Map<String, Long> propertyLengthsByPrefix = new HashMap<>();
  private final List<Command.TableCommand> tableCommands = new ArrayList<>();
  private final List<TableUpdate> updates = new ArrayList<>();

  private final Set<String> readPrefixes = new HashSet<>();
  private final List<Command.TableRead> reads = new ArrayList<>();
  private final Map<Long, FileChange> fileChanges = new TreeMap<>();
  private final Set<String> skippedDropNames = new HashSet<>();
  private boolean hasListedTables;
  private Runnable cancellationCheck = () -> {};
  private int tableCount;
  private long lastAssignedSnapshotId;

  TransactionBuilder(CatalogState state, long tableIdOffset) {
    this(state, tableIdOffset, TableDefinitions.computeMinFieldId(state.getIncarnation()));
  }

  TransactionBuilder(CatalogState state, long tableIdOffset, int minFieldId) {
    this(state, state.getView(), tableIdOffset, minFieldId);
  }

  /** Creates a batch that only validates, against a view that need not be the latest. */
  TransactionBuilder(CatalogState state, CatalogView view) {
    this(state, view, 0, TableDefinitions.computeMinFieldId(state.getIncarnation()));
  }

  private TransactionBuilder(
      CatalogState state, CatalogView view, long tableIdOffset, int minFieldId) {
    this.state = state;
    this.view = view;
    this.snapshot = view.snapshot();
    this.tableIdOffset = tableIdOffset;
    this.minFieldId = minFieldId;
    this.tableCount = snapshot.tables().size();
  }

  @Override
  public Optional<TableDefinition> findTable(String name) {
    return tablesByName.computeIfAbsent(name, _ -> findDefinition(snapshot, name));
  }

  @Override
  public Optional<TableDefinition> findTable(long tableId) {
    return streamVersions(tableId)
        .reduce((_, later) -> later)
        .flatMap(table -> findTable(table.name()))
        .filter(table -> table.tableId() == tableId);
  }

  @Override
  public List<TableDefinition> listTables() {
    hasListedTables = true;
    for (TableState table : snapshot.tables().values()) {
      tablesByName.putIfAbsent(table.getDefinition().name(), Optional.of(table.getDefinition()));
    }
    return new TreeMap<>(tablesByName).values().stream().flatMap(Optional::stream).toList();
  }

  @Override
  public TableDefinition getTable(String name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_TABLE, "Table \"%s\" does not exist".formatted(name)));
  }

  @Override
  public void createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options) {
    addCommand(new Command.CreateTable(name, columns, options));
  }

  @Override
  public void createTable(
      long reservedTableId,
      String name,
      List<ColumnDefinition> columns,
      Map<String, String> options) {
    addCommand(new Command.CreateTable(name, columns, options, reservedTableId));
  }

  @Override
  public void addColumn(String tableName, ColumnDefinition column) {
    addCommand(new Command.AddColumn(tableName, column, true));
  }

  @Override
  public void alterColumnType(String tableName, String columnName, DataType type) {
    addCommand(new Command.AlterColumnType(tableName, columnName, type));
  }

  @Override
  public void dropNotNull(String tableName, String columnName) {
    addCommand(new Command.DropNotNull(tableName, columnName));
  }

  @Override
  public void setTableOptions(String tableName, Map<String, String> options) {
    addCommand(new Command.SetTableOptions(tableName, options));
  }

  @Override
  public void renameTable(String tableName, String newName) {
    addCommand(new Command.RenameTable(tableName, newName));
  }

  @Override
  public void renameColumn(String tableName, String columnName, String newName) {
    addCommand(new Command.RenameColumn(tableName, columnName, newName, true));
  }

  @Override
  public void dropColumn(String tableName, String columnName) {
    addCommand(new Command.DropColumn(tableName, columnName, true));
  }

  @Override
  public void dropTable(String tableName) {
    addCommand(new Command.DropTable(tableName));
  }

  @Override
  public void changeFiles(FileChange change) {
    TableDefinition written = change.table();
    long tableId = written.tableId();
    if (updates.stream()
        .anyMatch(update -> update.tableId() == tableId && update.operation() == Operation.DROP)) {
      return;
    }
    if (findTable(tableId).isEmpty()) {
      throw new LogLakeException(
          ErrorCode.SERIALIZATION_FAILURE,
          "Table \"%s\" was dropped during the transaction".formatted(written.name()));
    }
    // Two transactions that each add a column give it the same field id.
    Set<Map.Entry<Column, String>> knownColumns =
        streamVersions(tableId)
            .flatMap(table -> table.schema().columns().stream())
            .map(column -> Map.entry(column, column.name()))
            .collect(Collectors.toSet());
    for (Column column : written.schema().columns()) {
      if (!knownColumns.contains(Map.entry(column, column.name()))) {
        throw new LogLakeException(
            ErrorCode.SERIALIZATION_FAILURE,
            "The columns of table \"%s\" changed during the transaction; retry it: column=%s"
                .formatted(written.name(), column.name()));
      }
    }
    if (fileChanges.putIfAbsent(tableId, change) != null) {
      throw new IllegalArgumentException(
          "The batch already changes the files of tableId=" + tableId);
    }
  }

  @Override
  public void requireSnapshot(long snapshotId) {
    state.checkIncarnation(
        new Incarnation(state.getHeader().storageId(), snapshotId / Incarnation.RESTORE_ID_GAP));
  }

  @Override
  public void requireUnchanged(long tableId, long snapshotId) {
    reads.add(new Command.TableRead(tableId, snapshotId, false));
  }

  @Override
  public void requireNoAppends(long tableId, long snapshotId) {
    reads.add(new Command.TableRead(tableId, snapshotId, true));
  }

  @Override
  public void requireNoNewRows(long tableId, long snapshotId) {
    requireNoAppends(tableId, CommitValidator.checkNoNewRows(state, tableId, snapshotId));
  }

  @Override
  public void checkRequiredTables() {
    reads.forEach(read -> CommitValidator.checkUnchanged(state, read));
  }

  @Override
  public void recordSkippedDrop(DefinitionKind kind, String name) {
    // No backup has a longer name.
    if (name.length() <= TableDefinitions.MAX_NAME_LENGTH) {
      skippedDropNames.add(kind.qualifyName(name));
    }
  }

  @Override
  public void setCancellationCheck(Runnable check) {
    cancellationCheck = check;
  }

  @Override
  public Map<String, String> findProperties(String keyPrefix) {
    readPrefixes.add(keyPrefix);
    Map<String, String> values =
        new TreeMap<>(Maps.transformValues(view.getProperties(keyPrefix), Property::value));
    propertyCommands.values().stream()
        .filter(set -> set.key().startsWith(keyPrefix))
        .forEach(set -> values.compute(set.key(), (_, _) -> set.value()));
    return values;
  }

  @Override
  public long measureProperties(String keyPrefix) {
    return propertyLengthsByPrefix.computeIfAbsent(
        keyPrefix,
        _ ->
            findProperties(keyPrefix).entrySet().stream()
                .mapToLong(entry -> PropertyLimit.measureProperty(entry.getKey(), entry.getValue()))
                .sum());
  }

  @Override
  public Optional<String> findProperty(String key) {
    Command.SetProperty pending = propertyCommands.get(key);
    return pending == null
        ? readProperty(key).map(Property::value)
        : Optional.ofNullable(pending.value());
  }

  @Override
  public void setProperty(String key, @Nullable String value) {
    long growth =
        PropertyLimit.measureProperty(key, value)
            - PropertyLimit.measureProperty(key, findProperty(key).orElse(null));
    propertyLengthsByPrefix.replaceAll(
        (prefix, length) -> key.startsWith(prefix) ? length + growth : length);
    propertyCommands =
        propertyCommands.plus(
            key,
            new Command.SetProperty(
                key, readProperty(key).map(Property::version).orElse(0L), value));
  }

  void addCommand(Command.TableCommand command) {
    switch (command) {
      case Command.CreateTable create -> {
        addUpdate(Operation.CREATE, createDefinition(create));
        tableCount++;
      }
      case Command.AddColumn add ->
          addColumnUpdate(
              TableDefinitions.addColumn(getTable(add.tableName()), add.column(), minFieldId),
              add.assignsAliases());
      case Command.AlterColumnType alter ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.alterColumnType(
                  getTable(alter.tableName()), alter.columnName(), alter.columnType()));
      case Command.DropNotNull drop ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.dropNotNull(getTable(drop.tableName()), drop.columnName()));
      case Command.SetTableOptions set ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.setOptions(getTable(set.tableName()), set.options()));
      case Command.RenameTable rename -> {
        TableDefinition table = getTable(rename.tableName());
        checkNameIsUnused(rename.newName());
        addUpdate(Operation.ALTER, TableDefinitions.renameTable(table, rename.newName()));
        tablesByName.put(rename.tableName(), Optional.empty());
      }
      case Command.RenameColumn rename ->
          addColumnUpdate(
              TableDefinitions.renameColumn(
                  getTable(rename.tableName()), rename.columnName(), rename.newName()),
              rename.assignsAliases());
      case Command.DropColumn drop ->
          addColumnUpdate(
              TableDefinitions.dropColumn(getTable(drop.tableName()), drop.columnName()),
              drop.assignsAliases());
      case Command.DropTable drop -> {
        addUpdate(Operation.DROP, getTable(drop.tableName()));
        tableCount--;
      }
    }
    tableCommands.add(command);
  }

  /** Returns one update for each table command. */
  List<TableUpdate> getUpdates() {
    return updates;
  }

  /** Returns the highest snapshot id from which a new table's id derives, or 0. */
  long getLastAssignedSnapshotId() {
    return lastAssignedSnapshotId;
  }

  List<FileChange> getFileChanges() {
    return List.copyOf(fileChanges.values());
  }

  /** Checks {@code fileUpdates} against the latest snapshot and this batch's new tables. */
  Optional<String> findFileConflict(List<TableUpdate> fileUpdates) {
    for (TableUpdate update : fileUpdates) {
      TableState table =
          state
              .getLatestSnapshot()
              .tables()
              .getOrDefault(
                  update.tableId(),
                  TableState.createEmpty(
                      findTable(update.tableId()).orElseThrow(), state.getManifestStore()));
      Optional<String> conflict =
          CommitValidator.findFileConflict(state.getHeader(), table, update);
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    return Optional.empty();
  }

  Runnable getCancellationCheck() {
    return cancellationCheck;
  }

  boolean isEmpty() {
    return tableCommands.isEmpty()
        && propertyCommands.isEmpty()
        && fileChanges.isEmpty()
        && reads.isEmpty();
  }

  Set<String> getSkippedDropNames() {
    return skippedDropNames;
  }

  /** A definition that changes after {@code observedSequence} makes the command conflict. */
  Command createCommand(long observedSequence, List<TableUpdate> fileUpdates) {
    TableDefinitionLimit.checkUpdates(state.getLatestSnapshot(), updates);
    return new Command.CommitTransaction(
        observedSequence,
        List.copyOf(reads),
        List.copyOf(tableCommands),
        List.copyOf(propertyCommands.values()),
        fileUpdates);
  }

  /** See {@link io.loglake.catalog.CatalogSnapshot#copyValidationBatch}. Copies only DDL. */
  Optional<DefinitionBatch> copyTo(CatalogView other) {
    var copy = new TransactionBuilder(state, other);
    if (copy.minFieldId != minFieldId || differsIn(other)) {
      return Optional.empty();
    }
    copy.tablesByName.putAll(tablesByName);
    copy.tableCommands.addAll(tableCommands);
    copy.updates.addAll(updates);
    copy.tableCount += tableCount - snapshot.tables().size();
    copy.hasListedTables = hasListedTables;
    copy.readKeys = readKeys;
    copy.propertyCommands = propertyCommands;
    copy.readPrefixes.addAll(readPrefixes);
    copy.propertyLengthsByPrefix.putAll(propertyLengthsByPrefix);
    return Optional.of(copy);
  }

  /** Returns whether the catalog has changed a table or a property that this batch has read. */
  boolean isStale() {
    return differsIn(state.getView());
  }

  @SuppressWarnings("ReferenceEquality") // An ALTER that sets the same values is a change too.
  private boolean differsIn(CatalogView latest) {
    return (hasListedTables
            && !snapshot.tables().keySet().equals(latest.snapshot().tables().keySet()))
        || tablesByName.keySet().stream()
            .anyMatch(
                name ->
                    findDefinition(snapshot, name).orElse(null)
                        != findDefinition(latest.snapshot(), name).orElse(null))
        || (view.properties() != latest.properties() && hasOtherProperties(latest));
  }

  private boolean hasOtherProperties(CatalogView latest) {
    return readKeys.stream()
            .anyMatch(
                key -> !Objects.equals(view.properties().get(key), latest.properties().get(key)))
        || readPrefixes.stream()
            .anyMatch(prefix -> !view.getProperties(prefix).equals(latest.getProperties(prefix)));
  }

  /**
   * As {@link #isStale}, and also true if the rows of such a table were changed by a statement, if
   * a table or property was created and removed again, or if the history is incomplete.
   *
   * @param sequence the catalog's sequence before this batch was built
   */
  boolean mayHaveConcurrentChange(long sequence) {
    Set<Long> tableIds =
        tablesByName.keySet().stream()
            .flatMap(name -> findDefinition(snapshot, name).stream())
            .map(TableDefinition::tableId)
            .collect(Collectors.toSet());
    synchronized (state) {
      return isStale()
          || state.findSnapshot(snapshot.snapshotId()) == null
          || state.listSnapshotsAfter(snapshot.snapshotId()).stream()
              .flatMap(later -> Stream.ofNullable(later.commit()))
              .flatMap(commit -> commit.updates().stream())
              .filter(update -> update.operation().isStatement())
              .anyMatch(
                  update ->
                      tableIds.contains(update.tableId())
                          || (update.definition() instanceof TableDefinition table
                              && tablesByName.containsKey(table.name())))
          || state
              .getRemovedProperties()
              .mayHaveRemoval(
                  sequence,
                  key -> readKeys.contains(key) || readPrefixes.stream().anyMatch(key::startsWith));
    }
  }

  /**
   * Throws {@code UNDEFINED_TABLE} if this batch changes a table that has taken the name of one
   * that {@code earlier} has read.
   */
  void checkSameTables(TransactionBuilder earlier) {
    for (TableUpdate update : updates) {
      TableState table = snapshot.tables().get(update.tableId());
      if (table != null
          && findDefinition(earlier.snapshot, table.getDefinition().name())
              .filter(read -> read.tableId() != update.tableId())
              .isPresent()) {
        throw new LogLakeException(
            ErrorCode.UNDEFINED_TABLE,
            "Table \"%s\" was dropped and created again while the statement ran"
                .formatted(table.getDefinition().name()));
      }
    }
  }

  private void checkNameIsUnused(String name) {
    if (findTable(name).isPresent()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_TABLE, "Table \"%s\" already exists".formatted(name));
    }
  }

  private TableDefinition createDefinition(Command.CreateTable create) {
    checkNameIsUnused(create.name());
    if (tableCount >= MAX_TABLE_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A catalog can have at most %d tables".formatted(MAX_TABLE_COUNT));
    }
    if (create.reservedTableId() instanceof Long tableId) {
      if (streamVersions(tableId).findAny().isPresent()) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_OBJECT, "The reserved id is in use: tableId=" + tableId);
      }
      return TableDefinitions.createTable(
          tableId, create.name(), create.columns(), create.options());
    }
    lastAssignedSnapshotId = snapshot.snapshotId() + updates.size() + 1;
    return TableDefinitions.createTable(
        tableIdOffset + lastAssignedSnapshotId, create.name(), create.columns(), create.options());
  }

  /** Returns the committed definition of a table and each later one of this batch. */
  private Stream<TableDefinition> streamVersions(long tableId) {
    return Stream.concat(
        Stream.ofNullable(snapshot.tables().get(tableId)).map(TableState::getDefinition),
        updates.stream()
            .filter(update -> update.tableId() == tableId)
            .flatMap(update -> Stream.ofNullable(update.definition())));
  }

  private void addColumnUpdate(TableDefinition table, boolean assignsAliases) {
    addUpdate(
        Operation.ALTER,
        assignsAliases ? TableDefinitions.assignAliases(getTable(table.name()), table) : table);
  }

  private void addUpdate(Operation operation, TableDefinition table) {
    updates.add(TableUpdate.createForDdl(operation, table));
    tablesByName.put(
        table.name(), operation == Operation.DROP ? Optional.empty() : Optional.of(table));
  }

  private Optional<Property> readProperty(String key) {
    readKeys = readKeys.plus(key);
    return Optional.ofNullable(view.properties().get(key));
  }

  private static Optional<TableDefinition> findDefinition(SnapshotState snapshot, String name) {
    return snapshot.findTable(name).map(TableState::getDefinition);
  }
}
