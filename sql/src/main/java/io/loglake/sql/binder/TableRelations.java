package io.loglake.sql.binder;

import com.google.common.collect.Lists;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.Column;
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
      TableWrite write, CatalogSnapshot snapshot, ColumnAllocator allocator) {
    TableSchema schema = write.table().schema();
    Relation inserted = createSource(schema.columns(), write.insertedRows(), allocator);
    Relation rows =
        snapshot
            .findTable(write.table().tableId())
            .filter(_ -> !write.truncates())
            .map(table -> createScan(write.table(), table.getRowCount(), allocator))
            .map(
                scan ->
                    write.insertedRows().isEmpty()
                        ? scan
                        : new Relation.Union(
                            createOutputs(schema.columns(), allocator),
                            List.of(scan, inserted),
                            List.of(
                                List.copyOf(scan.listOutputs()),
                                List.copyOf(inserted.listOutputs()))))
            .orElse(inserted);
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
