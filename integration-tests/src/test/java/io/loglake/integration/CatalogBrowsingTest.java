package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.integration.postgres.PostgresComparison;
import io.loglake.server.local.SqlConnections;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Browses tables and users with the clients that analysts use. */
final class CatalogBrowsingTest {
  private static TestCluster cluster;

  @BeforeAll
  static void createTable() throws SQLException {
    cluster = TestCluster.getShared();
    cluster.execute(
        """
        CREATE TABLE browsed (id BIGINT NOT NULL, seen_at TIMESTAMP(3), "Label" VARCHAR, price DECIMAL(12, 2), tags MAP<VARCHAR, VARCHAR>)
        WITH (time_column = 'seen_at', bucket_by = 'id')""");
    cluster.produce(
        "browsed",
        List.of(
            "{\"id\": 1, \"seen_at\": \"2024-01-01T00:00:00Z\", \"price\": 1.5, \"tags\": {\"a\": \"b\"}}",
            "not json"));
    cluster.waitForRowCount("browsed", 1);
  }

  @Test
  void describesObjectsInPsql() {
    assertThat(runPsql("\\dt")).contains("public|browsed|table|admin").doesNotContain("system");
    assertThat(runPsql("\\dt+ browsed"))
        .startsWith("public|browsed|table|admin|permanent")
        .contains("bytes");
    assertThat(runPsql("\\d browsed").lines())
        .containsExactly(
            "id|bigint||not null|",
            "seen_at|timestamp(3) without time zone|||",
            "Label|text|||",
            "price|numeric(12,2)|||",
            "tags|json|||");
    assertThat(runPsql("\\d+ browsed")).contains("price|numeric(12,2)");
    assertThat(runPsql("\\d system.nodes")).contains("node_id|text");
    assertThat(runPsql("\\dv system.*")).contains("system|queries|view");
    assertThat(runPsql("\\l+")).startsWith("loglake|admin|UTF8");
    assertThat(runPsql("\\du")).contains("admin|Superuser");
    assertThat(runPsql("\\dn")).contains("public|admin", "system|admin");
    assertThat(runPsql("\\di") + runPsql("\\df")).doesNotContain("browsed");
  }

  @Test
  void pointsAtAMisspelledColumnInPsql() {
    assertThat(
            Programs.runPsql(cluster.getSqlUrl(), "SELECT id, pricee FROM browsed")
                .errorOutput()
                .lines())
        .containsSequence(
            "LINE 1: SELECT id, pricee FROM browsed",
            " ".repeat(19) + "^",
            "HINT:  Perhaps you meant to reference the column \"price\".");
  }

  @Test
  void answersJdbcMetadata() throws SQLException {
    try (Connection connection = cluster.connect()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(
              readColumns(
                  metadata.getTables(null, null, "brow%", null),
                  "TABLE_SCHEM",
                  "TABLE_NAME",
                  "TABLE_TYPE"))
          .containsExactly("public|browsed|TABLE");
      assertThat(
              readColumns(
                  metadata.getColumns(null, "public", "browsed", "%"),
                  "COLUMN_NAME",
                  "DATA_TYPE",
                  "IS_NULLABLE"))
          .containsExactly(
              "id|" + Types.BIGINT + "|NO",
              "seen_at|" + Types.TIMESTAMP + "|YES",
              "Label|" + Types.VARCHAR + "|YES",
              "price|" + Types.NUMERIC + "|YES",
              "tags|" + Types.OTHER + "|YES");
      assertThat(
              readColumns(
                  metadata.getColumns(null, "public", "browsed", "price"),
                  "COLUMN_SIZE",
                  "DECIMAL_DIGITS"))
          .containsExactly("12|2");
      assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "system");
      assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("loglake");
      assertThat(readColumns(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "text");
      assertThat(readColumns(metadata.getTablePrivileges(null, "public", "browsed"), "PRIVILEGE"))
          .contains("SELECT");
      for (ResultSet result :
          List.of(
              metadata.getPrimaryKeys(null, "public", "browsed"),
              metadata.getImportedKeys(null, "public", "browsed"),
              metadata.getIndexInfo(null, "public", "browsed", false, false),
              metadata.getBestRowIdentifier(null, "public", "browsed", 0, true),
              metadata.getFunctions(null, "public", "%"),
              metadata.getProcedures(null, "public", "%"),
              metadata.getUDTs(null, null, null, null))) {
        assertThat(TestCluster.readRows(result)).isEmpty();
      }
      assertThat(metadata.getSQLKeywords()).contains("ilike");
      assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
      assertThat(metadata.getDefaultTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    }
  }

  @Test
  void reflectsATableInSqlAlchemy() {
    Programs.Outcome outcome =
        Programs.runPython(
            """
        import sys
        import sqlalchemy
        engine = sqlalchemy.create_engine(sys.argv[1].replace("postgresql:", "postgresql+psycopg:"))
        inspector = sqlalchemy.inspect(engine)
        print("browsed" in inspector.get_table_names(), inspector.has_table("missing"), "browsed" in inspector.get_view_names())
        table = sqlalchemy.Table("browsed", sqlalchemy.MetaData(), autoload_with=engine)
        print([(column.name, str(column.type), column.nullable) for column in table.columns])
        with engine.connect() as connection:
            print(connection.execute(sqlalchemy.select(table.c.price, table.c.tags).where(table.c.id.in_([1, 2])).limit(5)).all())
        """,
            cluster.getSqlUrl());
    assertThat(outcome.output().lines())
        .as(outcome.errorOutput())
        .containsExactly(
            "True False False",
            "[('id', 'BIGINT', False), ('seen_at', 'TIMESTAMP', True), ('Label', 'TEXT', True), ('price', 'NUMERIC(12, 2)', True), ('tags', 'JSON', True)]",
            "[(Decimal('1.50'), {'a': 'b'})]");
  }

  @Test
  void listsAPrimaryKeyAsPostgresDoes() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      session.assertSameResults(
          "CREATE TABLE key_listed (note TEXT, \"Day\" DATE, id BIGINT, PRIMARY KEY (id, \"Day\"))",
          "CREATE TABLE key_named (id INTEGER CONSTRAINT by_id PRIMARY KEY)",
          "SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('key_listed'::regclass, 'key_named'::regclass) ORDER BY 1",
          "SELECT n, unnest(a), unnest(ARRAY['x', 'y']), generate_subscripts(a, 1) FROM (VALUES (1, ARRAY[7, 8, 9]), (2, ARRAY[5]), (3, NULL)) v (n, a) ORDER BY 1, 3, 2",
          "SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'key_listed'",
          "SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey) WHERE indrelid = 'key_listed'::regclass AND indisprimary ORDER BY attnum",
          "SELECT constraint_name, column_name, ordinal_position FROM information_schema.table_constraints c JOIN information_schema.key_column_usage USING (constraint_name) WHERE c.table_name = 'key_listed' AND constraint_type = 'PRIMARY KEY' ORDER BY 3");
      assertThat(readKeyMetadata(session.logLake()))
          .hasSize(4)
          .isEqualTo(readKeyMetadata(session.postgres()));
    }
    Programs.Outcome outcome =
        Programs.runPython(
            """
            import sys
            import sqlalchemy
            engine = sqlalchemy.create_engine(sys.argv[1].replace("postgresql:", "postgresql+psycopg:"))
            table = sqlalchemy.Table("key_listed", sqlalchemy.MetaData(), autoload_with=engine)
            print(table.primary_key.name, table.primary_key.columns.keys(), table.indexes)
            """,
            cluster.getSqlUrl());
    assertThat(outcome.output().strip())
        .as(outcome.errorOutput())
        .isEqualTo("key_listed_pkey ['id', 'Day'] set()");
  }

  private static List<String> readKeyMetadata(Connection connection) throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    List<String> rows =
        new ArrayList<>(
            readColumns(
                metadata.getPrimaryKeys(null, "public", "key_listed"),
                "PK_NAME",
                "KEY_SEQ",
                "COLUMN_NAME"));
    rows.addAll(
        readColumns(
            metadata.getIndexInfo(null, "public", "key_listed", true, false),
            "INDEX_NAME",
            "ORDINAL_POSITION",
            "COLUMN_NAME",
            "ASC_OR_DESC"));
    return rows;
  }

  @Test
  void answersInformationSchemaAndSystemTables() throws SQLException {
    assertThat(
            cluster.queryRows(
                "SELECT table_schema, table_type FROM information_schema.tables WHERE table_name = 'browsed'"))
        .containsExactly("public|BASE TABLE");
    assertThat(
            cluster.queryRows(
                "SELECT data_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'browsed' AND column_name = 'price'"))
        .containsExactly("numeric|12|2");
    assertThat(
            cluster.queryRows(
                "SELECT sum(row_count) FROM system.files WHERE table_name = 'browsed'"))
        .containsExactly("1");
    assertThat(
            cluster.queryRows(
                "SELECT DISTINCT state FROM system.ingest_partitions WHERE table_name = 'browsed'"))
        .containsExactly("running");
    assertThat(cluster.queryRows("SELECT DISTINCT state FROM system.nodes WHERE role = 'query'"))
        .containsExactly("up");
    assertThat(runPsql("EXPLAIN ANALYZE SELECT * FROM browsed WHERE id = 1"))
        .contains(
            "TableScan",
            "Result: rows=1",
            "Pruned: buckets=65535 files=0",
            "Path: rows for the generic engine: scans=1",
            "Cache: hits=",
            "Slowest task: ");
    assertThat(runPsql("EXPLAIN ANALYZE SELECT count(*) FROM browsed WHERE id > 0"))
        .contains("Path: aggregate kernel")
        .doesNotContain("generic engine");
    assertThat(runPsql("EXPLAIN ANALYZE SELECT row_number() OVER (ORDER BY id) FROM browsed"))
        .contains("generic engine");
  }

  @Test
  void enforcesTheRoleOfACreatedUser() throws SQLException {
    cluster.execute("CREATE USER browsing_analyst PASSWORD 'first-secret' ROLE read_only");
    try (Connection analyst =
        SqlConnections.connect(
            cluster.getSqlUrl().replaceFirst("//.*@", "//browsing_analyst:first-secret@"))) {
      assertThat(
              TestCluster.readRows(
                  analyst
                      .createStatement()
                      .executeQuery("SELECT current_user, count(*) FROM browsed")))
          .containsExactly("browsing_analyst|1");
      assertThatThrownBy(() -> analyst.createStatement().execute("DROP TABLE browsed"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      cluster.execute("DROP USER browsing_analyst");
      assertThatThrownBy(() -> analyst.createStatement().execute("SELECT * FROM browsed"))
          .hasFieldOrPropertyWithValue("SQLState", "28000");
    }
  }

  private static String runPsql(String command) {
    Programs.Outcome outcome = Programs.runPsql(cluster.getSqlUrl(), command);
    assertThat(outcome.errorOutput()).as(command).doesNotContain("ERROR");
    return outcome.output();
  }

  private static List<String> readColumns(ResultSet result, String... labels) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (String label : labels) {
        values.add(result.getString(label));
      }
      rows.add(String.join("|", values));
    }
    return rows;
  }
}
