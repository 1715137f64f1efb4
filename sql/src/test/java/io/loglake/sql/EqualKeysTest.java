package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that are equal but not identical must not replace each other in different rows. */
final class EqualKeysTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, v::text FROM p GROUP BY id, v",
          "SELECT id, v::text FROM (SELECT DISTINCT v, id FROM p) d",
          "SELECT id, v::text FROM (SELECT * FROM p UNION SELECT * FROM p) d",
          "SELECT id, v::text FROM (SELECT * FROM p INTERSECT SELECT * FROM p) d",
          "SELECT id, (SELECT v::text FROM events LIMIT 1) FROM p",
          "SELECT id, (SELECT max(v::text || left(event_type, 0)) FROM events) FROM p",
          "SELECT id, (SELECT (SELECT v::text FROM events LIMIT 1) FROM events LIMIT 1) FROM p",
          "SELECT id, t FROM p, LATERAL (SELECT DISTINCT v::text AS t FROM events) l");

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "numeric; 1.0,1.00,1; v::text = '1.0'",
        "numeric; 1.0,1.00,1; v = 1 AND length(v::text) = 3",
        "float8; -0,0,0; v::text = '-0'",
        "interval; 1 mon,30 days,720:00:00; extract(month FROM v) = 1"
      })
  void keepsAFilterThatSplitsEqualKeysAboveWindowsAndGroups(
      String type, String values, String condition) {
    String rows =
        "(VALUES ('%s')) t (text), LATERAL (SELECT text::%s AS v) p"
            .formatted(values.replace(",", "'), ('"), type);
    for (String counts :
        List.of(
            "SELECT v, count(*) OVER (PARTITION BY v) FROM %s",
            "SELECT v, count(*) FROM %s GROUP BY v")) {
      assertThat(
              fixture.queryRows(
                  "SELECT count FROM (%s) c WHERE %s".formatted(counts.formatted(rows), condition)))
          .containsExactly("3");
    }
  }

  @Test
  void keepsNegativeZeroInOrderStatistics() {
    String query =
        "SELECT mode() WITHIN GROUP (ORDER BY v), percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM unnest('{%s}'::float8[]) v";
    assertThat(fixture.queryRows(query.formatted("-0,-0,1"))).containsExactly("-0|-0");
    assertThat(fixture.queryRows(query.formatted("-1,-1,0,0,-0"))).containsExactly("0|0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"-0,-0; -0|0", "NULL,-0; -0|0", "-0,0; 0|0", "-1,1; 0|0"})
  void keepsNegativeZeroInSumsButNotInAverages(String values, String expected) {
    String source =
        " FROM (SELECT ('{%s}'::float8[])[campaign_id %% 2 + 1] v FROM events) t".formatted(values);
    assertThat(fixture.queryRows("SELECT sum(v), avg(v)" + source)).containsExactly(expected);
    assertThat(fixture.queryRows("SELECT sum(v) OVER (), avg(v) OVER ()" + source))
        .containsOnly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          interval '1 month'; interval '30 days'
          interval '1 day'; interval '24 hours'
          '1.0'::numeric; '1.000'::numeric
          '0'::float8; '-0'::float8
          ARRAY[interval '1 year']; ARRAY[interval '360 days']
          ARRAY['0'::float8]; ARRAY['-0'::float8]
          """)
  void keepsTheValueOfEachRow(String first, String second) {
    String prefix =
        "WITH p (id, v) AS (VALUES (1, %1$s), (2, %2$s), (3, NULL), (4, %1$s)) "
            .formatted(first, second);
    List<String> expected = fixture.queryRows(prefix + "SELECT id, v::text FROM p");
    assertThat(
            fixture.queryRows(prefix + "SELECT count(DISTINCT v), count(DISTINCT v::text) FROM p"))
        .containsExactly("1|2");
    for (String query : QUERIES) {
      assertThat(fixture.queryRows(prefix + query))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }
}
