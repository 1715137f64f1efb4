package io.loglake.integration.differential;

import io.loglake.integration.differential.ColumnModel.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates expressions over one table that have the same meaning in LogLake and in DuckDB, and
 * never fail.
 */
final class ExpressionGenerator {
  private final TableModel table;
  private final Random random;

  ExpressionGenerator(TableModel table, Random random) {
    this.table = table;
    this.random = random;
  }

  String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  /** Returns a column of one of {@code kinds}, or of any kind but MAP if there is none. */
  ColumnModel chooseColumn(Kind... kinds) {
    return TableModel.choose(
        random,
        table.listColumns().stream()
            .filter(
                column ->
                    kinds.length == 0
                        ? column.kind() != Kind.MAP
                        : List.of(kinds).contains(column.kind()))
            .toList());
  }

  private String chooseName(Kind... kinds) {
    return chooseColumn(kinds).name();
  }

  String joinRepeated(int maxCount, String separator, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(1 + random.nextInt(maxCount))
        .collect(Collectors.joining(separator));
  }

  String generateEquality(ColumnModel column) {
    return random.nextInt(3) > 0
        ? column.name() + " = " + table.sampleLiteral(column, random)
        : column.name()
            + " IN ("
            + joinRepeated(5, ", ", () -> table.sampleLiteral(column, random))
            + ")";
  }

  String generateTimeRange() {
    List<String> bounds =
        Stream.generate(() -> table.sampleLiteral(table.time, random)).limit(3).sorted().toList();
    String lower =
        table.time.name()
            + choose(" >= ", " >= ", " > ")
            + bounds.getFirst()
            + choose("", "", " - INTERVAL '15 minutes'");
    String upper = table.time.name() + choose(" < ", " <= ") + bounds.getLast();
    return choose(lower, lower, upper, lower + " AND " + upper, lower + " AND " + upper);
  }

  /** Returns a conjunction in the style of a dashboard's filters. */
  String generateFilter() {
    List<String> conjuncts = new ArrayList<>();
    if (random.nextInt(4) > 0) {
      conjuncts.add(generateTimeRange());
    }
    if (random.nextInt(2) == 0) {
      conjuncts.add(
          generateEquality(
              random.nextInt(3) == 0
                  ? table.category
                  : chooseColumn(Kind.INTEGER, Kind.TEXT, Kind.BIGINT)));
    }
    if (random.nextInt(3) == 0) {
      conjuncts.add(generatePredicate(2));
    }
    return conjuncts.isEmpty() ? "TRUE" : String.join(" AND ", conjuncts);
  }

  String generatePredicate(int depth) {
    ColumnModel column = chooseColumn();
    String literal = table.sampleLiteral(column, random);
    String operator = choose(" = ", " <> ", " < ", " <= ", " > ", " >= ");
    return "("
        + switch (random.nextInt(depth == 0 ? 11 : 19)) {
          case 0, 1 -> column.name() + operator + literal;
          case 2 -> literal + operator + column.name();
          case 3 -> generateEquality(column);
          case 4 -> column.name() + choose(" IS NULL", " IS NOT NULL");
          case 5 ->
              column.name()
                  + choose(" BETWEEN ", " NOT BETWEEN ")
                  + literal
                  + " AND "
                  + table.sampleLiteral(column, random);
          case 6 ->
              column.name()
                  + choose(" NOT IN (", " IN (")
                  + literal
                  + ", "
                  + choose("NULL", literal, table.sampleLiteral(column, random))
                  + ")";
          case 7 ->
              chooseName(Kind.TEXT)
                  + choose(" LIKE ", " NOT LIKE ", " ILIKE ")
                  + choose(
                      "'a%'", "'%1'", "'%b%'", "'_0'", "'%é%'", "'%item%2_'", "'日_%'", "'%'", "''");
          case 8 ->
              generateMapAccess()
                  + choose(" = 'a'", " IS NULL", " IS NOT NULL", " <> 'é'", " IN ('Ab', '😀')");
          case 9 ->
              column.name() + choose(" IS DISTINCT FROM ", " IS NOT DISTINCT FROM ") + literal;
          case 10 ->
              chooseName(Kind.INTEGER, Kind.DECIMAL, Kind.DOUBLE, Kind.BIGINT)
                  + operator
                  + choose("2", "1.37", "2.745", "5000000000", "-0.5");
          case 11, 12 -> generatePredicate(depth - 1) + " OR " + generatePredicate(depth - 1);
          case 13 -> generatePredicate(depth - 1) + " AND " + generatePredicate(depth - 1);
          case 14 -> "NOT " + generatePredicate(depth - 1);
          case 15 -> generateInteger(depth - 1) + operator + generateInteger(depth - 1);
          case 16 -> generateText(depth - 1) + operator + generateText(depth - 1);
          case 17 -> generateTime() + operator + table.sampleLiteral(table.time, random);
          default ->
              generatePredicate(depth - 1)
                  + choose(" IS TRUE", " IS NOT TRUE", " IS FALSE", " IS NULL");
        }
        + ")";
  }

  private String generateMapAccess() {
    return chooseName(Kind.MAP) + "['k" + random.nextInt(6) + "']";
  }

  String generateInteger(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 11)) {
      case 0, 1 -> chooseName(Kind.INTEGER);
      case 2 ->
          "("
              + generateInteger(depth - 1)
              + choose(" + ", " - ")
              + generateInteger(depth - 1)
              + ")";
      case 3 ->
          "("
              + generateInteger(depth - 1)
              + choose(" % ", " / ", " * ")
              + (2 + random.nextInt(9))
              + ")";
      case 4 -> "length(" + generateText(depth - 1) + ")";
      case 5 ->
          "extract("
              + choose("hour", "minute", "dow", "day", "month", "year", "week")
              + " FROM "
              + chooseName(Kind.TIMESTAMP)
              + ")::integer";
      case 6 ->
          "CASE WHEN "
              + generatePredicate(depth - 1)
              + " THEN "
              + generateInteger(depth - 1)
              + choose(" END", " ELSE 0 END");
      case 7 ->
          choose("coalesce(", "nullif(", "greatest(", "least(")
              + generateInteger(depth - 1)
              + ", "
              + random.nextInt(4)
              + ")";
      case 8 -> "abs(" + generateInteger(depth - 1) + ")";
      case 9 -> "(1000 / nullif(" + generateInteger(depth - 1) + ", 0))";
      default -> "strpos(" + generateText(depth - 1) + ", '1')";
    };
  }

  String generateNumber() {
    return switch (random.nextInt(8)) {
      case 0 -> generateInteger(2);
      case 1 ->
          "("
              + chooseName(Kind.DECIMAL, Kind.DOUBLE)
              + choose(" * ", " + ", " - ")
              + choose("3", "0.5", chooseName(Kind.INTEGER))
              + ")";
      default -> chooseName(Kind.DECIMAL, Kind.INTEGER, Kind.BIGINT, Kind.DOUBLE);
    };
  }

  String generateText(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 10)) {
      case 0, 1 -> chooseName(Kind.TEXT);
      case 2 -> generateMapAccess();
      case 3 -> choose("upper(", "lower(", "trim(") + generateText(depth - 1) + ")";
      case 4 ->
          "substr("
              + generateText(depth - 1)
              + ", "
              + (1 + random.nextInt(3))
              + ", "
              + random.nextInt(4)
              + ")";
      case 5 -> "(" + generateText(depth - 1) + " || " + choose("'-'", generateText(0)) + ")";
      case 6 ->
          "coalesce(" + generateText(depth - 1) + ", " + choose("'none'", generateText(0)) + ")";
      case 7 ->
          "CASE WHEN "
              + generatePredicate(depth - 1)
              + " THEN 'yes' WHEN "
              + generatePredicate(0)
              + " THEN "
              + generateText(0)
              + choose(" END", " ELSE 'no' END");
      case 8 -> "CAST(" + generateInteger(depth - 1) + " AS VARCHAR)";
      default ->
          choose("replace(%s, 'a', 'éé')", "split_part(%s, '/', 2)", "left(%s, 2)", "right(%s, 1)")
              .formatted(generateText(depth - 1));
    };
  }

  private String generateTime() {
    return "date_trunc('"
        + choose("second", "minute", "minute", "hour", "day", "week", "month")
        + "', "
        + (random.nextInt(5) == 0 ? chooseName(Kind.TIMESTAMP) : table.time.name())
        + ")";
  }

  /** Returns a value to group, sort or join by. */
  String generateDimension() {
    return switch (random.nextInt(14)) {
      case 0 -> table.category.name();
      case 1 -> table.key.name();
      case 2, 3 -> generateTime();
      case 4 -> generateText(2);
      case 5 -> generateInteger(2);
      case 6 ->
          choose(
              generatePredicate(0), "CAST(" + table.time.name() + " AS DATE)", generateMapAccess());
      case 7, 8, 9 -> chooseName(Kind.TEXT, Kind.INTEGER);
      default -> chooseName();
    };
  }

  /** Returns one of the aggregates of a campaign report, whose values are exact. */
  String generateCommonAggregate() {
    return switch (random.nextInt(8)) {
          case 0, 1 -> "count(*)";
          case 2, 3 -> "count(DISTINCT " + table.key.name() + ")";
          case 4, 5 ->
              "sum("
                  + chooseName(
                      Kind.DECIMAL,
                      Kind.DECIMAL,
                      Kind.INTEGER,
                      Kind.BIGINT,
                      Kind.SPARSE,
                      Kind.DOUBLE)
                  + ")";
          case 6 -> choose("min(", "max(") + chooseName() + ")";
          default -> "count(" + chooseName() + ")";
        }
        + generateFilterClause();
  }

  String generateAggregate() {
    String fraction = choose("0.5", "0.25", "0.875", "0.0", "1.0");
    return switch (random.nextInt(10)) {
          case 0, 1, 2 -> "count(DISTINCT " + generateDimension() + ")";
          case 3 ->
              choose("sum(", "avg(", "sum(DISTINCT ", "avg(DISTINCT ") + generateNumber() + ")";
          case 4 -> choose("min(", "max(") + generateDimension() + ")";
          case 5 -> choose("bool_and(", "bool_or(") + generatePredicate(1) + ")";
          case 6 -> choose("stddev_samp(", "var_pop(") + generateNumber() + ")";
          case 7 ->
              "percentile_cont("
                  + fraction
                  + ") WITHIN GROUP (ORDER BY "
                  + chooseName(Kind.INTEGER, Kind.DOUBLE)
                  + ")";
          case 8 ->
              "percentile_disc("
                  + fraction
                  + ") WITHIN GROUP (ORDER BY "
                  + chooseName(Kind.INTEGER, Kind.DECIMAL, Kind.TIMESTAMP)
                  + ")";
          default -> "avg(" + generateNumber() + ")";
        }
        + generateFilterClause();
  }

  private String generateFilterClause() {
    return random.nextInt(5) == 0
        ? " FILTER (WHERE " + choose(generateEquality(table.category), generatePredicate(1)) + ")"
        : "";
  }
}
