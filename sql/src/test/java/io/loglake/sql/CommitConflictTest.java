package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableWrite;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The DDL of a transaction becomes invalid because another transaction commits first. */
final class CommitConflictTest {
  private final AtomicReference<Runnable> preCommitHook = new AtomicReference<>(() -> {});

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REPEATABLE READ | TABLE t; TRUNCATE t; INSERT INTO t VALUES (2); ALTER TABLE u ADD COLUMN b TEXT | SERIALIZATION_FAILURE
          REPEATABLE READ | TABLE t; TRUNCATE t; INSERT INTO t VALUES (2); CREATE TABLE n (a INTEGER) | SERIALIZATION_FAILURE
          REPEATABLE READ | TABLE t; TRUNCATE t; CREATE VIEW v AS TABLE u | SERIALIZATION_FAILURE
          REPEATABLE READ | CREATE TABLE n AS TABLE t; DROP TABLE t | SERIALIZATION_FAILURE
          REPEATABLE READ | TABLE t; DROP TABLE t | SERIALIZATION_FAILURE
          SERIALIZABLE | TABLE t; INSERT INTO t VALUES (2); ALTER TABLE u DROP COLUMN c | SERIALIZATION_FAILURE
          SERIALIZABLE | TABLE t; INSERT INTO t VALUES (2); ALTER TABLE u RENAME TO n | SERIALIZATION_FAILURE
          SERIALIZABLE | TABLE u; ALTER TABLE u ADD COLUMN b TEXT | SERIALIZATION_FAILURE
          READ COMMITTED | ALTER TABLE t ADD COLUMN b TEXT; INSERT INTO t VALUES (1, 'x') | SERIALIZATION_FAILURE
          READ COMMITTED | INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO n | SERIALIZATION_FAILURE
          READ COMMITTED | INSERT INTO t VALUES (1); ALTER TABLE u ADD COLUMN b TEXT | DUPLICATE_COLUMN
          READ COMMITTED | TABLE t; TRUNCATE t; CREATE TABLE n (a INTEGER) | DUPLICATE_TABLE
          REPEATABLE READ | TABLE t; INSERT INTO t VALUES (1); CREATE TABLE n (a INTEGER) | DUPLICATE_TABLE
          SERIALIZABLE | TABLE t; CREATE TABLE n (a INTEGER) | DUPLICATE_TABLE
          """)
  void reportsAConflictInPreferenceToTheDdlError(
      String isolationLevel, String script, ErrorCode expectedCode) {
    for (boolean commitsDuringUpload : List.of(false, true)) {
      SqlFixture fixture = createFixture();
      SqlSession firstSession = fixture.service.openSession("admin", Map.of());
      for (SqlSession session : List.of(firstSession, fixture.session)) {
        executeScript(session, "BEGIN ISOLATION LEVEL " + isolationLevel + "; " + script);
      }
      long snapshotId = getSnapshotId(fixture);
      if (commitsDuringUpload && script.contains("INSERT")) {
        preCommitHook.set(() -> executeScript(firstSession, "COMMIT"));
      } else {
        executeScript(firstSession, "COMMIT");
      }

      assertErrorCode(fixture.session, "COMMIT", expectedCode);
      assertThat(getSnapshotId(fixture)).isEqualTo(snapshotId + 1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED | INSERT INTO t VALUES (1) | ALTER TABLE t ADD COLUMN d TEXT | COMMIT
          READ COMMITTED | INSERT INTO t VALUES (1) | ALTER TABLE t RENAME TO n | COMMIT
          READ COMMITTED | TRUNCATE t | DROP TABLE t | COMMIT
          REPEATABLE READ | INSERT INTO t VALUES (1) | ALTER TABLE t ADD COLUMN d TEXT | COMMIT
          SERIALIZABLE | INSERT INTO t VALUES (1) | DROP TABLE t; CREATE TABLE t (a INTEGER) | COMMIT
          READ COMMITTED | INSERT INTO t VALUES (1) | ALTER TABLE t ADD COLUMN d TEXT | DROP TABLE IF EXISTS absent
          READ COMMITTED | INSERT INTO t VALUES (1) | ALTER TABLE t ADD COLUMN d TEXT | INSERT INTO u VALUES (1)
          REPEATABLE READ | TABLE t; TRUNCATE t | TRUNCATE t | DROP TABLE IF EXISTS absent
          SERIALIZABLE | TABLE t; INSERT INTO t VALUES (1) | TRUNCATE t | CREATE TABLE IF NOT EXISTS t (a INTEGER)
          """)
  void reportsAConflictAfterDuplicateDdlOnAnotherTable(
      String isolationLevel, String script, String concurrentScript, String failingStatement) {
    assertErrorAfterDuplicateDdl(
        isolationLevel,
        script,
        concurrentScript,
        failingStatement,
        ErrorCode.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED | INSERT INTO t VALUES (1) | TRUNCATE t | COMMIT
          READ COMMITTED | INSERT INTO t VALUES (1) | TRUNCATE t | DROP TABLE IF EXISTS absent
          READ COMMITTED | INSERT INTO t VALUES (1) | TRUNCATE t | INSERT INTO t VALUES (2)
          READ COMMITTED | CREATE TABLE n AS SELECT 1 AS a; INSERT INTO n VALUES (2) | TRUNCATE t | COMMIT
          READ COMMITTED | ALTER TABLE t RENAME TO n; INSERT INTO n VALUES (1) | TRUNCATE t | COMMIT
          READ COMMITTED | ALTER TABLE t ADD COLUMN d TEXT; INSERT INTO t VALUES (1, 'x') | TRUNCATE t | COMMIT
          READ COMMITTED | DROP TABLE t; CREATE TABLE t (d TEXT); INSERT INTO t VALUES ('x') | TRUNCATE t | COMMIT
          READ COMMITTED | SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s | DROP TABLE t | COMMIT
          REPEATABLE READ | TABLE t; INSERT INTO t VALUES (1) | TRUNCATE t | DROP TABLE IF EXISTS absent
          """)
  void keepsTheDdlErrorWithoutAConflict(
      String isolationLevel, String script, String concurrentScript, String failingStatement) {
    assertErrorAfterDuplicateDdl(
        isolationLevel, script, concurrentScript, failingStatement, ErrorCode.DUPLICATE_COLUMN);
  }

  /** Both transactions add the same column to table {@code u}, before or after {@code script}. */
  private void assertErrorAfterDuplicateDdl(
      String isolationLevel,
      String script,
      String concurrentScript,
      String failingStatement,
      ErrorCode expectedCode) {
    String duplicateDdl = "ALTER TABLE u ADD COLUMN b TEXT";
    for (String body : List.of(script + ";" + duplicateDdl, duplicateDdl + ";" + script)) {
      SqlFixture fixture = createFixture();
      executeScript(fixture.session, "BEGIN ISOLATION LEVEL " + isolationLevel + ";" + body);
      executeScript(
          fixture.service.openSession("admin", Map.of()), concurrentScript + ";" + duplicateDdl);
      long snapshotId = getSnapshotId(fixture);

      assertErrorCode(fixture.session, failingStatement, expectedCode);
      assertThat(getSnapshotId(fixture)).isEqualTo(snapshotId);
    }
  }

  /** Each write commits as a statement that changes no file. */
  private SqlFixture createFixture() {
    SqlFixture fixture = new SqlFixture();
    fixture.service.attachWriteCommitter(
        (writes, definitions, _) -> {
          preCommitHook.getAndSet(() -> {}).run();
          fixture.catalog.changeDefinitions(
              batch -> {
                definitions.accept(batch);
                for (TableWrite write : writes) {
                  batch.changeFiles(
                      new Catalog.FileChange(
                          write.table(),
                          TableChange.Operation.TRUNCATE,
                          List.of(),
                          List.of(),
                          List.of(),
                          List.of()));
                }
              });
        });
    executeScript(
        fixture.session, "CREATE TABLE t (a INTEGER); CREATE TABLE u (a INTEGER, c INTEGER)");
    return fixture;
  }

  private static long getSnapshotId(SqlFixture fixture) {
    try (CatalogSnapshot snapshot = fixture.catalog.openLatestSnapshot()) {
      return snapshot.getSnapshotId();
    }
  }

  private static void executeScript(SqlSession session, String script) {
    Stream.of(script.split(";")).forEach(sql -> SqlFixture.queryRows(session, sql));
  }
}
