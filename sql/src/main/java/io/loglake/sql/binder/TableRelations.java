package io.loglake.sql.binder;

import com.google.common.collect.Lists;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Builds the relation of a table's rows as its transaction sees them. */
final class TableRelations {
  private TableRelations() {}

  /** Outputs every column of the schema, as does {@link #applyWrite}. */
  static Relation createScan(TableDefinition table, long rowCount, ColumnAllocator allocator) {
    List<Column> columns = table.schema().columns();
    return new Relation.Scan(table.tableId(), rowCount, createOutputs(columns, allocator), columns);
  }

  /** Returns the stored and the inserted rows of a table, without the deleted ones. */
  static Relation applyWrite(
      TableWrite write, BindEnvironment environment, ColumnAllocator allocator) {
    TableSchema schema = write.table().schema();
    List<Relation> parts = new ArrayList<>();
    environment
        .getSnapshot()
        .findTable(write.table().tableId())
        .filter(table -> !write.truncates() && table.getRowCount() > 0)
        .ifPresent(table -> parts.add(createScan(write.table(), table.getRowCount(), allocator)));
    if (!write.insertedFiles().isEmpty()) {
      parts.add(
          new Relation.Source(
              createOutputs(schema.columns(), allocator),
              write.insertedFiles().stream().mapToLong(DataFile::rowCount).sum(),
              false,
              indexes ->
                  environment.openInsertedFiles(
                      write, indexes.stream().map(schema.columns()::get).toList())));
    }
    if (parts.isEmpty() || !write.insertedRows().isEmpty()) {
      parts.add(createSource(schema.columns(), write.insertedRows(), allocator));
    }
    Relation rows =
        parts.size() == 1
            ? parts.getFirst()
            : new Relation.Union(
                createOutputs(schema.columns(), allocator),
                parts,
                parts.stream().map(part -> List.<Expression>copyOf(part.listOutputs())).toList());
    if (write.deletedRowIds().isEmpty()) {
      return rows;
    }
    Relation deleted = createSource(Column.HIDDEN_COLUMNS, write.deletedRowIds(), allocator);
    List<Expression> equalities =
        IntStream.range(0, Column.HIDDEN_COLUMNS.size())
            .mapToObj(
                index ->
                    ScalarExpressions.createCall(
                        "=",
                        rows.listOutputs()
                            .get(schema.getColumnIndex(Column.HIDDEN_COLUMNS.get(index).fieldId())),
                        deleted.listOutputs().get(index)))
            .toList();
    return new Relation.Join(JoinType.ANTI, rows, deleted, Predicates.createAnd(equalities));
  }

  private static Relation createSource(
      List<Column> columns, List<Batch> batches, ColumnAllocator allocator) {
    return new Relation.Source(
        createOutputs(columns, allocator),
        batches.stream().mapToLong(Batch::rowCount).sum(),
        false,
        indexes ->
            BatchStream.of(
                Lists.transform(
                    batches,
                    batch ->
                        new Batch(
                            indexes.stream().map(batch::getColumn).toList(), batch.rowCount()))));
  }

  private static List<ColumnReference> createOutputs(
      List<Column> columns, ColumnAllocator allocator) {
    return columns.stream().map(column -> allocator.createColumn(column.type())).toList();
  }
}
