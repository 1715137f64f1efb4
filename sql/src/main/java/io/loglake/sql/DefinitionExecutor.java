package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Executes the statements that change tables and users. */
final class DefinitionExecutor {
  private final Catalog catalog;

  /** Empty in a service without Kafka, whose tables have no topics. */
  private final Supplier<Optional<IngestControl>> optionalIngest;

  private final Supplier<IngestControl> ingest;
  private final UserDirectory users;

  /**
   * A validated statement of an open transaction.
   *
   * @param targetId identifies the committed table or user that had the statement's name, if any
   */
  record PendingDefinition(Command.Definition command, Optional<String> targetId) {}

  /** The session that commits. {@code cancellationCheck} throws to prevent the commit. */
  record Caller(UserIdentity user, Consumer<String> noticeConsumer, Runnable cancellationCheck) {}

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

  /** Returns nothing if IF EXISTS or IF NOT EXISTS skips {@code command}. */
  Optional<PendingDefinition> validateDefinition(
      List<PendingDefinition> earlier, Command.Definition command) {
    DefinitionBatch batch = catalog.createValidationBatch();
    Optional<String> targetId = findTargetId(batch, command);
    earlier.forEach(definition -> addToBatch(batch, definition.command(), _ -> {}, _ -> {}));
    if (!addToBatch(batch, command, _ -> {}, _ -> {})) {
      return Optional.empty();
    }
    return Optional.of(
        new PendingDefinition(
            command instanceof Command.DefineUser define
                ? UserDirectory.replacePasswordWithVerifier(define)
                : command,
            targetId));
  }

  void executeDefinition(Command.Definition command, Caller caller) {
    commitDefinitions(List.of(command), _ -> {}, caller);
  }

  /** Applies all {@code definitions} or none. */
  void executeTransaction(List<PendingDefinition> definitions, Caller caller) {
    commitDefinitions(
        definitions.stream().map(PendingDefinition::command).toList(),
        batch -> definitions.forEach(definition -> checkSameTarget(batch, definition)),
        caller);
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

  /** Topics change after validation and before the commit, so a failure leaves no table. */
  private void commitDefinitions(
      List<Command.Definition> commands, Consumer<DefinitionBatch> precondition, Caller caller) {
    List<String> notices = new ArrayList<>();
    Consumer<DefinitionBatch> authorization =
        batch -> {
          UserAccount user = UserDirectory.getAccount(batch, caller.user());
          commands.forEach(command -> checkPrivilege(command, user));
        };
    catalog.changeDefinitions(
        batch -> {
          notices.clear();
          authorization.accept(batch);
          precondition.accept(batch);
          List<Consumer<IngestControl>> topicActions = new ArrayList<>();
          commands.forEach(command -> addToBatch(batch, command, topicActions::add, notices::add));
          topicActions.forEach(optionalIngest.get()::ifPresent);
          caller.cancellationCheck().run();
        });
    notices.forEach(caller.noticeConsumer());
    Set<String> resumedNames = new LinkedHashSet<>();
    for (Command.Definition command : commands) {
      if (command instanceof Command.ResumeIngest resume) {
        resumedNames.add(resume.tableName());
      } else if (command instanceof Command.DropTable drop) {
        resumedNames.remove(drop.name());
      }
    }
    resumedNames.forEach(name -> ingest.get().resumePartitions(name, authorization));
  }

  /** Returns false if IF EXISTS or IF NOT EXISTS skips {@code command}. */
  private boolean addToBatch(
      DefinitionBatch batch,
      Command.Definition command,
      Consumer<Consumer<IngestControl>> topicActionConsumer,
      Consumer<String> noticeConsumer) {
    switch (command) {
      case Command.CreateTable create -> {
        if (create.ifNotExists() && batch.findTable(create.name()).isPresent()) {
          return false;
        }
        batch.createTable(create.name(), create.columns(), create.options());
        TableOptions.validateNewOptions(create.options());
        TableDefinition table = batch.getTable(create.name());
        topicActionConsumer.accept(control -> control.prepareCreate(table, batch, noticeConsumer));
      }
      case Command.AddColumn add -> {
        if (add.ifNotExists()
            && batch.getTable(add.tableName()).schema().columns().stream()
                .anyMatch(column -> column.name().equals(add.column().name()))) {
          return false;
        }
        batch.addColumn(add.tableName(), add.column());
      }
      case Command.AlterColumnType alter ->
          batch.alterColumnType(alter.tableName(), alter.columnName(), alter.type());
      case Command.SetTableOptions set -> {
        TableOptions.validateNewOptions(set.options());
        batch.setTableOptions(set.tableName(), set.options());
        if (set.options().containsKey(TableOptions.KAFKA_PARTITIONS)) {
          TableDefinition table = batch.getTable(set.tableName());
          topicActionConsumer.accept(control -> control.resizeTopic(table));
        }
      }
      case Command.ResumeIngest resume -> batch.getTable(resume.tableName());
      case Command.DropTable drop -> {
        if (drop.ifExists() && batch.findTable(drop.name()).isEmpty()) {
          return false;
        }
        TableDefinition table = batch.getTable(drop.name());
        batch.dropTable(drop.name());
        topicActionConsumer.accept(control -> prepareDrop(control, table));
      }
      case Command.DefineUser define -> users.defineUser(batch, define);
      case Command.DropUser drop -> {
        boolean userExists = UserDirectory.findStoredAccount(batch, drop.name()).isPresent();
        users.dropUser(batch, drop);
        return userExists;
      }
    }
    return true;
  }

  /** A table that the same transaction creates has no snapshot, and has read no record. */
  private void prepareDrop(IngestControl control, TableDefinition definition) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      snapshot
          .findTable(definition.name())
          .filter(table -> table.getDefinition().tableId() == definition.tableId())
          .ifPresent(control::prepareDrop);
    }
  }

  /** The verifier's random salt distinguishes users whose {@code userId} is 0. */
  private static Optional<String> findTargetId(DefinitionBatch batch, Command.Definition command) {
    Function<String, Optional<String>> findTableId =
        name -> batch.findTable(name).map(table -> Long.toString(table.tableId()));
    Function<String, Optional<String>> findUserId =
        name ->
            UserDirectory.findStoredAccount(batch, name)
                .map(user -> user.userId() + user.scramVerifier());
    return switch (command) {
      case Command.CreateTable _ -> Optional.empty();
      case Command.AlterTable alter -> findTableId.apply(alter.tableName());
      case Command.DropTable drop -> findTableId.apply(drop.name());
      case Command.DefineUser define ->
          define.isNew() ? Optional.empty() : findUserId.apply(define.name());
      case Command.DropUser drop -> findUserId.apply(drop.name());
    };
  }

  private static void checkSameTarget(DefinitionBatch batch, PendingDefinition definition) {
    Optional<String> targetId = findTargetId(batch, definition.command());
    if (targetId.isPresent() && !targetId.equals(definition.targetId())) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT,
          "the transaction was rolled back, because another session replaced the table, user or password that its %s had seen"
              .formatted(getCommandTag(definition.command())));
    }
  }
}
