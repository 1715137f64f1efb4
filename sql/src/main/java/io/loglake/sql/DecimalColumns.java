package io.loglake.sql;

import com.google.common.collect.Streams;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.NumericSource;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.Relation;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Stores NUMERIC values, which have no fixed scale, without silently changing an exact one. */
final class DecimalColumns {
  /** The scale of a NUMERIC output without a value. */
  private static final int DEFAULT_SCALE = 6;

  private static final Pattern APPROXIMATE_FUNCTIONS =
      Pattern.compile("/|avg|stddev.*|var.*|sqrt|exp|ln|log|log10|pow|power");
  private static final Set<String> ROUNDING_FUNCTIONS =
      Set.of("round", "trunc", "floor", "ceil", "ceiling", "sign", "cast_to_numeric");

  private DecimalColumns() {}

  /**
   * Returns whether an output is a NUMERIC computed from a quotient, a root or the like, which has
   * only about 16 correct digits. {@code approximateConstants} are the literals of that kind.
   */
  static boolean isApproximate(
      BoundQuery query, int columnIndex, Set<Expression> approximateConstants) {
    Set<Expression> columns = new HashSet<>(approximateConstants);
    collectApproximateColumns(query.relation(), columns);
    return isApproximateValue(query.columns().get(columnIndex), columns);
  }

  /**
   * Returns the literals to which {@code binder} reduced approximate expressions and subqueries.
   * Omits those with few decimal places, such as the 0 of {@code coalesce(avg(x), 0)}, because an
   * equal literal elsewhere may be exact.
   */
  static Set<Expression> findApproximateConstants(Binder binder) {
    Set<Expression> constants = new HashSet<>();
    for (NumericSource source : binder.getNumericSources()) {
      if (isApproximate(source.query(), 0, constants)
          && source.simplifyValue() instanceof Expression.Literal literal
          && literal.value() instanceof BigDecimal number
          && number.scale() > DataType.MAX_DECIMAL_PRECISION / 2) {
        constants.add(literal);
      }
    }
    return constants;
  }

  private static void collectApproximateColumns(Relation relation, Set<Expression> columns) {
    relation.getInputs().forEach(input -> collectApproximateColumns(input, columns));
    BiConsumer<Expression, Expression> addDefinition =
        (column, value) -> {
          if (isApproximateValue(value, columns)) {
            columns.add(column);
          }
        };
    BiConsumer<Expression, AggregateFunction> addCall =
        (column, call) ->
            addDefinition.accept(
                column, new Expression.Call(call.name(), call.arguments(), call.type()));
    switch (relation) {
      case Relation.Extend node -> node.definitions().forEach(addDefinition);
      case Relation.Aggregate node -> node.calls().forEach(addCall);
      case Relation.Window node -> node.calls().forEach(addCall);
      case Relation.Union node ->
          node.projections()
              .forEach(
                  values ->
                      Streams.forEachPair(node.outputs().stream(), values.stream(), addDefinition));
      default -> {}
    }
  }

  private static boolean isApproximateValue(Expression value, Set<Expression> approximateColumns) {
    return value.type().kind() == TypeKind.NUMERIC
        && switch (value) {
          case Expression.Call call ->
              APPROXIMATE_FUNCTIONS.matcher(call.function()).matches()
                  || (!ROUNDING_FUNCTIONS.contains(call.function())
                      && call.arguments().stream()
                          .anyMatch(argument -> isApproximateValue(argument, approximateColumns)));
          default -> approximateColumns.contains(value);
        };
  }

  /**
   * Returns the columns that INSERT casts its values to. A table with {@code round_decimals =
   * 'false'} gets NUMERIC in place of DECIMAL, for {@link #checkScale}.
   */
  static List<Column> listBoundTargets(TableDefinition table, List<Column> targets) {
    boolean rounds =
        !table.options().containsKey(TableOptions.ROUND_DECIMALS)
            || TableOptions.parse(table).roundsDecimals();
    return targets.stream()
        .map(
            column ->
                rounds || column.type().kind() != TypeKind.DECIMAL
                    ? column
                    : new Column(
                        column.fieldId(), column.name(), DataType.NUMERIC, column.nullable()))
        .toList();
  }

  /** Throws if {@code target} cannot store a NUMERIC of {@code rows} exactly. */
  static void checkScale(Column target, Batch rows, int columnIndex) {
    for (int row = 0; row < rows.rowCount(); row++) {
      if (Vectors.getValue(rows.getColumn(columnIndex), DataType.NUMERIC, row)
              instanceof BigDecimal value
          && value.stripTrailingZeros().scale() > target.type().scale()) {
        throw new SqlException(
            ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
            "column \"%s\" of type %s would round the value %s"
                .formatted(target.name(), target.type(), value),
            0,
            "Round it in the query, or set the table option round_decimals = 'true'.");
      }
    }
  }

  /** Returns the DECIMAL with the largest scale that a NUMERIC column has in {@code rows}. */
  static DataType findDecimalType(String name, Iterable<Batch> rows, int columnIndex) {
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
