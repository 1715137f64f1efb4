package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Column;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks the plan shapes that the scan kernels match. */
final class CanonicalPlanTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  void sortsALookupWithoutProjections() {
    assertThat(
            formatPlan(
                "SELECT * FROM events WHERE '1' = user_id ORDER BY event_time DESC LIMIT 100"))
        .isEqualTo(
            "Sort(Filter[=(#0, 1:BIGINT)](Scan[user_id, event_time, event_type, campaign_id, amount, properties]))");
  }

  @Test
  void castsLiteralsToTheTypesOfTheColumns() {
    assertThat(
            formatPlan(
                """
        SELECT campaign_id, count(DISTINCT user_id) FROM events
        WHERE campaign_id IN (1::bigint, 2) AND amount > 1 AND event_time BETWEEN DATE '1970-01-01' AND TIMESTAMP '1970-01-01' + INTERVAL '1 second' GROUP BY 1"""))
        .isEqualTo(
            "Aggregate[2](Filter[and(in(#2, 1:INTEGER, 2:INTEGER), >(#3, 100:DECIMAL), >=(#1, 0:TIMESTAMP), <=(#1, 1000:TIMESTAMP))](Scan[user_id, event_time, campaign_id, amount]))");
  }

  @Test
  void mergesFiltersAndProjectionsOfSubqueries() {
    assertThat(
            formatPlan(
                """
        WITH typed AS (SELECT *, event_type = 'buy' AS is_purchase FROM events WHERE campaign_id > 0)
        SELECT level, count(*) FROM (
          SELECT user_id, window_funnel(INTERVAL '5' MINUTE, event_time, NOT is_purchase, is_purchase) AS level FROM typed GROUP BY 1) AS levels
        WHERE user_id < 9 GROUP BY 1"""))
        .isEqualTo(
            "Aggregate[1](Aggregate[0](Project[#0, #1, not(=(#2, buy:VARCHAR)), =(#2, buy:VARCHAR)](Filter[and(>(#3, 0:INTEGER), <(#0, 9:BIGINT))](Scan[user_id, event_time, event_type, campaign_id]))))");
  }

  @Test
  void removesWrittenFormsThatDoNotAffectValues() {
    assertThat(
            formatPlan(
                "SELECT +campaign_id, count(*) FILTER (WHERE NOT 1 + 1 >= user_id) FROM events WHERE event_type COLLATE \"C\" = current_user AND user_id = coalesce(7, user_id) GROUP BY 1"))
        .isEqualTo(
            formatPlan(
                "SELECT campaign_id, count(*) FILTER (WHERE user_id > 2) FROM events WHERE event_type = 'admin' AND user_id = 7 GROUP BY 1"));
  }

  @Test
  void pushesAKeyFilterToBothSidesOfAJoin() {
    assertThat(
            formatPlan(
                "SELECT count(*) FROM events a JOIN events b USING (user_id) WHERE a.user_id = 2"))
        .isEqualTo(
            "Aggregate[](INNER[0]=[0](Filter[=(#0, 2:BIGINT)](Scan[user_id]), Filter[=(#0, 2:BIGINT)](Scan[user_id])))");
  }

  @Test
  void turnsSubqueriesIntoSemiJoinsAndConstants() {
    assertThat(
            formatPlan(
                "SELECT user_id FROM events WHERE user_id IN (SELECT user_id FROM events) AND user_id > (SELECT min(user_id) FROM events)"))
        .isEqualTo(
            "SEMI[0]=[0](Filter[>(#0, 0:BIGINT)](Scan[user_id]), Filter[>(#0, 0:BIGINT)](Scan[user_id]))");
  }

  @Test
  void buildsTheHashTableFromTheSmallerInput() {
    assertThat(
            formatPlan(
                "SELECT count(*) FROM (SELECT user_id FROM events LIMIT 1) AS few RIGHT JOIN (VALUES (1::bigint), (2)) AS more (user_id) USING (user_id)"))
        .startsWith("Aggregate[](LEFT[0]=[0](Input, ");
  }

  @Test
  void warmsUpWithoutUsingTheExecutor() {
    fixture.service.warmUp();
    assertThat(fixture.executedPlans).isEmpty();
  }

  private String formatPlan(String sql) {
    fixture.queryRows(sql);
    return formatNode(fixture.executedPlans.getLast());
  }

  private static String formatNode(PlanNode node) {
    String label =
        switch (node) {
          case PlanNode.TableScan scan ->
              "Scan" + scan.columns().stream().map(Column::name).toList();
          case PlanNode.Filter filter -> "Filter[" + formatExpression(filter.predicate()) + "]";
          case PlanNode.Project project ->
              "Project"
                  + project.expressions().stream()
                      .map(CanonicalPlanTest::formatExpression)
                      .toList();
          case PlanNode.Aggregate aggregate -> "Aggregate" + aggregate.groupColumns();
          case PlanNode.Join join -> join.type().name() + join.leftKeys() + "=" + join.rightKeys();
          default -> node.getClass().getSimpleName();
        };
    return node.getChildren().isEmpty()
        ? label
        : node.getChildren().stream()
            .map(CanonicalPlanTest::formatNode)
            .collect(Collectors.joining(", ", label + "(", ")"));
  }

  private static String formatExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> "#" + column.index();
      case Literal literal -> literal.value() + ":" + literal.type().kind();
      case Call call ->
          call.arguments().stream()
              .map(CanonicalPlanTest::formatExpression)
              .collect(Collectors.joining(", ", call.function() + "(", ")"));
    };
  }
}
