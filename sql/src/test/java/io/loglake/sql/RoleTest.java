package io.loglake.sql;

import static io.loglake.sql.SqlFixture.assertErrorCode;
import static io.loglake.sql.SqlFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.security.ScramVerifier;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a comparison with PostgreSQL cannot test: snapshots, topics and LogLake's own rules. */
final class RoleTest {
  private final SqlFixture fixture = new SqlFixture();
  private final SqlSession admin = fixture.session;
  private final SqlSession ann;

  RoleTest() {
    executeScript(
        admin,
        "CREATE USER ann PASSWORD 'secret'; CREATE USER bob PASSWORD 'secret'; CREATE ROLE team; GRANT team TO ann; CREATE SCHEMA sales; GRANT ALL ON SCHEMA sales TO team; CREATE TABLE sales.orders (id BIGINT, note TEXT)");
    ann = fixture.service.openSession("ann", Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "team"})
  void readsNoTableUntilItIsGrantedAllData(String granteeName) {
    assertErrorCode(ann, "TABLE events", ErrorCode.INSUFFICIENT_PRIVILEGE);
    executeScript(
        admin,
        "GRANT SELECT (id) ON sales.orders TO ann; GRANT pg_read_all_data TO " + granteeName);
    executeScript(admin, "CREATE SCHEMA later; CREATE VIEW later.ids AS SELECT 1");

    assertThat(queryRows(ann, "SELECT count(*) FROM events, later.ids")).containsExactly("10");
    assertThat(
            queryRows(
                ann,
                "SELECT role, pg_has_role('pg_read_all_data', 'MEMBER'), has_table_privilege('events', 'SELECT') FROM system.users WHERE user_name = 'ann'"))
        .containsExactly("read_only|t|t");
    executeScript(
        ann,
        "SET snapshot_id = "
            + fixture.queryRows("SELECT current_snapshot_id()").getFirst()
            + "; TABLE events; RESET snapshot_id");
    assertErrorCode(ann, "DROP TABLE events", ErrorCode.INSUFFICIENT_PRIVILEGE);

    fixture.queryRows("REVOKE pg_read_all_data FROM " + granteeName);
    assertErrorCode(ann, "TABLE events", ErrorCode.INSUFFICIENT_PRIVILEGE);
    assertThat(queryRows(ann, "SELECT id FROM sales.orders")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sales.orders", "sales.missing"})
  void answersAlikeForTheExistingAndMissingTablesOfAnUnusableSchema(String tableName) {
    assertErrorCode(
        fixture.service.openSession("bob", Map.of()),
        "SELECT current_snapshot_id('%s')".formatted(tableName),
        ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void refusesToRestrictAUserWhoInheritsAllData() {
    fixture.queryRows("GRANT pg_read_all_data TO team");

    assertErrorCode(admin, "ALTER USER ann ROLE restricted", ErrorCode.INVALID_GRANT_OPERATION);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER pg_read_all_data PASSWORD 'secret'",
        "GRANT INSERT ON events TO pg_read_all_data",
        "ALTER TABLE events OWNER TO pg_read_all_data",
        "DROP ROLE pg_read_all_data"
      })
  void refusesToChangeTheBuiltInRole(String sql) {
    assertErrorCode(admin, sql, ErrorCode.RESERVED_NAME);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT 1 | GRANT SELECT ON sales.orders TO team | SERIALIZATION_FAILURE
      SELECT 1 | ALTER TABLE sales.orders OWNER TO ann | SERIALIZATION_FAILURE
      GRANT SELECT (id) ON sales.orders TO ann | GRANT SELECT (note) ON sales.orders TO ann | SERIALIZATION_FAILURE
      GRANT SELECT ON sales.orders TO team; REVOKE team FROM ann | GRANT team TO ann | SERIALIZATION_FAILURE
      GRANT SELECT ON sales.orders TO ann; REVOKE team FROM ann | GRANT USAGE ON SCHEMA sales TO ann | SERIALIZATION_FAILURE
      GRANT SELECT ON sales.orders TO team | REVOKE team FROM ann | INSUFFICIENT_PRIVILEGE
      GRANT SELECT ON sales.orders TO ann | REVOKE USAGE ON SCHEMA sales FROM team | INSUFFICIENT_PRIVILEGE
      GRANT SELECT ON sales.orders TO ann | REVOKE SELECT ON sales.orders FROM ann; GRANT SELECT (id) ON sales.orders TO ann | INSUFFICIENT_PRIVILEGE
      GRANT pg_read_all_data TO team | REVOKE pg_read_all_data FROM team | INSUFFICIENT_PRIVILEGE
      ALTER TABLE sales.orders OWNER TO ann | ALTER TABLE sales.orders OWNER TO bob | INSUFFICIENT_PRIVILEGE
      """)
  void needsAPrivilegeBothInItsSnapshotAndNow(
      String earlierSql, String laterSql, ErrorCode expectedCode) {
    executeScript(admin, earlierSql);
    executeScript(ann, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeScript(admin, laterSql);

    assertErrorCode(ann, "SELECT note FROM sales.orders", expectedCode);
  }

  @Test
  void appliesARevokeFromAViewsOwnerToAnOpenTransaction() {
    executeScript(
        admin,
        "GRANT SELECT ON events TO bob; CREATE VIEW v AS TABLE events; ALTER VIEW v OWNER TO bob; GRANT SELECT ON v TO ann");
    executeScript(ann, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v");
    fixture.queryRows("REVOKE SELECT ON events FROM bob");

    assertErrorCode(ann, "TABLE v", ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void resolvesNamesInItsSnapshot() {
    SqlSession session =
        fixture.service.openSession("admin", Map.of("search_path", "later, sales, public"));
    executeScript(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeScript(
        admin,
        "CREATE SCHEMA later; CREATE VIEW later.events AS SELECT 1; DROP SCHEMA sales CASCADE");

    assertThat(
            queryRows(
                session, "SELECT count(*), current_schema FROM events LEFT JOIN orders ON true"))
        .containsExactly("10|sales");
    assertThat(queryRows(session, "SELECT schema_name FROM system.schemas"))
        .contains("sales")
        .doesNotContain("later");
    assertErrorCode(session, "CREATE TABLE later.t (id BIGINT)", ErrorCode.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      READ COMMITTED; DROP SCHEMA sales CASCADE | CREATE TABLE sales.later (id BIGINT)
      READ COMMITTED; CREATE TABLE sales.t (id BIGINT) | DROP SCHEMA sales CASCADE; CREATE SCHEMA sales AUTHORIZATION bob
      READ COMMITTED; CREATE TABLE sales.t (id BIGINT) | ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob
      READ COMMITTED; GRANT SELECT ON ALL TABLES IN SCHEMA sales TO bob | ALTER TABLE events SET SCHEMA sales
      READ COMMITTED; GRANT SELECT (note) ON sales.orders TO bob | ALTER TABLE sales.orders RENAME note TO x; ALTER TABLE sales.orders RENAME id TO note
      READ COMMITTED; GRANT team TO bob | DROP USER bob; CREATE USER bob PASSWORD 'secret'
      READ COMMITTED; REASSIGN OWNED BY ann TO bob | ALTER TABLE events OWNER TO ann
      SERIALIZABLE; SET search_path = sales, public; TABLE events; CREATE ROLE r | CREATE TABLE sales.events (id BIGINT)
      SERIALIZABLE; TABLE pg_namespace; CREATE ROLE r | CREATE SCHEMA later
      SERIALIZABLE; TABLE pg_tables; CREATE ROLE r | ALTER TABLE events OWNER TO ann
      SERIALIZABLE; TABLE pg_auth_members; CREATE ROLE r | GRANT team TO bob
      SERIALIZABLE; TABLE system.default_privileges; CREATE ROLE r | ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob
      """)
  void failsIfANameStandsForSomethingElse(String pendingSql, String concurrentSql) {
    SqlSession session = fixture.service.openSession("admin", Map.of());
    executeScript(session, "BEGIN ISOLATION LEVEL " + pendingSql);
    executeScript(admin, concurrentSql);

    assertErrorCode(session, "COMMIT", ErrorCode.SERIALIZATION_FAILURE);
  }

  @Test
  void authorizesDefinitionsAgainAtTheCommit() {
    executeScript(ann, "BEGIN; CREATE TABLE sales.t (id BIGINT)");
    fixture.queryRows("REVOKE team FROM ann");

    assertErrorCode(ann, "COMMIT", ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void validatesAStatementAgainstAnotherSessionsLaterChanges() {
    SqlSession session = fixture.service.openSession("admin", Map.of());
    executeScript(
        session,
        "BEGIN; CREATE ROLE one; CREATE ROLE two; SAVEPOINT s; CREATE ROLE three; CREATE ROLE four");
    executeScript(admin, "CREATE TABLE later (id BIGINT); CREATE ROLE five");

    executeScript(
        session,
        "GRANT SELECT ON later TO one, five; ROLLBACK TO s; CREATE ROLE four; CREATE ROLE three; COMMIT");

    assertThat(fixture.queryRows("SELECT rolname FROM pg_roles")).contains("one", "three", "four");
    assertThat(fixture.queryRows("TABLE system.grants")).isEmpty();
  }

  @Test
  void givesDefaultPrivilegesToNoLaterUserOfTheSameName() {
    executeScript(
        admin,
        "ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO ann, bob; ALTER DEFAULT PRIVILEGES FOR USER bob GRANT ALL ON SCHEMAS TO ann; DROP USER bob; CREATE USER bob PASSWORD 'secret'; CREATE TABLE sales.t (id BIGINT)");

    assertThat(fixture.queryRows("TABLE system.default_privileges"))
        .containsExactly("admin|sales|table|ann|SELECT");
    assertThat(fixture.queryRows("SELECT user_name, table_name FROM system.grants"))
        .containsExactly("ann|sales.t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE sales.t (id BIGINT) WITH (kafka_topic = 'events')",
        "CREATE TABLE sales.t (id BIGINT) WITH (\"KAFKA_TOPIC\" = 'events')",
        "CREATE TABLE sales.pg_class (id BIGINT)",
        "SELECT user_id FROM events TABLESAMPLE SYSTEM (50)",
        "SELECT campaign_id FROM events TABLESAMPLE SYSTEM (50)",
        "SELECT _source_offset FROM events"
      })
  void deniesStatement(String sql) {
    fixture.queryRows("GRANT SELECT (campaign_id) ON events TO ann");

    assertErrorCode(ann, sql, ErrorCode.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void givesAUsersTableNoTopicThatItCanChoose() {
    executeScript(admin, "GRANT CREATE ON SCHEMA public TO ann");
    executeScript(
        ann,
        "CREATE TABLE payments (id BIGINT) WITH (kafka_partitions = '1'); ALTER TABLE payments RENAME TO refunds");

    assertThat(TableOptions.parse(fixture.getDefinition("refunds")).kafkaTopic())
        .isEqualTo("loglake-table-" + fixture.getDefinition("refunds").tableId());
  }

  @Test
  void keepsDottedNamesApartFromSchemas() {
    executeScript(
        admin,
        "CREATE TABLE \"east.items\" (id BIGINT); DROP TABLE IF EXISTS east.items; TABLE \"east.items\"");

    assertErrorCode(admin, "CREATE SCHEMA east", ErrorCode.RESERVED_NAME);
    assertErrorCode(admin, "CREATE TABLE \"sales.items\" (id BIGINT)", ErrorCode.RESERVED_NAME);
  }

  /** Allocation grows as the time does, and does not depend on the machine's load. */
  @Test
  void createsAUserAtACostThatEarlierUsersDoNotRaise() {
    String verifier = ScramVerifier.create("secret").format();
    fixture.queryRows("BEGIN");
    List<Long> allocatedBytes =
        Stream.of("a", "b", "c", "d")
            .map(prefix -> measureCreationBytes(prefix, verifier))
            .toList();
    fixture.queryRows("COMMIT");

    assertThat(allocatedBytes.getLast()).isLessThan(allocatedBytes.getFirst() * 2);
    assertThat(fixture.queryRows("SELECT count(*) FROM system.users")).containsExactly("803");
  }

  private long measureCreationBytes(String prefix, String verifier) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < 200; index++) {
      fixture.queryRows("CREATE USER %s%d PASSWORD '%s'".formatted(prefix, index, verifier));
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static void executeScript(SqlSession session, String script) {
    session.splitStatements(script).forEach(sql -> queryRows(session, sql));
  }
}
