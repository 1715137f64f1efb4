package io.loglake.sql;

import com.google.common.primitives.Ints;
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
import org.jspecify.annotations.Nullable;

/** Binds a {@link Command.Modification} to its table and to the query that yields its rows. */
final class ModificationPlanner {
  private final Transaction transaction;
  private final StatementEnvironment environment;
  private final Binder binder;

  /** {@code creation} defines the table that {@code writes} create. */
  record Outcome(String tag, Command.@Nullable CreateTable creation, List<TableWrite> writes) {}

  ModificationPlanner(Transaction transaction, StatementEnvironment environment, Binder binder) {
    this.transaction = transaction;
    this.environment = environment;
    this.binder = binder;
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

  /** Returns a function that runs the statement's query. Neither changes anything. */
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
                  null,
                  truncate.tableNames().stream()
                      .map(
                          name ->
                              new TableWrite(
                                  getTable(name, Command.WritePrivilege.TRUNCATE),
                                  false,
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
    BoundQuery query =
        new InsertBinder(binder, targets, !names.isEmpty()).bindSource(insert.query().tree());
    return runner -> {
      InsertedRows expander = createExpander(table, targets.subList(0, query.columns().size()));
      List<Batch> rows = readRows(runner, query, expander::expandRows, false);
      return new Outcome(
          "INSERT 0 " + PendingChanges.countRows(rows),
          null,
          List.of(new TableWrite(table, false, false, rows, List.of())));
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
      return new Outcome(
          "DELETE " + PendingChanges.countRows(rowIds),
          null,
          List.of(new TableWrite(table, false, false, List.of(), rowIds)));
    };
  }

  private Function<PlanRunner, Outcome> planRejectedRecordDelete(SqlSelect selection) {
    DefinitionExecutor.checkAdministrator(environment.getReader());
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
      return new Outcome(
          "DELETE " + PendingChanges.countRows(rows),
          null,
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
                    false,
                    List.of(),
                    List.of(
                        rowIds.gather(Ints.toArray(group.getValue()), group.getValue().size()))));
  }

  private BoundQuery bindSelection(SqlSelect selection, List<String> columnNames) {
    selection.setSelectList(
        new SqlNodeList(
            columnNames.stream().map(name -> new SqlIdentifier(name, SqlParserPos.ZERO)).toList(),
            SqlParserPos.ZERO));
    return binder.bindStatement(selection);
  }

  private Function<PlanRunner, Outcome> planCreateTable(Command.CreateTableAs create) {
    DefinitionExecutor.checkAdministrator(environment.getReader());
    BoundQuery query = binder.bindStatement(create.query().tree());
    return runner -> {
      if (create.ifNotExists() && transaction.findTable(create.name()).isPresent()) {
        return new Outcome(getStatementName(create), null, List.of());
      }
      transaction.validateDefinition(ResultTables.defineTable(create, query, List.of()));
      List<Batch> rows = readRows(runner, query, UnaryOperator.identity(), false);
      Command.CreateTable creation = ResultTables.defineTable(create, query, rows);
      TableDefinition table =
          TableDefinitions.createTable(0, creation.name(), creation.columns(), creation.options());
      InsertedRows expander = createExpander(table, listDeclaredColumns(table));
      UnaryOperator<Batch> converter = ResultTables.createConverter(query, creation);
      rows.replaceAll(batch -> expander.expandRows(converter.apply(batch)));
      return new Outcome(
          "SELECT " + PendingChanges.countRows(rows),
          creation,
          List.of(new TableWrite(table, true, false, rows, List.of())));
    };
  }

  /** Stops the query at the first batch that takes the transaction past a limit. */
  private List<Batch> readRows(
      PlanRunner runner, BoundQuery query, UnaryOperator<Batch> converter, boolean areDeleted) {
    List<Batch> batches = new ArrayList<>();
    PendingChanges.Size size = transaction.getPendingSize();
    try (BatchStream stream =
        runner.openPlan(PlanBuilder.buildPlan(query.relation(), List.copyOf(query.columns())))) {
      for (Batch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
        List<Batch> converted = batch.rowCount() == 0 ? List.of() : List.of(converter.apply(batch));
        size = areDeleted ? size.addRows(List.of(), converted) : size.addRows(converted, List.of());
        runner.reserveMemory(PendingChanges.measureBytes(converted));
        batches.addAll(converted);
      }
    }
    return batches;
  }

  private InsertedRows createExpander(TableDefinition table, List<Column> targets) {
    return new InsertedRows(
        table,
        targets,
        transaction.getPendingSize().insertedRowCount(),
        environment.getStartTimeMillis());
  }

  private static List<Column> listDeclaredColumns(TableDefinition table) {
    return table.schema().columns().stream().filter(column -> !column.isHidden()).toList();
  }

  private TableDefinition getTable(String name, Command.WritePrivilege privilege) {
    TableDefinition table =
        transaction
            .findTable(name)
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)));
    WriteGrant.checkPrivilege(environment.getReader(), privilege, table);
    return table;
  }
}
