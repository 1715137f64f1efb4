package io.loglake.integration.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import io.loglake.integration.postgres.StatementResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row arrives between two parts of a transaction that truncates or drops its table. */
final class RemovalPreconditionsTest {
  private static final AtomicInteger TABLE_SEQUENCE = new AtomicInteger();

  private final TestCluster cluster = TestCluster.getShared();
  private final String table = "removed_" + TABLE_SEQUENCE.incrementAndGet();

  @Test
  void keepsARecordThatIsSavedAfterTheTruncation() throws SQLException {
    cluster.execute("CREATE TABLE %s (id INTEGER) WITH (kafka_partitions = '1')".formatted(table));
    try (Connection connection = cluster.connect()) {
      assertThat(executeScript(connection, "BEGIN; TRUNCATE $t")).isEmpty();
      cluster.produce(table, List.of("{\"id\": 2}"));
      cluster.waitForRowCount(table, 1);

      assertThat(executeScript(connection, "COMMIT")).isEqualTo("40001");
    }
    assertThat(cluster.queryRows("TABLE " + table)).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN; TRUNCATE $t; INSERT INTO $t VALUES (3)            | COMMIT                             | 40001 | 1,2
          BEGIN ISOLATION LEVEL SERIALIZABLE; TRUNCATE $t          | COMMIT                             | 40001 | 1,2
          BEGIN; CREATE TABLE $t_copy AS TABLE $t                  | TRUNCATE $t; COMMIT                | 40001 | 1,2
          BEGIN; CREATE TABLE $t_copy AS TABLE $t                  | DROP TABLE $t; COMMIT              | 40001 | 1,2
          BEGIN; CREATE TABLE $t_copy AS TABLE $t                  | COMMIT                             | ''    | 1,2
          BEGIN; TABLE $t                                          | TRUNCATE $t; COMMIT                | ''    | ''
          BEGIN; SAVEPOINT s; TRUNCATE $t; ROLLBACK TO s           | COMMIT                             | ''    | 1,2
          BEGIN; SAVEPOINT s; TRUNCATE $t; ROLLBACK TO s           | TRUNCATE $t; COMMIT                | ''    | ''
          BEGIN; CREATE TABLE $t_copy AS TABLE $t; COMMIT          | TRUNCATE $t                        | ''    | ''
          """)
  void removesOnlyRowsThatPrecedeTheCopyAndTheTruncation(
      String firstScript, String secondScript, String expectedState, String expectedIds)
      throws SQLException {
    cluster.execute("CREATE TABLE %s AS SELECT 1 AS id".formatted(table));
    try (Connection connection = cluster.connect()) {
      assertThat(executeScript(connection, firstScript)).isEmpty();
      cluster.execute("INSERT INTO %s VALUES (2)".formatted(table));

      assertThat(executeScript(connection, secondScript)).isEqualTo(expectedState);
    }
    assertThat(
            String.join(",", cluster.queryRows("SELECT id FROM %s ORDER BY id".formatted(table))))
        .isEqualTo(expectedIds);
  }

  @Test
  void keepsARowThatIsSavedAfterAPipelineReportsTheTruncation() throws SQLException {
    assertFailsAfterEarlyResult(
        """
        libpq = connection.pgconn
        libpq.enter_pipeline_mode()
        libpq.send_query_params(f"TRUNCATE {table}".encode(), None)
        libpq.send_flush_request()
        assert libpq.get_result().command_status == b"TRUNCATE TABLE"
        assert libpq.get_result() is None
        insert_row()
        libpq.pipeline_sync()
        print(libpq.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode())
        """);
  }

  @Test
  void keepsARowThatIsSavedDuringTheCopyAfterTheTruncation() throws SQLException {
    assertFailsAfterEarlyResult(
        """
        libpq = connection.pgconn
        libpq.send_query(f"TRUNCATE {table}; COPY {table} FROM STDIN".encode())
        assert libpq.get_result().command_status == b"TRUNCATE TABLE"
        assert libpq.get_result().status == psycopg.pq.ExecStatus.COPY_IN
        insert_row()
        libpq.put_copy_end()
        last_result = list(iter(libpq.get_result, None))[-1]
        print(last_result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode())
        """);
  }

  /** {@code script} truncates the table outside a block, and prints the SQLSTATE of its commit. */
  private void assertFailsAfterEarlyResult(String script) throws SQLException {
    cluster.execute("CREATE TABLE %s AS SELECT 1 AS id".formatted(table));
    String prologue =
        """
        import psycopg, sys
        url, table = sys.argv[1:]
        connection = psycopg.connect(url, autocommit=True)
        def insert_row():
            with psycopg.connect(url) as other:
                other.execute(f"INSERT INTO {table} VALUES (2)")
        """;

    assertThat(Programs.runPython(prologue + script, cluster.getSqlUrl(), table).requireSuccess())
        .isEqualToIgnoringNewLines("40001");
    assertThat(cluster.queryRows("SELECT id FROM %s ORDER BY id".formatted(table)))
        .containsExactly("1", "2");
  }

  /** Returns the SQLSTATE, which is empty after a success. */
  private String executeScript(Connection connection, String script) {
    return StatementResult.executeStatement(connection, script.replace("$t", table)).sqlState();
  }
}
