package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.compaction.TableVerifier;
import io.loglake.core.Futures;
import io.loglake.server.ClusterConnection;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** INSERT, DELETE, TRUNCATE and CREATE TABLE AS from real clients. */
class ModificationTest {
  private static final String PYTHON_PRELUDE =
      """
      import datetime, decimal, sys, psycopg, sqlalchemy
      url = sys.argv[1]
      other = psycopg.connect(url, autocommit=True)
      def read_column(connection, sql):
          return [row[0] for row in connection.execute(sql)]
      def assert_fails(sql_state, action):
          try:
              action()
          except psycopg.Error as error:
              assert error.sqlstate == sql_state, (error.sqlstate, error)
          else:
              raise AssertionError("expected " + sql_state)
      """;

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void rejectsAmbiguousNamesInDeleteUsing() throws SQLException {
    cluster.execute("CREATE TABLE members (id, name) AS VALUES (1, 'a'), (2, 'b'), (3, 'c')");
    cluster.execute("CREATE TABLE former_members (id) AS VALUES (1)");

    Map.of(
            "former_members f WHERE id = f.id",
            "\"id\" is ambiguous",
            "former_members WHERE (SELECT id = 1)",
            "\"id\" is ambiguous",
            "members WHERE members.id = 1",
            "specified more than once",
            "generate_series(1, members.id)",
            "cannot refer to the target table",
            "former_members f, LATERAL (SELECT name) n WHERE true",
            "cannot refer to the target table",
            "(SELECT name FROM former_members) f WHERE members.name = f.name",
            "\"name\" does not exist")
        .forEach(
            (clauses, expectedMessage) ->
                assertThatThrownBy(() -> cluster.execute("DELETE FROM members USING " + clauses))
                    .hasMessageContaining(expectedMessage));

    assertThat(
            runPsql(
                "DELETE FROM members m USING former_members f, (VALUES (1), (1)) v (step) WHERE m.id = f.id + step AND name = 'b'"))
        .isEqualTo("DELETE 1");
    assertThat(cluster.queryRows("SELECT id FROM members ORDER BY id")).containsExactly("1", "3");
  }

  @Test
  void deletesIngestedRowsByAnyCondition() throws SQLException {
    cluster.execute(
        "CREATE TABLE visits (id BIGINT NOT NULL, at TIMESTAMPTZ, visitor TEXT, tags MAP<VARCHAR, VARCHAR>) WITH (time_column = 'at', bucket_by = 'visitor', kafka_partitions = '2')");
    cluster.produce(
        "visits",
        IntStream.range(0, 10_000)
            .mapToObj(
                id ->
                    id % 100 == 99
                        ? "{\"id\": %d}".formatted(id)
                        : "{\"id\": %d, \"at\": %d, \"visitor\": \"v%d\", \"tags\": {\"batch\": \"%d\"}}"
                            .formatted(id, 1_800_000_000_000L + id, id % 100, id / 1000))
            .toList());
    cluster.waitForRowCount("visits", 10_000);
    cluster.execute("CREATE TABLE erased_visitors (name) AS VALUES ('v2'), ('v3'), ('v3')");

    assertThat(runPsql("DELETE FROM visits WHERE visitor = 'v1'")).isEqualTo("DELETE 100");
    assertThat(runPsql("DELETE FROM visits WHERE visitor = 'v1'")).isEqualTo("DELETE 0");
    assertThat(
            runPsql("DELETE FROM public.visits v USING erased_visitors e WHERE v.visitor = e.name"))
        .isEqualTo("DELETE 200");
    assertThat(runPsql("DELETE FROM visits WHERE at IS NULL")).isEqualTo("DELETE 100");
    assertThat(runPsql("DELETE FROM visits WHERE tags['batch'] = '4'")).isEqualTo("DELETE 960");
    assertThat(runPsql("DELETE FROM visits WHERE id = (SELECT max(id) FROM visits)"))
        .isEqualTo("DELETE 1");

    List<String> expected =
        IntStream.range(0, 9998)
            .filter(id -> !Set.of(1, 2, 3, 99).contains(id % 100) && id / 1000 != 4)
            .mapToObj(Integer::toString)
            .toList();
    assertIds("visits", expected);
    assertThat(cluster.queryRows("SELECT count(*) FROM visits"))
        .containsExactly(Integer.toString(expected.size()));
  }

  @Test
  void deletesRejectedRecords() throws SQLException {
    cluster.execute("CREATE TABLE strict (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("strict", List.of("{\"id\": \"ann\"}", "{\"id\": \"bob\"}", "{\"id\": 1}"));
    cluster.waitForRowCount("strict", 1);
    String source = "FROM system.rejected_records WHERE table_name = 'strict'";
    assertThat(runPsql("DELETE " + source + " AND encode(payload, 'escape') LIKE '%ann%'"))
        .isEqualTo("DELETE 1");
    assertThat(cluster.queryRows("SELECT source_offset " + source)).containsExactly("1");
    assertIds("strict", List.of("1"));
  }

  @Test
  void truncatesAndReinsertsWithoutMovingSourceOffsets() throws SQLException {
    cluster.execute("CREATE TABLE restored (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("restored", List.of("malformed", "{\"id\": 1}", "{\"id\": 2}"));
    cluster.waitForRowCount("restored", 2);
    String snapshotId = cluster.queryRows("SELECT current_snapshot_id('restored')").getFirst();
    String rejectedSql =
        "SELECT count(*) FROM system.rejected_records WHERE table_name = 'restored'";

    assertThat(runPsql("TRUNCATE restored")).isEqualTo("TRUNCATE TABLE");
    assertThat(cluster.queryRows(rejectedSql)).containsExactly("0");
    cluster.produce("restored", List.of("{\"id\": 3}"));
    cluster.waitForRowCount("restored", 1);
    assertIds("restored", List.of("3"));

    cluster.execute(
        "SET snapshot_id = %s; INSERT INTO restored TABLE restored".formatted(snapshotId));
    cluster.produce("restored", List.of("{\"id\": 4}"));
    cluster.waitForRowCount("restored", 4);
    assertIds("restored", List.of("1", "2", "3", "4"));
    assertFails("ALTER TABLE restored RESTORE TO SNAPSHOT " + snapshotId, "0A000");
  }

  @Test
  void insertsEveryTypeWithAssignmentCasts() throws SQLException {
    cluster.execute(
        "CREATE TABLE typed (id INTEGER NOT NULL, big BIGINT, flag BOOLEAN, ratio DOUBLE PRECISION, price DECIMAL(7, 2), name TEXT, day DATE, at TIMESTAMPTZ, tags MAP<VARCHAR, VARCHAR>) WITH (source = 'none')");
    cluster.execute(
        "INSERT INTO typed VALUES (1, '2', 'yes', 1.5, 502.79999999999995, 7, '2027-01-02', '2027-01-02 03:04:05.6776+02', '{\"a\": \"b\"}'), (2.5, NULL, true, '1e3', '1.005', 'x', NULL, DEFAULT, NULL)");
    cluster.execute(
        "INSERT INTO typed (name, id, day, big) SELECT 'y', id + 10, '2027-05-06', NULL FROM typed WHERE id = 1");
    cluster.execute("INSERT INTO typed VALUES (12)");
    assertThat(runPsql("SELECT * FROM typed ORDER BY id").lines())
        .containsExactly(
            "1|2|t|1.5|502.80|7|2027-01-02|2027-01-02 01:04:05.678+00|{\"a\":\"b\"}",
            "3||t|1000|1.01|x|||",
            "11|||||y|2027-05-06||",
            "12||||||||");

    assertFails("INSERT INTO typed (id) VALUES (20), (NULL)", "23502");
    assertFails("INSERT INTO typed (big) VALUES (20)", "23502");
    assertFails("INSERT INTO typed (id, price) VALUES (20, 100000)", "22003");
    assertFails("INSERT INTO typed (id) VALUES (true)", "42804");
    assertFails("INSERT INTO typed (id, id) VALUES (1, 2)", "42701");
    assertFails("INSERT INTO typed (id, big) VALUES (1)", "42601");
    assertFails("INSERT INTO typed (id, _source_offset) VALUES (1, 2)", "0A000");
    assertFails(
        "INSERT INTO typed VALUES (1) ON CONFLICT ON CONSTRAINT typed_pkey DO NOTHING", "42704");

    assertFails("INSERT INTO typed (id, name) VALUES (1, repeat('x', 2000000))", "54000");

    assertFails("WITH q AS (DELETE FROM typed) SELECT 1", "0A000");
    assertFails("DELETE FROM typed RETURNING id", "0A000");
    assertFails("DELETE FROM typed WHERE true LIMIT 1", "42601");
    assertFails("DELETE FROM typed; SELECT 1 / 0", "22012");
    assertFails("BEGIN READ ONLY; TRUNCATE typed", "25006");
    assertIds("typed", List.of("1", "3", "11", "12"));
  }

  @Test
  void createsTablesFromQueriesInOneSnapshot() throws SQLException {
    assertThat(
            runPsql(
                "CREATE TABLE cohort WITH (bucket_by = 'id') AS SELECT n % 3 AS id, sum((n / 4.0)::decimal(9, 2)) AS total, TIMESTAMP '2027-01-01' + max(n) * INTERVAL '1 hour' AS last_seen FROM generate_series(1, 9) AS n GROUP BY 1"))
        .isEqualTo("SELECT 3");
    assertThat(cluster.queryRows("SELECT * FROM cohort WHERE id = 0"))
        .containsExactly("0|4.50|2027-01-01 09:00:00");
    assertThat(
            cluster.queryRows(
                "SELECT min(row_count) FROM system.snapshots WHERE table_name = 'cohort'"))
        .containsExactly("3");
    assertThat(
            cluster.queryRows("SELECT 1 FROM system.ingest_partitions WHERE table_name = 'cohort'"))
        .isEmpty();
    cluster.execute("CREATE TABLE IF NOT EXISTS cohort AS SELECT 7 AS id");
    assertFails("CREATE TABLE cohort AS SELECT 7 AS id", "42P07");
    assertFails(
        "DROP TABLE cohort; CREATE TABLE cohort AS SELECT 100000 / 3.0 AS id, 1e30::bigint AS big",
        "22003");
    assertFails("CREATE TABLE unstorable AS SELECT 'a'::bytea", "0A000");

    assertFails("CREATE TABLE unstorable AS SELECT 'a'::char(3) AS code", "0A000");
    cluster.execute("CREATE TABLE small_numbers AS SELECT 1::smallint AS n");
    assertFails("SELECT n << 20 FROM small_numbers", "0A000");
    assertIds("cohort", List.of("0", "1", "2"));
  }

  @Test
  void jdbcCommitsOrRollsBackABatch() throws SQLException {
    cluster.execute(
        "CREATE TABLE batched (id BIGINT, name TEXT, price DECIMAL(9, 2)) WITH (source = 'none')");
    try (Connection connection = cluster.connect();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO batched VALUES (?, ?, ?)");
        PreparedStatement delete =
            connection.prepareStatement("DELETE FROM batched WHERE id >= ?")) {
      connection.setAutoCommit(false);
      for (boolean commits : List.of(false, true)) {
        for (int id = 0; id < 2000; id++) {
          insert.setInt(1, id);
          insert.setString(2, "n" + id);
          insert.setBigDecimal(3, BigDecimal.valueOf(id, 2));
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(2000).containsOnly(1);
        assertThat(cluster.queryRows("SELECT count(*) FROM batched")).containsExactly("0");
        if (commits) {
          connection.commit();
        } else {
          connection.rollback();
        }
      }
      connection.setAutoCommit(true);
      delete.setLong(1, 1000);
      assertThat(delete.executeUpdate()).isEqualTo(1000);
    }
    assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT name), sum(price) FROM batched"))
        .containsExactly("1000|1000|4995.00");
  }

  @Test
  void psycopgSeesItsOwnChangesAndOthersSeeThemAtCommit() {
    runPython(
        """
        connection = psycopg.connect(url)
        ids = "SELECT id FROM plans ORDER BY id"
        connection.execute("CREATE TABLE plans (id BIGINT, name TEXT, since TIMESTAMPTZ) WITH (source = 'none')")
        connection.cursor().executemany("INSERT INTO plans VALUES (%s, %s, %s)", [(id, None, datetime.datetime.now(datetime.UTC)) for id in (1, 2, 3)])
        assert read_column(connection, ids) == [1, 2, 3]
        assert_fails("42P01", lambda: other.execute(ids))
        connection.commit()

        connection.execute("INSERT INTO plans (id) VALUES (4), (5)")
        assert connection.execute("DELETE FROM plans WHERE id = ANY(%s)", [[1, 4]]).rowcount == 2
        assert connection.execute("DELETE FROM plans WHERE id <= 2").rowcount == 1
        with connection.transaction(force_rollback=True):
            connection.execute("TRUNCATE plans")
            assert read_column(connection, ids) == []
        assert (read_column(connection, ids), read_column(other, ids)) == ([3, 5], [1, 2, 3])
        connection.commit()
        assert read_column(other, ids) == [3, 5]

        for end in (connection.rollback, connection.close):
            connection.execute("CREATE TABLE plan_copy AS SELECT * FROM plans WHERE id > %s", [0])
            connection.execute("TRUNCATE plans")
            connection.execute("INSERT INTO plans SELECT id * 10 FROM plan_copy")
            assert read_column(connection, ids) == [30, 50]
            end()
            assert read_column(other, ids) == [3, 5]
            assert_fails("42P01", lambda: other.execute("TABLE plan_copy"))

        connection = psycopg.connect(url)
        connection.execute("INSERT INTO plans VALUES (6)")
        other.execute("DROP TABLE plans; CREATE TABLE plans AS SELECT 7 AS id")
        assert_fails("40001", connection.commit)
        assert read_column(other, ids) == [7]

        other.execute("CREATE USER plan_reader PASSWORD 'reader password' ROLE read_only")
        reader = psycopg.connect(url, user="plan_reader", password="reader password", autocommit=True)
        for sql in ("DELETE FROM plans", "TRUNCATE plans", "INSERT INTO plans VALUES (1)", "CREATE TABLE own AS SELECT 1"):
            assert_fails("42501", lambda: reader.execute(sql))
        other.execute("GRANT INSERT, DELETE ON plans TO plan_reader; ALTER TABLE plans RENAME TO tariffs")
        assert sorted(read_column(reader, "SELECT privilege FROM system.write_grants")) == ["DELETE", "INSERT"]
        reader.execute("DELETE FROM tariffs; INSERT INTO tariffs VALUES (8)")
        for sql in ("TRUNCATE tariffs", "DELETE FROM system.rejected_records", "GRANT ALL ON tariffs TO plan_reader"):
            assert_fails("42501", lambda: reader.execute(sql))
        reader.execute("BEGIN; DELETE FROM tariffs")
        other.execute("REVOKE DELETE ON tariffs FROM plan_reader")
        assert_fails("42501", lambda: reader.execute("COMMIT"))
        assert read_column(reader, "TABLE tariffs") == [8]
        """);
  }

  @Test
  void sqlAlchemyFillsAndEditsADimensionTable() {
    runPython(
        """
        engine = sqlalchemy.create_engine(url.replace("postgresql://", "postgresql+psycopg://"))
        countries = sqlalchemy.Table("countries", sqlalchemy.MetaData(), sqlalchemy.Column("code", sqlalchemy.String), sqlalchemy.Column("tax", sqlalchemy.Numeric(4, 2)))
        with engine.begin() as connection:
            countries.create(connection)
            connection.execute(countries.insert(), [{"code": "de", "tax": decimal.Decimal("0.19")}, {"code": "jp", "tax": 0.1}])
        with engine.connect() as connection:
            assert connection.execute(countries.delete()).rowcount == 2
        with engine.begin() as connection:
            assert connection.execute(countries.delete().where(countries.c.code == "de")).rowcount == 1
        assert other.execute("TABLE countries").fetchall() == [("jp", decimal.Decimal("0.10"))]
        """);
  }

  @Test
  void keepsEveryChangeOfConcurrentSessions() throws SQLException {
    cluster.execute("CREATE TABLE contended AS SELECT n AS id FROM generate_series(0, 39) AS n");
    try (ExecutorService sessions = Executors.newFixedThreadPool(6)) {
      IntStream.range(0, 30)
          .mapToObj(
              id ->
                  sessions.submit(
                      () -> {
                        cluster.execute(
                            "DELETE FROM contended WHERE id = %d; INSERT INTO contended VALUES (%d)"
                                .formatted(id, id + 40));
                        return id;
                      }))
          .toList()
          .forEach(Futures::await);
    }
    assertIds("contended", IntStream.range(30, 70).mapToObj(Integer::toString).toList());
  }

  @Test
  void keepsIngestingAfterRenamesAndADroppedColumn() throws SQLException {
    cluster.execute(
        "CREATE TABLE drafts (number BIGINT, secret TEXT NOT NULL, url TEXT PATH 'context.page.url', total DECIMAL(9, 2) PATH '$.properties.total') WITH (bucket_by = 'number', round_decimals = 'true', kafka_partitions = '1')");
    cluster.produce(
        "drafts",
        List.of(
            "{\"number\": 1, \"secret\": \"old\", \"context\": {\"page\": {\"url\": \"/a\"}}, \"properties\": {\"total\": 502.79999999999995}}"));
    cluster.waitForRowCount("drafts", 1);
    assertThat(cluster.queryRows("TABLE drafts")).containsExactly("1|old|/a|502.80");
    cluster.execute("CREATE VIEW draft_urls AS SELECT number, url FROM drafts");
    assertFails("ALTER TABLE drafts DROP COLUMN url", "2BP01");
    assertFails("ALTER TABLE drafts RENAME TO draft_urls", "42P07");
    assertFails("ALTER TABLE drafts DROP COLUMN number", "0A000");
    assertFails("ALTER TABLE drafts RENAME number TO url", "42701");

    cluster.execute(
        "ALTER TABLE drafts RENAME TO finals; ALTER TABLE finals RENAME COLUMN number TO id; ALTER TABLE finals DROP COLUMN secret");
    cluster.produce("drafts", List.of("{\"number\": 2}", "{\"id\": 3, \"secret\": \"dropped\"}"));
    cluster.waitForRowCount("finals", 3);
    cluster.execute(
        "ALTER TABLE finals ADD COLUMN secret TEXT; INSERT INTO finals VALUES (4, '/b', 1, 'new'), (5, NULL, NULL, NULL)");
    cluster.execute("DELETE FROM finals WHERE id = 5");

    assertThat(runPsql("SELECT * FROM finals ORDER BY id").lines())
        .containsExactly("1|/a|502.80|", "2|||", "3|||", "4|/b|1.00|new");
    assertIds("finals", List.of("1", "2", "3", "4"));
    assertFails("TABLE drafts", "42P01");
    assertThat(
            runPsql("BEGIN; DELETE FROM finals WHERE id > 1; TABLE draft_urls; ROLLBACK").lines())
        .containsExactly("BEGIN", "DELETE 3", "1|/a", "ROLLBACK");
  }

  @Test
  void refusesToRoundToAScaleThatCreateTableAsDerived() throws SQLException {
    cluster.execute(
        "CREATE TABLE derived_totals AS SELECT max(x) AS total FROM (VALUES (1.0)) AS v (x)");
    cluster.execute(
        "CREATE TABLE derived_rates AS SELECT max(x) AS rate FROM (VALUES (0.000001)) AS v (x) HAVING false");
    assertFails("INSERT INTO derived_totals VALUES (1.25)", "22003");
    assertFails("INSERT INTO derived_totals SELECT 1.25::float8", "22003");
    assertFails("INSERT INTO derived_rates VALUES ('0.00000049')", "22003");
    cluster.execute("INSERT INTO derived_totals VALUES (2.500), (NULL)");
    cluster.execute(
        "ALTER TABLE derived_totals SET (round_decimals = 'true'); INSERT INTO derived_totals VALUES (3.25)");
    assertThat(cluster.queryRows("SELECT total FROM derived_totals WHERE total > 0 ORDER BY 1"))
        .containsExactly("1.0", "2.5", "3.3");
  }

  @Test
  void storesQuotientsWithAllTheirDigits() throws SQLException {
    String query =
        "SELECT avg(x) AS mean, 100 * (1.0 * count(*) / 8) AS percent, round(avg(x), 2) AS rounded, 1 / 3.0 AS third FROM (VALUES (100), (200), (401)) AS v (x)";
    cluster.execute("CREATE TABLE quotients AS " + query);
    assertThat(runPsql("TABLE quotients")).isEqualTo(runPsql(query));
  }

  @Test
  void refusesWriteSkewAndLostUpdates() {
    runPython(
        """
        other.execute("CREATE TABLE doctors (id BIGINT) WITH (source = 'none'); CREATE VIEW doctor_count AS SELECT count(*) FROM doctors")
        for level, sql, expected_ids in [
            ("SERIALIZABLE", "DELETE FROM doctors WHERE id = %s AND (SELECT count(*) FROM doctors) = 2", [2]),
            ("SERIALIZABLE", "INSERT INTO doctors SELECT %s + 2 FROM doctor_count WHERE count = 2", [1, 2, 3]),
            ("REPEATABLE READ", "DELETE FROM doctors WHERE id = 1; INSERT INTO doctors VALUES (%s + 10)", [2, 11]),
        ]:
            other.execute("TRUNCATE doctors; INSERT INTO doctors VALUES (1), (2)")
            first, second = (psycopg.connect(url, autocommit=True) for _ in range(2))
            for id, connection in enumerate([first, second], 1):
                connection.execute(f"BEGIN ISOLATION LEVEL {level}; {sql % id}")
            first.execute("COMMIT")
            assert_fails("40001", lambda: second.execute("COMMIT"))
            assert read_column(second, "SELECT id FROM doctors ORDER BY id") == expected_ids, sql

        first.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
        other.execute("CREATE TABLE nurses AS SELECT 1 AS id")
        assert_fails("40001", lambda: first.execute("INSERT INTO nurses VALUES (2); INSERT INTO nurses SELECT count(*) FROM nurses"))
        first.execute("COMMIT")
        assert read_column(first, "TABLE nurses") == [1]
        """);
  }

  @Test
  void replacesTablesViewsAndGrantsAtomically() {
    runPython(
        """
        import concurrent.futures
        create = "CREATE TABLE live AS SELECT 1 AS id; CREATE VIEW live_ids AS TABLE live; GRANT SELECT ON live, live_ids, staging TO swap_reader"
        other.execute("CREATE USER swap_reader PASSWORD 'reader password' ROLE restricted; CREATE TABLE staging AS SELECT 2 AS id; " + create)
        reader = psycopg.connect(url, user="swap_reader", password="reader password", autocommit=True)
        for sql in [
            "DROP TABLE live CASCADE; " + create,
            "ALTER TABLE live RENAME TO previous; ALTER TABLE staging RENAME TO live; ALTER TABLE previous RENAME TO staging",
        ]:
            with concurrent.futures.ThreadPoolExecutor() as executor:
                swaps = executor.submit(lambda: [other.execute(sql) for _ in range(10)])
                while not swaps.done():
                    assert read_column(reader, "SELECT count(*) FROM live, live_ids") == [1]
                swaps.result()
        """);
  }

  @Test
  void commitsRowsAndDefinitionsInAnyOrder() throws SQLException {
    cluster.execute(
        "CREATE TABLE mixed AS SELECT n AS id, 'old' AS note FROM generate_series(1, 2) AS n");
    String script =
        """
        INSERT INTO mixed VALUES (3, 'a'), (4, 'b'); DELETE FROM mixed WHERE id IN (1, 4);
        ALTER TABLE mixed ADD COLUMN amount INTEGER; ALTER TABLE mixed DROP COLUMN note; ALTER TABLE mixed RENAME TO merged;
        INSERT INTO merged VALUES (5, 50); CREATE TABLE mixed AS SELECT 6 AS id; DROP TABLE mixed;
        """;
    assertFails(script + "SELECT 1 / 0", "22012");
    assertThat(runPsql("SELECT * FROM mixed ORDER BY id").lines())
        .containsExactly("1|old", "2|old");
    cluster.execute(script);
    assertThat(runPsql("SELECT * FROM merged ORDER BY id").lines())
        .containsExactly("2|", "3|", "5|50");
    assertIds("merged", List.of("2", "3", "5"));
    assertFails("TABLE mixed", "42P01");
  }

  private String runPsql(String sql) {
    return Programs.runPsql(cluster.getSqlUrl(), sql).requireSuccess().strip();
  }

  private void runPython(String script) {
    Programs.runPython(PYTHON_PRELUDE + script, cluster.getSqlUrl()).requireSuccess();
  }

  private void assertFails(String sql, String sqlState) {
    assertThatThrownBy(() -> cluster.execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure ->
                assertThat(failure.getSQLState()).as("%s: %s", sql, failure).isEqualTo(sqlState));
  }

  /** Checks the column {@code id} through SQL and through Iceberg, and verifies the files. */
  private void assertIds(String table, List<String> expected) throws SQLException {
    assertThat(cluster.queryRows("SELECT id FROM %s ORDER BY id".formatted(table)))
        .isEqualTo(expected);
    assertThat(
            Programs.runPython(
                    """
        import sys
        from pyiceberg.catalog import load_catalog
        catalog = load_catalog("loglake", type="rest", uri=sys.argv[1] + "/iceberg", token="admin:" + sys.argv[2])
        print(*sorted(catalog.load_table("public." + sys.argv[3]).scan().to_arrow()["id"].to_pylist()), sep="\\n")
        """,
                    cluster.getStatus().httpUrls().getFirst(),
                    cluster.getAdminPassword(),
                    table)
                .requireSuccess()
                .lines()
                .toList())
        .isEqualTo(expected);
    try (ClusterConnection connection = cluster.connectAsTool()) {
      assertThat(
              TableVerifier.verifyTable(
                      connection.getCatalog(), connection.getObjectStore(), table, 2)
                  .problems())
          .isEmpty();
    }
  }
}
