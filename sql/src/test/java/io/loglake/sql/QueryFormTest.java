package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.engine.plan.PlanNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how often plans read a relation, and the query forms that are refused. */
final class QueryFormTest {
  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg(amount::float8)",
        "sum(amount::float8)",
        "approx_percentile(amount, 0.5)",
        "stddev(amount::float8)",
        "any_value(amount)",
        "(array_agg(amount))[1]"
      })
  void computesOrderDependentAggregateOnce(String aggregate) {
    String groups = "(SELECT event_type, " + aggregate + " AS a FROM events GROUP BY 1)";
    assertThat(
            countScans("WITH g AS " + groups + " SELECT * FROM g WHERE a = (SELECT max(a) FROM g)"))
        .isEqualTo(1);
    assertThat(
            countScans(
                "SELECT (SELECT count(*) FROM events e WHERE e.event_type = g.event_type AND e.amount > g.a) FROM "
                    + groups
                    + " g"))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT user_id, sum(amount) AS a FROM events GROUP BY 1",
        "SELECT user_id, min(event_time) AS a, sum(amount::float8) AS unused FROM events GROUP BY 1",
        "SELECT user_id, row_number() OVER (PARTITION BY user_id ORDER BY event_time) AS a FROM events",
        "SELECT DISTINCT ON (user_id) user_id, amount AS a FROM events"
      })
  void pushesPredicatesIntoEachReaderOfRepeatableRelation(String query) {
    assertThat(
            countScans(
                "WITH g AS ("
                    + query
                    + ") SELECT x.a, y.a FROM g x, g y WHERE x.user_id = 1 AND y.user_id = 2"))
        .isEqualTo(2);
    assertThat(fixture.executedPlans)
        .singleElement()
        .asString()
        .containsPattern("Filter.input=TableScan.*Filter.input=TableScan");
  }

  @Test
  void negatesGroupingSetKeyAfterGrouping() {
    assertThat(
            fixture.queryRows(
                "SELECT NOT (user_id > 0), count(*) FROM events GROUP BY ROLLUP (user_id > 0)"))
        .containsExactlyInAnyOrder("t|3", "f|7", "NULL|10");
  }

  @Test
  void numbersRowsInTheOrderOfSortedSubqueryForAllReaders() {
    assertThat(
            fixture.queryRows(
                """
      WITH r AS (SELECT campaign_id, row_number() OVER () AS n FROM (SELECT campaign_id FROM events ORDER BY 1 DESC) s)
      SELECT x.campaign_id, y.campaign_id FROM r x, r y WHERE x.n = 1 AND y.n = 2"""))
        .containsExactly("10|9");
  }

  @Test
  void storesOnlyTheSmallUnrepeatablePartOfLargeRelation() {
    fixture.queryRows(
        """
        WITH g AS (SELECT n FROM generate_series(1, 9) n, (SELECT campaign_id FROM events LIMIT 1) l WHERE n > campaign_id)
        SELECT count(*) FROM g x JOIN g y USING (n)""");
    assertThat(fixture.executedPlans).singleElement().isInstanceOf(PlanNode.Sort.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT sum((SELECT e.amount))) FROM events e",
        "SELECT (SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 WHERE e.amount > 1))) FROM events e",
        "SELECT count(DISTINCT x) FROM (VALUES (ROW(1, 2)), (ROW(1, 3))) t (x)",
        "SELECT count(DISTINCT x) FROM (VALUES ((1, 2)), ((1, 3))) t (x)",
        "SELECT user_id a, user_id b FROM events GROUP BY a, ROLLUP (b)",
        "SELECT user_id, user_id FROM events GROUP BY CUBE (1, 2)",
        "SELECT DISTINCT ON (user_id) user_id, generate_series(1, 2) FROM events ORDER BY user_id"
      })
  void refusesUnsupportedForm(String sql) {
    assertThatThrownBy(() -> fixture.queryRows(sql))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  private int countScans(String sql) {
    fixture.executedPlans.clear();
    assertThat(fixture.queryRows(sql)).isNotEmpty();
    return fixture.executedPlans.stream().mapToInt(QueryFormTest::countScans).sum();
  }

  private static int countScans(PlanNode node) {
    return node instanceof PlanNode.TableScan
        ? 1
        : node.getChildren().stream().mapToInt(QueryFormTest::countScans).sum();
  }
}
