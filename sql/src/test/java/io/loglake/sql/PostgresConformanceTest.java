package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares column names, rows and error classes with those of PostgreSQL 15. In {@code
 * conformance.txt}, each line that starts with "=>" is what PostgreSQL returned for the query above
 * it. To record them again, run this test with {@code -Dpostgres.url=jdbc:postgresql://...} against
 * a database with the C collation.
 */
final class PostgresConformanceTest {
  private static final Path QUERY_FILE =
      Path.of("src/test/resources/io/loglake/sql/conformance.txt");
  private static final String RESULT_PREFIX = "=> ";
  private static final int MAX_RESULT_LENGTH = 300;

  @TestFactory
  Stream<DynamicTest> returnsWhatPostgresReturns() throws IOException, SQLException {
    if (System.getProperty("postgres.url") != null) {
      recordResults(System.getProperty("postgres.url"));
    }
    SqlFixture fixture = SqlFixture.createWithTables();
    List<String> lines = Files.readAllLines(QUERY_FILE);
    return IntStream.range(0, lines.size())
        .filter(index -> isQuery(lines.get(index)))
        .mapToObj(
            index ->
                DynamicTest.dynamicTest(
                    lines.get(index),
                    () -> {
                      String sql = lines.get(index);
                      try {
                        SqlSession.Statement statement =
                            fixture.session.prepareStatement(sql, List.of());
                        String result =
                            formatResult(
                                sql,
                                statement.getColumns().stream()
                                    .map(SqlSession.ResultColumn::name)
                                    .toList(),
                                SqlFixture.executeStatement(statement, List.of()));
                        assertThat(RESULT_PREFIX + result).as(sql).isEqualTo(lines.get(index + 1));
                      } catch (LogLakeException exception) {
                        assertThat(
                                RESULT_PREFIX + formatError(exception.getErrorCode().getSqlState()))
                            .as("%s: %s", sql, exception.getMessage())
                            .isEqualTo(lines.get(index + 1));
                      }
                    }));
  }

  private static boolean isQuery(String line) {
    return !line.isBlank() && !line.startsWith("#") && !line.startsWith(RESULT_PREFIX);
  }

  private static void recordResults(String url) throws IOException, SQLException {
    List<String> lines = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url);
        java.sql.Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(
          "SET TIME ZONE 'UTC';"
              + SqlFixture.readResource("tables.sql")
                  .replace("CREATE TABLE", "CREATE TEMPORARY TABLE")
                  .replace("MAP<VARCHAR, VARCHAR>", "jsonb")
                  .replaceAll("\\) WITH \\(.*\\);", ");"));
      for (String line : Files.readAllLines(QUERY_FILE)) {
        if (!line.startsWith(RESULT_PREFIX)) {
          lines.add(line);
        }
        if (isQuery(line)) {
          lines.add(RESULT_PREFIX + queryPostgres(statement, line));
        }
      }
    }
    Files.write(QUERY_FILE, lines);
  }

  private static String queryPostgres(java.sql.Statement statement, String sql) {
    try (ResultSet result = statement.executeQuery(sql)) {
      List<String> names = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        names.add(result.getMetaData().getColumnLabel(column));
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= names.size(); column++) {
          row.add(Objects.requireNonNullElse(result.getString(column), "NULL"));
        }
        rows.add(row);
      }
      return formatResult(sql, names, rows);
    } catch (SQLException exception) {
      return formatError(exception.getSQLState());
    }
  }

  private static String formatError(String sqlState) {
    return "error class " + sqlState.substring(0, 2);
  }

  /**
   * Rows are sorted unless the outermost query has ORDER BY. The tail of a long result becomes a
   * hash.
   */
  private static String formatResult(String sql, List<String> names, List<List<String>> rows) {
    String outermost = sql;
    while (outermost.matches(".*\\([^()]*\\).*")) {
      outermost = outermost.replaceAll("\\([^()]*\\)", "");
    }
    Stream<String> lines =
        rows.stream()
            .map(
                row ->
                    row.stream()
                        .map(PostgresConformanceTest::normalizeValue)
                        .collect(Collectors.joining("|")));
    String text =
        String.join("|", names)
            + ": "
            + (outermost.toLowerCase(Locale.ROOT).contains("order by") ? lines : lines.sorted())
                .collect(Collectors.joining("; "));
    return (text.length() <= MAX_RESULT_LENGTH
            ? text
            : text.substring(0, MAX_RESULT_LENGTH) + "... hash " + text.hashCode())
        + " ("
        + rows.size()
        + " rows)";
  }

  /**
   * Ignores the scale of fractions, their digits after the ninth, and the offset of a timestamp
   * with time zone.
   */
  private static String normalizeValue(String value) {
    return value.matches("-?\\d+\\.\\d+(e[-+]\\d+)?")
        ? new BigDecimal(value).round(new MathContext(9)).stripTrailingZeros().toPlainString()
        : value.replaceAll("(:\\d\\d(\\.\\d+)?)\\+00$", "$1").replace("\n", "\\n");
  }
}
