package io.loglake.integration;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parquet import, COPY FROM and large INSERTs from real clients. */
class BulkLoadTest {
  private static final String PYTHON_PRELUDE =
      """
      import datetime, decimal, json, os, random, sys, psycopg
      connection = psycopg.connect(sys.argv[1], autocommit=True)
      def query(sql):
          return connection.execute(sql).fetchall()
      generator = random.Random(1)
      pick = generator.choice
      COLUMNS = ("id bigint, flag boolean, small int, large bigint, ratio double precision, amount decimal(16, 3), "
                 "note text, day date, seen timestamp(3), tags map<varchar, varchar>")
      def create_row(row_id):
          values = [
              pick([True, False]), generator.randint(-2**31, 2**31 - 1), generator.randint(-2**63, 2**63 - 1),
              generator.random(), decimal.Decimal(generator.randint(-10**11, 10**11)).scaleb(-2),
              pick(["", "\\\\N", "\\\\.", "é😀\\",\\t\\r\\n\\\\", str(generator.random())]),
              datetime.date(1960, 1, 1) + datetime.timedelta(generator.randint(0, 40000)),
              datetime.datetime(1965, 1, 1) + datetime.timedelta(milliseconds=generator.randint(0, 2 * 10**12)),
              {key: pick([None, "v", "ü\\"\\n"]) for key in generator.sample("abcdefghijkl", generator.randint(0, 10))}]
          return (row_id, *(None if generator.random() < 0.1 else value for value in values))
      rows = [create_row(row_id) for row_id in range(17000)]
      """;

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void importsTheCodecsEncodingsAndTypesOfPyarrow(@TempDir Path directory) {
    String variants =
        """
        variants = [dict(compression=codec, data_page_version=version) for codec, version in
                    [("none", "2.0"), ("snappy", "1.0"), ("gzip", "2.0"), ("zstd", "1.0"), ("lz4", "2.0"), ("brotli", "1.0")]]
        variants[0].update(use_dictionary=False, column_encoding=dict(
            small="DELTA_BINARY_PACKED", note="DELTA_BYTE_ARRAY", ratio="BYTE_STREAM_SPLIT", flag="RLE"))
        variants[1].update(use_deprecated_int96_timestamps=True, use_compliant_nested_type=False)
        variants[2].update(coerce_timestamps="ms", store_decimal_as_integer=True, write_page_checksum=True)
        variants[3].update(dictionary_pagesize_limit=2000, data_page_size=500, row_group_size=7001)
        variants[4].update(use_dictionary=False, column_encoding=dict(large="BYTE_STREAM_SPLIT", note="DELTA_LENGTH_BYTE_ARRAY"))
        nested = [pick([None, dict(items=pick([None, [], [dict(x=1, y=[None, "z"]), None, dict(x=None, y=[])]]),
                                   page=pick([None, dict(url="u")]))]) for _ in rows]
        """;
    runPython(
        variants
            + """
        import pyarrow as arrow, pyarrow.parquet
        connection.execute(f"CREATE TABLE arrow_rows ({COLUMNS}, nested text, url text PATH '$.nested.page.url', variant text) WITH (source = 'none')")
        types = dict(id=arrow.uint32(), flag=arrow.bool_(), small=arrow.int32(), Large=arrow.int64(), ratio=arrow.float64(),
                     amount=arrow.decimal128(14, 2), note=arrow.string(), day=arrow.date32(), seen=arrow.timestamp("ns"),
                     tags=arrow.map_(arrow.string(), arrow.string()))
        table = arrow.table({name: arrow.array(values, types[name]) for name, values in zip(types, zip(*rows))} | dict(nested=nested))
        for index, options in enumerate(variants):
            os.mkdir(f"{sys.argv[2]}/variant=%C3%A9+{index}")
            arrow.parquet.write_table(table, f"{sys.argv[2]}/variant=%C3%A9+{index}/part", **options)
        arrow.parquet.write_table(table.slice(0, 0), sys.argv[2] + "/empty")
        """,
        directory.toString());

    Programs.runLogLake(
            "import",
            "--dir",
            cluster.getDirectory().toString(),
            "--table",
            "arrow_rows",
            directory.toString())
        .requireSuccess();

    runPython(
        variants
            + """
        expected = [(*row, value and json.dumps(value, separators=(",", ":")), value and value["page"] and "u")
                    for row, value in zip(rows, nested)]
        for index, options in enumerate(variants):
            assert [row[:-1] for row in query(f"SELECT * FROM arrow_rows WHERE variant = 'é+{index}' ORDER BY id")] == expected, options
        connection.execute("DROP TABLE arrow_rows")
        """,
        "");
  }

  @Test
  void copiesEachFormatWhereverItsMessagesEnd() {
    runPython(
        """
        connection.execute(f"CREATE TABLE copied_rows ({COLUMNS}) WITH (source = 'none')")
        for options in ["FORMAT text", "FORMAT binary"]:
            connection.execute("TRUNCATE copied_rows")
            with connection.cursor().copy(f"COPY copied_rows FROM STDIN ({options})") as copy:
                copy.set_types("int8 bool int4 int8 float8 numeric text date timestamp json".split())
                for row in rows:
                    copy.write_row((*row[:-1], None if row[-1] is None else psycopg.types.json.Json(row[-1])))
            assert query("SELECT * FROM copied_rows ORDER BY _source_offset") == rows, options
        for options in ["FORMAT text, DELIMITER ','", "FORMAT binary", "FORMAT csv, HEADER", "FORMAT csv, ESCAPE '\\\\', NULL 'NA'"]:
            with connection.cursor().copy(f"COPY copied_rows TO STDOUT ({options})") as copy:
                data = b"".join(bytes(message) for message in copy)
            connection.execute("TRUNCATE copied_rows")
            with connection.cursor().copy(f"COPY copied_rows FROM STDIN ({options})") as copy:
                for offset in range(5000):
                    copy.write(data[offset:offset + 1])
                copy.write(data[5000:])
            assert query("SELECT * FROM copied_rows ORDER BY id") == rows, options
        connection.execute("DROP TABLE copied_rows")
        """,
        "");
  }

  @Test
  void readsEscapesAndEndMarkersAsPostgres() {
    runPython(
        """
        connection.execute("CREATE TABLE escaped_rows (note text) WITH (source = 'none')")
        for options, data, expected in [
                ("ENCODING 'LATIN1'", b"\\xe9\\\\xc3\\\\251\\n", [("\\xe9\\xe9",)]),
                ("ENCODING 'WIN1252', NULL E'\\\\u20ac'", b"\\x80\\n\\x80\\x80\\n", [(None,), ("\\u20ac\\u20ac",)]),
                ("ENCODING 'LATIN1'", b"\\\\xe9\\n", "22021"), ("ENCODING 'WIN1252'", b"\\x81\\n", "22021"),
                ("FORMAT text", b"a\\\\.b\\n", "22P04"), ("FORMAT text", b"a\\\\.\\n", "22P04"),
                ("FORMAT text", b"a\\\\\\\\.\\n\\\\.\\n", [("a\\\\.",)]),
                ("FORMAT csv", b"a\\n\\\\.", [("a",), ("\\\\.",)]), ("FORMAT csv", b"a\\n\\\\.\\n", [("a",)])]:
            connection.execute("TRUNCATE escaped_rows")
            try:
                with connection.cursor().copy(f"COPY escaped_rows FROM STDIN ({options})") as copy:
                    copy.write(data)
                actual = query("SELECT note FROM escaped_rows ORDER BY _source_offset")
            except psycopg.Error as error:
                actual = error.sqlstate
            assert actual == expected, (options, data, actual)
        """,
        "");
  }

  @Test
  void copiesNoRowAfterAnErrorAndNamesItsLine() {
    runPython(
        """
        connection.execute("CREATE TABLE refused_rows (id int NOT NULL, amount decimal(4, 1), note text) WITH (source = 'none')")
        for last_line, sql_state, location in [
                (b"x,1,a", "22P02", ", column id"), (b"2147483648,1,a", "22003", ", column id"), (b",1,a", "23502", ", column id"),
                (b"1,1.25,a", "22003", ", column amount"), (b"1,1", "22P04", ", column note"), (b"1,1,\\xff", "22021", ", column note"),
                (b"1,1,a,b", "22P04", ""), (b'1,1,"a', "22P04", ""), (b"1,1,a\\r\\n", "22P04", ""), (b"1,1," + b"a" * 2**21, "54000", "")]:
            try:
                with connection.cursor().copy("COPY refused_rows FROM STDIN CSV") as copy:
                    copy.write(b"1,1,a\\n" * 100000 + last_line)
                raise AssertionError("expected " + sql_state)
            except psycopg.Error as error:
                assert error.sqlstate == sql_state and f"line 100001{location}:" in str(error), (error.sqlstate, error)
        try:
            with connection.cursor().copy("COPY refused_rows FROM STDIN CSV") as copy:
                copy.write(b"1,1,a\\n" * 100000)
                raise KeyError
        except KeyError:
            assert query("SELECT count(*) FROM refused_rows") == [(0,)]
        """,
        "");
  }

  @Test
  void readsAndDeletesTheStoredRowsOfItsOwnTransaction() {
    runPython(
        """
        with connection.transaction():
            connection.execute("CREATE TABLE many_rows AS SELECT n FROM generate_series(1, 200000) AS n")
            with connection.transaction(force_rollback=True):
                connection.execute("INSERT INTO many_rows SELECT * FROM many_rows")
            connection.execute("INSERT INTO many_rows VALUES (5), (0)")
            assert connection.execute("DELETE FROM many_rows WHERE n IN (5, 200000)").rowcount == 3
            assert query("SELECT count(*), min(n), max(n) FROM many_rows") == [(199999, 0, 199999)]
            connection.execute("ALTER TABLE many_rows ADD COLUMN note text")
        assert query("SELECT count(DISTINCT _source_offset), count(*), min(n), max(n), count(note) FROM many_rows") == [(199999, 199999, 0, 199999, 0)]
        with connection.transaction(force_rollback=True):
            assert connection.execute("INSERT INTO many_rows SELECT 1, repeat('x', 1000000) FROM generate_series(1, 300)").rowcount == 300
        connection.execute("DROP TABLE many_rows")
        """,
        "");
  }

  private void runPython(String script, String argument) {
    Programs.runPython(PYTHON_PRELUDE + script, cluster.getSqlUrl(), argument).requireSuccess();
  }
}
