package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateralDomainsTest {
  private static final String FROM_CLAUSE =
      """
      (VALUES (1), (2), (3), (NULL)) AS a (x)
      LEFT JOIN LATERAL (SELECT y FROM generate_series(1, 3) AS y WHERE y < x ORDER BY y DESC LIMIT 1) AS b ON true
      """;

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "JOIN LATERAL (SELECT z FROM generate_series(1, 3) AS z WHERE z > y ORDER BY z LIMIT 2) AS c ON z <> x",
        "RIGHT JOIN (VALUES (2), (3), (7)) AS c (z) ON z = x"
      })
  void returnsTheRowsOfAFilterOverTheWholeJoin(String join) {
    for (String condition : List.of("x IS NULL OR x = 2", "x > 1 AND y = 1")) {
      assertThat(
              fixture.queryRows(
                  "SELECT * FROM %s %s WHERE %s".formatted(FROM_CLAUSE, join, condition)))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              fixture.queryRows(
                  "SELECT * FROM (SELECT * FROM %s %s LIMIT 100) AS joined WHERE %s"
                      .formatted(FROM_CLAUSE, join, condition)));
    }
  }
}
