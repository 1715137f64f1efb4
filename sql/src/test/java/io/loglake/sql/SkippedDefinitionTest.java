package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that IF EXISTS skips must reach the catalog, so that a restore cannot undo them. */
final class SkippedDefinitionTest {
  private static final String KEY_PREFIX = "restore/skipped_drop/";
  private static final List<String> DROPS =
      List.of("DROP TABLE IF EXISTS t", "DROP VIEW IF EXISTS v", "DROP USER IF EXISTS ada");

  private final SqlFixture fixture = new SqlFixture();

  @BeforeEach
  void dropTable() {
    fixture.queryRows("DROP TABLE events");
  }

  @ParameterizedTest(name = "isInTransaction={0}")
  @ValueSource(booleans = {false, true})
  void recordsTheDropsOfACatalogWithoutTables(boolean isInTransaction) {
    for (String drop : DROPS) {
      (isInTransaction ? List.of("BEGIN", drop, "COMMIT") : List.of(drop))
          .forEach(fixture::queryRows);
    }

    assertThat(fixture.catalog.getProperties(KEY_PREFIX))
        .containsOnlyKeys(KEY_PREFIX + "table/t", KEY_PREFIX + "view/v", KEY_PREFIX + "user/ada");
  }

  @Test
  void recordsNoDropThatWasRolledBack() {
    fixture.queryRows("BEGIN");
    DROPS.forEach(fixture::queryRows);
    List.of("ROLLBACK", "BEGIN", "SAVEPOINT s", DROPS.getLast(), "ROLLBACK TO s", "COMMIT")
        .forEach(fixture::queryRows);

    assertThat(fixture.catalog.getProperties(KEY_PREFIX)).isEmpty();
  }

  @Test
  void recordsNoDropOfACatalogWithTables() {
    fixture.queryRows("CREATE TABLE kept (id BIGINT) WITH (source = 'none')");

    DROPS.forEach(fixture::queryRows);

    assertThat(fixture.catalog.getProperties(KEY_PREFIX)).isEmpty();
  }
}
