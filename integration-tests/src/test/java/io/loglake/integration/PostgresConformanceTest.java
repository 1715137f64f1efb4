package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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
      Path.of("src/test/resources/io/loglake/integration/conformance.txt");
  private static final String RESULT_PREFIX = "=> ";
  private static final int MAX_RESULT_LENGTH = 300;

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void loadTables() throws IOException, SQLException {
    if (System.getProperty("postgres.url") != null) {
      recordResults(System.getProperty("postgres.url"));
    }
    cluster = TestCluster.start(TestCluster.SMALL);
    connection = cluster.connect();
    for (String sql :
        Files.readString(QUERY_FILE.resolveSibling("conformance_tables.sql")).split(";\n")) {
      Matcher insert = Pattern.compile("\\s*INSERT INTO (\\w+)(.*)", Pattern.DOTALL).matcher(sql);
      if (insert.matches()) {
        insertRows(insert.group(1), insert.group(2));
      } else {
        cluster.execute(sql);
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> returnsWhatPostgresReturns() throws IOException {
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
                        assertThat(RESULT_PREFIX + runQuery(connection, sql))
                            .as(sql)
                            .isEqualTo(lines.get(index + 1));
                      } catch (SQLException exception) {
                        assertThat(RESULT_PREFIX + formatError(exception.getSQLState()))
                            .as("%s: %s", sql, exception.getMessage())
                            .isEqualTo(lines.get(index + 1));
                      }
                    }));
  }

  /** Runs each example of the manual that follows a comment with its expected rows. */
  @TestFactory
  Stream<DynamicTest> runsTheExamplesOfTheManual() throws IOException {
    List<MatchResult> examples =
        Pattern.compile("<!-- tested: (.*?) -->\n```sql\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/reference/sql.md")))
            .results()
            .toList();
    assertThat(examples).isNotEmpty();
    return examples.stream()
        .map(
            example ->
                DynamicTest.dynamicTest(
                    example.group(2),
                    () ->
                        assertThat(String.join("; ", cluster.queryRows(example.group(2))))
                            .isEqualTo(example.group(1))));
  }

  /** Sends the rows of {@code query} through the table's topic. */
  private static void insertRows(String table, String query) throws IOException, SQLException {
    List<String> names =
        cluster.queryRows(
            "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public' AND table_name = '"
                + table
                + "' ORDER BY ordinal_position");
    List<String> records = new ArrayList<>();
    try (ResultSet result = connection.createStatement().executeQuery(query)) {
      while (result.next()) {
        Map<String, Object> fields = new HashMap<>();
        for (int column = 1; column <= names.size(); column++) {
          String text = result.getString(column);
          fields.put(
              names.get(column - 1),
              text == null
                  ? null
                  : switch (result.getMetaData().getColumnTypeName(column)) {
                    case "jsonb" -> Json.MAPPER.readTree(text);
                    case "bool" -> result.getBoolean(column);
                    default -> text;
                  });
        }
        records.add(Json.MAPPER.writeValueAsString(fields));
      }
    }
    cluster.produce(table, records);
    cluster.waitForRowCount(table, records.size());
  }

  private static boolean isQuery(String line) {
    return !line.isBlank() && !line.startsWith("#") && !line.startsWith(RESULT_PREFIX);
  }

  private static void recordResults(String url) throws IOException, SQLException {
    List<String> lines = new ArrayList<>();
    try (Connection postgres = DriverManager.getConnection(url);
        Statement statement = postgres.createStatement()) {
      statement.execute(
          "SET TIME ZONE 'UTC';"
              + Files.readString(QUERY_FILE.resolveSibling("conformance_tables.sql"))
                  .replace("CREATE TABLE", "CREATE TEMPORARY TABLE")
                  .replace("MAP<VARCHAR, VARCHAR>", "jsonb")
                  .replaceAll("\\) WITH \\(.*\\);", ");"));
      for (String line : Files.readAllLines(QUERY_FILE)) {
        if (!line.startsWith(RESULT_PREFIX)) {
          lines.add(line);
        }
        if (isQuery(line)) {
          try {
            lines.add(RESULT_PREFIX + runQuery(postgres, line));
          } catch (SQLException exception) {
            lines.add(RESULT_PREFIX + formatError(exception.getSQLState()));
          }
        }
      }
    }
    Files.write(QUERY_FILE, lines);
  }

  private static String runQuery(Connection database, String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(sql);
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

  /** Ignores the scale of fractions and their digits after the ninth. */
  private static String normalizeValue(String value) {
    return value.matches("-?\\d+\\.\\d+(e[-+]\\d+)?")
        ? new BigDecimal(value).round(new MathContext(9)).stripTrailingZeros().toPlainString()
        : value.replace("\n", "\\n");
  }
}
