package io.loglake.sql;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.RelationName;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.InsertBinder;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.plan.DeclaredTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Derives the table of CREATE TABLE AS from its query, some of whose types cannot be stored. */
final class ResultTables {

  private ResultTables() {}

  /** Returns whether {@link #defineTable} may depend on the rows of {@code query}. */
  static boolean needsRows(BoundQuery query) {
    return IntStream.range(0, query.columns().size())
        .anyMatch(
            index ->
                query.columns().get(index).type().kind() == TypeKind.NUMERIC
                    && !DecimalColumns.isApproximate(query, index, Set.of()));
  }

  /** {@code rows} determine the scales of exact NUMERIC outputs. */
  static Command.CreateTable defineTable(
      RelationName tableName,
      Command.CreateTableAs create,
      Binder binder,
      BoundQuery query,
      Iterable<Batch> rows) {
    if (create.columnNames().size() > query.names().size()) {
      throw new LogLakeException(ErrorCode.SYNTAX_ERROR, "too many column names were specified");
    }
    Map<String, String> options = new HashMap<>(create.options());
    options.putIfAbsent(TableOptions.SOURCE, "none");
    if (TableOptions.parse(tableName.toCatalogName(), options).hasTopic()) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "CREATE TABLE AS with a topic is not supported",
          0,
          "Use CREATE TABLE and INSERT.");
    }
    Set<Expression> approximateConstants = DecimalColumns.findApproximateConstants(binder);
    List<ColumnDefinition> columns = new ArrayList<>();
    for (int index = 0; index < query.names().size(); index++) {
      String name =
          (index < create.columnNames().size() ? create.columnNames() : query.names()).get(index);
      DataType type = query.columns().get(index).type();
      DeclaredTypes.Type declaredType =
          InsertBinder.getDeclaredType(binder, query.columns().get(index));
      if (declaredType == DeclaredTypes.Type.REAL
          || declaredType == DeclaredTypes.Type.CHAR
          || type.equals(DataType.JSON)
          || type.equals(DataType.JSONB)) {
        throw new SqlException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "columns of type real, char(n), json or jsonb are not supported: column=" + name,
            0,
            "Cast it to double precision or text.");
      }
      if (DecimalColumns.isApproximate(query, index, approximateConstants)) {
        type = DataType.DOUBLE;
      } else if (type.kind() == TypeKind.NUMERIC || type.kind() == TypeKind.DECIMAL) {
        options.putIfAbsent(TableOptions.ROUND_DECIMALS, "false");
      }
      columns.add(
          new ColumnDefinition(
              name,
              switch (type.kind()) {
                case TIMESTAMP -> DataType.getTimestamp(type.withTimeZone(), false);
                case NUMERIC -> DecimalColumns.findDecimalType(name, rows, index);
                default -> type.removeDomain();
              },
              true,
              declaredType.isSmallint(),
              null));
    }
    return new Command.CreateTable(tableName, columns, options, false);
  }

  /**
   * Returns a function that casts the outputs of {@code query} to the first {@code targets}, and
   * throws instead of rounding a NUMERIC to a DECIMAL.
   */
  static UnaryOperator<Batch> createConverter(BoundQuery query, List<Column> targets) {
    return createConverter(query.columns().stream().map(column -> column.type()).toList(), targets);
  }

  /** As {@link #createConverter(BoundQuery, List)}, for batches of {@code types}. */
  static UnaryOperator<Batch> createConverter(List<DataType> types, List<Column> targets) {
    var casts =
        IntStream.range(0, types.size())
            .mapToObj(
                index ->
                    ExpressionCompiler.compile(
                        InsertBinder.castToColumn(
                            new ColumnReference(index, types.get(index)),
                            targets.get(index).type())))
            .toList();
    return batch -> {
      for (int index = 0; index < types.size(); index++) {
        if (types.get(index).kind() == TypeKind.NUMERIC
            && targets.get(index).type().kind() == TypeKind.DECIMAL) {
          DecimalColumns.checkScale(targets.get(index), batch, index);
        }
      }
      return new Batch(casts.stream().map(cast -> cast.evaluate(batch)).toList(), batch.rowCount());
    };
  }
}
