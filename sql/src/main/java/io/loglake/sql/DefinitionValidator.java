package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs DDL on copies of the definitions, to raise its errors before a transaction commits. */
final class DefinitionValidator {
  private final Map<String, TableDefinition> tables = new HashMap<>();
  private final Set<String> userNames = new HashSet<>();

  /** Starts from the latest definitions after {@code pendingDefinitions}. */
  DefinitionValidator(SqlService service, List<Command.Definition> pendingDefinitions) {
    try (CatalogSnapshot snapshot = service.getCatalog().openLatestSnapshot()) {
      snapshot.getTables().forEach(table -> putTable(table.getDefinition()));
    }
    service.getUsers().listAccounts().forEach(account -> userNames.add(account.name()));
    pendingDefinitions.forEach(this::applyDefinition);
  }

  /** Returns false if IF EXISTS or IF NOT EXISTS skips {@code definition}. */
  boolean validateDefinition(Command.Definition definition) {
    Map<String, TableDefinition> previousTables = Map.copyOf(tables);
    int previousUserCount = userNames.size();
    applyDefinition(definition);
    return switch (definition) {
      case Command.CreateTable _, Command.AddColumn _, Command.DropTable _ ->
          !tables.equals(previousTables);
      case Command.DropUser _ -> userNames.size() != previousUserCount;
      default -> true;
    };
  }

  private void applyDefinition(Command.Definition definition) {
    switch (definition) {
      case Command.CreateTable create -> {
        if (!tables.containsKey(create.name())) {
          TableOptions.validateNewOptions(create.options());
          putTable(
              TableDefinitions.createTable(0, create.name(), create.columns(), create.options()));
        } else if (!create.ifNotExists()) {
          throw new LogLakeException(
              ErrorCode.DUPLICATE_TABLE, "Table \"%s\" already exists".formatted(create.name()));
        }
      }
      case Command.AddColumn add -> {
        TableDefinition table = getTable(add.tableName());
        if (!add.ifNotExists()
            || table.schema().columns().stream()
                .noneMatch(column -> column.name().equals(add.column().name()))) {
          putTable(TableDefinitions.addColumn(table, add.column()));
        }
      }
      case Command.AlterColumnType alter ->
          putTable(
              TableDefinitions.alterColumnType(
                  getTable(alter.tableName()), alter.columnName(), alter.type()));
      case Command.SetTableOptions set -> {
        TableOptions.validateNewOptions(set.options());
        putTable(TableDefinitions.setOptions(getTable(set.tableName()), set.options()));
      }
      case Command.ResumeIngest resume -> getTable(resume.tableName());
      case Command.DropTable drop ->
          tables.remove(drop.ifExists() ? drop.name() : getTable(drop.name()).name());
      case Command.DefineUser define ->
          UserDirectory.validateCommand(define, !userNames.add(define.name()));
      case Command.DropUser drop ->
          UserDirectory.validateCommand(drop, userNames.remove(drop.name()));
    }
  }

  private void putTable(TableDefinition table) {
    tables.put(table.name(), table);
  }

  private TableDefinition getTable(String name) {
    TableDefinition table = tables.get(name);
    if (table == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_TABLE, "Table \"%s\" does not exist".formatted(name));
    }
    return table;
  }
}
