package io.loglake.sql;

import com.google.common.primitives.Ints;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.ModificationPlanner.Outcome;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.ConflictBinder;
import io.loglake.sql.binder.RowChangeBinder;
import io.loglake.sql.parser.ConflictClause;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.TableReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans UPDATE, DELETE, MERGE and ON CONFLICT. See journal/design/update-and-merge.md. */
record RowChangePlanner(
    Transaction transaction, StatementEnvironment environment, Binder binder, RowChange change) {
  /** {@link RowIds#listColumns} for {@link TableSchema#REJECTED_RECORDS}, and the table's name. */
  private static final List<String> REJECTED_RECORD_ID_NAMES =
      List.of(
          "source_partition",
          "source_offset",
          "arrival_time",
          "arrival_time",
          "source_partition",
          "table_name");

  boolean deletesRejectedRecords() {
    return change.kind() == RowChange.Kind.DELETE
        && change.getTable().equals(new TableReference("system", "rejected_records"));
  }

  /** The user has the privileges of the statement's actions on {@code table}. */
  Function<PlanRunner, Outcome> planTableChange(TableDefinition table) {
    return planChanges(
        table,
        (columns, idNames) -> new RowChangeBinder(binder, change, columns).bindChanges(idNames));
  }

  /** Plans {@code clause} for the rows that {@code insertion} would add without it. */
  Function<PlanRunner, Outcome> planConflicts(ConflictClause clause, TableWrite insertion) {
    var conflicts = new ConflictBinder(binder, insertion.table(), clause);
    return planChanges(
        insertion.table(),
        (columns, idNames) ->
            conflicts.bindChanges(insertion.selectInsertedRows(), columns, idNames));
  }

  /** {@code queryBinder} takes the columns of the new values, and the names of the id columns. */
  private Function<PlanRunner, Outcome> planChanges(
      TableDefinition table, BiFunction<List<Column>, List<String>, BoundQuery> queryBinder) {
    if (change.kind() != RowChange.Kind.DELETE && environment.isSnapshotPinned()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          change.kind() + " is not supported while snapshot_id is set");
    }
    boolean readsOwnChanges = environment.findPendingWrite(table.name()).isPresent();
    if (!readsOwnChanges
        && environment.getSnapshot().getTable(table.name()).getDefinition().tableId()
            != table.tableId()) {
      throw PendingChanges.createConcurrentDdlError(table.name());
    }
    // At a pinned snapshot, the columns may have other names.
    TableSchema schema =
        environment
            .findTable(table.tableId())
            .map(TableSnapshot::getDefinition)
            .orElse(table)
            .schema();
    List<Column> columns =
        change.storesRows() ? ModificationPlanner.listDeclaredColumns(table) : List.of();
    BoundQuery query =
        queryBinder.apply(
            ColumnValues.listBoundTargets(table, columns),
            RowIds.listColumns(schema).stream().map(Column::name).toList());
    return runner -> {
      if (change.storesRows()) {
        transaction.recordInsertion(environment.getLatestSnapshot().getSnapshotId());
      }
      try (var rows =
          new StatementChanges(
              transaction.getChanges(),
              change,
              query,
              table,
              columns,
              environment.getStartTimeMillis())) {
        ModificationPlanner.runQuery(runner, query, rows::addRows);
        TableWrite deletion = createDeletion(table, rows.getRemovedIds(), readsOwnChanges);
        long omittedRowCount =
            WriteSize.countRows(rows.getRemovedIds())
                - WriteSize.countRows(deletion.deletedRowIds());
        return createOutcome(
            rows.getChangedRowCount() - omittedRowCount,
            List.of(
                PendingChanges.mergeTableWrites(table, List.of(deletion, rows.finishInsertion()))));
      }
    };
  }

  Function<PlanRunner, Outcome> planRejectedRecordDelete() {
    DefinitionAuthorizer.checkAdministrator(
        environment.getPrivileges().getLatest(), "DELETE FROM system.rejected_records");
    BoundQuery query =
        new RowChangeBinder(binder, change, List.of()).bindChanges(REJECTED_RECORD_ID_NAMES);
    return runner -> {
      Map<String, List<Batch>> rowIdsByTableName = new HashMap<>();
      try (var rows = new StatementChanges(transaction.getChanges(), change, query)) {
        ModificationPlanner.runQuery(runner, query, rows::addRows);
        rows.getRemovedIds().forEach(batch -> splitByTable(batch, rowIdsByTableName));
      }
      if (rowIdsByTableName.isEmpty()) {
        transaction.getChanges().awaitBackup();
      }
      List<TableWrite> writes = new ArrayList<>();
      rowIdsByTableName.forEach(
          (name, rowIds) ->
              writes.add(
                  createDeletion(
                      environment.getSnapshot().getTable(name).getDefinition(), rowIds, false)));
      return createOutcome(
          writes.stream().mapToLong(write -> WriteSize.countRows(write.deletedRowIds())).sum(),
          writes);
    };
  }

  private Outcome createOutcome(long rowCount, List<TableWrite> writes) {
    String tagPrefix = change.kind() == RowChange.Kind.INSERT ? "INSERT 0 " : change.kind() + " ";
    return new Outcome(tagPrefix + rowCount, writes, change.listOperations());
  }

  /** A system table and a pinned snapshot still have the rows that the transaction has removed. */
  private TableWrite createDeletion(
      TableDefinition table, List<Batch> selectedIds, boolean readsOwnChanges) {
    List<Batch> rowIds =
        readsOwnChanges
            ? selectedIds
            : transaction.getChanges().omitRemovedRows(table.tableId(), selectedIds);
    if (rowIds.isEmpty()) {
      return TableWrite.createInsertion(table, List.of(), List.of());
    }
    long snapshotId = environment.getSnapshot().getSnapshotId();
    transaction.recordDeletion(table.tableId(), snapshotId);
    return TableWrite.createDeletion(
        table, rowIds, snapshotId, environment.getDefinitionSnapshot().getSnapshotId());
  }

  /** {@code rows} has row ids, followed by the names of their tables. */
  private static void splitByTable(Batch rows, Map<String, List<Batch>> rowIdsByTableName) {
    BytesVector names = Vectors.flatten(rows.columns().getLast());
    Batch rowIds = new Batch(rows.columns().subList(0, rows.columns().size() - 1), rows.rowCount());
    IntStream.range(0, rows.rowCount())
        .boxed()
        .collect(Collectors.groupingBy(names::getString))
        .forEach(
            (name, indexes) ->
                rowIdsByTableName
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(rowIds.gather(Ints.toArray(indexes), indexes.size())));
  }
}
