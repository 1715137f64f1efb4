package io.loglake.sql;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.ExpressionCompiler;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.InsertBinder;
import io.loglake.sql.parser.Command;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Derives the table of CREATE TABLE AS from its query, some of whose types cannot be stored. */
final class ResultTables {
  /** The scale of a NUMERIC output without a value. */
  private static final int DEFAULT_SCALE = 6;

  private ResultTables() {}

  /** A NUMERIC output becomes a DECIMAL with the largest scale that it has in {@code rows}. */
  static Command.CreateTable defineTable(
      Command.CreateTableAs create, BoundQuery query, List<Batch> rows) {
    if (create.columnNames().size() > query.names().size()) {
      throw new LogLakeException(ErrorCode.SYNTAX_ERROR, "too many column names were specified");
    }
    Map<String, String> options = new HashMap<>(create.options());
    options.putIfAbsent(TableOptions.SOURCE, "none");
    if (TableOptions.parse(create.name(), options).hasTopic()) {
      throw new SqlException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "CREATE TABLE AS with a topic is not supported",
          0,
          "Use CREATE TABLE and INSERT.");
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    for (int index = 0; index < query.names().size(); index++) {
      String name =
          (index < create.columnNames().size() ? create.columnNames() : query.names()).get(index);
      DataType type = query.columns().get(index).type();
      columns.add(
          new ColumnDefinition(
              name,
              switch (type.kind()) {
                case TIMESTAMP -> DataType.getTimestamp(type.withTimeZone(), false);
                case NUMERIC -> findDecimalType(name, rows, index);
                default -> type.removeDomain();
              },
              true));
    }
    return new Command.CreateTable(create.name(), columns, options, false);
  }

  /** Returns a function that casts the outputs of {@code query} to the columns of {@code table}. */
  static UnaryOperator<Batch> createConverter(BoundQuery query, Command.CreateTable table) {
    var casts =
        IntStream.range(0, table.columns().size())
            .mapToObj(
                index ->
                    ExpressionCompiler.compile(
                        InsertBinder.castToColumn(
                            new ColumnReference(index, query.columns().get(index).type()),
                            table.columns().get(index).type())))
            .toList();
    return batch ->
        new Batch(casts.stream().map(cast -> cast.evaluate(batch)).toList(), batch.rowCount());
  }

  private static DataType findDecimalType(String name, List<Batch> rows, int columnIndex) {
    int scale = -1;
    int integerDigitCount = 0;
    for (Batch batch : rows) {
      for (int row = 0; row < batch.rowCount(); row++) {
        if (Vectors.getValue(batch.getColumn(columnIndex), DataType.NUMERIC, row)
            instanceof BigDecimal value) {
          scale = Math.max(scale, Math.max(0, value.scale()));
          integerDigitCount = Math.max(integerDigitCount, value.precision() - value.scale());
        }
      }
    }
    if (integerDigitCount + scale > DataType.MAX_DECIMAL_PRECISION) {
      throw new SqlException(
          ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
          "column \"%s\" needs %d digits, and a DECIMAL column has at most %d"
              .formatted(name, integerDigitCount + scale, DataType.MAX_DECIMAL_PRECISION),
          0,
          "Round it, as in round(x, 2), or cast it to double precision.");
    }
    return DataType.createDecimal(
        DataType.MAX_DECIMAL_PRECISION, scale < 0 ? DEFAULT_SCALE : scale);
  }
}
