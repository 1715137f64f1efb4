package io.loglake.catalog;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Catalog.Property;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes of tables and properties for {@link Catalog#changeDefinitions}. Each change is validated
 * when it is added, against the catalog and the earlier changes; an invalid one throws and is not
 * added.
 */
public final class DefinitionBatch {
  private static final int MAX_TABLE_COUNT = 10_000;

  private final CatalogState state;
  private final SnapshotState snapshot;
  private final long tableIdOffset;
  private final int minFieldId;
  private final Map<String, Optional<TableDefinition>> tablesByName = new HashMap<>();
  private final Map<String, Optional<Property>> readProperties = new HashMap<>();
  private final List<Command.TableCommand> tableCommands = new ArrayList<>();
  private final List<TableUpdate> updates = new ArrayList<>();
  private final Map<String, Command.SetProperty> propertyCommands = new TreeMap<>();
  private int tableCount;

  DefinitionBatch(CatalogState state, long tableIdOffset, int minFieldId) {
    this.state = state;
    this.snapshot = state.getLatestSnapshot();
    this.tableIdOffset = tableIdOffset;
    this.minFieldId = minFieldId;
    this.tableCount = snapshot.tables().size();
  }

  /** Includes this batch's changes. The ids of its new tables and columns are provisional. */
  public Optional<TableDefinition> findTable(String name) {
    return tablesByName.computeIfAbsent(name, _ -> findDefinition(snapshot, name));
  }

  /** As {@link #findTable}; throws {@code UNDEFINED_TABLE}. */
  public TableDefinition getTable(String name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_TABLE, "Table \"%s\" does not exist".formatted(name)));
  }

  public void createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options) {
    addCommand(new Command.CreateTable(name, columns, options));
  }

  public void addColumn(String tableName, ColumnDefinition column) {
    addCommand(new Command.AddColumn(tableName, column));
  }

  public void alterColumnType(String tableName, String columnName, DataType type) {
    addCommand(new Command.AlterColumnType(tableName, columnName, type));
  }

  public void setTableOptions(String tableName, Map<String, String> options) {
    addCommand(new Command.SetTableOptions(tableName, options));
  }

  /** The table keeps its id and its topic. */
  public void renameTable(String tableName, String newName) {
    addCommand(new Command.RenameTable(tableName, newName));
  }

  public void renameColumn(String tableName, String columnName, String newName) {
    addCommand(new Command.RenameColumn(tableName, columnName, newName));
  }

  public void dropColumn(String tableName, String columnName) {
    addCommand(new Command.DropColumn(tableName, columnName));
  }

  public void dropTable(String tableName) {
    addCommand(new Command.DropTable(tableName));
  }

  /** Includes this batch's changes. */
  public Optional<String> findProperty(String key) {
    Command.SetProperty pending = propertyCommands.get(key);
    return pending == null
        ? readProperty(key).map(Property::value)
        : Optional.ofNullable(pending.value());
  }

  /** A null {@code value} deletes the property. */
  public void setProperty(String key, @Nullable String value) {
    propertyCommands.put(
        key,
        new Command.SetProperty(key, readProperty(key).map(Property::version).orElse(0L), value));
  }

  void addCommand(Command.TableCommand command) {
    switch (command) {
      case Command.CreateTable create -> {
        addUpdate(Operation.CREATE, createDefinition(create));
        tableCount++;
      }
      case Command.AddColumn add ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.addColumn(getTable(add.tableName()), add.column(), minFieldId));
      case Command.AlterColumnType alter ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.alterColumnType(
                  getTable(alter.tableName()), alter.columnName(), alter.columnType()));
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
          addUpdate(
              Operation.ALTER,
              TableDefinitions.renameColumn(
                  getTable(rename.tableName()), rename.columnName(), rename.newName()));
      case Command.DropColumn drop ->
          addUpdate(
              Operation.ALTER,
              TableDefinitions.dropColumn(getTable(drop.tableName()), drop.columnName()));
      case Command.DropTable drop -> {
        addUpdate(Operation.DROP, getTable(drop.tableName()));
        tableCount--;
      }
    }
    tableCommands.add(command);
  }

  /** Returns one update for each of the next snapshots. */
  List<TableUpdate> getUpdates() {
    return updates;
  }

  boolean isEmpty() {
    return tableCommands.isEmpty() && propertyCommands.isEmpty();
  }

  boolean hasOnlyDrops() {
    return propertyCommands.isEmpty()
        && tableCommands.stream().allMatch(Command.DropTable.class::isInstance);
  }

  Command createCommand(long observedSequence) {
    return new Command.ChangeDefinitions(
        observedSequence, List.copyOf(tableCommands), List.copyOf(propertyCommands.values()));
  }

  /** Returns whether the catalog has changed a table or a property that this batch has read. */
  @SuppressWarnings("ReferenceEquality") // An ALTER that sets the same values is a change too.
  boolean isStale() {
    SnapshotState latest = state.getLatestSnapshot();
    return tablesByName.keySet().stream()
            .anyMatch(
                name ->
                    findDefinition(snapshot, name).orElse(null)
                        != findDefinition(latest, name).orElse(null))
        || readProperties.entrySet().stream()
            .anyMatch(
                read ->
                    !read.getValue()
                        .equals(Optional.ofNullable(state.findProperty(read.getKey()))));
  }

  /**
   * Throws {@code UNDEFINED_TABLE} if this batch changes a table that has taken the name of one
   * that {@code earlier} has read.
   */
  void checkSameTables(DefinitionBatch earlier) {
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
    long snapshotId = snapshot.snapshotId() + updates.size() + 1;
    return TableDefinitions.createTable(
        tableIdOffset + snapshotId, create.name(), create.columns(), create.options());
  }

  private void addUpdate(Operation operation, TableDefinition table) {
    updates.add(TableUpdate.createForDdl(operation, table));
    tablesByName.put(
        table.name(), operation == Operation.DROP ? Optional.empty() : Optional.of(table));
  }

  private Optional<Property> readProperty(String key) {
    return readProperties.computeIfAbsent(key, _ -> Optional.ofNullable(state.findProperty(key)));
  }

  private static Optional<TableDefinition> findDefinition(SnapshotState snapshot, String name) {
    return snapshot.findTable(name).map(TableState::getDefinition);
  }
}
