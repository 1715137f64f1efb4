package io.loglake.bench.peers;

import io.loglake.core.type.DataType;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.AggregateFunction;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.sql.SqlExpression.InSubquery;
import io.loglake.workload.sql.SqlExpression.WindowFunnel;
import io.loglake.workload.sql.SqlOperator;
import io.loglake.workload.sql.SqlRenderer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** ClickHouse's dialect, for a table that stores NULL as 0 or the empty text. */
final class ClickHouseRenderer extends SqlRenderer {
  ClickHouseRenderer() {
    super(ComparedTable.NAME);
  }

  /**
   * Returns the body of {@code CREATE TABLE}, with a Bloom filter on each column that lookups
   * search.
   */
  static String renderColumnsAndIndexes(TableProfile profile) {
    ColumnRoles roles = profile.getRoles();
    List<String> idColumns =
        Stream.concat(Stream.of(roles.user(), roles.order()), Stream.ofNullable(roles.session()))
            .map(ColumnValue::name)
            .toList();
    Set<String> highCardinalityColumns = new HashSet<>(idColumns);
    Collections.addAll(
        highCardinalityColumns, roles.item().name(), roles.campaign().name(), roles.url().name());
    List<String> elements = new ArrayList<>();
    profile.getSchema().columns().stream()
        .filter(column -> !column.isHidden())
        .forEach(
            column ->
                elements.add(
                    column.name()
                        + " "
                        + renderType(
                            column.type(), highCardinalityColumns.contains(column.name()))));
    idColumns.forEach(
        column ->
            elements.add(
                "INDEX %1$s_filter %1$s TYPE bloom_filter(0.001) GRANULARITY 1".formatted(column)));
    elements.add("INDEX times %s TYPE minmax GRANULARITY 1".formatted(roles.time().name()));
    return String.join(", ", elements);
  }

  private static String renderType(DataType type, boolean hasHighCardinality) {
    return switch (type.kind()) {
      case TIMESTAMP -> "DateTime64(3, 'UTC')";
      case VARCHAR -> hasHighCardinality ? "String" : "LowCardinality(String)";
      case MAP -> "Map(LowCardinality(String), String)";
      default -> type.toString();
    };
  }

  /** Restores NULL, once for each result row. */
  @Override
  protected String renderResultColumn(Select.Output output) {
    SqlExpression expression = output.expression();
    boolean isSum =
        expression instanceof Aggregate aggregate && aggregate.function() == AggregateFunction.SUM;
    String sql = renderExpression(expression);
    return isSum || expression.isNullable()
        ? "nullIf(%s, %s)".formatted(sql, renderStoredNull(expression))
        : sql;
  }

  @Override
  protected String renderGroupKeys(List<Select.Output> keys) {
    return joinList(keys, key -> renderExpression(key.expression()));
  }

  /**
   * Repeats the keys of a joined {@code VALUES} list as a condition, which the sort order can
   * serve.
   */
  @Override
  protected List<SqlExpression> listConditions(Select.Source source) {
    return Stream.concat(
            source.conditions().stream(),
            source.joins().stream()
                .filter(join -> !join.table().isStored())
                .map(
                    join ->
                        new InList(
                            join.key(), join.table().rows().stream().map(List::getFirst).toList())))
        .toList();
  }

  @Override
  protected String renderValuesTable(Select.SmallTable values) {
    List<Object> firstRow = values.rows().getFirst();
    String columns =
        IntStream.range(0, firstRow.size())
            .mapToObj(
                index ->
                    values.columns().get(index)
                        + (firstRow.get(index) instanceof String ? " String" : " Int32"))
            .collect(Collectors.joining(", "));
    return "%s AS (SELECT * FROM values('%s', %s))"
        .formatted(values.name(), columns, renderRows(values));
  }

  @Override
  public String renderExpression(SqlExpression expression) {
    return switch (expression) {
      case SqlExpression.Call call when call.operator() == SqlOperator.IS_NOT_NULL ->
          renderNotNull(call.operands().getFirst());
      // Reading the subcolumns costs a quarter less than the subscript.
      case SqlExpression.MapValue value ->
          "%1$s.values[indexOf(%1$s.keys, %2$s)]"
              .formatted(value.column(), renderLiteral(value.key()));
      case InSubquery in when in.operand().isNullable() ->
          renderNotNull(in.operand()) + " AND " + super.renderExpression(in);
      case Aggregate aggregate -> renderAggregate(aggregate);
      case WindowFunnel funnel ->
          "windowFunnel(%d)(toUInt64(toUnixTimestamp64Milli(%s)), %s)"
              .formatted(
                  funnel.window().toMillis(),
                  renderExpression(funnel.time()),
                  joinList(funnel.steps(), this::renderExpression));
      default -> super.renderExpression(expression);
    };
  }

  /** Writes both {@code FILTER} and {@code CASE} with the {@code If} combinator. */
  private String renderAggregate(Aggregate aggregate) {
    boolean isDistinct = aggregate.function() == AggregateFunction.COUNT_DISTINCT;
    List<String> arguments = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    if (aggregate.argument() instanceof SqlExpression argument) {
      arguments.add(renderExpression(argument));
      if (isDistinct && argument.isNullable()) {
        conditions.add(renderNotNull(argument));
      }
    }
    if (aggregate.filter() instanceof SqlExpression filter) {
      conditions.add(renderExpression(filter));
    }
    if (!conditions.isEmpty()) {
      arguments.add(String.join(" AND ", conditions));
    }
    return "%s%s(%s)"
        .formatted(
            isDistinct ? "uniqExact" : aggregate.function().name().toLowerCase(Locale.ROOT),
            conditions.isEmpty() ? "" : "If",
            String.join(", ", arguments));
  }

  @Override
  protected String getTemplate(SqlOperator operator) {
    return switch (operator) {
      case COALESCE -> "if(%1$s = '', %2$s, %1$s)";
      case URL_PATH -> "cutQueryString(%s)";
      case MULTIPLY_AS_DOUBLE -> "toFloat64(%s) * %s";
      case HOUR -> "toStartOfHour(%s)";
      case UTC_DATE -> "toDate(%s)";
      case LOCAL_DATE -> "toDate(%s, %s)";
      case LOCAL_WEEK -> "toMonday(%s, %s)";
      default -> super.getTemplate(operator);
    };
  }

  @Override
  protected String renderLiteral(Object value) {
    return value instanceof Instant time
        ? "toDateTime64('%s', 3, 'UTC')".formatted(TIMESTAMP_FORMAT.format(time))
        : super.renderLiteral(value);
  }

  private String renderNotNull(SqlExpression operand) {
    return renderExpression(operand) + " != " + renderStoredNull(operand);
  }

  private static String renderStoredNull(SqlExpression expression) {
    return expression.isText() ? "''" : "0";
  }
}
