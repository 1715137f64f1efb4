package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.StatementResult.executeStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.integration.TestCluster;
import io.loglake.server.local.SqlConnections;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A session statement takes effect or fails. */
final class SessionStatementTest {
  private final TestCluster cluster = TestCluster.getShared();

  /** A "|" separates the requests of a script. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN|SELECT 1|SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "BEGIN|SELECT 1|SET transaction_isolation = 'READ COMMITTED'|BEGIN ISOLATION LEVEL SERIALIZABLE",
        "BEGIN|SHOW lock_timeout|BEGIN ISOLATION LEVEL REPEATABLE READ|RESET ALL|SHOW transaction_isolation",
        "BEGIN|SAVEPOINT s|SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "BEGIN|SELECT 1|SET TRANSACTION READ ONLY|SHOW transaction_read_only|SET TRANSACTION READ WRITE",
        "BEGIN READ ONLY|SAVEPOINT s|SET transaction_read_only = false",
        "BEGIN|SAVEPOINT s|SET TRANSACTION READ ONLY|ROLLBACK TO s|SHOW transaction_read_only|COMMIT TO s",
        "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE|SET LOCAL lock_timeout = 5|COMMIT AND CHAIN|SHOW transaction_isolation|SHOW transaction_read_only|SHOW transaction_deferrable|SHOW lock_timeout",
        "BEGIN READ ONLY|SELECT 1|ROLLBACK AND CHAIN|SHOW transaction_read_only|END AND NO CHAIN|SHOW transaction_read_only|COMMIT AND CHAIN",
        "SET LOCAL lock_timeout = '90s'; SHOW lock_timeout|SHOW lock_timeout",
        "SET TRANSACTION READ ONLY; CREATE TABLE read_only_table (a INTEGER)",
        "SELECT 1; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET statement_timeout = 120000|SHOW statement_timeout|SET statement_timeout = '1.5min'|SHOW statement_timeout|SET statement_timeout = '0s'|SHOW statement_timeout",
        "SET idle_in_transaction_session_timeout = '5 years'|SET lock_timeout = '1x'",
        "SET default_transaction_read_only = 'YES'|SHOW transaction_read_only|SET default_transaction_isolation = 'Serializable'|SHOW transaction_isolation",
        "SET extra_float_digits = 2|SELECT 0.1::float8 + 0.2::float8|SET extra_float_digits = 4",
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
        "BEGIN|DECLARE c CURSOR FOR SELECT 1|DECLARE h CURSOR WITH HOLD FOR VALUES (1), (2)|COMMIT AND CHAIN|FETCH h|ROLLBACK|FETCH h|FETCH c|DISCARD ALL|FETCH h",
        "BEGIN|DECLARE h CURSOR WITH HOLD FOR SELECT 1|ROLLBACK AND CHAIN|COMMIT|FETCH h",
        "DECLARE h CURSOR WITH HOLD FOR SELECT 1|SELECT 1 / 0|FETCH h|CLOSE ALL|FETCH h",
        "DECLARE h CURSOR WITH HOLD FOR SELECT 1; SELECT 1 / 0|FETCH h",
        "BEGIN|DECLARE c CURSOR FOR VALUES (1), (2)|FETCH c|SAVEPOINT s|SELECT 1 / 0|ROLLBACK TO s|FETCH c|FETCH c",
        "BEGIN|SAVEPOINT s|DECLARE c CURSOR FOR SELECT 1|ROLLBACK TO s|FETCH c",
        "BEGIN|SAVEPOINT s|DECLARE c CURSOR FOR VALUES (1), (2)|SAVEPOINT s|ROLLBACK TO s|FETCH c|RELEASE s|ROLLBACK TO s|FETCH c",
        "BEGIN|SAVEPOINT a|SAVEPOINT b|DECLARE c CURSOR FOR VALUES (1), (2)|RELEASE b|SAVEPOINT b|ROLLBACK TO b|FETCH c|ROLLBACK TO a|FETCH c",
        "BEGIN|SAVEPOINT s|DECLARE h CURSOR WITH HOLD FOR SELECT 1|COMMIT AND CHAIN|DECLARE c CURSOR FOR SELECT 2|SAVEPOINT s|ROLLBACK TO s|FETCH h|FETCH c",
        "DEALLOCATE missing|CLOSE missing|CLOSE ALL|UNLISTEN *|DISCARD PLANS|DISCARD everything|BEGIN|DISCARD ALL"
      })
  void behavesAsPostgresInBothProtocols(String script) throws SQLException {
    for (String options : new String[] {"", "?preferQueryMode=simple"}) {
      try (var comparison =
          new PostgresComparison(
              SqlConnections.connect(cluster.getSqlUrl() + options),
              ReferencePostgres.getShared().connect())) {
        comparison.assertSameResults(script.split("\\|"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SET LOCAL statement_timeout = 7000, 25P01",
    "SET TRANSACTION READ ONLY, 25P01",
    "SET extra_float_digits = 0, 0A000",
    "SET TRANSACTION SNAPSHOT '1', 0A000"
  })
  void refusesStatementThatWouldHaveNoEffect(String sql, String expectedState) throws SQLException {
    try (Connection connection = cluster.connect()) {
      assertThat(executeStatement(connection, sql).sqlState()).isEqualTo(expectedState);
      assertThat(executeStatement(connection, "SHOW transaction_read_only")).hasToString("[[off]]");
    }
  }

  @Test
  void refusesUnsupportedStartupParameter() {
    assertThatThrownBy(
            () -> SqlConnections.connect(cluster.getSqlUrl() + "?options=-c%20bytea_output=escape"))
        .hasMessageContaining("bytea_output");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN",
        "ROLLBACK",
        "SET TimeZone = 'Asia/Seoul'",
        "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
        "FETCH c",
        "CLOSE c",
        "COPY (SELECT 1) TO STDOUT"
      })
  void refusesSessionStatementOverHttp(String sql) throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create(cluster.getStatus().httpUrls().getFirst() + "/v1/query"))
              .header("Authorization", "Bearer admin:" + cluster.getAdminPassword())
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"%s\"}".formatted(sql)))
              .build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("0A000");
    }
  }

  @Test
  void terminatesSessionThatIsIdleInTransaction() throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET idle_in_transaction_session_timeout = '200ms'");

      connection.setAutoCommit(false);

      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> executeStatement(connection, "SELECT 1").isError());
      assertThat(connection.isClosed()).isTrue();
    }
  }

  @Test
  void endsCanceledCursorWithoutItsClient() throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10);
      ResultSet rows = statement.executeQuery("SELECT * FROM generate_series(1, 100000)");
      int processId = connection.unwrap(PGConnection.class).getBackendPID();

      cluster.execute("SELECT pg_cancel_backend(%d)".formatted(processId));

      waitForQueryStates(processId, "canceled");
      assertThatThrownBy(() -> TestCluster.readRows(rows)).hasMessageContaining("user request");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FETCH c", "MOVE 2 IN c"})
  void endsCanceledDeclaredCursorWithoutItsClient(String sql) throws SQLException {
    try (Connection connection = cluster.connect()) {
      executeStatement(
          connection, "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 100000)");
      assertThat(executeStatement(connection, "FETCH c")).hasToString("[[1]]");
      int processId = connection.unwrap(PGConnection.class).getBackendPID();

      cluster.execute("SELECT pg_cancel_backend(%d)".formatted(processId));

      waitForQueryStates(processId, "canceled");
      assertThat(executeStatement(connection, sql).sqlState()).isEqualTo("57014");
      assertThat(executeStatement(connection, sql).sqlState()).isEqualTo("34000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FETCH c", "MOVE c"})
  void refusesToReadACursorDuringASuspendedFetch(String sql) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      executeStatement(connection, "DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 100)");
      statement.setFetchSize(2);
      assertThat(statement.executeQuery("FETCH 10 c").next()).isTrue();

      assertThat(executeStatement(connection, sql).sqlState()).isEqualTo("0A000");
    }
  }

  @Test
  void refusesFetchOfDroppedUserAndEndsCursorOnDisconnect() throws SQLException {
    cluster.execute("CREATE USER cursor_reader PASSWORD 'secret'");
    int processId;
    try (Connection connection =
        SqlConnections.connect(
            cluster.getSqlUrl().replaceFirst("//.*@", "//cursor_reader:secret@"))) {
      processId = connection.unwrap(PGConnection.class).getBackendPID();
      executeStatement(connection, "DECLARE c CURSOR WITH HOLD FOR VALUES (1), (2)");
      assertThat(executeStatement(connection, "FETCH c")).hasToString("[[1]]");

      cluster.execute("DROP USER cursor_reader");

      assertThat(executeStatement(connection, "FETCH c").sqlState()).isEqualTo("28000");
    }
    waitForQueryStates(processId, "finished");
  }

  private void waitForQueryStates(int processId, String... expectedStates) {
    Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.queryRows("SELECT state FROM system.queries WHERE pid = " + processId),
            List.of(expectedStates)::equals);
  }

  @Test
  void keepsEarlierCursorAfterAnErrorInASavepoint() throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10);
      ResultSet rows = statement.executeQuery("SELECT * FROM generate_series(1, 100)");
      var savepoint = connection.setSavepoint();
      assertThat(executeStatement(connection, "SELECT 1 / 0").sqlState()).isEqualTo("22012");
      connection.rollback(savepoint);
      assertThat(TestCluster.readRows(rows)).hasSize(100);
    }
  }

  @Test
  void returnsNoRowsThatASavepointRolledBack() throws SQLException {
    cluster.execute("CREATE TABLE rolled_back_rows AS SELECT 0 AS id");
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      var savepoint = connection.setSavepoint();
      statement.execute("INSERT INTO rolled_back_rows VALUES (1), (2)");
      statement.execute("DECLARE h CURSOR WITH HOLD FOR TABLE rolled_back_rows");
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery("TABLE rolled_back_rows");

      connection.rollback(savepoint);

      assertThatThrownBy(() -> TestCluster.readRows(rows)).hasMessageContaining("does not exist");
      connection.rollback(savepoint);
      connection.commit();
      assertThat(executeStatement(connection, "FETCH ALL h").sqlState()).isEqualTo("34000");
    }
  }

  @Test
  void ignoresCancelRequestBetweenFetchStatements() throws SQLException {
    try (Connection connection = cluster.connect()) {
      executeStatement(
          connection, "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 100000)");
      assertThat(executeStatement(connection, "FETCH c")).hasToString("[[1]]");

      connection.unwrap(PGConnection.class).cancelQuery();

      assertThat(executeStatement(connection, "FETCH ALL c").rows()).hasSize(99_999);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, [[3]]", "10, [[11]]", "9000, [[9001]]", "ALL, []"})
  void continuesAfterAllRowsOfAPartlyReadFetch(String rowCount, String expectedRows)
      throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      for (Connection connection : List.of(comparison.postgres(), comparison.logLake())) {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
          statement.execute("DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 10000)");
          statement.setFetchSize(2);
          assertThat(statement.executeQuery("FETCH %s c".formatted(rowCount)).next()).isTrue();
        }

        assertThat(executeStatement(connection, "FETCH c")).hasToString(expectedRows);
      }
    }
  }

  @Test
  @ExpectedFailure(value = "CU1", message = "expected=ERROR 22012")
  void failsCommitWhoseHeldCursorFails() throws SQLException {
    PostgresComparison.assertSameScriptResults(
        """
        BEGIN
        DECLARE h CURSOR WITH HOLD FOR SELECT 1 / (n - 9000) FROM generate_series(1, 9000) AS n
        COMMIT
        """);
  }

  @Test
  void acceptsTextParameterOfManyWords() throws SQLException {
    try (Connection connection = cluster.connect();
        PreparedStatement statement = connection.prepareStatement("SELECT length(?)")) {
      statement.setString(1, "a ".repeat(1_000_000));
      assertThat(TestCluster.readRows(statement.executeQuery())).containsExactly("2000000");
    }
  }

  @Test
  void letsDriverPrepareAgainAfterAddColumn() throws SQLException {
    cluster.execute("CREATE TABLE prepared_table (a INTEGER)");
    try (Connection connection =
            SqlConnections.connect(cluster.getSqlUrl() + "?prepareThreshold=1");
        PreparedStatement statement = connection.prepareStatement("SELECT * FROM prepared_table")) {
      statement.execute();
      cluster.execute("ALTER TABLE prepared_table ADD COLUMN b INTEGER");

      assertThat(statement.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
    }
  }
}
