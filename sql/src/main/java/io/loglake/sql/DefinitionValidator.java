package io.loglake.sql;

import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Runs DDL on copies of the definitions, to raise its errors before a transaction commits. */
final class DefinitionValidator {
  private final ViewSchema schema;
  private final Map<String, TableDefinition> tables;
  private final Set<String> userNames = new HashSet<>();

  /** Tables and views that are not created yet get negative ids. */
  private long lastId;

  private DefinitionValidator(ViewSchema schema) {
    this.schema = schema;
    tables = schema.getTables();
  }

  /** Returns the state after {@code definitions}. */
  static DefinitionValidator validateDefinitions(
      SqlService service, Iterable<Command.Definition> definitions) {
    DefinitionValidator validator = new DefinitionValidator(new ViewSchema(service));
    service.getUsers().listAccounts().forEach(account -> validator.userNames.add(account.name()));
    definitions.forEach(
        definition -> validator.schema.changeTables(() -> validator.applyDefinition(definition)));
    return validator;
  }

  /** A table that is not created yet has the id 0. */
  Optional<TableDefinition> findTable(String name) {
    return Optional.ofNullable(tables.get(name))
        .map(
            table ->
                new TableDefinition(
                    Math.max(0, table.tableId()), name, table.schema(), table.options()));
  }

  private void applyDefinition(Command.Definition definition) {
    switch (definition) {
      case Command.CreateTable create -> {
        if (!tables.containsKey(create.name())) {
          TableOptions.validateNewOptions(create.options());
          putTable(
              TableDefinitions.createTable(
                  --lastId, create.name(), create.columns(), create.options()));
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
      case Command.RenameTable rename -> {
        TableDefinition table =
            TableDefinitions.renameTable(getTable(rename.tableName()), rename.newName());
        if (tables.putIfAbsent(table.name(), table) != null) {
          throw new LogLakeException(
              ErrorCode.DUPLICATE_TABLE, "Table \"%s\" already exists".formatted(table.name()));
        }
        tables.remove(rename.tableName());
      }
      case Command.RenameColumn rename ->
          putTable(
              TableDefinitions.renameColumn(
                  getTable(rename.tableName()), rename.columnName(), rename.newName()));
      case Command.DropColumn drop ->
          DefinitionExecutor.runIgnoring(
              drop.ifExists(),
              ErrorCode.UNDEFINED_COLUMN,
              () ->
                  putTable(
                      TableDefinitions.dropColumn(getTable(drop.tableName()), drop.columnName())));
      case Command.RestoreTable restore -> getTable(restore.tableName());
      case Command.ResumeIngest resume -> getTable(resume.tableName());
      case Command.DropTable drop -> {
        schema.dropDependentViews(drop);
        tables.remove(drop.ifExists() ? drop.name() : getTable(drop.name()).name());
      }
      case Command.CreateView create -> schema.defineView(create, () -> --lastId);
      case Command.DropViews drop -> schema.dropViews(drop);
      case Command.ChangeGrants change -> {
        schema.resolveGrants(change.relationNames());
        for (String name : change.userNames()) {
          if (!userNames.contains(name)) {
            throw UserDirectory.createUndefinedUserError(name);
          }
        }
      }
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
