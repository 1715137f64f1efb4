package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.ErrorCode;
import io.loglake.core.config.Settings;
import io.loglake.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction binds its names against one snapshot, while another session changes them. */
final class TransactionBindingTest {
  private final SqlFixture fixture = new SqlFixture();
  private final SqlSession session = fixture.service.openSession("admin", Map.of());

  TransactionBindingTest() {
    fixture.service.attachWriteCommitter(
        (_, definitions, _) -> fixture.catalog.changeDefinitions(definitions));
    executeScript(
        fixture.session,
        "CREATE TABLE t (a INTEGER, b INTEGER); CREATE TABLE u (a INTEGER, b INTEGER); CREATE VIEW v AS SELECT 1 AS n; CREATE USER ann PASSWORD 'secret' ROLE restricted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN; CREATE VIEW w AS TABLE t | ALTER TABLE t ADD COLUMN ssn TEXT | COMMIT
          BEGIN; CREATE VIEW w AS TABLE t | DROP TABLE t; ALTER TABLE u RENAME TO t | COMMIT
          BEGIN; CREATE VIEW w AS TABLE v | CREATE OR REPLACE VIEW v AS SELECT 1 AS n, 2 AS ssn | COMMIT
          BEGIN; ALTER TABLE t RENAME TO r; CREATE VIEW w AS TABLE r | ALTER TABLE t ADD COLUMN ssn TEXT | COMMIT
          BEGIN; CREATE OR REPLACE VIEW w AS TABLE t | CREATE VIEW w AS TABLE u | COMMIT
          BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann | CREATE TABLE payroll (a INTEGER) | COMMIT
          BEGIN; ALTER TABLE t DROP COLUMN a | ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a | COMMIT
          BEGIN; INSERT INTO t VALUES (1) | DROP TABLE t; ALTER TABLE u RENAME TO t | TABLE t
          BEGIN; TABLE t | DROP TABLE t; ALTER TABLE u RENAME TO t | TRUNCATE t
          BEGIN; TABLE t | DROP TABLE t; ALTER TABLE u RENAME TO t | DROP TABLE t
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | DROP TABLE t; ALTER TABLE u RENAME TO t | TRUNCATE t
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | DROP TABLE t; ALTER TABLE u RENAME TO t | DROP TABLE t; COMMIT
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | ALTER TABLE t DROP COLUMN a; ALTER TABLE t ADD COLUMN c INTEGER | INSERT INTO t TABLE t
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | CREATE USER bob PASSWORD 'secret' | DROP USER IF EXISTS bob
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | ALTER TABLE t ADD COLUMN c TEXT | ALTER TABLE t DROP COLUMN IF EXISTS c
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | CREATE TABLE n (a INTEGER) | DROP TABLE IF EXISTS n
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | CREATE TABLE n (a INTEGER) | DROP TABLE n
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | CREATE TABLE n (a INTEGER) | CREATE TABLE IF NOT EXISTS n AS SELECT 1
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | DROP TABLE t | CREATE TABLE IF NOT EXISTS t (a INTEGER)
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 | DROP TABLE t | CREATE TABLE IF NOT EXISTS t AS SELECT 1
          BEGIN ISOLATION LEVEL SERIALIZABLE; DROP TABLE IF EXISTS n | CREATE TABLE n AS TABLE t | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t TABLE v | CREATE OR REPLACE VIEW v AS SELECT 2 AS n | COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE information_schema.tables | CREATE TABLE n AS TABLE t | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE information_schema.columns | ALTER TABLE u ADD COLUMN c TEXT | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE information_schema.views | DROP VIEW v | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT to_regclass('n') | CREATE TABLE n AS TABLE t | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE pg_roles | CREATE USER bob PASSWORD 'secret' | CREATE USER eve PASSWORD 'secret'; COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE system.users | ALTER USER ann ROLE admin | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE system.grants | GRANT SELECT ON t TO ann | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE system.write_grants | GRANT INSERT ON t TO ann | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT has_table_privilege('ann', 't', 'SELECT') | GRANT SELECT ON t TO ann | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1; DROP USER IF EXISTS bob | CREATE USER bob PASSWORD 'secret' | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE system.snapshots | ALTER TABLE u SET (retention = '30d') | INSERT INTO t VALUES (1); COMMIT
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT row_count FROM system.relations; TRUNCATE t | ALTER TABLE t SET (retention = '30d') | COMMIT
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM pg_class WHERE reltuples = 0; TRUNCATE t | ALTER TABLE t SET (retention = '30d') | COMMIT
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM system.files; TRUNCATE t | ALTER TABLE t SET (retention = '30d') | COMMIT
          BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT current_snapshot_id('u') | DROP TABLE u | INSERT INTO t VALUES (1); COMMIT
          """)
  void failsIfANameStandsForSomethingElse(
      String earlierSql, String concurrentSql, String laterSql) {
    executeScript(session, earlierSql);
    executeScript(fixture.session, concurrentSql);
    List<String> statements = session.splitStatements(laterSql);
    statements.subList(0, statements.size() - 1).forEach(sql -> queryRows(session, sql));

    assertErrorCode(session, statements.getLast(), ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  void readsUsersAndGrantsFromItsSnapshot() {
    String sql = "SELECT user_name FROM system.users UNION ALL SELECT user_name FROM system.grants";
    executeScript(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeScript(fixture.session, "CREATE USER bob PASSWORD 'secret'; GRANT SELECT ON t TO ann");

    assertThat(queryRows(session, sql)).containsExactlyInAnyOrder("admin", "ann");
    queryRows(session, "COMMIT");
    assertThat(queryRows(session, sql)).containsExactlyInAnyOrder("admin", "ann", "ann", "bob");
  }

  @Test
  void failsIfAGrantChangesTheTablesThatItsUserHasListed() {
    fixture.queryRows("GRANT INSERT ON t TO ann");
    SqlSession restricted = fixture.service.openSession("ann", Map.of());
    executeScript(
        restricted,
        "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE system.relations; INSERT INTO t VALUES (1)");
    fixture.queryRows("GRANT SELECT ON u TO ann");

    assertErrorCode(restricted, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SERIALIZABLE; TABLE system.grants; GRANT SELECT ON t TO ann; DROP USER ann | INSERT INTO u VALUES (1)
          SERIALIZABLE; TABLE t; DROP USER IF EXISTS bob; INSERT INTO t VALUES (1) | CREATE USER bobby PASSWORD 'secret'
          REPEATABLE READ; TABLE system.users; INSERT INTO t VALUES (1) | CREATE USER bob PASSWORD 'secret'
          REPEATABLE READ; SELECT table_name FROM system.tables; TRUNCATE t | ALTER TABLE t SET (retention = '30d')
          REPEATABLE READ; SELECT relname, oid::regclass FROM pg_class; TABLE information_schema.tables; TABLE information_schema.columns; TRUNCATE t | ALTER TABLE t SET (retention = '30d')
          REPEATABLE READ; SELECT a.relname FROM pg_class a JOIN pg_class b USING (oid); TABLE pg_tables; TRUNCATE t | ALTER TABLE t SET (retention = '30d')
          SERIALIZABLE; TABLE system.queries; TABLE system.nodes; TABLE pg_settings; INSERT INTO t VALUES (1) | DROP TABLE u
          """)
  void commitsBesideAChangeThatItDoesNotDependOn(String script, String concurrentSql) {
    executeScript(session, "BEGIN ISOLATION LEVEL " + script);
    fixture.queryRows(concurrentSql);

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @Test
  void failsATruncationAfterReadingTheRowCountOfAChangedTable() {
    executeScript(
        session,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT row_count FROM system.tables; TRUNCATE t");
    fixture.queryRows("ALTER TABLE t SET (retention = '30d')");

    assertErrorCode(session, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  @ExpectedFailure(value = "N316", message = "retry")
  void commitsATruncationAfterReadingTheRowCountOfAnotherTable() {
    executeScript(
        session,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT row_count FROM system.tables WHERE table_name = 'u'; TRUNCATE t");
    fixture.queryRows("ALTER TABLE t SET (retention = '30d')");

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @Test
  void commitsAChangeOfItsOwnColumnBesideAnotherNewColumn() {
    executeScript(session, "BEGIN; ALTER TABLE t ADD COLUMN c TEXT; ALTER TABLE t RENAME c TO d");
    fixture.queryRows("ALTER TABLE t ADD COLUMN e TEXT");

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @Test
  void failsIfAnotherSessionAddsTheColumnThatItAddedIfMissingAndDropped() {
    executeScript(
        session,
        "BEGIN; ALTER TABLE t ADD COLUMN IF NOT EXISTS c TEXT; ALTER TABLE t DROP COLUMN c");
    fixture.queryRows("ALTER TABLE t ADD COLUMN c TEXT");

    assertErrorCode(session, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  void failsIfItWroteToItsOwnColumnBesideAnotherNewColumn() {
    executeScript(
        session,
        "BEGIN; ALTER TABLE t ADD COLUMN c TEXT; ALTER TABLE t RENAME c TO d; INSERT INTO t (d) VALUES ('own')");
    fixture.queryRows("ALTER TABLE t ADD COLUMN e TEXT");

    assertErrorCode(session, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  void commitsAfterNamingOneTableInCurrentSnapshotIdBesideDdlOfAnother() {
    executeScript(
        session,
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT current_snapshot_id('t'); INSERT INTO t VALUES (1)");
    fixture.queryRows("ALTER TABLE u ADD COLUMN e TEXT");

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE u", "ALTER TABLE u RENAME TO renamed"})
  void failsIfTheTableNamedInCurrentSnapshotIdIsGone(String concurrentSql) {
    executeScript(
        session,
        "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT current_snapshot_id('u'); INSERT INTO t VALUES (1)");
    fixture.queryRows(concurrentSql);

    assertThatThrownBy(() -> executeScript(session, "COMMIT")).hasMessageContaining("retry");
  }

  @Test
  void commitsATruncationIfItReadOnlyItsOwnRows() {
    executeScript(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t; TABLE t");
    fixture.queryRows("ALTER TABLE t SET (retention = '30d')");

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SERIALIZABLE | INSERT INTO u VALUES (1)
          REPEATABLE READ | CREATE TABLE other (a INTEGER)
          """)
  void commitsItsOwnDefinitionsAfterListingRelations(String level, String concurrentSql) {
    executeScript(
        session,
        "BEGIN ISOLATION LEVEL %s; TABLE information_schema.columns; CREATE TABLE n (a INTEGER); DROP VIEW v; INSERT INTO t VALUES (1)"
            .formatted(level));
    fixture.queryRows(concurrentSql);

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("COMMIT");
  }

  @Test
  void commitsItsOwnViewsAndUsersBesideUnrelatedDefinitions() {
    executeScript(
        session,
        "BEGIN; CREATE VIEW w AS TABLE v; CREATE VIEW x AS TABLE w; CREATE USER bob PASSWORD 'secret' ROLE restricted; GRANT SELECT ON x TO bob; ALTER TABLE t DROP COLUMN a");
    executeScript(fixture.session, "CREATE VIEW y AS TABLE u; ALTER TABLE t ADD COLUMN c INTEGER");
    queryRows(session, "COMMIT");

    assertThat(queryRows(fixture.service.openSession("bob", Map.of()), "TABLE x"))
        .containsExactly("1");
  }

  @Test
  void readsTheViewsOfItsSnapshotEvenAfterAnIdleTimeout() {
    InterceptedCatalog catalog = new InterceptedCatalog(fixture.catalog);
    SqlSession idleSession =
        new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS, Duration.ZERO)
            .openSession("admin", Map.of());
    executeScript(idleSession, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    idleSession.finishRequest();
    await().until(catalog.openSnapshots::isEmpty);
    fixture.queryRows("CREATE OR REPLACE VIEW v AS SELECT 2 AS n");

    assertThat(queryRows(idleSession, "TABLE v")).containsExactly("1");
  }

  @Test
  void holdsItsSnapshotUntilItsCommitHasEnded() {
    InterceptedCatalog catalog = new InterceptedCatalog(fixture.catalog);
    SqlService service = new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS);
    List<Integer> openSnapshotCounts = new ArrayList<>();
    service.attachWriteCommitter((_, _, _) -> openSnapshotCounts.add(catalog.openSnapshots.size()));

    executeScript(
        service.openSession("admin", Map.of()),
        "BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t; COMMIT");

    assertThat(openSnapshotCounts).containsExactly(1);
    assertThat(catalog.openSnapshots).isEmpty();
  }

  @Test
  void bindsTheTargetAndTheSourceOfAStatementInOneSnapshot() {
    InterceptedCatalog catalog = new InterceptedCatalog(fixture.catalog);
    SqlService service = new SqlService(catalog.proxy, fixture, fixture.store, Settings.DEFAULTS);
    service.attachWriteCommitter(
        (_, definitions, _) -> fixture.catalog.changeDefinitions(definitions));
    SqlSession writer = service.openSession("admin", Map.of());
    SqlSession.Statement statement = writer.prepareStatement("INSERT INTO t TABLE t", List.of());
    catalog.snapshotReadHook.set(
        () ->
            executeScript(
                fixture.session,
                "ALTER TABLE t DROP COLUMN a; ALTER TABLE t ADD COLUMN c INTEGER"));

    assertThatThrownBy(() -> statement.execute(List.of()))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  void checksTheReadsOfTheFirstStatementOfASerializableBatch() {
    queryRows(session, "SET default_transaction_isolation = 'serializable'");
    SqlSession.Statement statement = session.prepareStatement("TABLE u", List.of());
    session.beginBatch();
    SqlFixture.executeStatement(statement, List.of());
    queryRows(session, "INSERT INTO t VALUES (1)");
    fixture.queryRows("ALTER TABLE u ADD COLUMN c INTEGER");

    assertThatThrownBy(session::commitBatch)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | ALTER TABLE t DROP COLUMN b; GRANT SELECT ON t TO ann | TABLE t
          SELECT 1 | GRANT SELECT ON v TO ann | TABLE v
          GRANT SELECT ON v TO ann | CREATE OR REPLACE VIEW v AS SELECT 1 AS n WHERE false | TABLE v
          """)
  void showsARestrictedUserNothingThatWasRemovedAfterItsSnapshot(
      String setupSql, String concurrentSql, String query) {
    fixture.queryRows(setupSql);
    SqlSession ann = fixture.service.openSession("ann", Map.of());
    executeScript(ann, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeScript(fixture.session, concurrentSql);

    assertThat(queryRows(ann, "SELECT * FROM system.columns WHERE table_name = 't'")).isEmpty();
    assertErrorCode(ann, query, ErrorCode.SERIALIZATION_FAILURE);
    executeScript(ann, "ROLLBACK; " + query);
  }

  @Test
  void reportsTheCommitOfAFailedBlockAsARollback() {
    queryRows(session, "BEGIN");
    session.recordFailure();

    assertThat(session.prepareStatement("COMMIT", List.of()).execute(List.of()).command())
        .isEqualTo("ROLLBACK");
  }

  private static void executeScript(SqlSession target, String script) {
    target.splitStatements(script).forEach(sql -> queryRows(target, sql));
  }
}
