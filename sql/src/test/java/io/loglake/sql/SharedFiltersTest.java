package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import io.loglake.engine.memory.MemoryPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A result that is evaluated once holds the rows of all its readers, and omits the others. */
final class SharedFiltersTest {
  private static final String PREFIX =
      "WITH w AS (SELECT user_id, campaign_id AS c, (sum(campaign_id::%s) OVER (PARTITION BY user_id))::int AS s FROM events) ";

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM w WHERE user_id = 1 UNION ALL SELECT * FROM w WHERE user_id = 2",
        "SELECT * FROM w WHERE user_id = 1 AND c > 2 AND s > (SELECT max(s) FROM w WHERE user_id = 2)",
        "SELECT * FROM w a JOIN w b USING (user_id) WHERE a.user_id = 1 AND a.c < b.s"
      })
  void filtersTheScanOfASharedResult(String query) {
    keepsTheRowsOfEachReader(query);
    assertThat(fixture.executedPlans.getFirst()).asString().contains("Filter[input=TableScan");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM w WHERE user_id = 1 UNION ALL SELECT * FROM w",
        "SELECT * FROM w WHERE user_id = 1 UNION ALL SELECT * FROM w WHERE c = 3",
        "SELECT * FROM w WHERE c = 1 UNION ALL SELECT * FROM w WHERE c = 3",
        "SELECT * FROM w a LEFT JOIN w b ON a.c = b.c + 1 AND b.user_id = 1",
        ", v AS (SELECT * FROM w WHERE random() < 2) SELECT * FROM w WHERE user_id = 0 UNION ALL SELECT * FROM v WHERE user_id = 1 UNION ALL SELECT * FROM v WHERE user_id = 2"
      })
  void keepsTheRowsOfEachReader(String query) {
    // A sum of integers is repeatable, so each reader evaluates it separately.
    assertThat(fixture.queryRows(PREFIX.formatted("float8") + query))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(fixture.queryRows(PREFIX.formatted("int") + query));
  }

  @ParameterizedTest
  @CsvSource({"0.2, OUT_OF_MEMORY", "0.7, OVERLOADED"})
  void asksForARetryOnlyIfTheStoredRowsAreSmall(double otherShare, ErrorCode expectedCode) {
    MemoryPool pool = new MemoryPool(100 << 20, 75 << 20);
    fixture.service.setMemory(pool);
    pool.createQueryOwner("other", "admin", MemoryPool.Priority.SCAN, Long.MAX_VALUE)
        .reserve((long) (otherShare * pool.getCapacityBytes()));
    SqlFixture.assertErrorCode(
        fixture.session,
        "WITH w AS (SELECT repeat('x', 500) || random()::text AS t FROM generate_series(1, 200000)) SELECT max(t) FROM w UNION ALL SELECT min(t) FROM w",
        expectedCode);
  }

  @Test
  void appliesLimitBeforeTheFiltersOfReaders() {
    assertThat(
            fixture.queryRows(
                "WITH w AS (SELECT campaign_id AS c FROM events ORDER BY 1 LIMIT 2) SELECT c FROM w WHERE c = 2 UNION ALL SELECT c FROM w WHERE c = 3"))
        .containsExactly("2");
  }
}
