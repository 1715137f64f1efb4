package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.StatementResult.executeStatement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.engine.AggregateCatalog;
import io.loglake.engine.expression.FunctionCatalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares functions, operators and aggregates with PostgreSQL on generated arguments. The system
 * properties {@code functions.seed} and {@code functions.sampleCount} widen the search.
 */
class FunctionComparisonTest {
  private static final long SEED = Long.getLong("functions.seed", 1);
  private static final int SAMPLE_COUNT = Integer.getInteger("functions.sampleCount", 100);
  private static final double RELATIVE_TOLERANCE = 1e-15;

  private static PostgresComparison comparison;
  private static String definition;

  @BeforeAll
  static void openSessions() throws IOException, SQLException {
    comparison = PostgresComparison.open();
    definition =
        Resources.toString(
            Resources.getResource(FunctionComparisonTest.class, "functions.txt"),
            StandardCharsets.UTF_8);
  }

  @AfterAll
  static void closeSessions() throws SQLException {
    comparison.close();
  }

  @TestFactory
  Stream<DynamicTest> returnsTheResultsOfPostgres() {
    ExpressionGrammar grammar = new ExpressionGrammar(definition);
    return grammar.getTemplates().stream()
        .map(
            template -> DynamicTest.dynamicTest(template, () -> compareSamples(grammar, template)));
  }

  @Test
  void returnsTheResultsOfPostgresForReportedCases() {
    comparison.assertSameResults(
        "SELECT width_bucket(0.29, 0, 1, 100)",
        "SELECT regexp_count('one two three', '\\m')",
        "SELECT regexp_match('key=value', '(.*?)=(.*)'), regexp_match('abcd', '(a|ab)(c|bcd)(d*)')",
        "SELECT 'a' ~ '\\pL'",
        "SELECT 'abc'::char",
        "SELECT array['a'] || '{b}'",
        "SELECT string_to_array('abc', NULL)",
        "SELECT power(-1, 'inf')",
        "SELECT exp(1), log(2, 8), log(5e-61)",
        "SELECT '\\101\\\\'::bytea",
        "SELECT pg_size_pretty(10485248::bigint)");
  }

  @Test
  void coversEveryImmutableFunctionThatIsNotTemporal() {
    List<String> sharedNames =
        executeStatement(
                comparison.postgres(),
                """
                SELECT DISTINCT proname FROM pg_proc WHERE provolatile = 'i'
                  AND pg_get_function_arguments(oid) || pg_get_function_result(oid) !~ 'time|date|interval|bit'""")
            .rows()
            .stream()
            .map(List::getFirst)
            .filter(
                name ->
                    FunctionCatalog.listScalarNames().contains(name)
                        || AggregateCatalog.listAggregateNames().contains(name))
            .toList();
    assertThat(sharedNames)
        .hasSizeGreaterThan(100)
        .filteredOn(name -> !Pattern.compile("(?i)\\b" + name + "\\b").matcher(definition).find())
        .isEmpty();
  }

  private static void compareSamples(ExpressionGrammar grammar, String template) {
    Random random = new Random(SEED * 31 + template.hashCode());
    List<String> differences = new ArrayList<>();
    int answerCount = 0;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      String sql = "SELECT " + grammar.expandTemplate(template, random);
      StatementResult actual = executeStatement(comparison.logLake(), sql);
      StatementResult expected = executeStatement(comparison.postgres(), sql);
      answerCount += actual.isError() ? 0 : 1;
      if (!isAcceptable(template, actual, expected)) {
        differences.add("%s%n  actual=%s%n  expected=%s%n".formatted(sql, actual, expected));
      }
    }
    assertThat(differences.stream().sorted(Comparator.comparing(String::length)).limit(5))
        .as("the shortest of %d differences", differences.size())
        .isEmpty();
    assertThat(answerCount)
        .as("statements without an error: %s", template)
        .isGreaterThan(SAMPLE_COUNT / 20);
  }

  private static boolean isAcceptable(
      String template, StatementResult actual, StatementResult expected) {
    if (actual.isUnsupported() && template.endsWith("-- partial")) {
      return true;
    }
    if (actual.isError() || expected.isError()) {
      return actual.sqlState().regionMatches(0, expected.sqlState(), 0, 2);
    }
    if (actual.rows().equals(expected.rows())) {
      return true;
    }
    String actualValue = actual.rows().getFirst().getFirst();
    String expectedValue = expected.rows().getFirst().getFirst();
    return template.endsWith("-- rounded")
        && actualValue != null
        && expectedValue != null
        && Math.abs(Double.parseDouble(actualValue) / Double.parseDouble(expectedValue) - 1)
            <= RELATIVE_TOLERANCE;
  }
}
