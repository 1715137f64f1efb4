package io.loglake.integration.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Nests relational operators at random, to test predicate pushdown, decorrelation and distribution.
 * Every relation has the columns {@code k} (the bucket key's type), {@code a} and {@code b} (small
 * integers or NULL).
 */
final class RelationGenerator {
  private final TableModel table;
  private final Random random;
  private final ExpressionGenerator expressions;
  private int remainingJoinCount = 3;
  private int aliasCount;

  RelationGenerator(TableModel table, Random random) {
    this.table = table;
    this.random = random;
    expressions = new ExpressionGenerator(table, random);
  }

  private String choose(String... options) {
    return expressions.choose(options);
  }

  String generateRelation(int depth) {
    if (depth == 0) {
      int firstRow = random.nextInt(4) * 15;
      return "SELECT %s AS k, nullif(row_id %% 5, %d) AS a, %s %% 3 AS b FROM %s WHERE row_id BETWEEN %d AND %d"
          .formatted(
              table.key.name(),
              random.nextInt(6),
              expressions.generateInteger(0),
              table.name,
              firstRow,
              firstRow + random.nextInt(50));
    }
    String alias = "r" + aliasCount++;
    String input = " FROM (" + generateRelation(depth - 1) + ") AS " + alias;
    String where = choose("", " WHERE " + generatePredicate(alias, alias));
    return switch (random.nextInt(remainingJoinCount > 0 ? 12 : 9)) {
      case 0 ->
          "SELECT k, "
              + generateValue(alias, alias)
              + " AS a, "
              + generateValue(alias, alias)
              + " AS b"
              + input
              + where;
      case 1 ->
          choose(
                  "SELECT k, a, count(b)::integer AS b%s GROUP BY k, a",
                  "SELECT k, max(a) AS a, count(DISTINCT b)::integer AS b%s GROUP BY k",
                  "SELECT min(k) AS k, a, sum(b)::integer AS b%s GROUP BY a HAVING count(*) > 1",
                  "SELECT max(k) AS k, count(DISTINCT k)::integer AS a, min(b) AS b%s",
                  "SELECT k, a, count(*)::integer AS b%s GROUP BY ROLLUP (k, a)",
                  "SELECT DISTINCT k, a, b%s")
              .formatted(input + where);
      case 2 ->
          "SELECT k, a, ("
              + choose("count(*)", "rank()", "max(b)")
              + " OVER ("
              + choose("", "PARTITION BY k ", "PARTITION BY a ")
              + "ORDER BY b))::integer AS b"
              + input
              + where;
      case 3 ->
          "SELECT k, a, b"
              + input
              + where
              + " ORDER BY "
              + choose("a, b, k", "k DESC, a, b")
              + " LIMIT "
              + random.nextInt(25)
              + choose("", " OFFSET 2");
      case 4 ->
          "(SELECT k, "
              + choose("a, b", "b AS a, a AS b", "1 AS a, b")
              + input
              + where
              + ") "
              + choose(
                  "UNION ALL",
                  "UNION ALL",
                  "UNION",
                  "INTERSECT",
                  "EXCEPT",
                  "EXCEPT ALL",
                  "INTERSECT ALL")
              + " ("
              + generateRelation(depth / 2)
              + ")";
      case 5, 6 ->
          "SELECT k, a, b"
              + input
              + " WHERE "
              + generateSubqueryPredicate(alias, depth / 2)
              + choose("", "", " OR a = 1", " AND b > 0");
      case 7 ->
          "SELECT k, a, "
              + generateSubqueryPredicate(alias, depth / 2)
              + "::integer AS b"
              + input
              + where;
      case 8 ->
          "SELECT k, a, " + generateScalarSubquery(alias, depth / 2) + " AS b" + input + where;
      default -> generateJoin(input, alias, depth / 2);
    };
  }

  private String generateJoin(String leftInput, String left, int rightDepth) {
    remainingJoinCount--;
    StringBuilder joins = new StringBuilder(leftInput);
    List<String> aliases = new ArrayList<>(List.of(left));
    for (int count = remainingJoinCount > 0 && random.nextInt(3) == 0 ? 2 : 1; count > 0; count--) {
      remainingJoinCount -= count - 1;
      String other = TableModel.choose(random, aliases);
      String right = "r" + aliasCount++;
      joins
          .append(choose(" JOIN (", " LEFT JOIN (", " RIGHT JOIN (", " FULL JOIN ("))
          .append(generateRelation(rightDepth))
          .append(") AS ")
          .append(right)
          .append(" ON ")
          .append(generateEquality(other, right))
          .append(choose("", " AND " + generatePredicate(other, right)));
      aliases.add(right);
    }
    String first = TableModel.choose(random, aliases);
    String second = aliases.getLast();
    return "SELECT "
        + choose(first + ".k", second + ".k", "coalesce(%s.k, %s.k)".formatted(first, second))
        + " AS k, "
        + generateValue(first, second)
        + " AS a, "
        + generateValue(first, second)
        + " AS b"
        + joins
        + choose("", " WHERE " + generatePredicate(first, second));
  }

  private String generateEquality(String left, String right) {
    return choose(
            "%s.k = %s.k",
            "%s.k = %s.k",
            "%s.a = %s.a",
            "%s.a = %s.b",
            "%s.a + 1 = %s.a",
            "%s.k IS NOT DISTINCT FROM %s.k")
        .formatted(left, right);
  }

  private String generateCorrelatedRows(String outer, int depth, boolean mayOmitCorrelation) {
    String inner = "r" + aliasCount++;
    return " FROM ("
        + generateRelation(depth)
        + ") AS "
        + inner
        + " WHERE "
        + (mayOmitCorrelation && random.nextBoolean()
            ? generatePredicate(inner, inner)
            : generateEquality(outer, inner)
                + choose("", "", " AND " + generatePredicate(outer, inner)));
  }

  private String generateScalarSubquery(String outer, int depth) {
    return "(SELECT "
        + choose("count(*)", "max(a)", "sum(b)", "coalesce(min(b), 2)")
        + generateCorrelatedRows(outer, depth, true)
        + ")::integer";
  }

  private String generateSubqueryPredicate(String outer, int depth) {
    return "("
        + switch (random.nextInt(3)) {
          case 0 ->
              choose("", "NOT ")
                  + "EXISTS (SELECT 1"
                  + generateCorrelatedRows(outer, depth, true)
                  + ")";
          case 1 ->
              choose(
                      "k IN (SELECT k",
                      "k NOT IN (SELECT k",
                      "a IN (SELECT b",
                      "a NOT IN (SELECT a",
                      "a > ANY (SELECT b",
                      "a >= ALL (SELECT b")
                  + generateCorrelatedRows(outer, depth, true)
                  + ")";
          default -> "a >= " + generateScalarSubquery(outer, depth);
        }
        + ")";
  }

  private String generateValue(String first, String second) {
    Supplier<String> column = () -> choose(first, second) + choose(".a", ".b");
    return choose(
        column.get(),
        column.get(),
        column.get(),
        column.get(),
        "coalesce(" + column.get() + ", 1)",
        "(" + column.get() + " + " + column.get() + ")",
        "CASE WHEN " + column.get() + " IS NULL THEN 2 END",
        "1");
  }

  private String generatePredicate(String first, String second) {
    Supplier<String> atom =
        () ->
            choose(
                generateValue(first, second)
                    + choose(
                        " > 0",
                        " <> 1",
                        " = 1",
                        " IS NULL",
                        " IS NOT NULL",
                        " IN (0, 1, 2)",
                        " IS DISTINCT FROM 2",
                        " <= " + generateValue(first, second)),
                choose(first, second) + ".a >= 1",
                choose(first, second) + ".k IS NOT NULL");
    return "("
        + choose(
            atom.get(),
            atom.get(),
            atom.get() + choose(" OR ", " AND ") + atom.get(),
            "(" + atom.get() + ") IS NOT TRUE",
            "NOT (" + atom.get() + " AND " + atom.get() + ")")
        + ")";
  }
}
