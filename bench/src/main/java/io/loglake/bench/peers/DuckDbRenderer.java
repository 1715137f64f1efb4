package io.loglake.bench.peers;

import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.WindowFunnel;
import io.loglake.workload.sql.SqlRenderer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** DuckDB's dialect. It differs from LogLake's only in having no funnel function. */
final class DuckDbRenderer extends SqlRenderer {
  DuckDbRenderer() {
    super(ComparedTable.NAME);
  }

  /** A funnel may have one sum beside it. */
  @Override
  protected String renderSubquery(Select select) {
    if (select.aggregates().isEmpty()
        || !(select.aggregates().getFirst().expression() instanceof WindowFunnel funnel)) {
      return super.renderSubquery(select);
    }
    List<String> columns = new ArrayList<>(select.keys().stream().map(this::renderOutput).toList());
    Select.Output last = select.aggregates().getLast();
    String sumColumn = null;
    if (last.expression() instanceof Aggregate sum) {
      sumColumn = last.alias();
      columns.add(
          "CASE WHEN %s THEN %s END AS %s"
              .formatted(
                  renderExpression(Objects.requireNonNull(sum.filter())),
                  renderExpression(Objects.requireNonNull(sum.argument())),
                  sumColumn));
    }
    columns.add("epoch_ms(%s) AS t".formatted(renderExpression(funnel.time())));
    return renderFunnel(
        String.join(", ", columns),
        renderSource(select.source()),
        select.keys().stream().map(Select.Output::alias).toList(),
        funnel.steps().stream().map(this::renderExpression).toList(),
        funnel.window(),
        sumColumn);
  }

  /**
   * Returns a query of {@code keys} and {@code funnel_level}. In a chain of ASOF joins, each step's
   * rows take the start time of the latest row of the previous step.
   *
   * @param columns a select list over {@code source} with the keys, the time {@code t} in
   *     milliseconds, and {@code sumColumn}
   */
  static String renderFunnel(
      String columns,
      String source,
      List<String> keys,
      List<String> steps,
      Duration window,
      @Nullable String sumColumn) {
    String keyList = String.join(", ", keys);
    StringBuilder flags = new StringBuilder();
    StringBuilder chain = new StringBuilder();
    StringBuilder levels =
        new StringBuilder(
            "SELECT %s, 0 AS step%s FROM base"
                .formatted(keyList, sumColumn == null ? "" : ", " + sumColumn));
    for (int step = 1; step <= steps.size(); step++) {
      flags.append(", %s AS is_step_%d".formatted(steps.get(step - 1), step));
      String rows = "(SELECT %s, t FROM base WHERE is_step_%d) AS b".formatted(keyList, step);
      chain.append(
          ", s%d AS MATERIALIZED (%s)"
              .formatted(
                  step,
                  step == 1
                      ? "SELECT b.*, t AS start_t FROM " + rows
                      : "SELECT b.*, p.start_t FROM %s ASOF JOIN s%d AS p ON %s AND b.t >= p.t WHERE b.t - p.start_t <= %d"
                          .formatted(
                              rows,
                              step - 1,
                              keys.stream()
                                  .map("b.%1$s IS NOT DISTINCT FROM p.%1$s"::formatted)
                                  .collect(Collectors.joining(" AND ")),
                              window.toMillis())));
      levels.append(
          " UNION ALL BY NAME SELECT %s, %d AS step FROM s%d".formatted(keyList, step, step));
    }
    return "WITH base AS MATERIALIZED (SELECT %s%s %s)%s SELECT %s, max(step) AS funnel_level%s FROM (%s) GROUP BY %s"
        .formatted(
            columns,
            flags,
            source,
            chain,
            keyList,
            sumColumn == null ? "" : ", sum(%1$s) AS %1$s".formatted(sumColumn),
            levels,
            keyList);
  }
}
