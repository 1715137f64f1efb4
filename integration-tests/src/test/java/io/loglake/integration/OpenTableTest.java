package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads tables through the Iceberg REST catalog and the S3 endpoint with pyiceberg. */
class OpenTableTest {
  private static final String PRELUDE =
      """
      import datetime, decimal, json, sys, psycopg, pyarrow.fs, requests
      from pyiceberg.catalog import load_catalog
      from pyiceberg import exceptions
      sql_url, http_url, other_http_url, password = sys.argv[1:]
      sql = psycopg.connect(sql_url, autocommit=True)
      def open_catalog(token):
          return load_catalog("loglake", type="rest", uri=http_url + "/iceberg", token=token)
      def assert_raises(error, action):
          try:
              action()
          except error:
              return
          raise AssertionError(f"expected {error}")
      catalog = open_catalog("admin:" + password)
      """;
  private static TestCluster cluster;

  @BeforeAll
  static void createTable() throws SQLException {
    cluster = TestCluster.getShared();
    cluster.execute(
        """
        CREATE TABLE open_events (id BIGINT NOT NULL, event_time TIMESTAMP(3), name VARCHAR, flag BOOLEAN, small INTEGER,
          ratio DOUBLE PRECISION, price DECIMAL(7, 2), total DECIMAL(18, 4), birthday DATE, seen TIMESTAMPTZ, tags MAP<VARCHAR, VARCHAR>)
        WITH (time_column = 'event_time', bucket_by = 'name', kafka_partitions = '2')""");
    cluster.execute("CREATE TABLE open_empty (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce(
        "open_events",
        IntStream.range(0, 20_000)
            .mapToObj(
                id ->
                    id % 10 == 0
                        ? "{\"id\": %d, \"event_time\": %d}".formatted(id, 1_800_000_000_000L + id)
                        : """
        {"id": %d, "event_time": %d, "name": "né-%d", "flag": %b, "small": %d, "ratio": %d.5, "price": "%d.25", "total": "-%d.0625", \
        "seen": "2027-07-01T12:00:00.123+02:00", "birthday": "19%02d-02-03", "tags": {"a": "%d", "b": null}}"""
                            .formatted(
                                id,
                                1_800_000_000_000L + id * 1001L,
                                id % 700,
                                id % 3 == 0,
                                id * 7919 % 5000,
                                id,
                                id,
                                id * 1_000_003L,
                                id % 100,
                                id % 5))
            .toList());
    cluster.waitForRowCount("open_events", 20_000);
    cluster.execute("ALTER TABLE open_events ADD COLUMN added VARCHAR");
    cluster.produce("open_events", List.of("{\"id\": 20000, \"added\": \"new\"}"));
    cluster.waitForRowCount("open_events", 20_001);
  }

  private static void runScript(String script) {
    List<String> httpUrls = cluster.getStatus().httpUrls();
    Programs.runPython(
            PRELUDE + script,
            cluster.getSqlUrl(),
            httpUrls.getFirst(),
            httpUrls.getLast(),
            cluster.getAdminPassword())
        .requireSuccess();
  }

  @Test
  void returnsSameRowsAsSqlAtEachSnapshot() {
    runScript(
        """
        def read_rows(scan):
            rows = sorted(scan.to_arrow().to_pylist(), key=lambda row: row["id"])
            return [tuple(dict(value) if isinstance(value, list) else value for value in row.values()) for row in rows]
        assert catalog.list_namespaces() == [("public",)]
        assert ("public", "open_events") in catalog.list_tables("public")
        assert catalog.table_exists("public.open_events") and not catalog.table_exists("public.missing")
        assert catalog.load_table("public.open_empty").scan().to_arrow().num_rows == 0
        table = catalog.load_table("public.open_events")
        sql.execute(f"SET snapshot_id = {table.current_snapshot().snapshot_id}")
        expected = sql.execute("SELECT * FROM open_events ORDER BY id").fetchall()
        assert len(expected) == 20001 and expected[-1][-1] == "new"
        assert read_rows(table.scan()) == expected
        filtered = sql.execute("SELECT * FROM open_events WHERE event_time >= '2027-01-15 10:00:00' AND name = 'né-7' ORDER BY id").fetchall()
        assert str(table.schema().find_type("seen")) == "timestamptz"
        assert table.scan(row_filter="seen = '2027-07-01T05:00:00.123-05:00'").to_arrow().num_rows == 18000
        assert filtered and read_rows(table.scan(row_filter="event_time >= '2027-01-15T10:00:00' AND name = 'né-7'")) == filtered
        # Only the file with a NULL event_time has no bounds. A later merge may leave no other file.
        appended = next(snapshot for snapshot in table.snapshots() if int(snapshot.summary["total-records"]) == 20001)
        scan = table.scan(snapshot_id=appended.snapshot_id)
        assert 1 == len(list(scan.filter("event_time > '2030-01-01T00:00:00'").plan_files())) < len(list(scan.plan_files()))
        earlier = next(snapshot for snapshot in table.snapshots() if int(snapshot.summary["total-records"]) > 0)
        sql.execute(f"SET snapshot_id = {earlier.snapshot_id}")
        expected_ids = sql.execute("SELECT id FROM open_events ORDER BY id").fetchall()
        assert 0 < len(expected_ids) < 20001
        assert read_rows(table.scan(snapshot_id=earlier.snapshot_id, selected_fields=("id",))) == expected_ids
        """);
  }

  @Test
  void readsAColumnThatHasTheNameOfAMapKey() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE open_dotted ("m.key" VARCHAR, m MAP<VARCHAR, VARCHAR>, "0" BIGINT)
        WITH (kafka_partitions = '1')""");
    cluster.produce(
        "open_dotted", List.of("{\"m.key\": \"text\", \"m\": {\"a\": \"b\"}, \"0\": 7}"));
    cluster.waitForRowCount("open_dotted", 1);

    runScript(
        """
        rows = catalog.load_table("public.open_dotted").scan().to_arrow().to_pylist()
        assert rows == [{"m.key_": "text", "m": [("a", "b")], "0": 7}], rows
        """);
  }

  @Test
  void enforcesGrantsOnEveryRoute() throws SQLException {
    cluster.execute("CREATE TABLE open_private (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("open_private", List.of("private payload", "{\"id\": 1}"));
    cluster.waitForRowCount("open_private", 1);
    runScript(
        """
        sql.execute("CREATE USER open_guest PASSWORD 'secret' ROLE restricted")
        sql.execute("GRANT SELECT ON open_private, open_empty TO open_guest")
        guest = psycopg.connect(sql_url, user="open_guest", password="secret", autocommit=True)
        guest_catalog = open_catalog("open_guest:secret")
        table = guest_catalog.load_table("public.open_private")
        snapshot_id = table.current_snapshot().snapshot_id
        def list_system_tables_with_rows():
            names = "rejected_records files tables snapshots source_offsets ingest_partitions columns".split()
            return [name for name in names if guest.execute(f"SELECT 1 FROM system.{name} WHERE table_name = 'open_private'").fetchall()]
        def query_http(**fields):
            return requests.post(other_http_url + "/v1/query", json={"sql": "TABLE open_private", **fields}, auth=("open_guest", "secret"))
        assert table.scan().to_arrow().num_rows == 1 and query_http().json()["rows"] == [[1]]
        assert len(list_system_tables_with_rows()) == 7

        sql.execute("INSERT INTO open_private VALUES (2)")
        sql.execute("DELETE FROM open_private WHERE id = 1")
        assert query_http(snapshot_id=snapshot_id).status_code == 403
        assert_raises(OSError, lambda: table.scan().to_arrow())
        assert catalog.load_table("public.open_private").scan(snapshot_id=snapshot_id).to_arrow().to_pylist() == [{"id": 1}]
        table = guest_catalog.load_table("public.open_private")
        assert {row["id"] for snapshot in table.snapshots() for row in table.scan(snapshot_id=snapshot.snapshot_id).to_arrow().to_pylist()} == {2}

        sql.execute("CREATE VIEW open_sevens AS SELECT id, name FROM open_events WHERE id % 700 = 7")
        sql.execute("CREATE VIEW open_ungranted AS SELECT id FROM open_events")
        sql.execute("GRANT SELECT ON open_sevens TO open_guest")
        assert guest.execute("SELECT count(*) FROM open_sevens WHERE replace(name, 'né-7', '1')::int = 1").fetchone() == (29,)

        sql.execute("REVOKE SELECT ON open_private FROM open_guest")

        assert query_http().status_code == 403
        assert list_system_tables_with_rows() == []
        for statement in ["TABLE open_private", "COPY open_private TO STDOUT", "EXPLAIN ANALYZE TABLE open_private"]:
            assert_raises(psycopg.errors.InsufficientPrivilege, lambda: guest.execute(statement))
        for path in ["/v1/tables", "/v1/status"]:
            tables = requests.get(other_http_url + path, auth=("open_guest", "secret")).json()["tables"]
            assert {table["name"] for table in tables} == {"open_empty"}
        assert [view["name"] for view in requests.get(http_url + "/v1/tables", auth=("open_guest", "secret")).json()["views"]] == ["open_sevens"]
        assert guest_catalog.list_tables("public") == [("public", "open_empty")]
        assert_raises(exceptions.ForbiddenError, lambda: guest_catalog.load_table("public.open_private"))
        assert_raises(OSError, lambda: table.scan().to_arrow())
        """);
  }

  @Test
  void enforcesSchemasRolesAndColumnGrantsOnEveryRoute() throws SQLException {
    cluster.execute("CREATE SCHEMA crm");
    cluster.execute(
        "CREATE TABLE loglake.crm.people (id BIGINT, email VARCHAR) WITH (kafka_partitions = '1')");
    cluster.produce(
        "crm.people", List.of("private payload", "{\"id\": 1, \"email\": \"private\"}"));
    cluster.waitForRowCount("loglake.crm.people", 1);
    runScript(
        """
        sql.execute("CREATE USER crm_guest PASSWORD 'secret' ROLE restricted; CREATE ROLE crm_readers; GRANT crm_readers TO crm_guest")
        sql.execute("GRANT USAGE ON SCHEMA crm TO crm_readers; GRANT SELECT ON crm.people TO crm_readers")
        guest = psycopg.connect(sql_url, user="crm_guest", password="secret", options="-c search_path=crm", autocommit=True)
        guest_catalog = open_catalog("crm_guest:secret")
        def query_http(statement):
            return requests.post(other_http_url + "/v1/query", json={"sql": statement}, auth=("crm_guest", "secret"))
        def list_tables(path):
            return requests.get(other_http_url + path, auth=("crm_guest", "secret")).json()["tables"]
        def list_system_tables_with_rows():
            names = "rejected_records files tables snapshots source_offsets ingest_partitions".split()
            return [name for name in names if guest.execute(f"SELECT 1 FROM system.{name} WHERE table_name = 'crm.people'").fetchall()]
        def assert_files_are_denied():
            assert list_system_tables_with_rows() == [] and list_tables("/v1/status") == []
            assert query_http("TABLE crm.people").status_code == 403
            assert_raises(psycopg.errors.InsufficientPrivilege, lambda: guest.execute("COPY crm.people TO STDOUT"))
            assert_raises((exceptions.ForbiddenError, exceptions.NoSuchTableError), lambda: guest_catalog.load_table("crm.people"))
            assert_raises(exceptions.NoSuchTableError, lambda: guest_catalog.load_table(("public", "crm.people")))
            assert_raises(OSError, lambda: table.scan().to_arrow())
        assert guest_catalog.list_namespaces() == [("crm",), ("public",)]
        assert guest_catalog.list_tables("crm") == [("crm", "people")] and guest_catalog.list_tables("public") == []
        table = guest_catalog.load_table("crm.people")
        assert table.scan().to_arrow().to_pylist() == [{"id": 1, "email": "private"}]
        assert len(list_system_tables_with_rows()) == 6

        sql.execute("REVOKE USAGE ON SCHEMA crm FROM crm_readers")
        assert_files_are_denied()
        assert guest_catalog.list_namespaces() == [("public",)] and list_tables("/v1/tables") == []
        assert guest.execute("SELECT 1 FROM pg_class WHERE relname = 'people' UNION SELECT 1 FROM pg_namespace WHERE nspname = 'crm'").fetchall() == []

        sql.execute("GRANT USAGE ON SCHEMA crm TO crm_guest; REVOKE crm_readers FROM crm_guest; GRANT SELECT (id) ON crm.people TO crm_guest")
        assert_files_are_denied()
        assert guest_catalog.list_tables("crm") == []
        assert query_http("SELECT id FROM crm.people").json()["rows"] == [[1]]
        assert [(entry["sql_name"], column["name"]) for entry in list_tables("/v1/tables") for column in entry["columns"]] == [("crm.people", "id")]
        assert guest.execute("SELECT attname FROM pg_attribute WHERE attrelid = 'people'::regclass").fetchall() == [("id",)]
        with guest.cursor().copy("COPY crm.people (id) TO STDOUT") as copy:
            assert list(copy.rows()) == [("1",)]
        for statement in ["COPY people (email) TO STDOUT", "COPY people FROM STDIN"]:
            assert_raises(psycopg.errors.InsufficientPrivilege, lambda: guest.execute(statement))

        sql.execute("GRANT CREATE ON SCHEMA crm TO crm_guest")
        guest.execute("CREATE TABLE notes (id BIGINT)")
        with guest.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write_row([7])
        assert guest_catalog.load_table("crm.notes").scan().to_arrow().to_pylist() == [{"id": 7}]
        sql.execute("DROP SCHEMA crm CASCADE")
        """);
  }

  @Test
  void readsFilesFromBeforeAndAfterAWidening() {
    runScript(
        """
        from decimal import Decimal
        sql.execute("CREATE TABLE open_widened (id INTEGER NOT NULL, price DECIMAL(5, 2) NOT NULL) WITH (source = 'none')")
        sql.execute("INSERT INTO open_widened VALUES (-1, -1.25)")
        for change in ["id TYPE BIGINT", "price TYPE DECIMAL(18, 2)", "price DROP NOT NULL"]:
            sql.execute("ALTER TABLE open_widened ALTER " + change)
        sql.execute("INSERT INTO open_widened VALUES (4294967296, 123456789012.5), (2, NULL)")
        rows = catalog.load_table("public.open_widened").scan().to_arrow().sort_by("id").to_pylist()
        assert [tuple(row.values()) for row in rows] == [
            (-1, Decimal("-1.25")), (2, None), (4294967296, Decimal("123456789012.5"))], rows
        """);
  }

  @Test
  void omitsReplacedRowsOfATableWithAPrimaryKey() {
    runScript(
        """
        sql.execute("CREATE TABLE open_keyed (id BIGINT PRIMARY KEY, version BIGINT)")
        sql.execute("INSERT INTO open_keyed SELECT id, 0 FROM generate_series(1, 5000) AS ids (id)")
        expected_rows = {}
        for statement in [
                "UPDATE open_keyed SET version = 1 WHERE id % 100 = 1",
                "INSERT INTO open_keyed VALUES (1, 2), (2, 2), (5001, 2) ON CONFLICT (id) DO UPDATE SET version = excluded.version",
                "DELETE FROM open_keyed WHERE id % 1000 = 1"]:
            sql.execute(statement)
            snapshot_id = catalog.load_table("public.open_keyed").current_snapshot().snapshot_id
            expected_rows[snapshot_id] = sql.execute("SELECT id, version FROM open_keyed ORDER BY id").fetchall()
        table = catalog.load_table("public.open_keyed")
        assert [len(rows) for rows in expected_rows.values()] == [5000, 5001, 4995]
        assert any(task.delete_files for snapshot in table.snapshots() for task in table.scan(snapshot_id=snapshot.snapshot_id).plan_files())
        for snapshot_id, expected in expected_rows.items():
            rows = table.scan(snapshot_id=snapshot_id).to_arrow().sort_by("id").to_pylist()
            assert [tuple(row.values()) for row in rows] == expected, snapshot_id
        """);
  }

  @Test
  void assignsEachSchemaItsOwnId() {
    runScript(
        """
        sql.execute("CREATE TABLE open_evolving AS SELECT 1 AS id, 'a' AS name")
        other_catalog = load_catalog("loglake", type="rest", uri=other_http_url + "/iceberg", token="admin:" + password)
        schema_ids = [catalog.load_table("public.open_evolving").schema().schema_id]
        for change, expected_row in [
                ("ADD COLUMN seen TIMESTAMP", {"id": 1, "name": "a", "seen": None}),
                ("ALTER COLUMN seen TYPE TIMESTAMPTZ", {"id": 1, "name": "a", "seen": None}),
                ("ALTER COLUMN id TYPE BIGINT", {"id": 1, "name": "a", "seen": None}),
                ("RENAME COLUMN name TO label", {"id": 1, "label": "a", "seen": None}),
                ("DROP COLUMN label", {"id": 1, "seen": None}),
                ("ADD COLUMN label VARCHAR", {"id": 1, "seen": None, "label": None})]:
            sql.execute("ALTER TABLE open_evolving " + change)
            table = catalog.load_table("public.open_evolving")
            assert table.scan().to_arrow().to_pylist() == [expected_row], change
            assert table.schema().schema_id not in schema_ids, change
            schema_ids.append(table.schema().schema_id)
        sql.execute("ALTER TABLE open_evolving RENAME TO open_evolved")
        renamed = other_catalog.load_table("public.open_evolved")
        assert renamed.schema().schema_id == schema_ids[-1]
        assert renamed.snapshots()[0] == table.snapshots()[0]
        """);
  }

  @Test
  void servesOnlyReadsOfAuthenticatedUsers() {
    runScript(
        """
        def read_object(table, url, location, secret=None):
            properties = table.io.properties
            filesystem = pyarrow.fs.S3FileSystem(endpoint_override=url, region="us-east-1", access_key=properties["s3.access-key-id"], secret_key=secret or properties["s3.secret-access-key"])
            return filesystem.open_input_file(location.removeprefix("s3://")).read()
        assert_raises(exceptions.UnauthorizedError, lambda: open_catalog("admin:wrong").list_namespaces())
        assert requests.delete(http_url + "/iceberg/v1/namespaces/public/tables/open_events", auth=("admin", password)).status_code == 403
        assert_raises(exceptions.NoSuchTableError, lambda: catalog.load_table("public.missing"))
        sql.execute("CREATE USER open_reader PASSWORD 'first password' ROLE read_only")
        table = open_catalog("open_reader:first password").load_table("public.open_events")
        manifest = table.current_snapshot().manifests(table.io)[0].manifest_path
        data_file = next(iter(table.scan().plan_files())).file.file_path
        assert read_object(table, http_url, manifest) == read_object(table, other_http_url, manifest)
        assert read_object(table, other_http_url, data_file)[:4] == b"PAR1"
        assert requests.get(http_url + data_file.removeprefix("s3:/")).status_code == 403
        assert_raises(OSError, lambda: read_object(table, http_url, data_file, secret="wrong"))
        assert_raises(OSError, lambda: read_object(catalog.load_table("public.open_empty"), http_url, data_file))
        assert_raises(OSError, lambda: table.io.delete(data_file))
        sql.execute("ALTER USER open_reader PASSWORD 'second password'")
        assert_raises(OSError, lambda: read_object(table, http_url, data_file))
        """);
    assertThat(
            Programs.runLogLake(
                    "verify", "--dir", cluster.getDirectory().toString(), "--table", "open_events")
                .requireSuccess())
        .contains("20001");
  }
}
