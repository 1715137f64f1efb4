package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes the statements that change tables and users. */
final class DefinitionExecutor {
  private final Catalog catalog;

  /** Empty in a service without Kafka, whose tables have no topics. */
  private final Supplier<Optional<IngestControl>> optionalIngest;

  private final Supplier<IngestControl> ingest;
  private final UserDirectory users;

  DefinitionExecutor(
      Catalog catalog,
      Supplier<Optional<IngestControl>> optionalIngest,
      Supplier<IngestControl> ingest,
      UserDirectory users) {
    this.catalog = catalog;
    this.optionalIngest = optionalIngest;
    this.ingest = ingest;
    this.users = users;
  }

  static void checkPrivilege(Command.Definition command, UserAccount user) {
    boolean changesOwnPassword =
        command instanceof Command.DefineUser change
            && !change.isNew()
            && change.name().equals(user.name())
            && change.isAdmin() == null
            && change.maxConcurrentQueries() == null
            && change.timeLimitMillis() == null
            && change.memoryLimitBytes() == null;
    if (!user.isAdmin() && !changesOwnPassword) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"" + user.name() + "\" has the role read_only");
    }
  }

  void executeDefinition(
      Command.Definition command, UserAccount user, Consumer<String> noticeConsumer) {
    checkPrivilege(command, user);
    switch (command) {
      case Command.CreateTable create ->
          runIgnoring(
              create.ifNotExists(),
              ErrorCode.DUPLICATE_TABLE,
              () -> createTable(create, noticeConsumer));
      case Command.AddColumn add ->
          runIgnoring(
              add.ifNotExists(),
              ErrorCode.DUPLICATE_COLUMN,
              () -> catalog.addColumn(add.tableName(), add.column()));
      }
      case Command.AlterColumnType alter ->
          catalog.alterColumnType(alter.tableName(), alter.columnName(), alter.type());
      case Command.SetTableOptions set -> setTableOptions(set);
      case Command.ResumeIngest resume -> ingest.get().resumePartitions(resume.tableName());
      case Command.DropTable drop ->
          runIgnoring(
              drop.ifExists(), ErrorCode.UNDEFINED_TABLE, () -> catalog.dropTable(drop.name()));
      case Command.DefineUser define -> users.defineUser(define);
      case Command.DropUser drop -> users.dropUser(drop);
    }
  }

  static String getCommandTag(Command.Definition command) {
    return switch (command) {
      case Command.CreateTable _ -> "CREATE TABLE";
      case Command.AlterTable _ -> "ALTER TABLE";
      case Command.DropTable _ -> "DROP TABLE";
      case Command.DefineUser define -> define.isNew() ? "CREATE ROLE" : "ALTER ROLE";
      case Command.DropUser _ -> "DROP ROLE";
    };
  }

  /** The commit comes last, so a statement that fails on its topic leaves no table. */
  private void createTable(Command.CreateTable create, Consumer<String> noticeConsumer) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      if (snapshot.findTable(create.name()).isPresent()) {
        throw new LogLakeException(
            ErrorCode.DUPLICATE_TABLE, "Table \"%s\" already exists".formatted(create.name()));
      }
    }
    TableOptions.validateNewOptions(create.options());
    TableDefinition table =
        TableDefinitions.createTable(0, create.name(), create.columns(), create.options());
    List<String> notices = new ArrayList<>();
    notices.forEach(noticeConsumer);
  }

  private void setTableOptions(Command.SetTableOptions set) {
    TableOptions.validateNewOptions(set.options());
    if (set.options().containsKey(TableOptions.KAFKA_PARTITIONS)) {
      try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
        TableDefinition table =
            TableDefinitions.setOptions(
                snapshot.getTable(set.tableName()).getDefinition(), set.options());
        optionalIngest.get().ifPresent(control -> control.resizeTopic(table));
      }
    }
    catalog.setTableOptions(set.tableName(), set.options());
  }

  private void dropTable(String name) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      optionalIngest.get().ifPresent(control -> control.prepareDrop(snapshot.getTable(name)));
    }
    catalog.dropTable(name);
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
