package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.state.SkippedDrops;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that IF EXISTS skips must reach the catalog, so that a restore cannot undo them. */
final class SkippedDefinitionTest {
  private static final List<String> DROPS =
      List.of(
          "DROP TABLE IF EXISTS t",
          "DROP VIEW IF EXISTS v",
          "DROP SCHEMA IF EXISTS s",
          "DROP TABLE IF EXISTS s.t",
          "DROP VIEW IF EXISTS s.v",
          "DROP USER IF EXISTS ada");

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest(name = "isInTransaction={0}")
  @ValueSource(booleans = {false, true})
  void recordsSkippedDrops(boolean isInTransaction) {
    for (String drop : DROPS) {
      (isInTransaction ? List.of("BEGIN", drop, "COMMIT") : List.of(drop))
          .forEach(fixture::queryRows);
    }

    assertThat(listSkippedNames())
        .containsExactlyInAnyOrder(
            "table/t", "view/v", "schema/s", "table/s.t", "view/s.v", "user/ada");
  }

  @Test
  void recordsNoDropThatWasRolledBack() {
    fixture.queryRows("BEGIN");
    DROPS.forEach(fixture::queryRows);
    List.of("ROLLBACK", "BEGIN", DROPS.getLast()).forEach(fixture::queryRows);
    fixture.session.recordFailure();
    fixture.queryRows("COMMIT");

    assertThat(listSkippedNames()).isEmpty();
  }

  @Test
  void recordsOnlyTheDropsBeforeARolledBackSavepoint() {
    List.of("BEGIN", DROPS.getFirst(), "SAVEPOINT s", DROPS.getLast(), "ROLLBACK TO s", "COMMIT")
        .forEach(fixture::queryRows);

    assertThat(listSkippedNames()).containsExactly("table/t");
  }

  private Set<String> listSkippedNames() {
    return SkippedDrops.listNames(fixture.catalog.getState());
  }
}
