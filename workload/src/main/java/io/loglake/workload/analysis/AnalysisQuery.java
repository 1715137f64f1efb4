package io.loglake.workload.analysis;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlOperator;
import io.loglake.workload.sql.SqlRenderer;
import io.loglake.workload.varied.QueryScope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A query of the analysis class. Its result has a total order.
 *
 * @param step a funnel step other than the purchase
 * @param intervalMinutes the pause that ends a session, or the attribution window
 */
public record AnalysisQuery(AnalysisKind kind, QueryScope scope, String step, int intervalMinutes) {
  public static final int TOP_LIMIT = 30;

  /** Binary fractions, so that no system's rounding selects another row. */
  public static final List<Double> PERCENTILE_FRACTIONS = List.of(0.5, 0.75, 0.9375);

  private static final List<Integer> PAUSE_MINUTES = List.of(5, 15, 30, 60);
  private static final List<Integer> ATTRIBUTION_MINUTES = List.of(60, 1440, 3 * 1440, 7 * 1440);
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  public static AnalysisQuery draw(AnalysisKind kind, ColumnRoles roles, QueryScope scope) {
    SplittableRandom random = new SplittableRandom(scope.seed());
    List<Integer> intervals = kind == AnalysisKind.SESSIONS ? PAUSE_MINUTES : ATTRIBUTION_MINUTES;
    return new AnalysisQuery(
        kind,
        scope,
        roles.steps().get(random.nextInt(roles.steps().size() - 1)),
        intervals.get(random.nextInt(intervals.size())));
  }

  /** Returns a select list that has {@code format} once for each percentile fraction. */
  public static String formatPercentiles(String format) {
    return PERCENTILE_FRACTIONS.stream().map(format::formatted).collect(Collectors.joining(", "));
  }

  /** {@code extraColumns} is empty, or text such as {@code ", 1"} that ends the select list. */
  public String toSql(ColumnRoles roles, String table, String extraColumns) {
    return expandTemplate(
        kind.getTemplate().replace("{extra}", extraColumns), roles, new SqlRenderer(table));
  }

  /** Returns {@code template} on one line, with the columns and literals of this query. */
  public String expandTemplate(String template, ColumnRoles roles, SqlRenderer renderer) {
    return PLACEHOLDER
        .matcher(template.strip().replaceAll("\\s+", " ").replace("( ", "("))
        .replaceAll(match -> renderPlaceholder(match.group(1), roles, renderer));
  }

  private String renderPlaceholder(String name, ColumnRoles roles, SqlRenderer renderer) {
    return switch (name) {
      case "id" -> roles.rowId().name();
      case "user" -> roles.user().name();
      case "time" -> roles.time().name();
      case "type" -> roles.type().name();
      case "campaign" -> roles.campaign().name();
      case "money" -> roles.money().name();
      case "step" -> "'" + step + "'";
      case "purchase" -> "'" + roles.steps().getLast() + "'";
      case "steps" -> "'" + String.join("', '", roles.steps()) + "'";
      case "minutes" -> Integer.toString(intervalMinutes);
      case "limit" -> Integer.toString(TOP_LIMIT);
      case "has_campaign" ->
          renderer.renderExpression(SqlOperator.IS_NOT_NULL.createCall(roles.campaign()));
      case "rows" -> {
        List<SqlExpression> conditions = new ArrayList<>(scope.createConditions(roles.time()));
        if (roles.user().isNullable()) {
          conditions.add(SqlOperator.IS_NOT_NULL.createCall(roles.user()));
        }
        yield renderer.renderSource(new Select.Source(null, List.of(), conditions));
      }
      default -> throw new IllegalArgumentException("Unknown placeholder: " + name);
    };
  }
}
