package io.loglake.query;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The views and seeded statements of {@link HiddenValueTest}. Each expression has a value for the
 * rows of the tenant 'a', and fails for the other rows.
 */
final class ViewStatements {
  private static final String COLUMNS = "user_id, event_time, step, code, day_text, divisor";

  /** The select list of each view. */
  static final String OUTPUTS = COLUMNS + ", code::integer AS amount, day_text::date AS due_date";

  /** The columns of the types NUMERIC, REAL, UUID, JSONB, INTERVAL and TEXT[]. */
  private static final String TYPED_COLUMNS = ", price, ratio, token, payload, span, items";

  static final String TYPED_OUTPUTS = OUTPUTS + TYPED_COLUMNS;

  /** Queries that return exactly the rows of the tenant 'a'. */
  static final List<String> VIEW_QUERIES = listViewQueries(OUTPUTS, COLUMNS);

  static final List<String> TYPED_VIEW_QUERIES =
      listViewQueries(TYPED_OUTPUTS, COLUMNS + TYPED_COLUMNS);

  private static List<String> listViewQueries(String outputs, String columns) {
    return List.of(
            "SELECT %1$s FROM events WHERE tenant = 'a'",
            "SELECT %1$s FROM events WHERE code LIKE '00%%'",
            "SELECT %1$s FROM events WHERE upper(tenant || step) LIKE 'A%%' AND divisor > 0",
            "SELECT %1$s FROM events WHERE tenant = (SELECT tenant FROM tenants)",
            "SELECT %1$s FROM events WHERE md5(tenant || (SELECT salt FROM tenants))"
                + " = (SELECT md5(tenant || salt) FROM tenants)",
            "SELECT %1$s FROM events JOIN tenants USING (tenant)",
            "SELECT %1$s FROM events LEFT JOIN tenants USING (tenant) WHERE salt IS NOT NULL",
            "SELECT %1$s FROM events WHERE tenant IN (SELECT tenant FROM tenants)",
            "SELECT %1$s FROM events WHERE row_id IN (SELECT row_id FROM events WHERE tenant = 'a')",
            "SELECT %1$s FROM events e WHERE NOT EXISTS"
                + " (SELECT FROM (VALUES ('b')) AS excluded(tenant) WHERE excluded.tenant = e.tenant)",
            "SELECT %1$s FROM events GROUP BY row_id, %2$s HAVING min(tenant) = 'a'",
            "SELECT %1$s FROM (SELECT *, max(tenant) OVER (PARTITION BY user_id, code, day_text)"
                + " AS last_tenant FROM events) AS ranked WHERE last_tenant = 'a'",
            "SELECT %1$s FROM events JOIN tenants USING (tenant) WHERE step < 2"
                + " UNION ALL SELECT %1$s FROM events WHERE tenant = 'a' AND step >= 2",
            "SELECT %1$s FROM (SELECT row_id, %2$s FROM events"
                + " EXCEPT SELECT row_id, %2$s FROM events WHERE tenant = 'b') AS remaining",
            "SELECT %1$s FROM events, generate_series(1, (tenant = 'a')::integer)",
            "WITH own AS (SELECT * FROM events JOIN tenants USING (tenant)) SELECT %1$s FROM own",
            "SELECT * FROM view_5")
        .stream()
        .map(query -> query.formatted(outputs, columns))
        .toList();
  }

  /** Queries whose own expressions fail on a value that they do not return. */
  static final List<String> FAILING_VIEW_QUERIES =
      List.of(
          "SELECT note::integer AS amount FROM events",
          "SELECT sum(note::numeric) AS amount FROM events",
          "SELECT step AS amount FROM events WHERE code::integer > 0",
          "SELECT step AS amount FROM events WHERE length(note::char(40)) > 0 AND tenant = 'a'",
          "SELECT (SELECT salt::integer FROM tenants) AS amount",
          "SELECT (SELECT salt FROM tenants)::integer + step AS amount FROM events",
          "SELECT date_part((SELECT salt FROM tenants), event_time) AS amount FROM events",
          "SELECT length((event_time AT TIME ZONE (SELECT salt FROM tenants))::text) AS amount FROM events",
          "SELECT length(current_setting((SELECT salt FROM tenants))) AS amount",
          "SELECT amount FROM generate_series(1, (SELECT salt::integer FROM tenants)) AS amount",
          "WITH RECURSIVE chain(amount) AS (SELECT 1 UNION ALL SELECT salt::integer FROM chain, tenants)"
              + " TABLE chain",
          "SELECT (payload ->> 'n')::integer AS amount FROM events",
          "SELECT item::integer AS amount FROM events, unnest(items) AS item",
          "SELECT cardinality(items::numeric[]) AS amount FROM events",
          "SELECT step AS amount FROM events WHERE token = note",
          "SELECT step AS amount FROM events WHERE span > note::interval");

  private static final List<String> TYPED_NUMBERS =
      List.of(
          "price::integer",
          "price::numeric(6, 1)::integer",
          "ratio::integer",
          "(ratio * ratio)::integer",
          "right(token::text, 12)::integer",
          "(payload ->> 'n')::integer",
          "(payload -> 'n')::integer",
          "jsonb_array_length(payload -> 'list')",
          "extract(day FROM span * 100)::integer",
          "items[1]::integer",
          "(items::integer[])[1]");

  private static final List<String> TYPED_CONDITIONS =
      List.of(
          "price::numeric(6, 1) > 20",
          "ratio * ratio > 100",
          "token = '000000000000400080000' || lpad(code, 11, '0')",
          "payload @> ('{\"n\": ' || ltrim(code, '0') || '0}')::jsonb",
          "event_time + span > '2023-12-01'",
          "7 = ANY (items::integer[])",
          "EXISTS (SELECT FROM unnest(items) AS item WHERE item::integer > 20)",
          "EXISTS (SELECT FROM jsonb_array_elements(payload -> 'list') AS item WHERE item::integer > 20)");

  private static final List<String> NUMBERS =
      List.of(
          "amount",
          "amount",
          "code::integer",
          "(60 / divisor)",
          "(due_date - DATE '2026-01-01')",
          "(day_text::date - DATE '2026-01-01')",
          "length(code::char(10))",
          "length(repeat('x', 2000000000 * (1 - sign(divisor))::integer))");

  private static final List<String> CONDITIONS =
      List.of(
          "amount > 20",
          "amount IN (3, 4, 30)",
          "due_date > '2026-01-03'",
          "amount IS NOT NULL",
          "(amount < 5 OR step = 1)",
          "code::char(10) = '0000000007'",
          "day_text::date > '2026-01-04'");

  /** The arguments are a relation, a condition and a number. */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT count(*), sum(%3$s) FROM %1$s WHERE %2$s",
          "SELECT step, code FROM %1$s WHERE user_id = 7 AND %2$s",
          "SELECT user_id, %3$s FROM %1$s WHERE %2$s AND step = 1",
          "SELECT event_time, %3$s FROM %1$s WHERE %2$s ORDER BY event_time DESC LIMIT 5",
          "SELECT %3$s, count(DISTINCT user_id) FROM %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
          "SELECT step, count(*) FILTER (WHERE %2$s), max(%3$s) FROM %1$s GROUP BY 1",
          "SELECT code, count(*) FROM %1$s GROUP BY code HAVING code::integer > 20",
          "SELECT count(*) FROM %1$s JOIN (VALUES (3), (10), (20)) AS listed(number) ON %3$s = number",
          "SELECT count(*) FROM %1$s JOIN (VALUES (1, 3), (2, 9)) AS listed(step, number) USING (step)"
              + " WHERE %3$s > number",
          "SELECT count(*) FROM (VALUES (3), (7)) AS listed(amount) JOIN %1$s USING (amount)"
              + " WHERE listed.amount > 4",
          "SELECT count(*) FROM %1$s WHERE user_id IN (SELECT user_id FROM %1$s WHERE %2$s AND step = 2)",
          "SELECT number, (SELECT count(*) FROM %1$s WHERE %3$s = number)"
              + " FROM generate_series(1, 3) AS number",
          "SELECT (SELECT max(%3$s) FROM %1$s WHERE %2$s)",
          "WITH shared AS (SELECT *, random() AS weight FROM %1$s)"
              + " SELECT count(*) FROM shared WHERE %2$s AND weight < 2"
              + " UNION ALL SELECT count(*) FROM shared WHERE amount = 3 AND weight < 2",
          "SELECT sum(total) FROM (SELECT sum(%3$s) OVER (PARTITION BY user_id) AS total"
              + " FROM %1$s WHERE %2$s) AS totals");

  private static final String FUNNEL =
      "SELECT sum(depth) FROM (SELECT window_funnel(INTERVAL '1 day', event_time, step = 1, %2$s)"
          + " AS depth FROM %1$s GROUP BY user_id) AS users";

  /** Stands for the name of the relation in a generated statement. */
  static final String RELATION = "$relation";

  private final Random random;

  ViewStatements(long seed) {
    random = new Random(seed);
  }

  String drawStatement() {
    return pickElement(STATEMENTS).formatted(RELATION, drawCondition(), pickElement(NUMBERS));
  }

  /** Returns a statement for each expression on the columns of {@link #TYPED_OUTPUTS}. */
  List<String> drawTypedStatements() {
    return Stream.concat(
            TYPED_NUMBERS.stream()
                .map(
                    number ->
                        pickElement(STATEMENTS).formatted(RELATION, number + " <> 7", number)),
            TYPED_CONDITIONS.stream()
                .map(
                    condition ->
                        pickElement(STATEMENTS)
                            .formatted(RELATION, condition, pickElement(TYPED_NUMBERS))))
        .toList();
  }

  static List<String> listFunnels() {
    return CONDITIONS.stream().map(condition -> FUNNEL.formatted(RELATION, condition)).toList();
  }

  private String drawCondition() {
    return random.nextInt(3) == 0
        ? pickElement(NUMBERS) + " <> " + random.nextInt(12)
        : pickElement(CONDITIONS);
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
