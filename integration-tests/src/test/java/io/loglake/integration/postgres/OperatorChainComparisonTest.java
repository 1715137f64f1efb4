package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares operator precedence with PostgreSQL, on random expressions without parentheses. {@code
 * -Dchains.count} and {@code -Dchains.seed} select others.
 */
final class OperatorChainComparisonTest {
  /**
   * A capital letter after {@code #} stands for a boolean, number, text or timestamp. The first
   * three alternatives have no operator.
   */
  private static final Map<String, String> ALTERNATIVES =
      Map.of(
          "B",
"""
true; false; NULL::boolean; #B AND #B; #B OR #B; NOT #B; #B = #B; #N < #N; #T >= #T; #N <> #N; #B IS NULL; #N IS NOT NULL; #T ISNULL;
#B NOTNULL; #B IS TRUE; #B IS NOT FALSE; #B IS UNKNOWN; #B IS NOT UNKNOWN; #B IS DISTINCT FROM #B; #N IS NOT DISTINCT FROM #N;
#N BETWEEN #N AND #N; #B NOT BETWEEN #B AND #B; #N BETWEEN SYMMETRIC #N AND #N; #N IN (1, #N); #B NOT IN (#B); #B IN (SELECT #B);
#N = ANY (ARRAY[2, #N]); #B <> ALL (SELECT #B); #T LIKE #T; #T NOT ILIKE #T ESCAPE '!'; #T SIMILAR TO #T; #T ~ #T; #T !~* #T;
#T LIKE ANY (ARRAY[#T]); #T ~ ALL (ARRAY[#T]); EXISTS (SELECT 1 WHERE #B); #D < #D; ARRAY[#N] <@ ARRAY[1, #N]; (#B)""",
          "N",
"""
1; 2; 3; #N + #N; #N - #N; #N * #N; #N / #N; #N % #N; #N ^ 2; - #N; + #N; #N*-2; #N & #N; #N | #N; #N # #N; #N << 1; #B::int;
#N::int; (ARRAY[3, 1, 2])[#N]; CASE WHEN #B THEN #N ELSE #N END; (#N)""",
          "T",
          "'a'; '%'; 'a1'::text; #T || #T; #T || #N; #B || #T; #N::text; #T COLLATE \"C\"",
          "D",
"""
TIMESTAMP '2024-03-01'; TIMESTAMPTZ '2024-03-01 05:00+00'; '2024-03-02'::timestamp; #D AT TIME ZONE 'Asia/Tokyo';
#D + #N * INTERVAL '1 day'; #D - INTERVAL '8' HOUR""");

  private static final Pattern SYMBOL = Pattern.compile("#([A-Z])");

  private final Random random = new Random(Long.getLong("chains.seed", 1));

  @Test
  void answersWhatPostgresAnswers() throws SQLException {
    int chainCount = Integer.getInteger("chains.count", 3000);
    try (PostgresComparison comparison = PostgresComparison.open()) {
      List<String> answered =
          Stream.generate(
                  () -> expandSymbols(random.nextInt(4) == 0 ? "SELECT #N" : "SELECT #B", 3))
              .limit(chainCount)
              .filter(
                  sql -> !StatementResult.executeStatement(comparison.postgres(), sql).isError())
              .sorted(Comparator.comparingInt(String::length))
              .toList();

      assertThat(answered).hasSizeGreaterThan(chainCount / 2);
      comparison.assertSameResults(answered);
    }
  }

  private String expandSymbols(String template, int remainingDepth) {
    return SYMBOL
        .matcher(template)
        .replaceAll(
            symbol -> {
              List<String> alternatives =
                  Splitter.on(';').trimResults().splitToList(ALTERNATIVES.get(symbol.group(1)));
              return expandSymbols(
                  alternatives.get(random.nextInt(remainingDepth == 0 ? 3 : alternatives.size())),
                  remainingDepth - 1);
            });
  }
}
