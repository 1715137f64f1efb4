package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableSampleTest {
  private static final String COUNT_BY_USER = "SELECT user_id, count(*) FROM events %s GROUP BY 1";

  private final SqlFixture fixture = new SqlFixture();

  private List<String> querySample(int percent, int seed) {
    return fixture.queryRows(
        COUNT_BY_USER.formatted(
            "AS e TABLESAMPLE SYSTEM (%d) REPEATABLE (%d)".formatted(percent, seed)));
  }

  @Test
  void keepsWholeKeysWithTheGivenProbability() {
    List<String> allRows = fixture.queryRows(COUNT_BY_USER.formatted(""));
    List<String> sampledRows = new ArrayList<>();
    for (int seed = 0; seed < 200; seed++) {
      sampledRows.addAll(querySample(30, seed));
      assertThat(querySample(60, seed)).containsAll(querySample(30, seed));
    }

    assertThat(sampledRows).isSubsetOf(allRows);
    assertThat(allRows)
        .allSatisfy(row -> assertThat(Collections.frequency(sampledRows, row)).isBetween(40, 80));
    assertThat(querySample(0, 1)).isEmpty();
    assertThat(querySample(100, 1)).isEqualTo(allRows);
  }

  @Test
  void sharesTheDefaultSeedWithinAStatement() {
    String sample = "SELECT user_id FROM events TABLESAMPLE SYSTEM (50)";

    assertThat(fixture.queryRows(sample + " EXCEPT " + sample)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-3", "0", "1", "2", "3"})
  void acceptsParametersAndViews(int seed) {
    String query = COUNT_BY_USER.formatted("TABLESAMPLE SYSTEM (%s) REPEATABLE (%s)");
    SqlSession.Statement statement =
        fixture.session.prepareStatement(query.formatted("$1", "$2"), List.of());
    fixture.queryRows("CREATE VIEW sampled AS " + query.formatted("2 * 25.0", seed));

    assertThat(SqlFixture.executeStatement(statement, List.of(50.0, (double) seed)))
        .map(row -> String.join("|", row))
        .isEqualTo(querySample(50, seed));
    assertThat(fixture.queryRows("TABLE sampled")).isEqualTo(querySample(50, seed));
  }

  @ParameterizedTest
  @CsvSource({
    "events TABLESAMPLE SYSTEM (101), INVALID_TABLESAMPLE_ARGUMENT",
    "events TABLESAMPLE SYSTEM (-1), INVALID_TABLESAMPLE_ARGUMENT",
    "events TABLESAMPLE SYSTEM (NULL), INVALID_TABLESAMPLE_ARGUMENT",
    "events TABLESAMPLE SYSTEM (1) REPEATABLE (NULL), INVALID_TABLESAMPLE_REPEAT",
    "events TABLESAMPLE SYSTEM (user_id), UNDEFINED_COLUMN",
    "events TABLESAMPLE SYSTEM, SYNTAX_ERROR",
    "(SELECT * FROM events) AS e TABLESAMPLE SYSTEM (1), FEATURE_NOT_SUPPORTED",
    "pg_class TABLESAMPLE SYSTEM (1), FEATURE_NOT_SUPPORTED"
  })
  void rejectsInvalidClause(String source, ErrorCode expectedCode) {
    SqlFixture.assertErrorCode(fixture.session, "SELECT * FROM " + source, expectedCode);
  }
}
