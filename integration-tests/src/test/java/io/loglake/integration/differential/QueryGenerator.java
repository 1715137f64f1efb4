package io.loglake.integration.differential;

import io.loglake.integration.differential.ColumnModel.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates queries whose results are fully determined. */
final class QueryGenerator {
  /** {@code referenceSql} is for DuckDB. Unless {@code isOrdered}, rows may come in any order. */
  record Query(String sql, String referenceSql, boolean isOrdered) {}

  private final TableModel table;
  private final TableModel otherTable;
  private final Random random;
  private final ExpressionGenerator expressions;

  QueryGenerator(TableModel table, TableModel otherTable, Random random) {
    this.table = table;
    this.otherTable = otherTable;
    this.random = random;
    expressions = new ExpressionGenerator(table, random);
  }

  Query generateQuery() {
    return switch (random.nextInt(25)) {
      case 0, 1 -> generateLookup();
      case 2, 3, 4, 5, 6 -> generateReport(expressions::generateCommonAggregate);
      case 7, 8 ->
          generateReport(
              () ->
                  random.nextBoolean()
                      ? expressions.generateAggregate()
                      : expressions.generateCommonAggregate());
      case 9, 10, 11, 12, 13 -> generateFunnel();
      case 14 -> generateSelection();
      case 15, 16 -> generateJoin();
      case 17 -> generateWindow();
      case 18 -> generateSubquery();
      case 19 -> generateComposition();
      default ->
          createQuery(
              new RelationGenerator(table, random).generateRelation(1 + random.nextInt(4)), false);
    };
  }

  private String choose(String... options) {
    return expressions.choose(options);
  }

  /** Replaces {table}, {key}, {time} and {category}, and each {filter} with a new filter. */
  private String expand(String template) {
    return java.util.regex.Pattern.compile("\\{filter}")
        .matcher(template)
        .replaceAll(_ -> java.util.regex.Matcher.quoteReplacement(expressions.generateFilter()))
        .replace("{table}", table.name)
        .replace("{key}", table.key.name())
        .replace("{time}", table.time.name())
        .replace("{category}", table.category.name());
  }

  private Query createQuery(String template, boolean isOrdered) {
    String sql = expand(template);
    return new Query(sql, sql, isOrdered);
  }

  private List<String> generateList(int minCount, int maxCount, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(random.nextInt(minCount, maxCount + 1))
        .distinct()
        .toList();
  }

  private String generateDirection() {
    return choose("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST");
  }

  private String generateLimit() {
    return " LIMIT " + choose("1", "20", "20", "100", "3000") + choose("", "", "", " OFFSET 7");
  }

  private static String listOrdinals(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(", "));
  }

  private Query generateLookup() {
    String filter =
        (random.nextInt(10) == 0 ? "{key} IS NULL" : expressions.generateEquality(table.key))
            + choose("", "", " AND {filter}");
    return random.nextBoolean()
        ? createQuery(
            "SELECT * FROM {table} WHERE "
                + filter
                + " ORDER BY {time}"
                + choose(" DESC", " DESC", "")
                + ", row_id"
                + generateLimit(),
            true)
        : random.nextBoolean()
            ? createQuery(
                "SELECT {time} FROM {table} WHERE "
                    + filter
                    + " ORDER BY {time}"
                    + choose(" DESC", "")
                    + generateLimit(),
                true)
            : createQuery(
                "SELECT {category}, count(*) FROM {table} WHERE " + filter + " GROUP BY {category}",
                false);
  }

  private Query generateReport(Supplier<String> aggregateGenerator) {
    List<String> dimensions =
        generateList(0, 1 + random.nextInt(2), expressions::generateDimension);
    List<String> columns =
        Stream.concat(dimensions.stream(), generateList(1, 4, aggregateGenerator).stream())
            .toList();
    String sql = "SELECT " + String.join(", ", columns) + " FROM {table} WHERE {filter}";
    if (dimensions.isEmpty()) {
      return createQuery(sql, false);
    }
    sql +=
        " GROUP BY "
            + listOrdinals(dimensions.size())
            + (random.nextInt(6) == 0 ? " HAVING count(*) > " + random.nextInt(20) : "");
    boolean isTopList = random.nextInt(3) == 0;
    return createQuery(
        sql
            + (isTopList
                ? " ORDER BY "
                    + expressions.generateCommonAggregate()
                    + generateDirection()
                    + ", "
                    + listOrdinals(dimensions.size())
                    + generateLimit()
                : ""),
        isTopList);
  }

  /**
   * The reference follows the earliest chain from every first-step row with one ASOF join per step.
   */
  private Query generateFunnel() {
    List<String> categories =
        Stream.generate(() -> table.sampleLiteral(table.category, random))
            .limit(random.nextInt(20) == 0 ? 9 : 1 + random.nextInt(5))
            .toList();
    List<String> conditions =
        categories.stream()
            .map(
                category ->
                    switch (random.nextInt(12)) {
                      case 0 -> expressions.generatePredicate(1);
                      case 1, 2 ->
                          "{category} = "
                              + category
                              + " AND "
                              + expressions.generateEquality(expressions.chooseColumn());
                      default -> "{category} = " + category;
                    })
            .map(this::expand)
            .toList();
    String window =
        choose(
            "INTERVAL '0' SECOND",
            "INTERVAL '5' SECOND",
            "INTERVAL '10' SECOND",
            "INTERVAL '25 seconds'",
            "INTERVAL '1' MINUTE",
            "INTERVAL '30' MINUTE",
            "INTERVAL '30' MINUTE",
            "INTERVAL '2' DAY");
    String time =
        random.nextInt(12) == 0
            ? expressions.chooseColumn(Kind.TIMESTAMP).name()
            : table.time.name();
    String source =
        expand(
            " FROM {table} WHERE "
                + choose(expressions.generateTimeRange(), expressions.generateFilter())
                + (random.nextBoolean()
                    ? " AND {category} IN (" + String.join(", ", categories) + ")"
                    : ""));
    String entity = random.nextInt(10) == 0 ? expressions.chooseColumn().name() : table.key.name();
    String attribute = random.nextInt(3) == 0 ? expressions.generateDimension() : null;
    String groups =
        entity + " AS entity" + (attribute == null ? "" : ", " + attribute + " AS attribute");
    String groupNames = attribute == null ? "entity" : "entity, attribute";
    String perEntity =
        "SELECT %s, window_funnel(%s, %s, %s) AS funnel_level%s GROUP BY %s"
            .formatted(
                groups,
                window,
                time,
                String.join(", ", conditions),
                source,
                attribute == null ? "1" : choose("1, 2", "2, 1"));

    StringBuilder reference =
        new StringBuilder(
            "WITH events AS MATERIALIZED (SELECT *, dense_rank() OVER (ORDER BY %s) AS group_id FROM (SELECT %s, %s AS event_time"
                .formatted(groupNames, groups, time));
    IntStream.range(0, conditions.size())
        .forEach(
            step ->
                reference.append(", %s AS matches_%d".formatted(conditions.get(step), step + 1)));
    reference
        .append(source)
        .append(
            ")), step_1 AS (SELECT DISTINCT group_id, event_time AS first_time, event_time AS last_time FROM events WHERE matches_1 AND event_time IS NOT NULL)");
    StringBuilder level = new StringBuilder("(group_id IN (SELECT group_id FROM step_1))::integer");
    for (int step = 2; step <= conditions.size(); step++) {
      reference.append(
          ", step_%1$d AS MATERIALIZED (SELECT chain.group_id, first_time, event_time AS last_time FROM step_%2$d AS chain ASOF JOIN (SELECT DISTINCT group_id, event_time FROM events WHERE matches_%1$d AND event_time IS NOT NULL) AS next ON chain.group_id = next.group_id AND chain.last_time <= next.event_time WHERE event_time <= first_time + %3$s)"
              .formatted(step, step - 1, window));
      level.append(" + (group_id IN (SELECT group_id FROM step_%d))::integer".formatted(step));
    }
    reference.append(
        " SELECT %s, %s AS funnel_level FROM (SELECT DISTINCT %s, group_id FROM events)"
            .formatted(groupNames, level, groupNames));
    String prefix = attribute == null ? "" : "attribute, ";
    String histogram =
        "SELECT "
            + prefix
            + "funnel_level, count(*) FROM (%s) AS per_entity"
            + choose("", "", " WHERE funnel_level > 0")
            + " GROUP BY "
            + prefix
            + "funnel_level";
    String outer =
        choose(
            histogram,
            histogram,
            histogram,
            "SELECT * FROM (%s) AS per_entity",
            "SELECT count(*), count(*) FILTER (WHERE funnel_level >= 2), max(funnel_level), count(entity) FROM (%s) AS per_entity");
    return new Query(outer.formatted(perEntity), outer.formatted(reference), false);
  }

  private Query generateSelection() {
    List<String> columns = generateList(1, 4, expressions::generateDimension);
    String list = String.join(", ", columns);
    return switch (random.nextInt(3)) {
      case 0 ->
          createQuery(
              "SELECT row_id, "
                  + list
                  + ", "
                  + expressions.generateNumber()
                  + " FROM {table} WHERE {filter}",
              false);
      case 1 -> createQuery("SELECT DISTINCT " + list + " FROM {table} WHERE {filter}", false);
      default ->
          createQuery(
              "SELECT "
                  + list
                  + " FROM {table} WHERE {filter} ORDER BY "
                  + IntStream.rangeClosed(1, columns.size())
                      .mapToObj(ordinal -> ordinal + generateDirection())
                      .collect(Collectors.joining(", "))
                  + choose("", generateLimit(), generateLimit()),
              true);
    };
  }

  private Query generateJoin() {
    boolean isSelfJoin = random.nextInt(3) > 0;
    TableModel rightTable = isSelfJoin ? table : otherTable;
    ExpressionGenerator rightExpressions = new ExpressionGenerator(rightTable, random);
    ColumnModel leftKey = random.nextInt(3) > 0 ? table.key : expressions.chooseColumn();
    ColumnModel rightKey =
        rightTable.key.kind() == leftKey.kind() && random.nextInt(4) > 0
            ? rightTable.key
            : rightExpressions.chooseColumn(leftKey.kind());
    String rightSource = " FROM " + rightTable.name + " WHERE " + rightExpressions.generateFilter();
    // Grouping or sampling the right side bounds the number of matches of a hot key.
    String right =
        random.nextBoolean()
            ? "SELECT %s AS join_key, count(*) AS amount, min(%s) AS event_time%s GROUP BY 1"
                .formatted(rightKey.name(), rightTable.time.name(), rightSource)
            : "SELECT %s AS join_key, %s AS amount, %s AS event_time%s AND row_id %% 401 = %d"
                .formatted(
                    rightKey.name(),
                    rightExpressions.generateInteger(1),
                    rightTable.time.name(),
                    rightSource,
                    random.nextInt(401));
    String left =
        "SELECT %s AS join_key, %s AS amount, {time} AS event_time, %s AS label FROM {table} WHERE {filter}"
            .formatted(
                leftKey.name(), expressions.generateInteger(1), expressions.generateDimension());
    List<String> sides = new ArrayList<>(List.of("(" + left + ") AS l", "(" + right + ") AS r"));
    Collections.shuffle(sides, random);
    String join =
        String.join(choose(" JOIN ", " JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN "), sides)
            + " ON l.join_key "
            + choose("=", "=", "=", "=", "IS NOT DISTINCT FROM")
            + " r.join_key"
            + choose(
                "",
                "",
                " AND l.event_time > r.event_time",
                " AND l.event_time BETWEEN r.event_time AND r.event_time + INTERVAL '1' MINUTE",
                " AND r.amount > 1",
                " AND l.amount < 5")
            + choose(
                "",
                "",
                "",
                " WHERE r.join_key IS NULL",
                " WHERE l.amount > 0",
                " WHERE coalesce(r.amount, 0) <> 1");
    String aggregates =
        "count(*), count(l.join_key), count(DISTINCT r.join_key), sum(l.amount), sum(r.amount), max(r.event_time) FROM "
            + join;
    return createQuery(
        choose(
            "SELECT " + aggregates,
            "SELECT l.label, " + aggregates + " GROUP BY 1",
            "SELECT " + choose("l", "r") + ".join_key, " + aggregates + " GROUP BY 1"),
        false);
  }

  private Query generateWindow() {
    return createQuery(
        "SELECT row_id, "
            + expressions.joinRepeated(3, ", ", this::generateWindowCall)
            + " FROM {table} WHERE {filter}",
        false);
  }

  private String generateWindowCall() {
    String partition =
        choose(
            "PARTITION BY {key} ",
            "PARTITION BY {key} ",
            "PARTITION BY " + expressions.generateDimension() + " ",
            "");
    String order =
        partition
            + "ORDER BY "
            + choose("{time}", expressions.generateDimension())
            + generateDirection();
    String value = expressions.chooseColumn().name();
    String aggregate =
        choose(
            "count(*)",
            "count(" + value + ")",
            "min(" + value + ")",
            "max(" + value + ")",
            "sum(" + expressions.generateNumber() + ")",
            "avg(" + expressions.generateNumber() + ")");
    String rowsFrame =
        " ROWS BETWEEN "
            + choose("UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING")
            + " AND "
            + choose("CURRENT ROW", "2 FOLLOWING", "1 PRECEDING");
    return switch (random.nextInt(7)) {
      case 0 ->
          choose("rank()", "dense_rank()", "percent_rank()", "cume_dist()")
              + " OVER ("
              + order
              + ")";
      case 1, 2 ->
          choose(
                  "row_number()",
                  "ntile(4)",
                  "lag(" + value + ")",
                  "lead(" + value + ", 2)",
                  "lag(row_id, 1, -1)")
              + " OVER ("
              + order
              + ", row_id)";
      case 3 ->
          choose(
                  "first_value(" + value + ")",
                  "last_value(" + value + ")",
                  "nth_value(" + value + ", 2)",
                  aggregate,
                  aggregate)
              + " OVER ("
              + order
              + ", row_id"
              + rowsFrame
              + ")";
      case 4 -> aggregate + " OVER (" + order + ")";
      case 5 -> aggregate + " OVER (" + partition + ")";
      default ->
          aggregate
              + " OVER ("
              + partition
              + "ORDER BY {time}"
              + choose("", " DESC")
              + " RANGE BETWEEN INTERVAL '3' SECOND PRECEDING AND "
              + choose("CURRENT ROW", "INTERVAL '1' SECOND FOLLOWING")
              + ")";
    };
  }

  private Query generateSubquery() {
    String column = random.nextBoolean() ? table.key.name() : expressions.chooseColumn().name();
    String number = expressions.chooseColumn(Kind.INTEGER, Kind.DECIMAL).name();
    String correlated =
        " FROM {table} AS inner_rows WHERE inner_rows.%1$s = outer_rows.%1$s AND {filter}"
            .formatted(column);
    String predicate =
        switch (random.nextInt(6)) {
          case 0, 1 ->
              column
                  + choose(" IN ", " IN ", " NOT IN ")
                  + "(SELECT "
                  + column
                  + " FROM {table} WHERE {filter} AND "
                  + choose("row_id % 53 = 0", column + " IS NOT NULL")
                  + ")";
          case 2, 3 ->
              choose("", "NOT ")
                  + "EXISTS (SELECT 1"
                  + correlated
                  + choose("", " AND row_id % 211 = 0 AND inner_rows.{time} > outer_rows.{time}")
                  + ")";
          case 4 ->
              number
                  + " >= (SELECT "
                  + choose("max(", "min(", "count(")
                  + number
                  + ") FROM {table} WHERE {filter})";
          default ->
              number + " < (SELECT " + choose("max(", "count(") + number + ")" + correlated + ")";
        };
    return createQuery(
        "SELECT {category}, count(*), count(DISTINCT {key}) FROM {table} AS outer_rows WHERE {filter} AND ("
            + predicate
            + choose("", "", " OR " + expressions.generatePredicate(0))
            + ") GROUP BY 1",
        false);
  }

  private Query generateComposition() {
    String dimension = expressions.generateDimension();
    String branch =
        "SELECT " + dimension + " AS label, {key} AS entity FROM {table} WHERE {filter}";
    return createQuery(
        switch (random.nextInt(7)) {
          case 0 ->
              "SELECT label, count(*), count(DISTINCT entity) FROM ("
                  + branch
                  + choose(" UNION ALL ", " UNION ALL ", " UNION ", " INTERSECT ", " EXCEPT ")
                  + branch
                  + ") AS combined GROUP BY 1";
          case 1 ->
              "SELECT measure, count(*) FROM (SELECT "
                  + expressions.generateCommonAggregate()
                  + " AS measure FROM {table} WHERE {filter} GROUP BY "
                  + choose("{key}", "{key}, {category}", dimension)
                  + ") AS grouped GROUP BY 1";
          case 2 ->
              "SELECT label, count(*) FROM (SELECT "
                  + dimension
                  + " AS label, row_number() OVER (PARTITION BY {key} ORDER BY {time}"
                  + choose("", " DESC")
                  + ", row_id) AS position FROM {table} WHERE {filter}) AS numbered WHERE position <= "
                  + choose("1", "3")
                  + " GROUP BY 1";
          case 3 ->
              "WITH cohorts AS (SELECT {key} AS entity, date_trunc('hour', min({time})) AS cohort FROM {table} WHERE {filter} GROUP BY 1) SELECT cohort, date_trunc('hour', {time}), count(DISTINCT entity) FROM cohorts JOIN {table} ON entity = {key} WHERE {filter} GROUP BY 1, 2";
          case 4 ->
              "SELECT "
                  + dimension
                  + ", count(*), sum(count(*)) OVER (), rank() OVER (ORDER BY count(*) DESC) FROM {table} WHERE {filter} GROUP BY 1";
          case 5 ->
              "SELECT {key}, string_agg("
                  + expressions.generateText(1)
                  + ", ',' ORDER BY {time}, row_id) FROM {table} WHERE {filter} GROUP BY 1";
          default ->
              "SELECT label, entity IS NULL, count(*), count(DISTINCT entity) FROM ("
                  + branch
                  + ") AS selected GROUP BY "
                  + choose("ROLLUP", "CUBE")
                  + " (label, entity IS NULL)";
        },
        false);
  }
}
