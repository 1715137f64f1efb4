package io.loglake.integration.postgres;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Nests query forms at random. Every form takes and returns the columns (k BIGINT, a BIGINT, d
 * DOUBLE PRECISION) and has one correct result. A {@code <name>} stands for one of the alternatives
 * of that name.
 */
final class QueryFormGenerator {
  private static final Pattern SYMBOL = Pattern.compile("<([a-z_]+)>");
  private static final String QUERIES =
      """
      SELECT k, a, d FROM <table> x WHERE <condition>
      SELECT k, a, d FROM <table> x WHERE <condition> OR <condition>
      SELECT k, (<value>)::bigint AS a, d FROM <table> x
      SELECT (<value>)::bigint AS k, (<value>)::bigint AS a, d FROM <table> x
      SELECT k, (<aggregate>)::bigint AS a, sum(d) AS d FROM <table> y GROUP BY k
      SELECT k, (<value>)::bigint AS a, sum(d) AS d FROM <table> x GROUP BY k, x.a HAVING <condition>
      SELECT k, (<aggregate>)::bigint + grouping(k, a) AS a, sum(d) AS d FROM <table> y GROUP BY <grouping>
      SELECT count(DISTINCT k) AS k, count(DISTINCT a) FILTER (WHERE d > 1) AS a, sum(d) AS d FROM <table> y GROUP BY a % 2
      SELECT (NOT (k > 2))::int::bigint AS k, count(*) AS a, max(d) AS d FROM <table> y GROUP BY y.k > 2
      SELECT k, (<window>)::bigint AS a, d FROM <table> x
      SELECT generate_series(1, k % 3) AS k, (<window>)::bigint AS a, d FROM <table> x
      SELECT k, v + n AS a, d FROM <table> x, unnest(ARRAY[k, a]) WITH ORDINALITY u (v, n)
      SELECT DISTINCT k, a, d FROM <table> x
      SELECT DISTINCT ON (<column>) k, a, d FROM (SELECT k, k AS a, d FROM <table> x) x WHERE d = 1
      SELECT DISTINCT ON (k) k, a, d FROM <table> x ORDER BY k, a DESC, d
      SELECT k, a, d FROM <table> x ORDER BY a NULLS FIRST, k DESC, d LIMIT 9 OFFSET <number>
      (SELECT k, a, d FROM <table> x) <set_operator> (SELECT k, a, d FROM <table> x WHERE a <comparison> <number>)
      SELECT x.k, y.a, x.d FROM <table> x <join> <table> y ON x.<column> = y.<column> AND x.d <comparison> y.d
      SELECT k, a, y.d FROM <table> x <join> <table> y USING (k, a)
      SELECT x.k, z.a, z.d FROM <table> x LEFT JOIN LATERAL (SELECT a, d <rows> ORDER BY a, d LIMIT 2) z ON z.a <comparison> x.a
      SELECT x.k, z.a, z.d FROM <table> x, LATERAL (SELECT (<aggregate>)::bigint AS a, sum(d) AS d <rows>) z
      WITH c AS (<query>) SELECT k, a, d FROM c WHERE d <comparison> (SELECT max(d) FROM c)
      WITH c AS MATERIALIZED (<query>) SELECT x.k, y.a, y.d FROM c x <join> c y ON x.k = y.a AND x.d = y.d
      WITH c AS (<query>) SELECT k, (SELECT count(*) FROM c y WHERE <correlation>) AS a, d FROM c x
      WITH c AS (<query>) SELECT k, a, d FROM c WHERE k > <number> <set_operator> SELECT k, k, d FROM c
      """;
  private static final String VALUES =
      """
      (SELECT <aggregate> <rows>)
      (SELECT a <rows> ORDER BY a DESC LIMIT 1)
      (<condition>)::int
      CASE WHEN x.a <> 0 THEN (SELECT sum(y.a / x.a) <rows>) ELSE (SELECT count(*) <rows>) END
      coalesce(x.a, (SELECT min(y.a + x.k) <rows>))
      (WITH g AS (SELECT k, sum(d) AS d <rows> GROUP BY k) SELECT min(k) FROM g WHERE d = (SELECT max(d) FROM g))
      (SELECT sum(n) FROM generate_series(x.k % 5, x.a % 5) n)
      (SELECT count(*) <rows> AND EXISTS (SELECT 1 FROM <base> z WHERE z.k = y.a AND z.a <comparison> x.a))
      """;
  private static final String CONDITIONS =
      """
      x.<column> <comparison> <number>
      EXISTS (SELECT 1 <rows>)
      NOT EXISTS (SELECT 1 <rows>)
      x.<column> IN (SELECT a <rows>)
      x.<column> NOT IN (SELECT a <rows> ORDER BY a LIMIT 2)
      (x.k, x.a) NOT IN (SELECT k, a <rows>)
      x.a <comparison> ALL (SELECT <aggregate> <rows> GROUP BY k)
      x.a <comparison> ANY (SELECT <window> <rows>)
      """;
  private static final String WINDOWS =
      """
      row_number() OVER (PARTITION BY k ORDER BY a, d)
      rank() OVER (ORDER BY a DESC)
      lag(a) OVER (PARTITION BY k ORDER BY d, a)
      sum(a) OVER (PARTITION BY k ORDER BY a, d ROWS 1 PRECEDING)
      count(*) OVER (PARTITION BY a ORDER BY k, d) + ntile(2) OVER (PARTITION BY a ORDER BY k, d)
      last_value(a) OVER (PARTITION BY k ORDER BY a)
      first_value(a) OVER (PARTITION BY k ORDER BY a)
      4 * sum(d) OVER ()
      """;
  private static final Map<String, List<String>> ALTERNATIVES =
      Map.ofEntries(
          Map.entry("query", QUERIES.lines().toList()),
          Map.entry("value", VALUES.lines().toList()),
          Map.entry("condition", CONDITIONS.lines().toList()),
          Map.entry("window", WINDOWS.lines().toList()),
          Map.entry("table", List.of("<base>", "(<query>)", "(<query>)")),
          Map.entry("base", List.of("forms_bucketed", "forms_plain")),
          Map.entry("rows", List.of("FROM <base> y WHERE <correlation>")),
          Map.entry(
              "correlation",
              List.of(
                  "y.<column> = x.<column>",
                  "y.k = x.k AND y.a <comparison> x.a",
                  "y.a <comparison> x.k",
                  "y.k = <number>",
                  "y.a IS NOT DISTINCT FROM x.a")),
          Map.entry(
              "aggregate",
              List.of(
                  "count(*)",
                  "sum(y.a)",
                  "max(y.a)",
                  "count(DISTINCT y.a)",
                  "4 * sum(y.d)",
                  "sum(12 / y.a) FILTER (WHERE y.a <> 0)")),
          Map.entry(
              "grouping",
              List.of("ROLLUP (y.k, y.a)", "CUBE (y.k, y.a)", "GROUPING SETS (y.k, y.a)")),
          Map.entry(
              "set_operator",
              List.of("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")),
          Map.entry("join", List.of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")),
          Map.entry("comparison", List.of("=", "<>", "<", ">=")),
          Map.entry("column", List.of("k", "a")),
          Map.entry("number", List.of("0", "1", "2", "3")));

  private final Random random;

  QueryFormGenerator(long seed) {
    random = new Random(seed);
  }

  String generateQuery() {
    return expandSymbols("SELECT * FROM (<query>) q ORDER BY 1, 2, 3", 3);
  }

  private String expandSymbols(String template, int remainingDepth) {
    return SYMBOL
        .matcher(template)
        .replaceAll(
            symbol -> Matcher.quoteReplacement(expandSymbol(symbol.group(1), remainingDepth)));
  }

  private String expandSymbol(String name, int remainingDepth) {
    boolean isQuery = name.equals("query");
    if (isQuery && remainingDepth == 0) {
      return expandSymbols("SELECT k, a, d FROM <base>", 0);
    }
    List<String> alternatives = Objects.requireNonNull(ALTERNATIVES.get(name), name);
    return expandSymbols(
        alternatives.get(random.nextInt(alternatives.size())), remainingDepth - (isQuery ? 1 : 0));
  }
}
