package io.loglake.sql;

import com.google.common.primitives.Ints;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.InsertBinder;
import io.loglake.sql.parser.Command;
import io.loglake.sql.plan.PlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Binds a {@link Command.Modification} to its table and to the query that yields its rows. */
final class ModificationPlanner {
  private final Transaction transaction;
  private final StatementEnvironment environment;
  private final Binder binder;
  private final TransactionChanges changes;

  record Outcome(String tag, List<TableWrite> writes) {}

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
      case Command.Delete _, Command.DeleteRejectedRecords _ -> "DELETE";
      case Command.Truncate _ -> "TRUNCATE TABLE";
      case Command.CreateTableAs _ -> "CREATE TABLE AS";
    };
  }

  /**
   * Returns a function that runs the statement's query. That of CREATE TABLE AS also adds the table
   * to the transaction.
   */
  Function<PlanRunner, Outcome> planCommand(Command.Modification command) {

    return switch (command) {
      case Command.Insert insert -> planInsert(insert);
      case Command.Delete delete -> planDelete(delete);
      case Command.DeleteRejectedRecords delete -> planRejectedRecordDelete(delete.selection());
      case Command.CreateTableAs create -> planCreateTable(create);
      case Command.Truncate truncate ->
          _ ->
              new Outcome(
                  getStatementName(command),
                  truncate.tableNames().stream()
                      .map(
                          name ->
                              new TableWrite(
                                  getTable(name, Command.WritePrivilege.TRUNCATE),
                                  true,
                                  List.of(),
                                  List.of()))
                      .toList());
    };
  }

  private Function<PlanRunner, Outcome> planInsert(Command.Insert insert) {
    TableDefinition table = getTable(insert.tableName(), Command.WritePrivilege.INSERT);
    List<String> names = insert.columnNames();
    if (Set.copyOf(names).size() < names.size()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_COLUMN, "INSERT names a column more than once: columns=" + names);
    }
    List<Column> targets =
        names.isEmpty()
            ? listDeclaredColumns(table)
            : names.stream().map(name -> TableDefinitions.getDeclaredColumn(table, name)).toList();
    List<Column> boundTargets = DecimalColumns.listBoundTargets(table, targets);
    BoundQuery query =
        new InsertBinder(binder, boundTargets, !names.isEmpty()).bindSource(insert.query().tree());
    return runner -> {
      InsertedRows expander = createExpander(table, targets.subList(0, query.columns().size()));
      UnaryOperator<Batch> converter = ResultTables.createConverter(query, targets);
      List<Batch> rows =
          readRows(runner, query, batch -> expander.expandRows(converter.apply(batch)), false);
      return new Outcome(
          "INSERT 0 " + WriteSize.countRows(rows),
          List.of(new TableWrite(table, false, rows, List.of())));
    };
  }

  private Function<PlanRunner, Outcome> planDelete(Command.Delete delete) {
    TableDefinition table = getTable(delete.tableName(), Command.WritePrivilege.DELETE);
    if (environment.findPendingWrite(table.name()).isEmpty()
        && environment.getSnapshot().getTable(table.name()).getDefinition().tableId()
            != table.tableId()) {
      throw PendingChanges.createConcurrentDdlError(table);
    }
    // At a pinned snapshot, the columns may have other names.
    TableSchema schema =
        environment
            .getSnapshot()
            .findTable(table.tableId())
            .map(TableSnapshot::getDefinition)
            .orElse(table)
            .schema();
    BoundQuery query =
        bindSelection(
            delete.selection(), RowIds.listColumns(schema).stream().map(Column::name).toList());
    return runner -> {
      List<Batch> rowIds = readRows(runner, query, RowIds::computeIds, true);
      if (!rowIds.isEmpty() && environment.getSnapshot().findTable(table.tableId()).isPresent()) {
        transaction.recordDeletion(table.tableId());
      }
      return new Outcome(
          "DELETE " + WriteSize.countRows(rowIds),
          List.of(new TableWrite(table, false, List.of(), rowIds)));
    };
  }

  private Function<PlanRunner, Outcome> planRejectedRecordDelete(Command.Selection selection) {
    DefinitionExecutor.checkAdministrator(
        environment.getUser(), "DELETE FROM system.rejected_records");
    // The first names are those of RowIds.listColumns for TableSchema.REJECTED_RECORDS.
    BoundQuery query =
        bindSelection(
            selection,
            List.of(
                "source_partition",
                "source_offset",
                "arrival_time",
                "arrival_time",
                "source_partition",
                "table_name"));
    return runner -> {
      List<Batch> rows = readRows(runner, query, RowIds::computeIds, true);
      if (rows.isEmpty()) {
        changes.awaitBackup();
      }
      return new Outcome(
          "DELETE " + WriteSize.countRows(rows),
          rows.stream().flatMap(this::splitByTable).toList());
    };
  }

  /** {@code rows} has row ids, followed by the names of their tables. */
  private Stream<TableWrite> splitByTable(Batch rows) {
    BytesVector names = Vectors.flatten(rows.columns().getLast());
    Batch rowIds = new Batch(rows.columns().subList(0, rows.columns().size() - 1), rows.rowCount());
    return IntStream.range(0, rows.rowCount())
        .boxed()
        .collect(Collectors.groupingBy(names::getString))
        .entrySet()
        .stream()
        .map(
            group ->
                new TableWrite(
                    environment.getSnapshot().getTable(group.getKey()).getDefinition(),
                    false,
                    List.of(),
                    List.of(
                        rowIds.gather(Ints.toArray(group.getValue()), group.getValue().size()))));
  }

  private BoundQuery bindSelection(Command.Selection selection, List<String> columnNames) {
    selection
        .query()
        .setSelectList(
            new SqlNodeList(
                columnNames.stream()
                    .map(name -> new SqlIdentifier(name, SqlParserPos.ZERO))
                    .toList(),
                SqlParserPos.ZERO));
    BoundQuery query = binder.bindStatement(selection.query());
    if (selection.usingJoin() instanceof SqlSelect join) {
      // In the query, a name of the USING list shadows the table's. The join rejects it as
      // ambiguous.
      new Binder(environment, new ArrayList<>(binder.getParameterTypes()), null)
          .bindStatement(join);
    }
    if (selection.usingList() instanceof SqlSelect usingList) {
      rejectTargetReferences(usingList);
    }
    return query;
  }

  /** Every name resolved beside the target table, so one that fails without it refers to it. */
  private void rejectTargetReferences(SqlSelect usingList) {
    try {
      new Binder(environment, new ArrayList<>(binder.getParameterTypes()), null)
          .bindStatement(usingList);
    } catch (LogLakeException exception) {
      if (exception.getErrorCode() != ErrorCode.UNDEFINED_TABLE
          && exception.getErrorCode() != ErrorCode.UNDEFINED_COLUMN) {
        throw exception;
      }
      throw new LogLakeException(
          ErrorCode.INVALID_COLUMN_REFERENCE,
          "the USING list of DELETE cannot refer to the target table: " + exception.getMessage(),
          exception);
    }
  }

  private Function<PlanRunner, Outcome> planCreateTable(Command.CreateTableAs create) {
    DefinitionExecutor.checkAdministrator(environment.getUser(), getStatementName(create));
    BoundQuery query = binder.bindStatement(create.query().tree());
    return runner -> {
      DefinitionBatch preview = changes.previewDefinitions();
      if (preview.findTable(create.name()).isPresent()
          || ViewDirectory.findView(preview, create.name()).isPresent()) {
        if (create.ifNotExists()) {
          changes.awaitBackup();
          return new Outcome(getStatementName(create), List.of());
        }
        throw new LogLakeException(
            ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(create.name()));
      }
      // An invalid definition fails before the query runs.
      Command.CreateTable draft = ResultTables.defineTable(create, binder, query, List.of());
      preview.createTable(draft.name(), draft.columns(), draft.options());
      List<Batch> rows = readRows(runner, query, UnaryOperator.identity(), false);
      changes.addDefinition(ResultTables.defineTable(create, binder, query, rows));
      TableDefinition table = changes.previewDefinitions().getTable(create.name());
      InsertedRows expander = createExpander(table, listDeclaredColumns(table));
      UnaryOperator<Batch> converter =
          ResultTables.createConverter(query, listDeclaredColumns(table));
      long heapBytes = changes.getWriteSize().addRows(rows, List.of()).heapBytes();
      for (int index = 0; index < rows.size(); index++) {
        Batch expanded = expander.expandRows(converter.apply(rows.get(index)));
        heapBytes += expanded.getSizeBytes() - rows.set(index, expanded).getSizeBytes();
        changes.reserveWriteBytes(heapBytes);
        runner.checkCanceled();
      }
      return new Outcome(
          "SELECT " + WriteSize.countRows(rows),
          List.of(new TableWrite(table, false, rows, List.of())));
    };
  }

  /** Stops the query at the first batch that takes the transaction past a limit. */
  private List<Batch> readRows(
      PlanRunner runner, BoundQuery query, UnaryOperator<Batch> converter, boolean areDeleted) {
    List<Batch> batches = new ArrayList<>();
    WriteSize size = changes.getWriteSize();
    try (BatchStream stream =
        runner.openPlan(PlanBuilder.buildPlan(query.relation(), List.copyOf(query.columns())))) {
      for (Batch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
        if (batch.rowCount() > 0) {
          List<Batch> converted = List.of(converter.apply(batch));
          size =
              areDeleted ? size.addRows(List.of(), converted) : size.addRows(converted, List.of());
          changes.reserveWriteBytes(size.heapBytes());
          batches.addAll(converted);
        }
      }
    }
    return batches;
  }

  private InsertedRows createExpander(TableDefinition table, List<Column> targets) {
    return new InsertedRows(
        table,
        targets,
        changes.getWriteSize().insertedRowCount(),
        environment.getStartTimeMillis());
  }

  private static List<Column> listDeclaredColumns(TableDefinition table) {
    return table.schema().columns().stream().filter(column -> !column.isHidden()).toList();
  }

  private TableDefinition getTable(String name, Command.WritePrivilege privilege) {
    DefinitionBatch preview = changes.previewDefinitions();
    if (ViewDirectory.findView(preview, name).isPresent()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "%s on view \"%s\" is not supported".formatted(privilege, name));
    }
    TableDefinition table = preview.getTable(name);
    WriteGrant.checkPrivilege(environment.getUser(), privilege, table);
    return table;
  }
}
