package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.plan.PlanNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An aggregate over CASE is planned with FILTER, and keeps its result. */
class ConditionalAggregateTest {
  private static final String ROWS =
      " FROM (VALUES (1, 1, 2.50), (1, 5, 1.25), (2, 5, NULL), (3, 1, 7), (4, NULL, 3), (5, 5, NULL), (5, 1, 1)) AS t (g, n, x),"
          + " (SELECT 1 FROM events LIMIT 1) AS e ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(%s)                    | CASE WHEN n > 2 THEN 1 END
          count(DISTINCT %s)           | CASE WHEN n > 2 THEN x END
          avg(%s)                      | CASE WHEN n <> 1 THEN x / (n - 1) END
          max(%s) FILTER (WHERE x > 2) | CASE WHEN n < 2 THEN x END
          sum(%s)                      | CASE WHEN n > 2 THEN 1 ELSE 0 END
          sum(%s)                      | CASE WHEN n > 2 THEN x ELSE 0 END
          sum(DISTINCT %s)             | CASE WHEN n > 2 THEN x::float8 ELSE 0 END
          sum(%s)                      | CASE WHEN n > 2 THEN -(0 * n::float8) ELSE 0 END
          sum(%s) FILTER (WHERE n > 1) | CASE WHEN n > 2 THEN x::numeric(9, 2) ELSE 0 END
          """)
  void plansFilterWithTheSameResult(String call, String argument) {
    SqlFixture fixture = new SqlFixture();
    for (String clauses : List.of("GROUP BY g ORDER BY g", "WHERE g > 9")) {
      // greatest() hides the CASE from the rewrite.
      var expected =
          fixture.queryRows(
              "SELECT " + call.formatted("greatest(" + argument + ", NULL)") + ROWS + clauses);

      assertThat(fixture.queryRows("SELECT " + call.formatted(argument) + ROWS + clauses))
          .isEqualTo(expected);
      PlanNode node = fixture.executedPlans.getLast();
      while (!(node instanceof PlanNode.Aggregate aggregate)) {
        node = node.getChildren().getFirst();
      }
      assertThat(aggregate.calls().getLast().filterColumn()).isNotNegative();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(CASE WHEN quotient > 0 THEN n END) FILTER (WHERE nullif(n, 1) > 0)",
        "sum(CASE WHEN nullif(n, 1) > 0 THEN CASE WHEN quotient > 0 THEN n END END)",
        "sum(CASE WHEN nullif(n, 1) > 0 THEN quotient ELSE 0 END)"
      })
  void evaluatesAColumnOfASubqueryOnlyForSelectedRows(String call) {
    String query = "SELECT %s FROM (SELECT n, 20 / (n - 1) AS quotient %s) AS q";
    assertThat(new SqlFixture().queryRows(query.formatted(call, ROWS))).containsExactly("15");
  }
}
