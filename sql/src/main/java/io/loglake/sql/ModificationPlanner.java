package io.loglake.sql;

import com.google.common.collect.Lists;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.ConflictBinder;
import io.loglake.sql.binder.InsertBinder;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.ConflictClause;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.TableReference;
import io.loglake.sql.plan.PlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Binds a {@link Command.Modification} to its table and to the query that yields its rows. */
final class ModificationPlanner {
  private final Transaction transaction;
  private final StatementEnvironment environment;
  private final Binder binder;
  private final TransactionChanges changes;

  /** The commit checks {@code privileges} again, so that a REVOKE stops an open transaction. */
  record Outcome(String tag, List<TableWrite> writes, Set<Command.WritePrivilege> privileges) {}

  ModificationPlanner(Transaction transaction, StatementEnvironment environment, Binder binder) {
    this.transaction = transaction;
    this.environment = environment;
    this.binder = binder;
    changes = transaction.getChanges();
    environment.allowUncommittedTables();
  }

  static String getStatementName(Command.Modification command) {
    return switch (command) {
      case Command.Insert _ -> "INSERT";
      case Command.CopyFrom _ -> "COPY FROM";
      case Command.ChangeRows rows -> rows.change().kind().name();
      case Command.Truncate _ -> "TRUNCATE TABLE";
      case Command.CreateTableAs _ -> "CREATE TABLE AS";
      case Command.CreateMaterializedView _ -> "CREATE MATERIALIZED VIEW";
      case Command.RefreshMaterializedView _ -> "REFRESH MATERIALIZED VIEW";
    };
  }

  /**
   * Returns a function that runs the statement's query. That of CREATE TABLE AS also adds the table
   * to the transaction.
   *
   * @param copySource the data of COPY FROM
   */
  Function<PlanRunner, Outcome> planCommand(Command.Modification command, CopySource copySource) {

    return switch (command) {
      case Command.Insert insert -> planInsert(insert);
      case Command.CopyFrom copy -> planCopy(copy, copySource);
      case Command.ChangeRows rows -> planRowChange(rows.change());
      case Command.CreateTableAs create -> planCreateTable(create);
      case Command.CreateMaterializedView create -> planCreateMaterializedView(create);
      case Command.RefreshMaterializedView refresh -> planRefresh(refresh);
      case Command.Truncate truncate ->
          _ ->
              new Outcome(
                  getStatementName(command),
                  truncate.tables().stream().map(this::createTruncation).toList(),
                  Set.of(Command.WritePrivilege.TRUNCATE));
    };
  }

  private Function<PlanRunner, Outcome> planCreateMaterializedView(
      Command.CreateMaterializedView create) {
    var query =
        new Command.CreateView(
            environment.getNameResolver().resolveNewName(create.table().table()),
            create.table().columnNames(),
            create.queryText(),
            create.queryOffset(),
            false,
            environment.getTimeZone(),
            environment.getParameters().getSearchPath(),
            environment.getTemporarySchemaName());
    return planCreateTable(create.table())
        .andThen(
            outcome -> {
              // IF NOT EXISTS skips the statement without a write.
              if (!outcome.writes().isEmpty()) {
                changes.addDefinition(
                    environment.getDefinitionSnapshot(),
                    new Command.DefineMaterializedQuery(query));
              }
              return outcome;
            });
  }

  private Function<PlanRunner, Outcome> planRefresh(Command.RefreshMaterializedView refresh) {
    String name = environment.getNameResolver().resolveName(refresh.view()).toCatalogName();
    environment.checkWriteTarget(name);
    environment.getNameResolver().checkMaterialized(name, true);
    DefinitionBatch preview = environment.previewDefinitions();
    TableDefinition table = preview.getTable(name);
    RelationId relation = RelationId.ofTable(table.tableId());
    new DefinitionAuthorizer(environment.getPrivileges(), getStatementName(refresh))
        .checkRelationOwner(relation, name);
    environment.switchToOwner(relation);
    BoundQuery query =
        binder.bindMaterializedQuery(
            MaterializedViews.findQuery(CatalogReader.of(preview), table.tableId())
                .orElseThrow()
                .withName(name),
            environment.getPrivileges());
    return runner -> {
      List<TableWrite> writes = new ArrayList<>(List.of(TableWrite.createTruncation(table)));
      if (refresh.includesRows()) {
        writes.addAll(fillTable(table, query, sink -> runQuery(runner, query, sink)).writes());
      }
      return new Outcome(
          getStatementName(refresh),
          writes,
          Set.of(Command.WritePrivilege.TRUNCATE, Command.WritePrivilege.INSERT));
    };
  }

  private TableWrite createTruncation(TableReference reference) {
    TableDefinition table = getTable(reference, Command.WritePrivilege.TRUNCATE);
    ReplayProgress.checkNotPending(environment.previewDefinitions(), table);
    transaction.recordTruncation(table.tableId(), environment.getLatestSnapshot().getSnapshotId());
    return TableWrite.createTruncation(table);
  }

  private Function<PlanRunner, Outcome> planInsert(Command.Insert insert) {
    if (!(insert.onConflict() instanceof ConflictClause clause)) {
      return planInsertion(insert, getTable(insert.table(), Command.WritePrivilege.INSERT));
    }
    TableDefinition table = getTable(insert.table(), "INSERT", clause.change().listOperations());
    Function<PlanRunner, Outcome> insertion = planInsertion(insert, table);
    if (!new ConflictBinder(binder, table, clause).checkTarget()) {
      return insertion;
    }
    var conflicts = new RowChangePlanner(transaction, environment, binder, clause.change());
    if (!environment.runsSubplans()) {
      // The statement is only being described.
      return conflicts.planConflicts(clause, TableWrite.createTruncation(table));
    }
    return runner ->
        conflicts.planConflicts(clause, insertion.apply(runner).writes().getFirst()).apply(runner);
  }

  private Function<PlanRunner, Outcome> planInsertion(
      Command.Insert insert, TableDefinition table) {
    List<Column> targets = listTargets(table, insert.columnNames(), "INSERT");
    List<Column> boundTargets = ColumnValues.listBoundTargets(table, targets);
    BoundQuery query =
        new InsertBinder(binder, boundTargets, !insert.columnNames().isEmpty())
            .bindSource(insert.query().tree());
    return runner -> {
      UnaryOperator<Batch> converter =
          ColumnValues.createConverter(table, query.columns(), targets);
      return insertRows(
          "INSERT 0 ",
          table,
          targets.subList(0, query.columns().size()),
          sink -> runQuery(runner, query, batch -> sink.accept(converter.apply(batch))));
    };
  }

  private Function<PlanRunner, Outcome> planCopy(Command.CopyFrom copy, CopySource source) {
    TableDefinition table = getTable(copy.table(), Command.WritePrivilege.INSERT);
    List<Column> targets = listTargets(table, copy.columnNames(), "COPY");
    List<Column> fields =
        targets.stream()
            .map(
                column ->
                    new Column(
                        column.fieldId(),
                        column.name(),
                        column.type().getValueType().widenToMicros(),
                        column.nullable()))
            .toList();
    return runner -> {
      var target =
          new CopySource.Target(
              table.name(),
              fields,
              TableOptions.parse(table).roundsDecimals(),
              changes.getWriteMemory().planInsertion().parallelism());
      UnaryOperator<Batch> converter =
          ColumnValues.createConverter(
              Lists.transform(fields, Column::type), targets, target.roundsDecimals());
      return insertRows(
          "COPY ",
          table,
          targets,
          sink -> source.readRows(target, runner, batch -> sink.accept(converter.apply(batch))));
    };
  }

  private static List<Column> listTargets(
      TableDefinition table, List<String> names, String statementName) {
    if (Set.copyOf(names).size() < names.size()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_COLUMN,
          statementName + " names a column more than once: columns=" + names);
    }
    return names.isEmpty()
        ? listDeclaredColumns(table)
        : names.stream().map(name -> TableDefinitions.getDeclaredColumn(table, name)).toList();
  }

  /** {@code producer} passes batches of {@code targets} to its argument. */
  private Outcome insertRows(
      String tagPrefix,
      TableDefinition table,
      List<Column> targets,
      Consumer<Consumer<Batch>> producer) {
    transaction.recordInsertion(environment.getLatestSnapshot().getSnapshotId());
    try (var insertion =
        new StatementInsertion(
            changes,
            table,
            targets,
            environment.getStartTimeMillis(),
            changes::reserveWriteBytes)) {
      producer.accept(insertion::addRows);
      TableWrite write = insertion.finishWrite();
      return new Outcome(
          tagPrefix + write.countInsertedRows(),
          List.of(write),
          Set.of(Command.WritePrivilege.INSERT));
    }
  }

  private Function<PlanRunner, Outcome> planRowChange(RowChange change) {
    var planner = new RowChangePlanner(transaction, environment, binder, change);
    return planner.deletesRejectedRecords()
        ? planner.planRejectedRecordDelete()
        : planner.planTableChange(
            getTable(change.getTable(), change.kind().name(), change.listOperations()));
  }

  private Function<PlanRunner, Outcome> planCreateTable(Command.CreateTableAs create) {
    RelationName name = environment.getNameResolver().resolveNewName(create.table());
    new DefinitionAuthorizer(environment.getPrivileges(), getStatementName(create))
        .checkNewRelation(name);
    BoundQuery query = binder.bindStatement(create.query().tree());
    return runner -> {
      environment.checkWriteTarget(name.toCatalogName());
      DefinitionBatch preview = environment.previewDefinitions();
      if (CatalogReader.of(preview).findRelation(name.toCatalogName()).isPresent()) {
        if (create.ifNotExists()) {
          transaction.recordSkippedTarget(
              environment.getDefinitionSnapshot(), name.toCatalogName());
          changes.awaitBackup();
          transaction.addNotice(SkipNotices.describeExisting("relation", name.name()));
          return new Outcome(getStatementName(create), List.of(), Set.of());
        }
        throw new LogLakeException(
            ErrorCode.DUPLICATE_TABLE,
            "relation \"%s\" already exists".formatted(name.toCatalogName()));
      }
      changes.addDefinition(
          environment.getDefinitionSnapshot(),
          ResultTables.defineTable(name, create, binder, query));
      return fillTable(
          environment.previewDefinitions().getTable(name.toCatalogName()),
          query,
          create.includesRows() ? sink -> runQuery(runner, query, sink) : _ -> {});
    };
  }

  /** {@code producer} passes the result of {@code query} to its argument. */
  private Outcome fillTable(
      TableDefinition table, BoundQuery query, Consumer<Consumer<Batch>> producer) {
    List<Column> targets = listDeclaredColumns(table);
    UnaryOperator<Batch> converter = ColumnValues.createConverter(table, query.columns(), targets);
    return insertRows(
        "SELECT ",
        table,
        targets,
        sink -> producer.accept(batch -> sink.accept(converter.apply(batch))));
  }

  static void runQuery(PlanRunner runner, BoundQuery query, Consumer<Batch> consumer) {
    runner
        .openPlan(PlanBuilder.buildPlan(query.relation(), List.copyOf(query.columns())))
        .forEachBatch(
            batch -> {
              if (batch.rowCount() > 0) {
                consumer.accept(batch);
              }
            });
  }

  static List<Column> listDeclaredColumns(TableDefinition table) {
    return table.schema().columns().stream().filter(column -> !column.isHidden()).toList();
  }

  private TableDefinition getTable(TableReference reference, Command.WritePrivilege privilege) {
    return getTable(reference, privilege.name(), Set.of(privilege));
  }

  private TableDefinition getTable(
      TableReference reference, String statementName, Set<Command.WritePrivilege> privileges) {
    if (reference.schemaName() instanceof String schemaName) {
      SchemaDirectory.checkNotSystem(schemaName);
    }
    String name =
        environment
            .findName(reference)
            .orElseThrow(reference::createUndefinedError)
            .toCatalogName();
    environment.checkWriteTarget(name);
    DefinitionBatch preview = environment.previewDefinitions();
    if (ViewDirectory.findView(preview, name).isPresent()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "%s on view \"%s\" is not supported".formatted(statementName, name));
    }
    MaterializedViews.checkChangeable(CatalogReader.of(preview), name);
    TableDefinition table = preview.getTable(name);
    WriteGrant.checkPrivileges(environment.getPrivileges().getLatest(), privileges, table);
    return table;
  }
}
