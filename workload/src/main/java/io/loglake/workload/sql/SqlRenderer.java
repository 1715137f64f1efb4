package io.loglake.workload.sql;

import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.AggregateFunction;
import io.loglake.workload.sql.SqlExpression.Call;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.sql.SqlExpression.InSubquery;
import io.loglake.workload.sql.SqlExpression.Literal;
import io.loglake.workload.sql.SqlExpression.MapValue;
import io.loglake.workload.sql.SqlExpression.WindowFunnel;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a {@link Select} in LogLake's SQL. Subclasses write other dialects. */
public class SqlRenderer {
  protected static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final String INPUT_NAME = "per_unit";

  private final String table;

  public SqlRenderer(String table) {
    this.table = table;
  }

  /** {@code extraColumns} is empty, or text such as {@code ", 1"} that ends the select list. */
  public final String renderStatement(Select select, String extraColumns) {
    Select input = select.source().input();
    List<String> commonTables = new ArrayList<>();
    for (Select.Join join : (input == null ? select : input).source().joins()) {
      if (!join.table().isStored()) {
        commonTables.add(renderValuesTable(join.table()));
      }
    }
    if (input != null) {
      commonTables.add("%s AS (%s)".formatted(INPUT_NAME, renderSubquery(input)));
    }
    return (commonTables.isEmpty() ? "" : "WITH " + String.join(", ", commonTables) + " ")
        + renderBlock(
            select, joinList(select.listOutputs(), this::renderResultColumn) + extraColumns);
  }

  protected String renderSubquery(Select select) {
    return renderBlock(select, joinList(select.listOutputs(), this::renderOutput));
  }

  private String renderBlock(Select select, String selectList) {
    StringBuilder sql =
        new StringBuilder("SELECT " + selectList + " " + renderSource(select.source()));
    if (!select.keys().isEmpty() && !select.aggregates().isEmpty()) {
      sql.append(" GROUP BY ").append(renderGroupKeys(select.keys()));
    }
    if (!select.order().isEmpty()) {
      sql.append(" ORDER BY ")
          .append(
              joinList(
                  select.order(),
                  key -> (key.outputIndex() + 1) + (key.isDescending() ? " DESC" : "")));
    }
    return sql + (select.limit() == 0 ? "" : " LIMIT " + select.limit());
  }

  /** Returns the {@code FROM} and {@code WHERE} clauses. */
  public final String renderSource(Select.Source source) {
    StringBuilder sql = new StringBuilder("FROM " + (source.input() == null ? table : INPUT_NAME));
    for (Select.Join join : source.joins()) {
      sql.append(
          " JOIN %s ON %s = %s"
              .formatted(
                  join.table().getSqlName(table),
                  renderExpression(join.key()),
                  join.table().columns().getFirst()));
    }
    List<SqlExpression> conditions = listConditions(source);
    if (!conditions.isEmpty()) {
      sql.append(
          conditions.stream()
              .map(this::renderExpression)
              .collect(Collectors.joining(" AND ", " WHERE ", "")));
    }
    return sql.toString();
  }

  protected List<SqlExpression> listConditions(Select.Source source) {
    return source.conditions();
  }

  protected String renderValuesTable(Select.SmallTable values) {
    return "%s (%s) AS (VALUES %s)"
        .formatted(values.name(), String.join(", ", values.columns()), renderRows(values));
  }

  public final String renderRows(Select.SmallTable values) {
    return joinList(values.rows(), row -> "(" + joinList(row, this::renderLiteral) + ")");
  }

  protected String renderGroupKeys(List<Select.Output> keys) {
    return joinList(IntStream.rangeClosed(1, keys.size()).boxed().toList(), String::valueOf);
  }

  /** Renders an output of the outermost block. */
  protected String renderResultColumn(Select.Output output) {
    return renderOutput(output);
  }

  protected final String renderOutput(Select.Output output) {
    String sql = renderExpression(output.expression());
    return sql.equals(output.alias()) ? sql : sql + " AS " + output.alias();
  }

  public String renderExpression(SqlExpression expression) {
    return switch (expression) {
      case ColumnValue column -> column.name();
      case MapValue value -> "%s[%s]".formatted(value.column(), renderLiteral(value.key()));
      case Literal literal -> renderLiteral(literal.value());
      case Call call ->
          getTemplate(call.operator())
              .formatted(call.operands().stream().map(this::renderExpression).toArray());
      case InList in when in.values().size() == 1 ->
          renderExpression(in.operand()) + " = " + renderLiteral(in.values().getFirst());
      case InList in ->
          "%s IN (%s)"
              .formatted(
                  renderExpression(in.operand()), joinList(in.values(), this::renderLiteral));
      case InSubquery in ->
          "%s IN (%s)".formatted(renderExpression(in.operand()), renderSubquery(in.subquery()));
      case Aggregate aggregate -> renderAggregate(aggregate);
      case WindowFunnel funnel ->
          "window_funnel(INTERVAL '%s', %s, %s)"
              .formatted(
                  formatInterval(funnel.window()),
                  renderExpression(funnel.time()),
                  joinList(funnel.steps(), this::renderExpression));
    };
  }

  protected String getTemplate(SqlOperator operator) {
    return operator.getTemplate();
  }

  private String renderAggregate(Aggregate aggregate) {
    String prefix =
        aggregate.function() == AggregateFunction.COUNT_DISTINCT
            ? "count(DISTINCT "
            : aggregate.function().name().toLowerCase(Locale.ROOT) + "(";
    SqlExpression argument = aggregate.argument();
    SqlExpression filter = aggregate.filter();
    if (filter != null && aggregate.usesCase()) {
      return "%sCASE WHEN %s THEN %s END)"
          .formatted(
              prefix,
              renderExpression(filter),
              argument == null ? "1" : renderExpression(argument));
    }
    return prefix
        + (argument == null ? "*" : renderExpression(argument))
        + ")"
        + (filter == null ? "" : " FILTER (WHERE " + renderExpression(filter) + ")");
  }

  protected String renderLiteral(Object value) {
    return switch (value) {
      case String text -> "'" + text.replace("'", "''") + "'";
      case Instant time -> "TIMESTAMP '" + TIMESTAMP_FORMAT.format(time) + "'";
      default -> value.toString();
    };
  }

  private static String formatInterval(Duration interval) {
    if (interval.toMinutesPart() > 0) {
      return interval.toMinutes() + " minutes";
    }
    return interval.toHoursPart() > 0 ? interval.toHours() + " hours" : interval.toDays() + " days";
  }

  protected static <T> String joinList(List<T> elements, Function<? super T, String> render) {
    return elements.stream().map(render).collect(Collectors.joining(", "));
  }
}
