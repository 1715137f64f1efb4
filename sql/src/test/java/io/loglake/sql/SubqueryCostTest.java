package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subqueries whose plain rewrite takes quadratic time, an exponential plan or a full scan. */
final class SubqueryCostTest {
  private static final int SUBQUERY_COUNT = 20;
  private static final String LATER_EVENTS =
      "FROM events b WHERE b.user_id = a.user_id AND b.campaign_id > a.campaign_id + %1$d";

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
"""
100000; SELECT count(*) FROM generate_series(1, 300000) n WHERE (n, n % 7) NOT IN (SELECT m, m % 7 FROM generate_series(1, 200000) m)
100000; SELECT count(*) FILTER (WHERE (n, n % 7) NOT IN (SELECT m, m % 7 FROM generate_series(1, 200000) m)) FROM generate_series(1, 300000) n
50000; SELECT sum((SELECT count(*) FROM jsonb_each_text(p))) FROM (SELECT format('{"a": "%s"}', n)::jsonb AS p FROM generate_series(1, 50000) n) t
8; SELECT c + d FROM generate_series(1, 200000) n, LATERAL (SELECT count(*) AS c FROM generate_series(1, 200000) m WHERE m < n) a, LATERAL (SELECT count(*) AS d FROM generate_series(1, 200000) m WHERE m < n) b WHERE n = 5
4; SELECT c FROM (SELECT * FROM generate_series(1, 200000) n, LATERAL (SELECT count(*) AS c FROM generate_series(1, 200000) m WHERE m < n) a) t WHERE n = 5
""")
  void answersInLinearTime(String expected, String sql) {
    fixture.queryRows("SET statement_timeout = '60s'");
    assertThat(fixture.queryRows(sql)).containsExactly(expected);
  }

  @Test
  void plansManyCorrelatedSubqueries() {
    String exists = "EXISTS (SELECT 1 " + LATER_EVENTS + ")";
    assertThat(
            fixture.queryRows(
                "SELECT %s FROM events a"
                    .formatted(repeatTerm("count(*) FILTER (WHERE " + exists + ")", " + "))))
        .containsExactly("29");
    assertThat(
            fixture.queryRows(
                "SELECT sum(CASE %s END) FROM events a"
                    .formatted(repeatTerm("WHEN NOT " + exists + " THEN %1$d - 1", " "))))
        .containsExactly("29");
    assertThat(
            fixture.queryRows("SELECT count(*) FROM events a WHERE " + repeatTerm(exists, " OR ")))
        .containsExactly("7");
    assertThat(
            fixture.queryRows(
                "SELECT count(*) FROM events a WHERE "
                    + repeatTerm("(SELECT count(*) " + LATER_EVENTS + ") < 2", " AND ")))
        .containsExactly("6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH b AS (SELECT DISTINCT ON (event_type) * FROM events WHERE campaign_id = 10) SELECT count(*) FROM events WHERE user_id = (SELECT user_id FROM b)",
        "WITH b AS (SELECT * FROM events ORDER BY campaign_id DESC LIMIT 1) SELECT count(*) FROM events WHERE user_id = (SELECT user_id FROM b) AND event_time <= (SELECT event_time FROM b)"
      })
  void filtersByTheValueOfASubqueryOverACommonTable(String sql) {
    assertThat(fixture.queryRows(sql)).containsExactly("4");
    assertThat(fixture.executedPlans.getLast())
        .asString()
        .contains("Filter[input=TableScan")
        .doesNotContain("Join");
  }

  private static String repeatTerm(String template, String separator) {
    return IntStream.rangeClosed(1, SUBQUERY_COUNT)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(separator));
  }
}
