package io.loglake.bench.oracle;

import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlOperator;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a generated query row by row on boxed values. The queries have no {@code NOT}, so an
 * unknown condition is false. Not thread-safe.
 */
final class SelectInterpreter {
  /** The values of a row by column name. */
  interface Row {
    @Nullable Object getValue(String column);
  }

  private final Consumer<Consumer<Row>> tableScan;
  private final IdentityHashMap<SqlExpression, Set<?>> valuesByInExpression =
      new IdentityHashMap<>();

  /** {@code tableScan} passes each row of the event table to its argument. */
  SelectInterpreter(Consumer<Consumer<Row>> tableScan) {
    this.tableScan = tableScan;
  }

  List<List<@Nullable Object>> computeRows(Select select) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    produceRows(select, rows::add);
    for (Select.SortKey key : select.order().reversed()) {
      int sign = key.isDescending() ? -1 : 1;
      rows.sort(
          (left, right) ->
              sign * compareValues(left.get(key.outputIndex()), right.get(key.outputIndex())));
    }
    return select.limit() == 0 ? rows : rows.subList(0, Math.min(select.limit(), rows.size()));
  }

  private void produceRows(Select select, Consumer<List<@Nullable Object>> consumer) {
    if (select.aggregates().isEmpty()) {
      scanSource(select.source(), row -> consumer.accept(evaluateKeys(select, row)));
      return;
    }
    Map<List<@Nullable Object>, List<AggregateState>> groups = new HashMap<>();
    Supplier<List<AggregateState>> createGroup =
        () ->
            select.aggregates().stream()
                .map(output -> AggregateState.create(output.expression()))
                .toList();
    if (select.keys().isEmpty()) {
      groups.put(new ArrayList<>(), createGroup.get());
    }
    scanSource(
        select.source(),
        row ->
            groups
                .computeIfAbsent(evaluateKeys(select, row), _ -> createGroup.get())
                .forEach(accumulator -> accumulator.addRow(this, row)));
    groups.forEach(
        (keys, accumulators) -> {
          List<@Nullable Object> values = new ArrayList<>(keys);
          accumulators.forEach(accumulator -> values.add(accumulator.computeResult()));
          consumer.accept(values);
        });
  }

  private List<@Nullable Object> evaluateKeys(Select select, Row row) {
    List<@Nullable Object> values = new ArrayList<>(select.keys().size());
    select.keys().forEach(key -> values.add(evaluateExpression(key.expression(), row)));
    return values;
  }

  private void scanSource(Select.Source source, Consumer<Row> consumer) {
    Consumer<Row> pipeline =
        row -> {
          for (SqlExpression condition : source.conditions()) {
            if (!isTrue(condition, row)) {
              return;
            }
          }
          consumer.accept(row);
        };
    for (Select.Join join : source.joins()) {
      pipeline = createJoin(join, pipeline);
    }
    Consumer<Row> target = pipeline;
    if (source.input() instanceof Select input) {
      List<String> names = input.listOutputs().stream().map(Select.Output::alias).toList();
      produceRows(input, values -> target.accept(column -> values.get(names.indexOf(column))));
    } else {
      tableScan.accept(target);
    }
  }

  private Consumer<Row> createJoin(Select.Join join, Consumer<Row> consumer) {
    List<String> names = join.table().columns();
    Map<Object, List<Object>> rowsByKey = new HashMap<>();
    join.table().rows().forEach(values -> rowsByKey.put(values.getFirst(), values));
    return row -> {
      List<Object> match = rowsByKey.get(evaluateExpression(join.key(), row));
      if (match != null) {
        consumer.accept(
            column ->
                names.contains(column) ? match.get(names.indexOf(column)) : row.getValue(column));
      }
    };
  }

  boolean isTrue(SqlExpression condition, Row row) {
    return evaluateExpression(condition, row) instanceof Boolean value && value;
  }

  @Nullable Object evaluateExpression(SqlExpression expression, Row row) {
    return switch (expression) {
      case SqlExpression.ColumnValue column -> row.getValue(column.name());
      case SqlExpression.MapValue value ->
          row.getValue(value.column()) instanceof Map<?, ?> map ? map.get(value.key()) : null;
      case SqlExpression.Literal literal -> literal.value();
      case SqlExpression.Call call -> evaluateCall(call.operator(), call.operands(), row);
      case SqlExpression.InList in ->
          isMember(evaluateExpression(in.operand(), row), in, in::values);
      case SqlExpression.InSubquery in ->
          isMember(
              evaluateExpression(in.operand(), row),
              in,
              () -> computeRows(in.subquery()).stream().flatMap(List::stream).toList());
      case SqlExpression.Aggregate _, SqlExpression.WindowFunnel _ ->
          throw new IllegalArgumentException("Expected a scalar expression: " + expression);
    };
  }

  private boolean isMember(@Nullable Object value, SqlExpression in, Supplier<List<?>> listValues) {
    Set<?> values = valuesByInExpression.get(in);
    if (values == null) {
      values = new HashSet<>(listValues.get());
      valuesByInExpression.put(in, values);
    }
    return value != null && values.contains(value);
  }

  private @Nullable Object evaluateCall(
      SqlOperator operator, List<SqlExpression> operands, Row row) {
    Object first = evaluateExpression(operands.getFirst(), row);
    boolean isFirstTrue = first instanceof Boolean value && value;
    return switch (operator) {
      case AND -> isFirstTrue && isTrue(operands.get(1), row);
      case OR -> isFirstTrue || isTrue(operands.get(1), row);
      case CASE -> evaluateExpression(operands.get(isFirstTrue ? 1 : 2), row);
      case COALESCE -> first != null ? first : evaluateExpression(operands.get(1), row);
      default ->
          first == null
              ? null
              : applyFunction(
                  operator, first, index -> ((SqlExpression.Literal) operands.get(index)).value());
    };
  }

  /** Applies an operator whose operands after {@code value} are literals. */
  private static Object applyFunction(
      SqlOperator operator, Object value, IntFunction<Object> getLiteral) {
    return switch (operator) {
      case IS_NOT_NULL -> true;
      case AT_LEAST -> compareValues(value, getLiteral.apply(1)) >= 0;
      case LESS_THAN -> compareValues(value, getLiteral.apply(1)) < 0;
      case NOT_EQUAL -> compareValues(value, getLiteral.apply(1)) != 0;
      case BETWEEN ->
          compareValues(value, getLiteral.apply(1)) >= 0
              && compareValues(value, getLiteral.apply(2)) <= 0;
      case LIKE -> ((String) value).contains(((String) getLiteral.apply(1)).replace("%", ""));
      case UPPER -> ((String) value).toUpperCase(Locale.ROOT);
      case URL_PATH -> ((String) value).split("\\?", 2)[0];
      case MULTIPLY_AS_DOUBLE ->
          ((Number) value).doubleValue() * ((Number) getLiteral.apply(1)).doubleValue();
      case HOUR -> ((Instant) value).truncatedTo(ChronoUnit.HOURS);
      case UTC_DATE -> LocalDate.ofInstant((Instant) value, ZoneOffset.UTC);
      case LOCAL_DATE, LOCAL_WEEK -> {
        LocalDate date =
            LocalDate.ofInstant((Instant) value, ZoneId.of((String) getLiteral.apply(1)));
        yield operator == SqlOperator.LOCAL_WEEK ? date.with(DayOfWeek.MONDAY) : date;
      }
      case AND, OR, CASE, COALESCE ->
          throw new IllegalArgumentException(
              "Expected an operator that returns NULL for NULL: " + operator);
    };
  }

  /** Orders NULL last. */
  @SuppressWarnings("unchecked")
  static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return left instanceof Number number && left.getClass() != right.getClass()
        ? Double.compare(number.doubleValue(), ((Number) right).doubleValue())
        : ((Comparable<Object>) left).compareTo(right);
  }
}
