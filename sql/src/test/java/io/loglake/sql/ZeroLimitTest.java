package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.plan.PlanNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input of LIMIT 0 is not evaluated. */
final class ZeroLimitTest {
  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT y FROM (VALUES (1)) v (x) LEFT JOIN (SELECT 1 / user_id AS y FROM events ORDER BY amount LIMIT 0 OFFSET 2) s ON x = y; NULL",
        "SELECT y FROM (VALUES (1)) v (x) LEFT JOIN (SELECT sum(1 / user_id) AS y FROM events LIMIT 0) s ON x = y; NULL",
        "SELECT x IN (SELECT 1 / user_id FROM events ORDER BY amount LIMIT 0 OFFSET 2) FROM (VALUES (1)) v (x); f",
        "SELECT (SELECT 1 / user_id FROM events WHERE user_id = x LIMIT 0 OFFSET 2) FROM (VALUES (0)) v (x); NULL",
        "SELECT EXISTS (SELECT FROM events WHERE x / user_id > 0 LIMIT 0) FROM (VALUES (0)) v (x); f",
        "SELECT count(y) FROM (VALUES (0)) v (x) LEFT JOIN LATERAL (SELECT x / user_id AS y FROM events ORDER BY 1 LIMIT 0) s ON true; 0"
      })
  void scansNoTable(String query, String expectedRow) {
    assertThat(fixture.queryRows(query)).containsExactly(expectedRow);
    assertThat(fixture.executedPlans).noneMatch(ZeroLimitTest::containsScan);
  }

  private static boolean containsScan(PlanNode node) {
    return node instanceof PlanNode.TableScan
        || node.getChildren().stream().anyMatch(ZeroLimitTest::containsScan);
  }
}
