package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another session changes definitions between a transaction's DDL and its COMMIT. */
class ConcurrentDefinitionTest {
  private final SqlFixture fixture = new SqlFixture();
  private final SqlSession otherSession = fixture.service.openSession("admin", Map.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DROP TABLE events | DROP TABLE events; CREATE TABLE events (a INTEGER) | another session replaced
          ALTER TABLE events SET (retention = '1s') | DROP TABLE events; CREATE TABLE events (a INTEGER) | another session replaced
          CREATE TABLE IF NOT EXISTS t (a INTEGER); DROP TABLE t | CREATE TABLE t (a INTEGER) | another session replaced
          ALTER USER ada ROLE admin | DROP USER ada; CREATE USER ada PASSWORD 'secret' | another session replaced
          DROP USER ada | DROP USER ada; CREATE USER ada PASSWORD 'secret' | another session replaced
          DROP TABLE events; DROP USER ada; CREATE TABLE t (a INTEGER) | CREATE TABLE t (a INTEGER) | already exists
          """)
  void rollsBackWholeTransaction(String pendingSql, String otherSql, String expectedMessage) {
    executeScript(fixture.session, "CREATE USER ada PASSWORD 'secret'; BEGIN; " + pendingSql);
    executeScript(otherSession, otherSql);
    List<?> expected = readCatalog();

    assertThatThrownBy(() -> fixture.queryRows("COMMIT")).hasMessageContaining(expectedMessage);

    assertThat(readCatalog()).isEqualTo(expected);
  }

  @Test
  void keepsTableCreatedAfterSkippedDrop() {
    executeScript(fixture.session, "BEGIN; DROP TABLE IF EXISTS t");
    executeScript(otherSession, "CREATE TABLE t (a INTEGER)");
    fixture.queryRows("COMMIT");

    assertThat(fixture.queryRows("SELECT count(*) FROM t")).containsExactly("0");
  }

  private List<?> readCatalog() {
    return List.of(fixture.catalog.listSnapshots(), fixture.catalog.getProperties(""));
  }

  private static void executeScript(SqlSession session, String script) {
    Stream.of(script.split(";")).forEach(sql -> SqlFixture.queryRows(session, sql));
  }
}
