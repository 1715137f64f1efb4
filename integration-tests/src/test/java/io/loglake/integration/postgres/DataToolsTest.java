package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Runs the same script of a real client against LogLake and PostgreSQL, and compares the output.
 */
final class DataToolsTest {
  private static final Path TOOLS_DIRECTORY = Programs.REPOSITORY_ROOT.resolve(".tools");
  private static final int ROW_COUNT = 5000;

  @BeforeAll
  static void loadTables() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.createTableWithTopic(
          "CREATE TABLE tool_orders (id BIGINT NOT NULL, note TEXT, total DECIMAL(10, 2), paid BOOLEAN, ratio DOUBLE PRECISION, placed_at TIMESTAMPTZ(3))");
      comparison.assertSameResults(
          "CREATE VIEW tool_paid AS SELECT id, total FROM tool_orders WHERE paid");
      StatementResult records =
          StatementResult.executeStatement(
              comparison.postgres(),
              """
        INSERT INTO tool_orders
        SELECT n, (ARRAY['', NULL, 'a,b;c', 'say "é"', E'1\\n2\\r\\t\\b\\\\', '\\.', '\\N', 'it''s'])[mod(n, 8) + 1],
          n / 4.0, mod(n, 3) = 0, n / 8.0, TIMESTAMPTZ '2026-01-01 00:00Z' + n * INTERVAL '1.5 seconds'
        FROM generate_series(1, %d) AS n RETURNING to_json(tool_orders)
        """
                  .formatted(ROW_COUNT));
      cluster.produce("tool_orders", records.rows().stream().map(List::getFirst).toList());
    }
    cluster.waitForRowCount("tool_orders", ROW_COUNT);
  }

  @Test
  void exportsWithPsql() {
    assertThat(
            compareOutputs(
                List.of("psql", "--no-psqlrc"),
                """
        \\copy (SELECT * FROM tool_orders ORDER BY id) TO PROGRAM 'sha256sum'
        \\copy (SELECT * FROM tool_orders ORDER BY id LIMIT 9) TO stdout CSV HEADER
        \\copy (SELECT note FROM tool_orders ORDER BY id LIMIT 9) TO stdout WITH (FORMAT csv)
        \\copy (SELECT id, note FROM tool_orders ORDER BY id LIMIT 9) TO stdout WITH DELIMITER AS ';' NULL 'none' CSV QUOTE '~' ESCAPE '\\' FORCE QUOTE id, note
        \\copy (SELECT id, note AS "a,b" FROM tool_orders ORDER BY id LIMIT 9) TO stdout (DELIMITER ',', HEADER)
        \\copy (SELECT id, ARRAY[note] FROM tool_orders ORDER BY id LIMIT 9) TO stdout (FORMAT 'csv', HEADER true, FORCE_QUOTE *)
        \\copy tool_orders (total, id) TO PROGRAM 'sort | sha256sum'
        \\copy (SELECT * FROM tool_orders ORDER BY id) TO PROGRAM 'sha256sum' BINARY
        \\copy (SELECT 1 WHERE false) TO PROGRAM 'sha256sum' (FORMAT binary)
        COPY (SELECT 1 / (id - id) FROM tool_orders) TO STDOUT;
        COPY tool_orders TO STDOUT (FORMAT xml);
        \\echo :SQLSTATE
        COPY tool_orders TO STDOUT (QUOTE '"');
        \\echo :SQLSTATE
        COPY tool_orders (missing) TO STDOUT;
        \\echo :SQLSTATE
        \\d tool_paid
        """))
        .contains("COPY 5000", "42703", "View \"public.tool_paid\"");
    assertThat(
            Programs.run(
                    List.of("psql", "-XA", TestCluster.getShared().getSqlUrl()),
                    "\\dv\n\\d+ tool_paid")
                .requireSuccess())
        .contains("public|tool_paid|view|admin", "FROM tool_orders WHERE paid");
  }

  @Test
  void servesAnAsyncpgPool() {
    assertThat(
            comparePythonOutputs(
                """
        import asyncio, asyncpg, io, sys
        async def run_queries():
            async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:
                print(await pool.fetch("SELECT * FROM tool_orders WHERE id = ANY($1) ORDER BY id", [1, 2, 3]))
                print(await pool.fetchrow("SELECT array_agg(total ORDER BY id), array_agg(placed_at ORDER BY id), $1::text[] FROM tool_orders WHERE id < 3", ["a", None]))
                print(await pool.fetchrow("SELECT $1::jsonb -> 'a', $2::json", '{"a":[1,2]}', "[1,2]"))
                await pool.execute("SELECT set_config('TimeZone', $1, false)", "Asia/Tokyo")
                print(await pool.fetchval("SHOW TimeZone"))
                async with pool.acquire() as connection, connection.transaction():
                    cursor = await connection.cursor("SELECT id FROM tool_orders ORDER BY id")
                    print(await cursor.forward(4500), await cursor.fetch(2))
                    output = io.BytesIO()
                    print(await connection.copy_from_query("SELECT * FROM tool_paid WHERE id < $1 ORDER BY id", 7, output=output, format="csv"), output.getvalue())
        asyncio.run(run_queries())
        """))
        .contains("4500 [<Record id=4501>");
  }

  @Test
  void copiesOneLargeMessageOfAsyncpg() {
    assertThat(
            comparePythonOutputs(
                """
        import asyncio, asyncpg, sys
        async def copy_rows():
            connection = await asyncpg.connect(sys.argv[1])
            await connection.execute("CREATE TABLE copied_buffer (id BIGINT, note TEXT)")
            content = "".join(f'{index},"é\\n{index}"\\n' for index in range(300_000)).encode()
            for source in [b"x,y\\n" + content, content]:
                try:
                    print(await connection.copy_to_table("copied_buffer", source=memoryview(source), format="csv"))
                except asyncpg.PostgresError as error:
                    print(error.sqlstate)
            print(await connection.fetch("SELECT count(*), sum(id), sum(length(note)) FROM copied_buffer"))
        asyncio.run(copy_rows())
        """))
        .contains("22P02", "COPY 300000");
  }

  @Test
  void copiesOneLargeMessageOfPgjdbc() throws SQLException {
    byte[] content = "7\tpage_view\n".repeat(500_000).getBytes(StandardCharsets.UTF_8);
    TestCluster cluster = TestCluster.getShared();
    cluster.execute("CREATE TABLE copied_array (id BIGINT, note TEXT)");
    try (Connection connection = cluster.connect()) {
      CopyIn copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY copied_array FROM STDIN");
      copy.writeToCopy(content, 0, content.length);

      assertThat(copy.endCopy()).isEqualTo(500_000);
    }
    assertThat(cluster.queryRows("SELECT sum(id) FROM copied_array WHERE note = 'page_view'"))
        .containsExactly("3500000");
  }

  @Test
  void sendsTheNoticesOfSkippedStatements() {
    assertThat(
            comparePythonOutputs(
                """
        import psycopg, sys
        for autocommit in [True, False]:
            with psycopg.connect(sys.argv[1], autocommit=autocommit) as connection:
                connection.add_notice_handler(lambda notice: print(notice.message_primary))
                for sql in [
                    "CREATE TABLE IF NOT EXISTS skipped (a INTEGER)", "CREATE TABLE IF NOT EXISTS skipped (b INTEGER)",
                    "CREATE TABLE IF NOT EXISTS tool_orders AS SELECT 1 AS a",
                    "ALTER TABLE IF EXISTS skipped ADD COLUMN IF NOT EXISTS b TEXT", "ALTER TABLE skipped ADD IF NOT EXISTS b TEXT",
                    "ALTER TABLE skipped DROP COLUMN IF EXISTS b", "ALTER TABLE skipped DROP COLUMN IF EXISTS b",
                    "CREATE VIEW skipped_view AS SELECT 1 AS a", "DROP VIEW IF EXISTS absent, skipped_view",
                    "DROP TABLE IF EXISTS skipped", "DROP TABLE IF EXISTS skipped", "DROP TABLE IF EXISTS absent.skipped",
                    "ALTER TABLE IF EXISTS skipped RENAME TO other", "ALTER TABLE IF EXISTS absent.skipped ADD c TEXT",
                    "CREATE SCHEMA IF NOT EXISTS public", "DROP SCHEMA IF EXISTS absent", "DROP USER IF EXISTS absent",
                    "SET client_min_messages = warning", "DROP TABLE IF EXISTS skipped"]:
                    print(sql, connection.execute(sql).statusmessage)
        """))
        .contains("relation \"tool_orders\" already exists, skipping");
  }

  @Test
  void namesTheFunctionsOfEachType() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.assertSameResults(
          """
          SELECT typname, typinput, typoutput, typreceive, typsend, typsend::oid FROM pg_type
          WHERE oid IN (16, 17, 18, 19, 20, 21, 23, 25, 26, 114, 700, 701, 1016, 1043, 1082, 1114, 1184, 1186, 1700, 3802)
          ORDER BY oid""",
          "SELECT typname FROM pg_type WHERE typreceive = 'int8recv'::regproc");
    }
  }

  @Test
  void readsAndLoadsWithAdbc() {
    assertThat(
            compareOutputs(
                List.of(TOOLS_DIRECTORY.resolve("adbc/bin/python").toString(), "-"),
                """
        import adbc_driver_postgresql.dbapi as adbc, datetime, pyarrow.compute, sys
        ids = range(200_000)
        start_time = datetime.datetime(2026, 1, 1)
        table = pyarrow.table({
            "id": ids, "clicks": pyarrow.array(ids, pyarrow.int32()),
            "ratio": [index / 8 for index in ids], "paid": [index % 3 == 0 for index in ids],
            "note": [[None, "", "é"][index % 3] for index in ids],
            "day": [start_time.date()] * len(ids),
            "seen_at": [start_time + datetime.timedelta(milliseconds=index) for index in ids],
            "placed_at": pyarrow.array(ids, pyarrow.timestamp("ms", "UTC"))})
        with adbc.connect(sys.argv[1]) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT *, ARRAY[id] FROM tool_orders WHERE id < 9 ORDER BY id")
            orders = cursor.fetch_arrow_table()
            print(orders.schema, orders.to_pylist())
            # The driver's query for the columns has no ORDER BY.
            print(sorted(map(str, connection.adbc_get_table_schema("tool_orders"))))
            for mode in ["create", "replace", "append", "create_append"]:
                print(cursor.adbc_ingest("arrow_rows", table, mode))
                connection.commit()
            cursor.executemany("INSERT INTO arrow_rows (id, note) VALUES ($1, $2)", [(-1, "a"), (-2, None)])
            connection.commit()
            cursor.execute("SELECT DISTINCT * FROM arrow_rows WHERE id >= 0 ORDER BY id")
            assert cursor.fetch_arrow_table().cast(table.schema).equals(table)
            cursor.execute("SELECT count(*), count(note) FROM arrow_rows")
            print(cursor.fetchall())
            print(connection.adbc_get_objects(db_schema_filter="public", table_name_filter="tool_orders").read_all()
                  .filter(pyarrow.compute.field("catalog_name") == connection.adbc_current_catalog)["catalog_db_schemas"].to_pylist())
        """))
        .contains("[(600002, 400000)]", "'column_name': 'placed_at'");
  }

  @Test
  void importsTheCsvOfPyarrowAsCopyDoes(@TempDir Path directory) throws SQLException {
    String file = directory.resolve("visits.csv").toString();
    Programs.runPython(
            """
            import pyarrow, pyarrow.csv, sys
            pyarrow.csv.write_csv(pyarrow.table({"id": [1, 2, 3], "note": ["a", "", None]}), sys.argv[1])
            """,
            file)
        .requireSuccess();
    TestCluster cluster = TestCluster.getShared();
    cluster.execute("CREATE TABLE arrow_csv (id BIGINT, note TEXT)");

    Programs.runLogLake("import", "--dir=" + cluster.getDirectory(), "--table=arrow_csv", file)
        .requireSuccess();
    Programs.runPsql(cluster.getSqlUrl(), "\\copy arrow_csv FROM '%s' CSV HEADER".formatted(file))
        .requireSuccess();

    assertThat(cluster.queryRows("SELECT coalesce(note, 'none') FROM arrow_csv ORDER BY id"))
        .containsExactly("a", "a", "", "", "none", "none");
  }

  @Test
  void streamsAndReflectsWithSqlAlchemy() {
    assertThat(
            comparePythonOutputs(
                """
        import psycopg, sqlalchemy, sys
        for driver in ["psycopg", "psycopg2"]:
            engine = sqlalchemy.create_engine(sys.argv[1].replace("postgresql:", f"postgresql+{driver}:"))
            view = sqlalchemy.Table("tool_paid", sqlalchemy.MetaData(), autoload_with=engine)
            inspector = sqlalchemy.inspect(engine)
            assert "tool_paid" in inspector.get_view_names() and "tool_paid" not in inspector.get_table_names()
            assert "tool_orders" in inspector.get_view_definition("tool_paid")
            with engine.connect().execution_options(stream_results=True, yield_per=700) as connection:
                result = connection.execute(view.select().where(view.c.id > 3).order_by(view.c.id))
                print([(len(rows), rows[-1]) for rows in result.partitions()])
        with psycopg.connect(sys.argv[1]) as connection, connection.cursor("orders", binary=True) as cursor:
            print(cursor.execute("SELECT * FROM tool_orders WHERE id > %s ORDER BY id", [7]).fetchmany(2))
        """))
        .contains("(265, (4998,");
  }

  @Test
  void preparesPasswordsAsLibpqDoes() {
    assertThat(
            comparePythonOutputs(
                """
        import psycopg, sys
        with psycopg.connect(sys.argv[1], autocommit=True) as admin:
            for password in ["so\\u00adft", "og\\u1680ham", "\\u2168 e\\u0301", "\\u2168\\U0001f600", "\\u2168\\u0007", "\\u0627\\u2460", "\\u00ad"]:
                admin.execute(f"CREATE USER tool_user PASSWORD '{password}'")
                with psycopg.connect(sys.argv[1], user="tool_user", password=password) as connection:
                    print(connection.execute("SELECT current_user").fetchone())
                admin.execute("DROP USER tool_user")
        """))
        .hasLineCount(7);
  }

  @Test
  void servesSequelize() {
    assertThat(
            compareOutputs(
                List.of(
                    "env",
                    "NODE_PATH=" + TOOLS_DIRECTORY.resolve("node/node_modules"),
                    "node",
                    "-"),
                """
        const { Sequelize, DataTypes, Op } = require("sequelize");
        (async () => {
          for (const timezone of ["+00:00", "+09:00"]) {
            const sequelize = new Sequelize(process.argv[2], { logging: false, timezone });
            await sequelize.authenticate();
            const columns = { note: DataTypes.TEXT, total: DataTypes.DECIMAL, paid: DataTypes.BOOLEAN, placed_at: DataTypes.DATE };
            const Order = sequelize.define("tool_order", columns, { timestamps: false });
            const where = { placed_at: { [Op.gte]: new Date("2026-01-01T01:00Z") }, note: { [Op.iLike]: "%A%" } };
            console.log(await Order.findAndCountAll({ where, order: ["id"], limit: 2, offset: 1, raw: true }));
            console.log(await sequelize.transaction((transaction) => Order.sum("total", { transaction })));
            console.log(await sequelize.query("SELECT ARRAY[id], '[1]'::jsonb FROM tool_paid WHERE id = ANY($1)", { bind: [[3, 4]], type: "SELECT" }));
            const schema = sequelize.getQueryInterface();
            console.log(Object.entries(await schema.describeTable("tool_orders")).sort());
            console.log((await schema.showAllTables()).filter((name) => name.startsWith("tool_")), await schema.showIndex("tool_orders"));
            await sequelize.close();
          }
        })();
        """))
        .contains("3125625");
  }

  /** Superset is too large to install for every run, so this replays its statements. */
  @Test
  void answersTheStatementsOfSuperset() throws IOException, SQLException {
    List<String> statements =
        Resources.readLines(
            Resources.getResource(DataToolsTest.class, "superset.sql"), StandardCharsets.UTF_8);
    try (PostgresComparison comparison = PostgresComparison.open()) {
      assertThat(statements)
          .hasSizeGreaterThan(20)
          .allSatisfy(
              sql ->
                  assertThat(
                          StatementResult.executeStatement(comparison.logLake(), sql)
                              .errorMessage())
                      .isEmpty());
      // The others return all objects of a server, their identifiers or arbitrary rows.
      comparison.assertSameResults(
          statements.stream()
              .filter(
                  sql ->
                      sql.contains("tool_orders")
                          && !sql.matches("SELECT c.oid .*|.* as table_oid.*"))
              .map("SELECT * FROM (%s) AS result ORDER BY 1"::formatted)
              .filter(sql -> !sql.contains("LIMIT 101"))
              .toList());
    }
  }

  private static String comparePythonOutputs(String script) {
    return compareOutputs(
        List.of(TOOLS_DIRECTORY.resolve("drivers/bin/python").toString(), "-"), script);
  }

  /**
   * Passes each server's URL as the last argument of {@code command}, and returns the common
   * output.
   */
  private static String compareOutputs(List<String> command, String script) {
    List<Programs.Outcome> outcomes =
        Stream.of(ReferencePostgres.getShared().getSqlUrl(), TestCluster.getShared().getSqlUrl())
            .map(
                url ->
                    Programs.run(Stream.concat(command.stream(), Stream.of(url)).toList(), script))
            .toList();
    String expectedOutput = outcomes.getFirst().requireSuccess();
    assertThat(outcomes.getLast().requireSuccess())
        .as(outcomes.getLast().errorOutput())
        .isEqualTo(expectedOutput);
    assertThat(outcomes.getLast().errorOutput().split("ERROR:", -1))
        .hasSameSizeAs(outcomes.getFirst().errorOutput().split("ERROR:", -1));
    return expectedOutput;
  }
}
