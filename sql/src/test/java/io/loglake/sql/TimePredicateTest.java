package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.ValueText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans prune only by a comparison of the stored column with a literal of its own type. */
class TimePredicateTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      UTC              | event_time < '2024-01-01 10:00:00.0005'          | < 2024-01-01 10:00:00.001
      UTC              | event_time > '2024-01-01 10:00:00.0005'          | > 2024-01-01 10:00:00
      Asia/Tokyo       | event_time >= TIMESTAMPTZ '2024-01-01 00:00Z'    | >= 2024-01-01 09:00:00
      Asia/Tokyo       | TIMESTAMPTZ '2024-01-01 00:00Z' = event_time     | = 2024-01-01 09:00:00
      Asia/Tokyo       | instant >= DATE '2024-01-01' - INTERVAL '1 hour' | >= 2023-12-31 14:00:00
      Asia/Tokyo       | event_time::date = '2024-01-01'                  | >= 2024-01-01 00:00:00, < 2024-01-02 00:00:00
      America/New_York | event_time >= TIMESTAMPTZ '2024-11-03 01:30-04'  | >= 2024-11-03 01:00:00
      America/New_York | event_time >= TIMESTAMPTZ '2024-03-10 03:30-04'  | >= 2024-03-10 02:30:00, residual
      """)
  void comparesTheColumnWithMillisecondBounds(
      String zone, String predicate, String expectedBounds) {
    SqlFixture fixture = new SqlFixture();
    fixture.queryRows("SET TIME ZONE '" + zone + "'");
    fixture.queryRows(
        "SELECT count(*) FROM (SELECT *, event_time AT TIME ZONE 'UTC' AS instant FROM events) AS e WHERE "
            + predicate);

    PlanNode node = fixture.executedPlans.getLast();
    while (!(node instanceof PlanNode.Filter filter)) {
      node = node.getChildren().getFirst();
    }
    assertThat(Expressions.splitConjuncts(filter.predicate()))
        .map(TimePredicateTest::formatBound)
        .containsExactlyInAnyOrder(expectedBounds.split(", "));
  }

  private static String formatBound(Expression conjunct) {
    return conjunct instanceof Call call
            && call.arguments().getFirst() instanceof ColumnReference column
            && call.arguments().getLast() instanceof Literal bound
            && bound.type().equals(column.type())
        ? call.function() + " " + ValueText.format(bound.value(), DataType.TIMESTAMP)
        : "residual";
  }
}
