package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.sql.parser.Command;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes the statements that change tables and users. */
final class DefinitionExecutor {
  private final Catalog catalog;
  private final Consumer<TableDefinition> topicCreator;
  private final Supplier<IngestControl> ingest;
  private final UserDirectory users;

  DefinitionExecutor(
      Catalog catalog,
      Consumer<TableDefinition> topicCreator,
      Supplier<IngestControl> ingest,
      UserDirectory users) {
    this.catalog = catalog;
    this.topicCreator = topicCreator;
    this.ingest = ingest;
    this.users = users;
  }

  /** Returns the command tag. */
  String executeDefinition(Command.Definition command, UserAccount user) {
    boolean changesOwnPassword =
        command instanceof Command.DefineUser change
            && !change.isNew()
            && change.name().equals(user.name())
            && change.isAdmin() == null
            && change.maxConcurrentQueries() == null;
    if (!user.isAdmin() && !changesOwnPassword) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"" + user.name() + "\" has the role read_only");
    }
    switch (command) {
      case Command.CreateTable create ->
          runIgnoring(
              create.ifNotExists(),
              ErrorCode.DUPLICATE_TABLE,
              () ->
                  topicCreator.accept(
                      catalog.createTable(create.name(), create.columns(), create.options())));
      case Command.AddColumn add ->
          runIgnoring(
              add.ifNotExists(),
              ErrorCode.DUPLICATE_COLUMN,
              () -> catalog.addColumn(add.tableName(), add.column()));
      case Command.SetTableOptions set -> {
        catalog.setTableOptions(set.tableName(), set.options());
        try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
          snapshot
              .findTable(set.tableName())
              .map(TableSnapshot::getDefinition)
              .ifPresent(topicCreator);
        }
      }
      case Command.ResumeIngest resume -> ingest.get().resumePartitions(resume.tableName());
      case Command.DropTable drop ->
          runIgnoring(
              drop.ifExists(), ErrorCode.UNDEFINED_TABLE, () -> catalog.dropTable(drop.name()));
      case Command.DefineUser define -> users.defineUser(define);
      case Command.DropUser drop -> users.dropUser(drop);
    }
    return switch (command) {
      case Command.CreateTable _ -> "CREATE TABLE";
      case Command.AddColumn _, Command.SetTableOptions _, Command.ResumeIngest _ -> "ALTER TABLE";
      case Command.DropTable _ -> "DROP TABLE";
      case Command.DefineUser define -> define.isNew() ? "CREATE ROLE" : "ALTER ROLE";
      case Command.DropUser _ -> "DROP ROLE";
    };
  }

  private static void runIgnoring(boolean ignoresError, ErrorCode ignoredCode, Runnable action) {
    try {
      action.run();
    } catch (LogLakeException exception) {
      if (!ignoresError || exception.getErrorCode() != ignoredCode) {
        throw exception;
      }
    }
  }
}
