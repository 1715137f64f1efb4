package io.loglake.sql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.TopicEnd;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes the statements that change tables, views, users and grants. */
final class DefinitionExecutor {
  private final SqlService service;
  private final Catalog catalog;

  /** Empty in a service without Kafka, whose tables have no topics. */
  private final Supplier<Optional<IngestControl>> optionalIngest;

  private final Supplier<IngestControl> ingest;
  private final UserDirectory users;

  /**
   * A validated statement of an open transaction.
   *
   * @param targetIds identify what the statement bound; see {@link DefinitionTargets}
   * @param reservedTableId the id of the table that the statement creates
   * @param topicEnd where that table starts, if it has {@code kafka_start = 'latest'}
   */
  record PendingDefinition(
      Command.Definition command,
      Set<String> targetIds,
      OptionalLong reservedTableId,
      @Nullable TopicEnd topicEnd)
      implements PendingChanges.Entry {
    PendingDefinition(Command.Definition command) {
      this(command, Set.of(), OptionalLong.empty(), null);
    }
  }

  /** The session that commits. {@code cancellationCheck} throws to prevent the commit. */
  record Caller(UserIdentity user, Consumer<String> noticeConsumer, Runnable cancellationCheck) {}

  DefinitionExecutor(
      SqlService service,
      Supplier<Optional<IngestControl>> optionalIngest,
      Supplier<IngestControl> ingest) {
    this.service = service;
    catalog = service.getCatalog();
    this.optionalIngest = optionalIngest;
    this.ingest = ingest;
    users = service.getUsers();
  }

  static void checkPrivilege(Command.Definition command, UserAccount user) {
    boolean changesOwnPassword =
        command instanceof Command.DefineUser change
            && !change.isNew()
            && change.name().equals(user.name())
            && change.isAdmin() == null
            && change.isRestricted() == null
            && change.maxConcurrentQueries() == null
            && change.timeLimitMillis() == null
            && change.memoryLimitBytes() == null;
    if (!changesOwnPassword) {
      checkAdministrator(user, getCommandTag(command));
    }
  }

  static void checkAdministrator(UserAccount user, String statementName) {
    if (!user.isAdmin()) {
      throw new LogLakeException(
          ErrorCode.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" has the role %s, and %s requires the role admin"
              .formatted(user.name(), user.getRoleName(), statementName));
    }
  }

  /** Adds {@code definitions} to {@code batch}, which is empty and never committed. */
  DefinitionTargets replayDefinitions(DefinitionBatch batch, List<PendingDefinition> definitions) {
    var targets = new DefinitionTargets(batch);
    for (PendingDefinition definition : definitions) {
      targets.checkTargets(definition, () -> addToBatch(batch, definition, _ -> {}, _ -> {}));
    }
    return targets;
  }

  /** Returns whether {@code command} is valid in {@code preview}, and is not skipped. */
  boolean isApplicable(DefinitionBatch preview, Command.Definition command) {
    try {
      return addToBatch(preview, new PendingDefinition(command), _ -> {}, _ -> {});
    } catch (LogLakeException _) {
      return false;
    }
  }

  /** Returns nothing if IF EXISTS or IF NOT EXISTS skips {@code command}. */
  Optional<PendingDefinition> validateDefinition(
      CatalogSnapshot snapshot, List<PendingDefinition> earlier, Command.Definition command) {
    DefinitionBatch batch = snapshot.createValidationBatch();
    Optional<Set<String>> targetIds =
        replayDefinitions(batch, earlier)
            .recordTargets(
                command, () -> addToBatch(batch, new PendingDefinition(command), _ -> {}, _ -> {}));
    if (targetIds.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new PendingDefinition(
            command instanceof Command.DefineUser define
                ? UserDirectory.replacePasswordWithVerifier(define)
                : command,
            targetIds.get(),
            command instanceof Command.CreateTable
                ? OptionalLong.of(catalog.reserveTableId())
                : OptionalLong.empty(),
            command instanceof Command.CreateTable create
                ? optionalIngest
                    .get()
                    .flatMap(control -> control.resolveLatestStart(batch.getTable(create.name())))
                    .orElse(null)
                : null));
  }

  void executeDefinition(Command.Definition command, Caller caller) {
    commitEntries(
        List.of(new PendingDefinition(command)), false, caller, catalog::changeDefinitions);
  }

  /**
   * Applies all {@code changes} or none. {@code committer} commits the batch of a builder, with the
   * rows of {@code changes}.
   */
  void executeTransaction(
      PendingChanges changes, Caller caller, Consumer<Consumer<DefinitionBatch>> committer) {
    commitEntries(changes.getEntries(), true, caller, committer);
  }

  static String getCommandTag(Command.Definition command) {
    return switch (command) {
      case Command.CreateTable _ -> "CREATE TABLE";
      case Command.AlterTable _ -> "ALTER TABLE";
      case Command.DropTable _ -> "DROP TABLE";
      case Command.CreateView _ -> "CREATE VIEW";
      case Command.DropViews _ -> "DROP VIEW";
      case Command.ChangeGrants change -> change.isGrant() ? "GRANT" : "REVOKE";
      case Command.DefineUser define -> define.isNew() ? "CREATE ROLE" : "ALTER ROLE";
      case Command.DropUser _ -> "DROP ROLE";
    };
  }

  /** Topics change after validation and before the commit, so a failure leaves no table. */
  private void commitEntries(
      List<PendingChanges.Entry> entries,
      boolean checksTargets,
      Caller caller,
      Consumer<Consumer<DefinitionBatch>> committer) {
    List<Command.Definition> commands =
        Streams.stream(Iterables.filter(entries, PendingDefinition.class))
            .map(PendingDefinition::command)
            .toList();
    List<String> notices = new ArrayList<>();
    Consumer<DefinitionBatch> authorization =
        batch -> {
          UserAccount user = UserDirectory.getAccount(batch, caller.user());
          commands.forEach(command -> checkPrivilege(command, user));
        };
    committer.accept(
        batch -> {
          notices.clear();
          authorization.accept(batch);
          var targets = new DefinitionTargets(batch);
          List<Consumer<IngestControl>> topicActions = new ArrayList<>();
          UserAccount user = UserDirectory.getAccount(batch, caller.user());
          for (PendingChanges.Entry entry : entries) {
            switch (entry) {
              case PendingDefinition definition when checksTargets ->
                  targets.checkTargets(
                      definition,
                      () -> addToBatch(batch, definition, topicActions::add, notices::add));
              case PendingDefinition definition ->
                  addToBatch(batch, definition, topicActions::add, notices::add);
              case PendingChanges.PendingWrite pending -> {
                pending.checkPreconditions(batch, user);
                if (pending.write().truncates()) {
                  topicActions.add(
                      ingest -> ingest.prepareTruncate(pending.write().table(), batch));
                }
              }
            }
          }
          topicActions.forEach(optionalIngest.get()::ifPresent);
          caller.cancellationCheck().run();
          batch.setCancellationCheck(caller.cancellationCheck());
        });
    notices.forEach(caller.noticeConsumer());
    Map<String, Map<Integer, Long>> resumeOffsetsByTable = new LinkedHashMap<>();
    for (Command.Definition command : commands) {
      if (command instanceof Command.ResumeIngest resume) {
        resumeOffsetsByTable
            .computeIfAbsent(resume.tableName(), _ -> new HashMap<>())
            .putAll(resume.offsetsByPartition());
      } else if (command instanceof Command.DropTable drop) {
        resumeOffsetsByTable.remove(drop.name());
      } else if (command instanceof Command.RenameTable rename
          && resumeOffsetsByTable.remove(rename.tableName())
              instanceof Map<Integer, Long> offsets) {
        resumeOffsetsByTable.put(rename.newName(), offsets);
      }
    }
    try {
      resumeOffsetsByTable.forEach(
          (name, offsets) ->
              ingest
                  .get()
                  .resumePartitions(name, offsets, authorization, caller.cancellationCheck()));
    } catch (LogLakeException exception) {
      // Any other code would tell the client that nothing was committed.
      throw entries.size() == 1
          ? exception
          : new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "The transaction is committed, but a RESUME INGEST failed: " + exception.getMessage(),
              exception);
    }
  }

  /** Returns false if IF EXISTS or IF NOT EXISTS skips {@code command}. */
  private boolean addToBatch(
      DefinitionBatch batch,
      PendingDefinition definition,
      Consumer<Consumer<IngestControl>> topicActionConsumer,
      Consumer<String> noticeConsumer) {
    ViewSchema views = new ViewSchema(service, batch);
    if (definition.command() instanceof Command.AlterTable alter) {
      ReplayCheck.checkAlteration(batch, alter);
    }
    switch (definition.command()) {
      case Command.AlterTable alter
          when views.findView(alter.tableName()).orElse(null) instanceof ViewDefinition view -> {
        if (!(alter instanceof Command.RenameTable rename)) {
          throw new LogLakeException(
              ErrorCode.WRONG_OBJECT_TYPE,
              "\"%s\" is a view: rename it, or use CREATE OR REPLACE VIEW".formatted(view.name()));
        }
        views.renameView(view, rename.newName());
      }
      case Command.CreateTable create -> {
        if (create.ifNotExists() && views.hasRelation(create.name())) {
          return false;
        }
        views.checkNoView(create.name());
        definition
            .reservedTableId()
            .ifPresentOrElse(
                tableId ->
                    batch.createTable(tableId, create.name(), create.columns(), create.options()),
                () -> batch.createTable(create.name(), create.columns(), create.options()));
        TableOptions.validateNewOptions(create.options());
        TableDefinition table = batch.getTable(create.name());
        topicActionConsumer.accept(
            control -> control.prepareCreate(table, definition.topicEnd(), batch, noticeConsumer));
      }
      case Command.AddColumn add -> {
        if (add.ifNotExists() && hasColumn(batch.getTable(add.tableName()), add.column().name())) {
          return false;
        }
        batch.addColumn(add.tableName(), add.column());
      }
      case Command.AlterColumnType alter -> {
        batch.alterColumnType(alter.tableName(), alter.columnName(), alter.type());
        views.checkDependentViews(batch.getTable(alter.tableName()));
      }
      case Command.RenameTable rename -> {
        TableDefinition table = batch.getTable(rename.tableName());
        views.checkNoView(rename.newName());
        batch.renameTable(rename.tableName(), rename.newName());
        topicActionConsumer.accept(
            control -> control.prepareRename(table, rename.newName(), batch));
      }
      case Command.RenameColumn rename ->
          batch.renameColumn(rename.tableName(), rename.columnName(), rename.newName());
      case Command.DropColumn drop -> {
        if (drop.ifExists() && !hasColumn(batch.getTable(drop.tableName()), drop.columnName())) {
          return false;
        }
        batch.dropColumn(drop.tableName(), drop.columnName());
        views.checkDependentViews(batch.getTable(drop.tableName()));
      }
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
        if (views.findView(drop.name()).isPresent()) {
          throw new LogLakeException(
              ErrorCode.WRONG_OBJECT_TYPE,
              "\"%s\" is a view: use DROP VIEW".formatted(drop.name()));
        }
        if (drop.ifExists() && batch.findTable(drop.name()).isEmpty()) {
          batch.recordSkippedDrop(DefinitionKind.TABLE, drop.name());
          return false;
        }
        TableDefinition table = batch.getTable(drop.name());
        views.dropDependentViews(table, drop.cascades());
        batch.dropTable(drop.name());
        topicActionConsumer.accept(control -> prepareDrop(control, table, batch));
      }
      case Command.CreateView create -> views.defineView(create);
      case Command.DropViews drop -> views.dropViews(drop);
      case Command.ChangeGrants change ->
          UserDirectory.changeGrants(batch, change, views, noticeConsumer);
      case Command.DefineUser define -> users.defineUser(batch, define);
      case Command.DropUser drop -> {
        boolean userExists = UserDirectory.findStoredAccount(batch, drop.name()).isPresent();
        users.dropUser(batch, drop);
        if (!userExists) {
          batch.recordSkippedDrop(DefinitionKind.USER, drop.name());
        }
        return userExists;
      }
    }
    return true;
  }

  private static boolean hasColumn(TableDefinition table, String name) {
    return table.schema().columns().stream().anyMatch(column -> column.name().equals(name));
  }

  /** A table that the same transaction creates has no snapshot, and has read no record. */
  private void prepareDrop(
      IngestControl control, TableDefinition definition, DefinitionBatch batch) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      snapshot
          .findTable(definition.tableId())
          .ifPresent(table -> control.prepareDrop(table, definition, batch));
    }
  }
}
