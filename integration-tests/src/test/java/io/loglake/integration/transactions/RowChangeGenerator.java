package io.loglake.integration.transactions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates INSERT, UPDATE, DELETE and MERGE statements whose results PostgreSQL defines. In all of
 * them, {@code t} is the target and {@code s} the source.
 *
 * @param hasKeys whether {@code id} is the primary key. PostgreSQL checks it after each row, so no
 *     statement then frees a key and takes it again.
 */
record RowChangeGenerator(Random random, List<String> tableNames, boolean hasKeys) {
  static final String COLUMNS =
      "(id BIGINT NOT NULL, k INTEGER, label TEXT, amount DECIMAL(12, 2), seen TIMESTAMP(3))";
  private static final List<String> COLUMN_NAMES = List.of("id", "k", "label", "amount", "seen");
  private static final int KEY_COUNT = 40;

  String generateStatement() {
    if (hasKeys && random.nextInt(3) == 0) {
      return generateKeyStatement();
    }
    return switch (random.nextInt(12)) {
      case 0, 1 -> generateInsert(draw(tableNames));
      case 2, 3, 4 ->
          "UPDATE %s AS t SET %s WHERE %s"
              .formatted(draw(tableNames), drawAssignments(List.of("t")), drawFilter("t"));
      case 5 ->
          "UPDATE %s t SET %s FROM %s AS s WHERE %s"
              .formatted(
                  draw(tableNames),
                  drawAssignments(List.of("t", "s")),
                  drawDistinctSource(),
                  drawJoinCondition());
      // Several source rows may match, so the new values do not read them.
      case 6 ->
          "WITH s AS (TABLE %s) UPDATE %s t SET %s FROM s WHERE s.k = t.k AND %s"
              .formatted(
                  draw(tableNames),
                  draw(tableNames),
                  drawAssignments(List.of("t")),
                  drawFilter("s"));
      case 7 ->
          "DELETE FROM %s t USING %s s WHERE %s AND %s"
              .formatted(draw(tableNames), draw(tableNames), drawJoinCondition(), drawFilter("t"));
      case 8 -> "DELETE FROM %s t WHERE %s".formatted(draw(tableNames), drawFilter("t"));
      default -> generateMerge();
    };
  }

  String generateInsert(String tableName) {
    return "INSERT INTO %s %s%s"
        .formatted(tableName, drawValues(8), hasKeys ? " ON CONFLICT DO NOTHING" : "");
  }

  private String generateKeyStatement() {
    String target = draw(tableNames);
    return switch (random.nextInt(6)) {
      case 0 -> "INSERT INTO %s %s".formatted(target, drawValues(1 + random.nextInt(2)));
      case 1 ->
          "UPDATE %s SET id = %d WHERE id = %d"
              .formatted(target, random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT));
      case 2 ->
          "INSERT INTO %s (id, k, label) SELECT id / 2, k, label FROM %s s WHERE %s ORDER BY s.id DESC ON CONFLICT (id) DO NOTHING"
              .formatted(target, draw(tableNames), drawFilter("s"));
      default ->
          "INSERT INTO %s AS t %s ON CONFLICT (id) DO UPDATE SET %s%s"
              .formatted(
                  target,
                  drawValues(1 + random.nextInt(5)),
                  drawAssignments(List.of("t", "excluded")),
                  random.nextBoolean()
                      ? ""
                      : " WHERE " + drawFilter(draw(List.of("t", "excluded"))));
    };
  }

  private String generateMerge() {
    List<String> clauses = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      clauses.add(drawWhenClause(random.nextBoolean(), true));
    }
    List<Boolean> lastKinds = draw(List.of(List.of(true), List.of(false), List.of(true, false)));
    lastKinds.forEach(isMatched -> clauses.add(drawWhenClause(isMatched, random.nextInt(3) == 0)));
    String source =
        switch (hasKeys ? 2 : random.nextInt(4)) {
          case 0 -> draw(tableNames) + " s";
          case 1 ->
              "(SELECT id::bigint, k::integer, label::text, amount::numeric, seen::timestamp FROM (%s) v (id, k, label, amount, seen)) s"
                  .formatted(drawValues(5));
          default -> drawDistinctSource() + " s";
        };
    return "MERGE INTO %s t USING %s ON %s %s"
        .formatted(draw(tableNames), source, drawJoinCondition(), String.join(" ", clauses));
  }

  private String drawWhenClause(boolean isMatched, boolean hasCondition) {
    List<String> aliases = isMatched ? List.of("t", "s") : List.of("s");
    String action;
    if (random.nextInt(6) == 0) {
      action = "DO NOTHING";
    } else if (isMatched) {
      action = random.nextInt(4) == 0 ? "DELETE" : "UPDATE SET " + drawAssignments(aliases);
    } else {
      List<String> columns = COLUMN_NAMES.subList(0, 1 + random.nextInt(COLUMN_NAMES.size()));
      action =
          "INSERT %s VALUES (%s)"
              .formatted(
                  random.nextBoolean() ? "" : "(" + String.join(", ", columns) + ")",
                  drawValueList(columns, aliases));
    }
    return "WHEN %sMATCHED %s THEN %s"
        .formatted(
            isMatched ? "" : "NOT ",
            hasCondition ? "AND " + drawFilter(draw(aliases)) : "",
            action);
  }

  private String drawDistinctSource() {
    return "(SELECT id, max(k) AS k, min(label) AS label, avg(amount) AS amount, max(seen) AS seen FROM %s GROUP BY id)"
        .formatted(draw(tableNames));
  }

  private String drawJoinCondition() {
    return (hasKeys ? "t.id = s.id" : draw(List.of("t.id = s.id", "s.id = t.id + 1", "t.k = s.id")))
        + (random.nextInt(3) == 0 ? " AND " + drawFilter(draw(List.of("t", "s"))) : "");
  }

  private String drawFilter(String alias) {
    int key = random.nextInt(KEY_COUNT);
    return draw(List.of(
            "@.id = " + key,
            "@.id % 5 = " + key % 5,
            "@.k IS NULL",
            "@.k IS DISTINCT FROM @.id AND @.k < " + key,
            "(@.label = 'a' OR @.amount > 90)",
            "@.seen < '2027-01-02'",
            "CASE WHEN @.k > 30 THEN @.amount > 50 ELSE @.id < 5 END",
            "@.k IN (SELECT id FROM # WHERE label = 'b')",
            "NOT EXISTS (SELECT 1 FROM # o WHERE o.id = @.k) AND @.id < " + key,
            "@.id = (SELECT max(id) FROM #)"))
        .replace("@", alias)
        .replace("#", draw(tableNames));
  }

  private String drawAssignments(List<String> aliases) {
    if (random.nextInt(10) == 0) {
      return "(k, label) = (SELECT count(*), max(label) FROM %s o WHERE o.id = %s.id)"
          .formatted(draw(tableNames), draw(aliases));
    }
    List<String> columns = new ArrayList<>(COLUMN_NAMES);
    Collections.shuffle(columns, random);
    columns = columns.subList(0, 1 + random.nextInt(3));
    return columns.size() > 1 && random.nextInt(4) == 0
        ? "(%s) = (%s)".formatted(String.join(", ", columns), drawValueList(columns, aliases))
        : columns.stream()
            .map(column -> column + " = " + drawValue(column, draw(aliases)))
            .collect(Collectors.joining(", "));
  }

  private String drawValueList(List<String> columns, List<String> aliases) {
    return columns.stream()
        .map(column -> drawValue(column, draw(aliases)))
        .collect(Collectors.joining(", "));
  }

  private String drawValue(String column, String alias) {
    List<String> values =
        switch (column) {
          case "id" ->
              hasKeys
                  ? List.of("@.id")
                  : List.of("@.id", "(@.id * 7 + 3) % 40", "coalesce(@.k, 0)");
          case "k" ->
              List.of(
                  "@.id",
                  "DEFAULT",
                  "'7'",
                  "@.amount / 3",
                  "(SELECT min(k) FROM # o WHERE o.id > @.id)");
          case "label" -> List.of("@.label", "NULL", "'b'", "@.id", "left(@.label || 'x', 3)");
          case "amount" -> List.of("@.amount", "@.amount / 3", "@.id + 0.125", "@.k");
          default ->
              List.of(
                  "@.seen + INTERVAL '1 day 0.0006 seconds'", "NULL", "DATE '2027-01-01' + @.k");
        };
    return draw(values).replace("@", alias).replace("#", draw(tableNames));
  }

  private String drawValues(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(
            _ ->
                "(%d, %s, %s, %d.%02d, %s)"
                    .formatted(
                        random.nextInt(KEY_COUNT),
                        random.nextInt(6) == 0 ? "NULL" : random.nextInt(KEY_COUNT),
                        draw(List.of("'a'", "'b'", "'c'", "''", "NULL")),
                        random.nextInt(100),
                        random.nextInt(100),
                        draw(List.of("'2027-01-01 10:00'", "'2027-01-03 23:59:59.999'", "NULL"))))
        .collect(Collectors.joining(", ", "VALUES ", ""));
  }

  private <T> T draw(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
