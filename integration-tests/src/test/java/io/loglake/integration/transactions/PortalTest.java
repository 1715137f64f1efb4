package io.loglake.integration.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import io.loglake.integration.postgres.ReferencePostgres;
import io.loglake.integration.postgres.StatementResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/** Compares the portals and the transaction status of the wire protocol with PostgreSQL's. */
final class PortalTest {
  /** Prints each reply's type, with the rows, tags, SQLSTATEs, column counts and statuses. */
  private static final String PRELUDE =
      """
      import os, socket, struct, sys, psycopg
      other, connection = (psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable") for _ in range(2))
      other.execute("DROP TABLE IF EXISTS items; CREATE TABLE items AS SELECT 1 AS id")
      raw_socket = socket.socket(fileno=os.dup(connection.fileno()))
      raw_socket.settimeout(120)
      reader = raw_socket.makefile("rb")
      def send_message(kind, body):
          raw_socket.sendall(kind.encode() + struct.pack(">i", len(body) + 4) + body.encode())
          while kind in "QS":
              reply, length = struct.unpack(">ci", reader.read(5))
              data = reader.read(length - 4)
              print(reply, {b"E": [field for field in data.split(b"\\0") if field[:1] == b"C"], b"T": data[:2]}.get(reply, data))
              if reply == b"Z":
                  break
      def run_query(sql): send_message("Q", sql + "\\0")
      def parse_statement(sql): send_message("P", "s\\0" + sql + "\\0" * 3)
      def bind_portal(): send_message("B", "p\\0s" + "\\0" * 7)
      def describe_portal(): send_message("D", "Pp\\0")
      def execute_portal(): send_message("E", "p" + "\\0" * 5)
      def send_sync(): send_message("S", "")
      """;

  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run_query('BEGIN'); parse_statement('TABLE items'); bind_portal(); send_sync(); other.execute('DELETE FROM items'); execute_portal(); send_sync()",
        "run_query('BEGIN'); parse_statement('TABLE items'); bind_portal(); send_sync(); run_query('DELETE FROM items'); execute_portal(); execute_portal(); send_sync()",
        "run_query('BEGIN'); parse_statement('TABLE items'); bind_portal(); execute_portal(); send_sync(); describe_portal(); execute_portal(); send_sync(); run_query('FETCH p'); run_query('COMMIT'); execute_portal(); send_sync()",
        "run_query('BEGIN'); parse_statement('INSERT INTO items VALUES (2)'); bind_portal(); execute_portal(); send_sync(); run_query('TABLE items'); execute_portal(); send_sync()",
        "run_query('BEGIN; SAVEPOINT a'); parse_statement('TABLE items'); bind_portal(); execute_portal(); send_sync(); run_query('ROLLBACK TO a'); execute_portal(); send_sync()",
        """
        run_query('BEGIN'); parse_statement('SELECT 1')
        for index in range(250): send_message('B', f'p{index}\\0s' + '\\0' * 7); send_message('E', f'p{index}' + '\\0' * 5); send_sync()""",
        "parse_statement('INSERT INTO items VALUES (2)'); bind_portal(); execute_portal(); execute_portal(); send_sync(); run_query('TABLE items')",
        "run_query('BEGIN; SAVEPOINT s'); run_query('TABLE missing'); run_query('ROLLBACK TO s'); run_query('TABLE missing'); run_query('COMMIT')",
        """
        run_query('BEGIN; DECLARE c CURSOR FOR SELECT 1'); parse_statement('FETCH ALL FROM c'); send_sync()
        run_query('CLOSE c; DECLARE c CURSOR FOR SELECT 2, 3'); bind_portal(); describe_portal(); execute_portal(); send_sync()"""
      })
  void repliesAsPostgresDoes(String script) {
    assertThat(runScript(script, cluster.getSqlUrl()))
        .isEqualTo(runScript(script, ReferencePostgres.getShared().getSqlUrl()));
  }

  @Test
  void recoversFromAnErrorWithAutosave() throws SQLException {
    cluster.execute("CREATE TABLE autosaved AS SELECT 1 AS id");
    try (Connection connection = cluster.connect()) {
      connection.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
      connection.setAutoCommit(false);
      assertThat(
              List.of(
                  "INSERT INTO autosaved VALUES (2)",
                  "SELECT 1 / 0",
                  "INSERT INTO autosaved VALUES (3)"))
          .map(sql -> StatementResult.executeStatement(connection, sql).sqlState())
          .containsExactly("", "22012", "");
      connection.commit();
    }
    assertThat(cluster.queryRows("SELECT id FROM autosaved ORDER BY id"))
        .containsExactly("1", "2", "3");
  }

  @Test
  void leaksNoCursorThatPsycopgClosesInAFailedBlock() {
    String script =
        """
        connection.autocommit = False
        earlier = connection.cursor("earlier").execute("SELECT 7")
        try:
            with connection.cursor("report") as cursor:
                cursor.execute("SELECT 1")
                connection.execute("TABLE missing")
        except psycopg.errors.UndefinedTable:
            pass
        for name in ["report", "report", "second", "third"]:
            with connection.cursor(name) as cursor:
                cursor.execute("TABLE items").fetchone()
        print(earlier.fetchone(), connection.execute("SELECT name FROM pg_cursors ORDER BY 1").fetchall())
        """;

    assertThat(runScript(script, cluster.getSqlUrl()))
        .isEqualToIgnoringNewLines("(7,) [('earlier',), ('third',)]");
  }

  @Test
  void startsTheStatementTimeoutOfAPortalAtItsFirstExecute() {
    String script =
        """
        import time
        run_query("BEGIN; SET LOCAL statement_timeout = '3s'"); parse_statement('SELECT 1'); bind_portal(); send_sync()
        send_message("P", "t\\0SELECT id + 41 FROM items" + "\\0" * 3); send_message("B", "q\\0t" + "\\0" * 7); send_sync()
        other.execute("DELETE FROM items")
        time.sleep(4)
        execute_portal(); send_message("E", "q" + "\\0" * 5); send_sync()
        """;

    assertThat(runScript(script, cluster.getSqlUrl()))
        .doesNotContain("b'E'")
        .contains("SELECT 1", "\\x0242");
  }

  private static String runScript(String script, String url) {
    return Programs.runPython(PRELUDE + script, url).requireSuccess();
  }
}
