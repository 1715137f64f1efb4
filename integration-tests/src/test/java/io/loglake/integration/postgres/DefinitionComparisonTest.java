package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.PostgresComparison.assertSameScriptResults;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the DDL that data tools send with PostgreSQL. */
final class DefinitionComparisonTest {
  @Test
  void readsAfterUncommittedDefinitions() throws SQLException {
    assertSameScriptResults(
        """
        CREATE TABLE ud_a AS SELECT n AS id, 'a' || n AS x, n AS y FROM generate_series(1, 3) AS n
        CREATE TABLE ud_b AS SELECT 9 AS id
        CREATE VIEW ud_ids AS SELECT id FROM ud_a
        BEGIN
        INSERT INTO ud_a VALUES (4, 'a4', 4)
        ALTER TABLE ud_a ADD COLUMN x BIGINT, DROP COLUMN x, ALTER COLUMN y TYPE BIGINT, ADD z TEXT
        INSERT INTO ud_a (id, y, x, z) VALUES (5, 5000000000, 5, 'z5')
        SELECT *, y * 2000000000 FROM ud_a WHERE id < 5 ORDER BY id
        SELECT id FROM ud_a WHERE x IS NULL AND y < 4000000000 ORDER BY id
        SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'ud_a' ORDER BY ordinal_position
        SAVEPOINT altered
        ALTER TABLE ud_a RENAME TO ud_c
        ALTER TABLE ud_b RENAME TO ud_a
        ALTER TABLE ud_c RENAME COLUMN id TO key
        DELETE FROM ud_c WHERE key IN (1, 4)
        TABLE ud_a
        SELECT * FROM ud_ids ORDER BY id
        SELECT to_regclass('ud_b') IS NULL, 'ud_c'::regclass::text
        CREATE VIEW ud_sum AS SELECT sum(id) FROM ud_ids
        TABLE ud_sum
        CREATE SCHEMA ud_schema
        CREATE TABLE ud_schema.empty (id INTEGER)
        TABLE ud_schema.empty
        SELECT table_schema, table_name FROM information_schema.tables WHERE table_name LIKE 'ud\\_%' OR table_schema = 'ud_schema' ORDER BY 1, 2
        DROP TABLE ud_c CASCADE
        TABLE ud_sum
        ROLLBACK TO altered
        SELECT * FROM ud_a ORDER BY id
        COMMIT
        SELECT * FROM ud_a ORDER BY id
        ALTER TABLE ud_a ADD COLUMN first INTEGER, ADD COLUMN id INTEGER
        SELECT first FROM ud_a
        ALTER TABLE ud_a ADD COLUMN IF NOT EXISTS id INTEGER, DROP COLUMN IF EXISTS missing, DROP z
        SELECT * FROM ud_a ORDER BY id
        DROP TABLE ud_b, ud_a
        TABLE ud_b
        DROP TABLE IF EXISTS ud_b, ud_missing, ud_a, ud_b CASCADE
        SELECT count(*) FROM pg_class WHERE relname LIKE 'ud\\_%'
        """);
  }

  @Test
  void resolvesTemporaryTables() throws SQLException {
    assertSameScriptResults(
        """
        CREATE TABLE tt_name AS SELECT 'permanent' AS kind
        CREATE TEMP TABLE tt_name AS SELECT 'temporary' AS kind
        CREATE TEMPORARY TABLE tt_name (id INTEGER)
        CREATE LOCAL TEMPORARY TABLE IF NOT EXISTS tt_name (id INTEGER) ON COMMIT PRESERVE ROWS
        CREATE TEMP TABLE public.tt_other (id INTEGER)
        INSERT INTO tt_name SELECT * FROM public.tt_name
        SELECT tt_name.kind FROM tt_name ORDER BY 1
        SELECT count(*) FROM pg_temp.tt_name
        SELECT table_type FROM information_schema.tables WHERE table_name = 'tt_name' ORDER BY 1
        SELECT relpersistence, pg_table_is_visible(oid), relnamespace = pg_my_temp_schema() FROM pg_class WHERE relname = 'tt_name' ORDER BY 1
        SELECT current_schema(), 'pg_temp.tt_name'::regclass::text, 'public.tt_name'::regclass::text
        SET search_path = public, pg_temp
        TABLE tt_name
        RESET search_path
        ALTER TABLE tt_name SET SCHEMA public
        ALTER TABLE public.tt_name SET SCHEMA pg_temp
        BEGIN; CREATE TABLE pg_temp.tt_undone (id INTEGER); DROP TABLE tt_name
        TABLE tt_name
        ROLLBACK
        TABLE tt_undone
        DELETE FROM tt_name WHERE kind = 'permanent'
        ALTER TABLE tt_name RENAME TO tt_renamed
        SELECT * FROM tt_name, tt_renamed
        DROP TABLE IF EXISTS pg_temp.tt_name
        CREATE TEMP TABLE tt_name (LIKE tt_name)
        TABLE tt_name
        CREATE TABLE tt_brief (id INTEGER) ON COMMIT DROP
        CREATE TEMP TABLE tt_brief (id INTEGER) ON COMMIT DROP
        BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMP TABLE tt_brief ON COMMIT DROP AS SELECT 'brief' AS kind
        ALTER TABLE tt_brief RENAME TO tt_moved
        INSERT INTO tt_renamed TABLE tt_moved
        COMMIT
        SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
        DELETE FROM tt_renamed WHERE kind <> 'brief'
        BEGIN; DISCARD TEMP; ROLLBACK
        TABLE tt_renamed
        DISCARD ALL
        TABLE tt_renamed
        TABLE tt_name
        DROP TABLE tt_name
        """);
  }

  @Test
  void storesComments() throws SQLException {
    String listComments =
        "SELECT relname, attname, description FROM pg_description JOIN pg_class ON oid = objoid LEFT JOIN pg_attribute ON attrelid = oid AND attnum = objsubid WHERE relname LIKE 'cm\\_%' ORDER BY 1, 2";
    assertSameScriptResults(
        """
        CREATE SCHEMA cm_schema
        CREATE TABLE cm_schema.cm_table (a INTEGER, b TEXT, c TEXT)
        SET search_path = cm_schema
        BEGIN; CREATE VIEW cm_view AS SELECT b FROM cm_table; COMMENT ON COLUMN cm_view.b IS 'of the view'; COMMENT ON VIEW cm_view IS 'view'
        COMMENT ON TABLE cm_table IS $doc$it's "é"; -- \\n$doc$
        COMMENT ON COLUMN cm_schema.cm_table.a IS 'first'
        COMMENT ON COLUMN cm_table.c IS 'third'
        COMMENT ON SCHEMA cm_schema IS 'schema'
        %1$s
        COMMIT
        COMMENT ON TABLE cm_view IS 'x'
        COMMENT ON VIEW cm_table IS 'x'
        COMMENT ON TABLE cm_missing IS 'x'
        COMMENT ON COLUMN cm_table.missing IS 'x'
        COMMENT ON COLUMN a IS 'x'
        COMMENT ON SCHEMA cm_missing IS 'x'
        ALTER TABLE cm_table DROP COLUMN a, ADD COLUMN a INTEGER
        ALTER TABLE cm_table RENAME COLUMN c TO d
        ALTER TABLE cm_table RENAME TO cm_renamed
        SELECT attname, col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid = 'cm_renamed'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        SELECT obj_description('cm_renamed'::regclass, 'pg_class'), obj_description('cm_view'::regclass), obj_description('cm_schema'::regnamespace, 'pg_namespace'), obj_description('cm_view'::regclass, 'pg_type')
        COMMENT ON VIEW cm_view IS NULL
        COMMENT ON COLUMN cm_view.b IS ''
        %1$s
        DROP SCHEMA cm_schema CASCADE
        """
            .formatted(listComments));
  }

  @Test
  void copiesColumnsAndAcceptsIndexes() throws SQLException {
    assertSameScriptResults(
        """
        CREATE TABLE lk_source (id BIGINT NOT NULL, gone TEXT, amount DECIMAL(9, 2), at TIMESTAMPTZ(3))
        ALTER TABLE lk_source DROP COLUMN gone
        CREATE VIEW lk_view AS SELECT id + 1 AS next, true AS flag FROM lk_source
        CREATE UNLOGGED TABLE lk_copy (first DATE, LIKE lk_source INCLUDING ALL EXCLUDING INDEXES, LIKE lk_view)
        SELECT column_name, data_type, is_nullable, numeric_scale FROM information_schema.columns WHERE table_name = 'lk_copy' ORDER BY ordinal_position
        CREATE TABLE lk_bad (LIKE lk_missing)
        CREATE TABLE lk_bad (id INTEGER, LIKE lk_source)
        CREATE INDEX lk_index ON lk_source USING btree (id DESC NULLS LAST, amount)
        DROP INDEX IF EXISTS lk_index
        ANALYZE lk_source (id), lk_copy
        CREATE INDEX ON lk_source (missing)
        CREATE INDEX ON lk_missing (id)
        DROP TABLE lk_source, lk_copy CASCADE
        """);
  }

  @Test
  void refreshesMaterializedViews() throws SQLException {
    assertSameScriptResults(
        """
        CREATE TABLE mv_base AS SELECT n AS id, n * 2 AS amount, 'x' AS note FROM generate_series(1, 3) AS n
        CREATE VIEW mv_amounts AS SELECT amount FROM mv_base
        CREATE MATERIALIZED VIEW mv_sum (total) AS SELECT sum(amount) FROM mv_amounts WITH DATA
        CREATE MATERIALIZED VIEW mv_ids AS SELECT id FROM mv_base WITH NO DATA
        CREATE MATERIALIZED VIEW IF NOT EXISTS mv_sum AS SELECT 1
        CREATE VIEW mv_top AS TABLE mv_sum
        CREATE TABLE mv_empty AS TABLE mv_base WITH NO DATA
        SELECT count(*) FROM mv_empty
        INSERT INTO mv_base VALUES (4, 100, 'y')
        TABLE mv_top
        ALTER TABLE mv_base RENAME TO mv_moved
        ALTER TABLE mv_moved RENAME COLUMN id TO key
        BEGIN; ALTER MATERIALIZED VIEW mv_sum RENAME TO mv_total; REFRESH MATERIALIZED VIEW mv_total
        TABLE mv_top
        ROLLBACK
        TABLE mv_top
        REFRESH MATERIALIZED VIEW mv_ids
        SELECT * FROM mv_ids ORDER BY 1
        INSERT INTO mv_ids VALUES (1)
        DELETE FROM mv_ids
        TRUNCATE mv_ids
        ALTER TABLE mv_ids ADD COLUMN other INTEGER
        DROP TABLE mv_ids
        DROP MATERIALIZED VIEW mv_empty
        REFRESH MATERIALIZED VIEW mv_missing
        COMMENT ON MATERIALIZED VIEW mv_ids IS 'ids'
        SELECT relname, relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE relname LIKE 'mv\\_%' ORDER BY 1
        ALTER TABLE mv_moved DROP COLUMN key
        ALTER TABLE mv_moved DROP COLUMN note
        DROP VIEW mv_amounts
        DROP MATERIALIZED VIEW mv_sum
        CREATE MATERIALIZED VIEW mv_first AS TABLE mv_ids
        CREATE MATERIALIZED VIEW mv_second AS TABLE mv_first
        CREATE MATERIALIZED VIEW mv_third AS TABLE mv_second
        DROP MATERIALIZED VIEW mv_second, mv_third
        DROP MATERIALIZED VIEW mv_ids, mv_first CASCADE
        DROP TABLE mv_moved, mv_empty CASCADE
        SELECT count(*) FROM pg_class WHERE relname LIKE 'mv\\_%'
        """);
  }

  @Test
  void refreshesAMaterializedViewAsItsOwner() throws SQLException {
    try (PostgresComparison admin = PostgresComparison.open();
        PostgresComparison owner = admin.createUser("mo_owner")) {
      admin.assertSameResults(
          "CREATE SCHEMA mo AUTHORIZATION mo_owner", "CREATE TABLE mo.private (id INTEGER)");
      owner.assertSameResults(
          """
          CREATE MATERIALIZED VIEW mo.session AS
          SELECT current_user::text AS user_name, has_table_privilege('mo.private', 'SELECT') AS can_read,
            (SELECT count(*) FROM information_schema.columns WHERE table_schema = 'mo' AND table_name = 'private') AS column_count,
            (SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%private' || ' literal%') AS statement_count""");

      admin.assertSameResults(
          "REFRESH MATERIALIZED VIEW mo.session /* private literal */", "TABLE mo.session");
      admin.assertSameResults("SELECT has_table_privilege('mo.private', 'SELECT')");
      admin.assertSameResults("DROP SCHEMA mo CASCADE");
    }
  }

  @Test
  void enforcesPrimaryKeys() throws SQLException {
    assertSameScriptResults(
        """
        CREATE TABLE pk_bad (a INTEGER PRIMARY KEY, b INTEGER PRIMARY KEY)
        CREATE TABLE pk_bad (a INTEGER, PRIMARY KEY (b))
        CREATE TABLE pk_bad (a INTEGER, PRIMARY KEY (a, a))
        CREATE TABLE pk_rows (day DATE, "order" TEXT, n INTEGER, CONSTRAINT pk_name PRIMARY KEY (day, "order"))
        INSERT INTO pk_rows VALUES ('2027-01-01', 'a', 1), ('2027-01-01', 'a', 2)
        INSERT INTO pk_rows VALUES ('2027-01-01', 'a', 1), ('2027-01-02', 'a', 2), ('2027-01-01', 'b', 3)
        INSERT INTO pk_rows VALUES ('2027-01-02', 'a', 4)
        INSERT INTO pk_rows VALUES (NULL, 'a', 4)
        UPDATE pk_rows SET "order" = 'a'
        UPDATE pk_rows SET n = n + 10
        ALTER TABLE pk_rows ALTER COLUMN day DROP NOT NULL
        BEGIN; ALTER TABLE pk_rows RENAME COLUMN "order" TO code; DELETE FROM pk_rows WHERE code = 'b'
        INSERT INTO pk_rows VALUES ('2027-01-01', 'b', 5)
        SAVEPOINT inserted
        INSERT INTO pk_rows VALUES ('2027-01-01', 'b', 6)
        ROLLBACK TO inserted
        COMMIT
        MERGE INTO pk_rows USING (VALUES (7)) AS batch (m) ON n = m WHEN NOT MATCHED THEN INSERT VALUES ('2027-01-01', 'b', m)
        SELECT * FROM pk_rows ORDER BY 1, 2
        INSERT INTO pk_rows SELECT '2027-02-01', (n % 99999)::text, n FROM generate_series(1, 100000) AS n
        BEGIN; TRUNCATE pk_rows; INSERT INTO pk_rows VALUES ('2027-01-01', 'a', 8); COMMIT
        TABLE pk_rows
        CREATE TABLE pk_keyed (LIKE pk_rows INCLUDING ALL)
        CREATE TABLE pk_plain (LIKE pk_rows INCLUDING ALL EXCLUDING INDEXES)
        INSERT INTO pk_keyed TABLE pk_rows UNION ALL TABLE pk_rows
        INSERT INTO pk_plain TABLE pk_rows UNION ALL TABLE pk_rows
        DROP TABLE pk_rows, pk_keyed, pk_plain
        """);
  }

  @Test
  void commitsOnlyOneOfTwoRowsWithOneKey() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute("CREATE TABLE pk_race (id BIGINT PRIMARY KEY, writer TEXT)");
    try (Connection first = cluster.connect()) {
      StatementResult.executeStatement(first, "BEGIN; INSERT INTO pk_race VALUES (1, 'first')");
      cluster.execute("INSERT INTO pk_race VALUES (1, 'second')");

      assertThat(StatementResult.executeStatement(first, "COMMIT").sqlState()).isEqualTo("40001");
    }
    assertThat(cluster.queryRows("TABLE pk_race")).containsExactly("1|second");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> sqlStates =
          IntStream.range(0, 6)
              .mapToObj(index -> executor.submit(() -> insertKey(cluster, 2 + index / 2)))
              .toList();

      assertThat(sqlStates)
          .map(Futures::getUnchecked)
          .containsExactlyInAnyOrder("", "", "", "23505", "23505", "23505");
    }
  }

  private static String insertKey(TestCluster cluster, int id) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return StatementResult.executeStatement(
              connection, "INSERT INTO pk_race VALUES (%d)".formatted(id))
          .sqlState();
    }
  }

  @Test
  void restoresTheSchemaThatPgDumpWrites() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        """
        CREATE ROLE dump_reader; CREATE SCHEMA dump; GRANT USAGE ON SCHEMA dump TO dump_reader;
        SET search_path = dump;
        CREATE TABLE visits (id BIGINT NOT NULL, gone TEXT, at TIMESTAMPTZ(3), amount DECIMAL(9, 2))
          WITH (source = 'none', bucket_by = 'id', time_column = 'at', retention = '30 days');
        CREATE TABLE "Keyed" (id INTEGER PRIMARY KEY);
        ALTER TABLE visits DROP COLUMN gone;
        CREATE VIEW ids AS WITH visits AS (SELECT visits.id FROM visits) SELECT id FROM visits JOIN "Keyed" k USING (id);
        CREATE MATERIALIZED VIEW a_count AS SELECT count(*) FROM ids;
        ALTER TABLE visits RENAME TO sessions;
        COMMENT ON COLUMN sessions.amount IS 'In dollars'; GRANT SELECT, INSERT ON sessions TO dump_reader""");
    String dump = dumpDefinitions("--schema=dump");

    cluster.execute("DROP SCHEMA dump CASCADE");
    Programs.run(List.of("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", cluster.getSqlUrl()), dump)
        .requireSuccess();

    assertThat(dump)
        .contains(
            "retention='30 days'",
            "SELECT visits.id FROM dump.sessions AS visits) SELECT id FROM visits JOIN dump.\"Keyed\" k",
            "CREATE MATERIALIZED VIEW dump.a_count",
            "COMMENT ON COLUMN dump.sessions.amount IS 'In dollars'",
            "GRANT SELECT,INSERT ON TABLE dump.sessions TO dump_reader");
    assertThat(dumpDefinitions("--schema=dump")).isEqualTo(dump);
    assertThat(dumpDefinitions("--table=dump.sessions"))
        .contains("CREATE TABLE dump.sessions")
        .doesNotContain("Keyed");
  }

  private static String dumpDefinitions(String selectionFlag) {
    String program = Programs.REPOSITORY_ROOT.resolve(".tools/postgres/bin/pg_dump").toString();
    return Programs.run(
            List.of(program, "--schema-only", selectionFlag, TestCluster.getShared().getSqlUrl()),
            "")
        .requireSuccess()
        .replaceAll("(?m)^\\\\(un)?restrict .*$", "");
  }

  @Test
  void authorizesSchemasAndCommentsOfUsers() throws SQLException {
    try (PostgresComparison admin = PostgresComparison.open();
        PostgresComparison user = admin.createUser("db_builder")) {
      admin.assertSameResults("CREATE TABLE db_private (id INTEGER)", "CREATE ROLE db_team");
      user.assertSameResults(
          "CREATE SCHEMA db_own",
          "CREATE SCHEMA IF NOT EXISTS public",
          "COMMENT ON TABLE db_private IS 'x'",
          "COMMENT ON SCHEMA public IS 'x'",
          "CREATE INDEX ON db_private (id)");
      admin.assertSameResults("GRANT CREATE, CONNECT ON DATABASE {database} TO db_team");
      admin.assertSameResults("GRANT db_team TO db_builder", "DROP ROLE db_team");
      user.assertSameResults(
          "SELECT has_database_privilege(current_database(), 'CREATE')",
          "CREATE SCHEMA db_own",
          "CREATE SCHEMA db_shared AUTHORIZATION db_team",
          "CREATE SCHEMA db_foreign AUTHORIZATION db_missing",
          "CREATE TABLE db_own.copy (LIKE db_private)",
          "CREATE TEMP TABLE db_batch AS SELECT 1 AS id",
          "CREATE TABLE db_own.model AS TABLE db_batch",
          "DROP TABLE db_batch",
          "GRANT SELECT ON db_own.model TO db_team",
          "SELECT grantor, grantee, privilege_type FROM information_schema.role_table_grants WHERE table_schema = 'db_own' AND grantee <> current_role",
          "DROP SCHEMA db_own, db_shared CASCADE");
      admin.assertSameResults("REVOKE CREATE ON DATABASE {database} FROM db_team");
      user.assertSameResults("CREATE SCHEMA db_own");
    }
  }
}
