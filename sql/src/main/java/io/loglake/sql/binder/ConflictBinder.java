package io.loglake.sql.binder;

import io.loglake.catalog.PrimaryKeys;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.binder.Field.Visibility;
import io.loglake.sql.binder.FromBinder.BoundTable;
import io.loglake.sql.parser.Command.WritePrivilege;
import io.loglake.sql.parser.ConflictClause;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.RowChange.Action;
import io.loglake.sql.parser.RowChange.Assignment;
import io.loglake.sql.parser.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Binds ON CONFLICT as a merge by the primary key. See journal/design/on-conflict.md. */
public record ConflictBinder(Binder binder, TableDefinition table, ConflictClause clause) {
  private static final String SOURCE_NAME = "excluded";

  /** The offsets of rows in memory descend from -1, and those of rows in files ascend. */
  private static final String FIRST_ROWS =
      """
      SELECT %2$s, false FROM (
        SELECT *, row_number() OVER (PARTITION BY %1$s ORDER BY abs(_source_offset)) AS _source_offset FROM proposed) p
      WHERE _source_offset = 1""";

  private static final String ALL_ROWS =
      "SELECT %2$s, lead(1) OVER (PARTITION BY %1$s ORDER BY abs(_source_offset)) IS NOT NULL FROM proposed";

  /** Returns false if no row can conflict, and throws if the target is not the primary key. */
  public boolean checkTarget() {
    List<String> keyNames = PrimaryKey.listColumnNames(table.options());
    RelationName tableName =
        binder.getEnvironment().findName(clause.change().getTable()).orElseThrow();
    if (clause.constraintName() instanceof String name
        && (keyNames.isEmpty() || !name.equals(PrimaryKeys.getConstraintName(table, tableName)))) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT,
          "constraint \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
    }
    for (String name : clause.columnNames()) {
      if (table.schema().columns().stream().noneMatch(column -> column.name().equals(name))) {
        throw new LogLakeException(
            ErrorCode.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name));
      }
    }
    if (!clause.columnNames().isEmpty()
        && !Set.copyOf(clause.columnNames()).equals(Set.copyOf(keyNames))) {
      throw new LogLakeException(
          ErrorCode.INVALID_COLUMN_REFERENCE,
          "the ON CONFLICT target is not the primary key: table=%s, columns=%s"
              .formatted(table.name(), clause.columnNames()));
    }
    return !keyNames.isEmpty();
  }

  /**
   * Returns the query of {@link RowChangeBinder#bindChanges}.
   *
   * @param proposedRows the rows of the INSERT, as a write that truncates the table
   * @param columns as for a {@link RowChangeBinder}
   */
  public BoundQuery bindChanges(
      TableWrite proposedRows, List<Column> columns, List<String> idColumnNames) {
    RowChange change = completeChange(columns);
    BoundTable guardedTarget = RowChangeBinder.bindTarget(binder, change);
    BoundQuery rows =
        binder.bindOverWrites(
            (clause.updatesRows() ? ALL_ROWS : FIRST_ROWS)
                .formatted(
                    formatNames(PrimaryKey.listColumnNames(table.options())),
                    formatNames(columns.stream().map(Column::name).toList())),
            Map.of("proposed", proposedRows));
    List<Field> insertedFields = new ArrayList<>();
    List<Field> excludedFields = new ArrayList<>();
    for (Field targetField : guardedTarget.fields()) {
      if (targetField.visibility() == Visibility.VISIBLE) {
        Expression value = rows.columns().get(insertedFields.size());
        insertedFields.add(new Field(SOURCE_NAME, targetField.name(), value, Visibility.VISIBLE));
        excludedFields.add(insertedFields.getLast().withUseListener(targetField.useListener()));
      }
    }
    // As in PostgreSQL, a conflict target and a column of "excluded" need SELECT.
    BoundTable target =
        clause.hasTarget()
            ? guardedTarget
            : guardedTarget.withFields(
                guardedTarget.fields().stream()
                    .map(field -> field.withUseListener(() -> {}))
                    .toList());
    return new RowChangeBinder(binder, change, columns, filterByBucketKeys(target, proposedRows))
        .bindChanges(
            idColumnNames,
            new RowChangeBinder.Source(
                new BoundTable(
                    rows.relation(), clause.updatesRows() ? excludedFields : insertedFields),
                insertedFields,
                clause.updatesRows() ? rows.columns().getLast() : null));
  }

  /** A join prunes no scan that is below the transaction's own changes; a filter does. */
  private BoundTable filterByBucketKeys(BoundTable target, TableWrite proposedRows) {
    Expression bucketKey = Objects.requireNonNull(target.bucketKey());
    List<Expression> operands = new ArrayList<>(List.of(bucketKey));
    KeyLookups.listBucketKeys(proposedRows).stream()
        .distinct()
        .forEach(value -> operands.add(new Expression.Literal(value, bucketKey.type())));
    if (operands.size() == 1) {
      return target;
    }
    Expression filter =
        binder.getCoercion().createCall(operands.size() == 2 ? "=" : "in", operands);
    return new BoundTable(
        target.relation().applyFilter(List.of(filter)), target.fields(), bucketKey);
  }

  private RowChange completeChange(List<Column> columns) {
    RowChange change = clause.change();
    String alias =
        clause.updatesRows()
            ? Objects.requireNonNullElse(change.alias(), change.getTable().name())
            : "target";
    SqlNode condition =
        PrimaryKey.listColumnNames(table.options()).stream()
            .<SqlNode>map(
                name ->
                    SqlStdOperatorTable.EQUALS.createCall(
                        SqlParserPos.ZERO, createName(alias, name), createName(SOURCE_NAME, name)))
            .reduce(
                (left, right) -> SqlStdOperatorTable.AND.createCall(SqlParserPos.ZERO, left, right))
            .orElseThrow();
    List<SqlNode> values =
        columns.stream().map(column -> createName(SOURCE_NAME, column.name())).toList();
    List<Action> actions = new ArrayList<>(change.actions());
    actions.set(
        actions.size() - 1,
        new Action(
            false, null, WritePrivilege.INSERT, List.of(new Assignment(List.of(), values, false))));
    return new RowChange(
        change.kind(),
        null,
        change.target(),
        clause.updatesRows() ? change.alias() : alias,
        new SqlIdentifier(SOURCE_NAME, SqlParserPos.ZERO),
        condition,
        actions);
  }

  private static SqlNode createName(String tableName, String columnName) {
    return new SqlIdentifier(List.of(tableName, columnName), SqlParserPos.ZERO);
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(StatementParser::quoteIdentifier).collect(Collectors.joining(", "));
  }
}
