package io.loglake.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.integration.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Checks functions against results recorded from PostgreSQL 18 (UTC, locale C.UTF-8). With the
 * system property {@code semantics.url}, a JDBC URL, it checks the recording against that server.
 */
class PostgresSemanticsTest {
  private static final String PREFIX =
      "WITH sample (n, s, d, f) AS (VALUES (1, 'b', 1.50, 0.5::float8), (2, 'a', 2.25, 4), (2, 'é', NULL, 1.25), (4, NULL, -3.00, NULL), (9, 'a', 10.01, -2), (NULL, 'B', 0.10, 8)) SELECT ";

  @Test
  void returnsTheRecordedResults() throws IOException, SQLException {
    // A case is two lines: the text after SELECT, and the result between "=> " and "$".
    List<String> lines =
        Resources.readLines(Resources.getResource("postgres-semantics.txt"), StandardCharsets.UTF_8)
            .stream()
            .filter(line -> !line.startsWith("#"))
            .toList();
    assertThat(lines).hasSizeGreaterThan(200);
    String url = System.getProperty("semantics.url");
    SoftAssertions assertions = new SoftAssertions();
    try (Connection connection =
        url == null ? TestCluster.getShared().connect() : DriverManager.getConnection(url)) {
      for (int index = 0; index < lines.size(); index += 2) {
        assertions
            .assertThat("=> " + readResult(connection, PREFIX + lines.get(index)) + "$")
            .as("%s", lines.get(index))
            .isEqualTo(lines.get(index + 1));
      }
    }
    assertions.assertAll();
  }

  private static String readResult(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return String.join(" / ", TestCluster.readRows(statement.executeQuery(sql)));
    } catch (SQLException exception) {
      return "ERROR " + exception.getSQLState();
    }
  }
}
