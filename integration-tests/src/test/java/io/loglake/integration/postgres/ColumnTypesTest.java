package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.StatementResult.executeStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Columns of NUMERIC, REAL, UUID, JSON, INTERVAL and arrays hold PostgreSQL's values. */
final class ColumnTypesTest {
  private static final String COLUMNS =
      "(id INTEGER, n NUMERIC, wide NUMERIC(38, 4), r REAL, u UUID, j JSON, jb JSONB, span INTERVAL,"
          + " tags TEXT[], counts BIGINT[], prices NUMERIC(6, 2)[], times TIMESTAMPTZ[], weights REAL[])";
  private static final String ROWS =
      """
      VALUES (1, 10.50, 1234567890123456789012345678901234.5678, 0.1, 'A0EEBC999C0B4EF8BB6D6BB9BD380A11',
        '{"b": 1,  "a": [1.0]}', '{"b": 1,  "a": [1.0, "é\\n"], "b": 2}', '1 mon -2 days 00:00:03.000004',
        ARRAY['a b', NULL, 'NULL', '', 'x"\\,{'], '{1,-9223372036854775808}', '{1.5,2}', '{"2027-01-01 10:00:00.123456+02"}', '{0.1,16777217}'),
      (2, -0.000000000000000000000000000001, -1, 16777217, '{00000000-0000-0000-0000-000000000000}',
        '"text"', '12.50', '90 minutes', '{}', '{}', '{NULL}', '{}', '{}'),
      (3, 1e30, 0, -3.4e38, 'ffffffff-0000-0000-0000-000000000000', '[]', 'true', '-1 year', '{b}', '{3}', '{}', '{NULL}', '{NULL}'),
      (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""";

  private final TestCluster cluster = TestCluster.getShared();
  private final PostgresComparison session = PostgresComparison.open();

  ColumnTypesTest() throws SQLException {}

  @AfterEach
  void closeSession() throws SQLException {
    session.close();
  }

  @Test
  void storesAndQueriesValuesAsPostgresDoes() {
    createFilledTable("kinds");
    session.assertSameResults(
        """
        TABLE kinds ORDER BY id
        SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'kinds'::regclass AND attnum > 0 ORDER BY attnum
        SELECT column_name, data_type, numeric_precision, numeric_scale, udt_name FROM information_schema.columns WHERE table_name = 'kinds' ORDER BY ordinal_position
        SELECT pg_typeof(n)::text, pg_typeof(r)::text, pg_typeof(u)::text, pg_typeof(jb)::text, pg_typeof(span)::text, pg_typeof(tags)::text FROM kinds WHERE id = 1
        SELECT sum(n), avg(wide), min(n), max(span), sum(span), count(DISTINCT u), max(r), count(jb) FROM kinds
        SELECT id FROM kinds WHERE n = 10.5 AND wide > 9 AND span > '1 day' AND r < 1
        SELECT id FROM kinds WHERE n IS NULL OR n < 9 ORDER BY n DESC
        SELECT id FROM kinds WHERE u = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'
        SELECT id FROM kinds WHERE u IN ('{ffffffff000000000000000000000000}', gen_random_uuid()::uuid)
        SELECT id FROM kinds WHERE u = ANY ('{A0EEBC999C0B4EF8BB6D6BB9BD380A11}')
        SELECT id FROM kinds WHERE u = 'x'
        SELECT u, u::text, count(*) FROM kinds GROUP BY u ORDER BY u DESC
        SELECT a.id FROM kinds a JOIN kinds b ON a.u = b.u AND a.n = b.n AND a.span = b.span ORDER BY 1
        SELECT id, r = 0.1, r = '0.1', r = 0.1::real, r + r::float8, r / 2::real, r::text, r::numeric, r::float8, 'x' || r FROM kinds ORDER BY r
        SELECT sum(r), avg(r), '1.00000001'::real, 16777217::real FROM kinds WHERE id < 3
        SELECT r, count(*) FROM (SELECT r FROM kinds UNION ALL SELECT r FROM kinds) x GROUP BY r ORDER BY 1
        SELECT 1e39::real
        SELECT jb ->> 'b', jb -> 'a' -> 0, j ->> 'a', jb @> '{"b": 2}', jb = '12.5', jsonb_typeof(jb) FROM kinds ORDER BY id
        SELECT count(*) FROM (SELECT DISTINCT jb FROM kinds WHERE id > 2) x
        SELECT tags[1], cardinality(counts), 'b' = ANY (tags), counts @> '{3}', prices[1] * 2, times[1], weights[1] FROM kinds ORDER BY id
        SELECT id, tag FROM kinds, unnest(tags) AS tag ORDER BY 1, 2
        CREATE VIEW kinds_view AS SELECT id, n * 2 AS n, r, u, jb, tags FROM kinds WHERE span IS NOT NULL
        TABLE kinds_view ORDER BY id
        CREATE TABLE kinds_copy AS TABLE kinds
        CREATE TABLE kinds_like (LIKE kinds)
        CREATE TABLE kinds_view_like (LIKE kinds_view)
        INSERT INTO kinds_like TABLE kinds_copy
        INSERT INTO kinds_view_like TABLE kinds_view
        TABLE kinds_like ORDER BY id
        TABLE kinds_view_like ORDER BY id
        INSERT INTO kinds (id, wide, prices, r, n) VALUES (5, 1.00005, ARRAY[1.005], 'NaN', 0.1::real)
        INSERT INTO kinds (wide) VALUES (1e34)
        INSERT INTO kinds (prices) VALUES ('{10000}')
        INSERT INTO kinds (r) VALUES (1e39)
        INSERT INTO kinds (jb) VALUES ('{')
        INSERT INTO kinds (u) VALUES (1)
        INSERT INTO kinds (span) VALUES (1)
        INSERT INTO kinds (counts) VALUES ('{a}')
        BEGIN
        ALTER TABLE kinds ADD COLUMN extra NUMERIC
        UPDATE kinds SET n = n / 3, extra = id, r = r / 3, tags = tags || 'z'::text, span = span * 2 WHERE id < 3
        MERGE INTO kinds k USING kinds_copy c ON k.u = c.u WHEN MATCHED AND k.id = 3 THEN UPDATE SET jb = '{"k": null}', counts = ARRAY[c.id] WHEN NOT MATCHED THEN INSERT (id, j, weights) VALUES (6, 'null', ARRAY[0.3])
        DELETE FROM kinds WHERE wide < 0
        TABLE kinds ORDER BY id
        COMMIT
        TABLE kinds ORDER BY id
        CREATE MATERIALIZED VIEW kinds_summary AS SELECT sum(n) / 7 AS share, max(r) AS r, array_agg(u ORDER BY id) AS keys FROM kinds
        REFRESH MATERIALIZED VIEW kinds_summary
        TABLE kinds_summary
        CREATE TABLE by_uuid (u UUID PRIMARY KEY)
        CREATE TABLE by_number (n NUMERIC, id INTEGER, PRIMARY KEY (n, id))
        INSERT INTO by_uuid SELECT u FROM kinds WHERE u IS NOT NULL
        INSERT INTO by_uuid VALUES ('A0EEBC999C0B4EF8BB6D6BB9BD380A11')
        INSERT INTO by_number VALUES (1.0, 1), (2, 1)
        INSERT INTO by_number VALUES (1.00, 1)
        CREATE TABLE totals AS SELECT sum(id::decimal(12, 2)) / 100 AS share, 10::numeric AS n, 10.5 AS literal, array_agg(id ORDER BY id) AS ids, TIMESTAMP '2027-01-02' - TIMESTAMP '2027-01-01' AS span FROM kinds
        INSERT INTO totals (share, n, literal) VALUES (1, 10.55, 100.125)
        TABLE totals ORDER BY n"""
            .lines()
            .toList());
  }

  /** PostgreSQL has no operator for these types. */
  @Test
  void comparesUuidWithTextOfAnySpelling() throws SQLException {
    createFilledTable("tokens");
    String upperCase = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11";
    cluster.execute("CREATE TABLE spellings AS SELECT '%s'::text AS u".formatted(upperCase));

    for (String clause :
        List.of(
            "WHERE u = ?",
            "WHERE u IN (?, NULL)",
            "WHERE u = ANY (ARRAY[?])",
            "WHERE ? = ANY (ARRAY[u])",
            "WHERE u >= ? AND u < 'B0000000000000000000000000000000'::text",
            "WHERE u IS NOT DISTINCT FROM replace(?, '-', '')",
            "WHERE u IN (SELECT u FROM spellings WHERE u = ?)",
            "JOIN spellings USING (u) WHERE spellings.u = ?")) {
      try (var statement = session.logLake().prepareStatement("SELECT id FROM tokens " + clause)) {
        statement.setString(1, upperCase);
        assertThat(TestCluster.readRows(statement.executeQuery())).as(clause).containsExactly("1");
      }
    }
    assertThatThrownBy(() -> cluster.execute("SELECT id FROM tokens WHERE u = 'x'::text"))
        .hasMessageContaining("Invalid input syntax for type UUID");

    cluster.execute("INSERT INTO spellings VALUES ('x'), (lower('%s'))".formatted(upperCase));
    try (var statement =
        session.logLake().prepareStatement("SELECT u FROM spellings WHERE u = ?")) {
      statement.setObject(1, UUID.fromString(upperCase));
      assertThat(TestCluster.readRows(statement.executeQuery()))
          .containsExactly(UUID.fromString(upperCase).toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv", "binary"})
  void copiesValuesInBothDirections(String format) throws SQLException, IOException {
    String source = format + "_source";
    String target = format + "_target";
    createFilledTable(source);
    session.assertSameResults("CREATE TABLE " + target + COLUMNS);

    for (List<Connection> pair :
        List.of(
            List.of(session.postgres(), session.logLake()),
            List.of(session.logLake(), session.postgres()))) {
      getCopyManager(pair.getLast())
          .copyIn(
              "COPY %s FROM STDIN (FORMAT %s)".formatted(target, format),
              new ByteArrayInputStream(exportRows(pair.getFirst(), source, "FORMAT " + format)));
    }

    assertSameRows(target, target);
    assertSameRows(target, source);
  }

  @Test
  void ingestsJsonRecordsAndRejectsValuesThatWouldChange() throws SQLException {
    createFilledTable("expected_records");
    cluster.execute("CREATE TABLE records " + COLUMNS + " WITH (bucket_by = 'u')");
    List<String> invalidRecords =
        List.of(
            "{\"n\": \"ten\"}",
            "{\"n\": 1e99999}",
            "{\"wide\": 0.00001}",
            "{\"wide\": 1e34}",
            "{\"r\": 1e39}",
            "{\"u\": 1}",
            "{\"jb\": 1e99999}",
            "{\"jb\": [%s1]}".formatted("1e9999,".repeat(200)),
            "{\"span\": 90}",
            "{\"tags\": \"a\"}",
            "{\"counts\": [1.5]}",
            "{\"prices\": [1.005]}",
            "{\"prices\": [%s1]}".formatted("1e9999,".repeat(100_000)),
            "{\"times\": [\"soon\"]}");
    List<String> records = new ArrayList<>(invalidRecords);
    executeStatement(session.postgres(), "SELECT row_to_json(x) FROM expected_records x")
        .rows()
        .forEach(row -> records.add(row.getFirst()));

    cluster.produce("records", records);

    String rejections = "SELECT reason FROM system.rejected_records WHERE table_name = 'records'";
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.queryRows(rejections + " UNION ALL SELECT '' FROM records").size()
                    == records.size());
    assertSameRows("records", "expected_records");
    assertThat(cluster.queryRows(rejections)).hasSameSizeAs(invalidRecords);
    assertThat(
            cluster.queryRows(
                "SELECT id FROM records WHERE u = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'"))
        .containsExactly("1");
  }

  @Test
  void importsTheCsvOfPostgres(@TempDir Path directory) throws SQLException, IOException {
    createFilledTable("exported");
    cluster.execute("CREATE TABLE imported " + COLUMNS);
    Path file =
        Files.write(
            directory.resolve("rows.csv"),
            exportRows(session.postgres(), "exported", "FORMAT csv, HEADER"));

    importFile("imported", file.toString());

    assertSameRows("imported", "exported");
  }

  @Test
  void exchangesValuesWithPsycopgInTextAndBinary() {
    createFilledTable("bound");
    String script =
        """
        import psycopg, sys
        from psycopg.types.json import Json, Jsonb
        with psycopg.connect(sys.argv[1]) as connection:
            for row in connection.execute("TABLE bound ORDER BY id").fetchall():
                values = [*row[:5], Json(row[5]), Jsonb(row[6]), *row[7:]]
                for placeholder in ["%t", "%b"]:
                    connection.execute(f"INSERT INTO bound VALUES ({', '.join([placeholder] * len(row))})", values)
                print(connection.execute("SELECT count(*) FROM bound WHERE u = %b AND n = %b", [row[4], row[1]]).fetchall())
            for is_binary in [False, True]:
                print(connection.execute("SELECT * FROM bound ORDER BY id, j::text COLLATE \\"C\\", span", binary=is_binary).fetchall())
        """;
    assertThat(Programs.runPython(script, cluster.getSqlUrl()).requireSuccess())
        .contains("[(3,)]")
        .isEqualTo(
            Programs.runPython(script, ReferencePostgres.getShared().getSqlUrl()).requireSuccess());
  }

  @Test
  void loadsArrowTypesWithAdbcAndFromParquet(@TempDir Path directory) throws SQLException {
    String file = directory.resolve("rows.parquet").toString();
    String script =
        """
        import adbc_driver_postgresql.dbapi as adbc, decimal, pyarrow, pyarrow.parquet, sys
        table = pyarrow.table({
            "id": [1, 2, 3, 4],
            "n": pyarrow.array([decimal.Decimal("1234567890123456789012.345678"), 0, None, -1], pyarrow.decimal128(38, 6)),
            "r": pyarrow.array([0.1, float("inf"), None, 0], pyarrow.float32()),
            "tags": [["a", None, "b c"], [], None, [""]],
            "weights": pyarrow.array([[0.1], [], None, [None]], pyarrow.list_(pyarrow.float32())),
            "span": pyarrow.array([1, 86_400_000_001, None, -5], pyarrow.duration("us"))})
        with adbc.connect(sys.argv[1]) as connection, connection.cursor() as cursor:
            # The driver loads no lists.
            cursor.adbc_ingest("arrow_kinds", table.drop_columns(["tags", "weights"]), "create")
            connection.commit()
            cursor.execute("TABLE arrow_kinds ORDER BY id")
            print(cursor.fetch_arrow_table().to_pylist())
        documents = ['{"b": 1,  "a": 2}', "1.50", None, '"text"']
        pyarrow.parquet.write_table(table.drop_columns("span").append_column("jb", [documents]), sys.argv[2])
        """;
    String python = Programs.REPOSITORY_ROOT.resolve(".tools/adbc/bin/python").toString();
    assertThat(
            Stream.of(cluster.getSqlUrl(), ReferencePostgres.getShared().getSqlUrl())
                .map(url -> Programs.run(List.of(python, "-", url, file), script).requireSuccess())
                .distinct())
        .hasSize(1);
    assertSameRows("arrow_kinds", "arrow_kinds");

    cluster.execute(
        "CREATE TABLE parquet_kinds (id BIGINT, n NUMERIC, r REAL, tags TEXT[], weights REAL[], jb JSONB)");
    importFile("parquet_kinds", file);

    assertThat(cluster.queryRows("SELECT n, r, tags, weights, jb FROM parquet_kinds ORDER BY id"))
        .containsExactly(
            "1234567890123456789012.345678|0.1|{a,NULL,\"b c\"}|{0.1}|{\"a\": 2, \"b\": 1}",
            "0.000000|Infinity|{}|{}|1.50",
            "null|null|null|null|null",
            "-1.000000|0|{\"\"}|{NULL}|\"text\"");
  }

  @Test
  void showsPostgresTextThroughIcebergAfterARewrite() {
    createFilledTable("open_kinds");
    session.assertSameResults("DELETE FROM open_kinds WHERE id > 1");

    assertThat(
            Programs.runPython(
                    """
                    import sys
                    from pyiceberg.catalog import load_catalog
                    catalog = load_catalog("loglake", type="rest", uri=sys.argv[1] + "/iceberg", token="admin:" + sys.argv[2])
                    rows = catalog.load_table("public.open_kinds").scan().to_arrow().to_pylist()
                    print(*(row[name] for row in rows for name in ["n", "r", "u", "span", "counts"]), sep="|")
                    """,
                    cluster.getStatus().httpUrls().getFirst(),
                    cluster.getAdminPassword())
                .requireSuccess())
        .contains(
            "10.50|0.10000000149011612|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|1 mon -2 days +00:00:03.000004|{1,-9223372036854775808}");
  }

  @Test
  void returnsTheShortestDigitsOfARealOverHttp() {
    assertThat(
            Programs.runPython(
                    """
                    import requests, sys
                    print(requests.post(sys.argv[1] + "/v1/query", json={"sql": "SELECT 0.1::real"}, auth=("admin", sys.argv[2])).json()["rows"])
                    """,
                    cluster.getStatus().httpUrls().getFirst(),
                    cluster.getAdminPassword())
                .requireSuccess())
        .contains("[[0.1]]");
  }

  private void importFile(String table, String file) {
    Programs.runLogLake(
            "import", "--dir", cluster.getDirectory().toString(), "--table", table, file)
        .requireSuccess();
  }

  private void createFilledTable(String name) {
    session.assertSameResults("CREATE TABLE " + name + COLUMNS, "INSERT INTO " + name + " " + ROWS);
  }

  private void assertSameRows(String logLakeTable, String postgresTable) {
    String query = "TABLE %s ORDER BY id";
    assertThat(executeStatement(session.logLake(), query.formatted(logLakeTable)))
        .isEqualTo(executeStatement(session.postgres(), query.formatted(postgresTable)))
        .satisfies(result -> assertThat(result.rows()).hasSize(4));
  }

  private static byte[] exportRows(Connection connection, String table, String options)
      throws SQLException, IOException {
    var output = new ByteArrayOutputStream();
    getCopyManager(connection).copyOut("COPY %s TO STDOUT (%s)".formatted(table, options), output);
    return output.toByteArray();
  }

  private static CopyManager getCopyManager(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }
}
