package io.loglake.server.warmup;

import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws lookups, grouped aggregates and funnels over a {@link SampleTable}. Not thread-safe. */
final class SampleQueries {
  private static final List<String> GROUP_KEYS =
      List.of(
          "date_trunc('minute', sample_time)",
          "kind",
          "session_number",
          "session_label",
          "row_label");
  private static final List<String> FUNNEL_GROUP_PREFIXES =
      List.of("", "", "", "", "session_tag, ", "session_label, ");

  /** Few step lists, so that they recur and get indexes. */
  private static final List<List<Integer>> FUNNEL_STEPS =
      List.of(List.of(0, 2, 7), List.of(1, 3, 6, 9), List.of(0, 1, 4, 6, 20), List.of(6, 7, 8));

  private final RandomGenerator random;
  private final String tableName;

  SampleQueries(String tableName, long seed) {
    this.tableName = tableName;
    random = new SplittableRandom(seed);
  }

  String drawQuery() {
    return switch (random.nextInt(8)) {
      case 0 -> drawLookup();
      case 1, 2, 3 -> drawFunnel();
      default -> drawAggregate();
    };
  }

  private String drawLookup() {
    String source =
        "%s WHERE sample_key = %s"
            .formatted(tableName, SampleTable.computeKey(random.nextInt(1000)));
    return random.nextBoolean()
        ? "SELECT * FROM %s ORDER BY sample_time DESC, session_key DESC LIMIT 50".formatted(source)
        : "SELECT kind, count(*) FROM %s GROUP BY kind ORDER BY kind".formatted(source);
  }

  private String drawAggregate() {
    String groupKey = drawElement(GROUP_KEYS);
    return """
        SELECT %s AS group_key, count(*) AS row_count, count(DISTINCT sample_key) AS key_count, sum(amount) AS total
        FROM %s WHERE %s AND %s GROUP BY %s ORDER BY %s"""
        .formatted(
            groupKey,
            tableName,
            drawTimeRange(),
            drawCondition(),
            groupKey,
            random.nextInt(4) > 0
                ? "group_key"
                : drawElement(List.of("row_count", "key_count", "total"))
                    + " DESC NULLS LAST, group_key LIMIT 10");
  }

  private String drawFunnel() {
    List<String> kinds = drawElement(FUNNEL_STEPS).stream().map(kind -> "'v" + kind + "'").toList();
    String groupPrefix = drawElement(FUNNEL_GROUP_PREFIXES);
    String levels =
        """
        SELECT %ssample_key, window_funnel(INTERVAL '%s' MINUTE, sample_time, kind = %s) AS step_count
        FROM %s WHERE %s AND kind IN (%s)%s GROUP BY %ssample_key"""
            .formatted(
                groupPrefix,
                1 + SampleTable.drawSkewed(random, 90),
                String.join(", kind = ", kinds),
                tableName,
                drawTimeRange(),
                String.join(", ", kinds),
                random.nextBoolean() ? "" : " AND " + drawCondition(),
                groupPrefix);
    String keys = groupPrefix + "step_count";
    return "SELECT %s, count(*) FROM (%s) AS levels GROUP BY %s ORDER BY %s"
        .formatted(keys, levels, keys, keys);
  }

  private String drawCondition() {
    return switch (random.nextInt(7)) {
      case 0 -> "session_tag = 'v" + random.nextInt(8) + "'";
      case 1 -> "session_label = 'v" + SampleTable.drawSkewed(random, 400) + "'";
      case 2 -> "row_code = " + SampleTable.drawSkewed(random, 100);
      case 3 -> "session_number IS NOT NULL";
      case 4 -> "session_number = " + SampleTable.drawSkewed(random, 10_000);
      default ->
          IntStream.range(0, random.nextInt(2, 6))
              .mapToObj(_ -> Integer.toString(SampleTable.drawSkewed(random, 10_000)))
              .collect(Collectors.joining(", ", "session_number IN (", ")"));
    };
  }

  private String drawTimeRange() {
    int durationMillis = SampleTable.DURATION_MILLIS;
    long startMillis =
        SampleTable.START_MILLIS + random.nextInt(-durationMillis / 4, durationMillis);
    return "sample_time >= "
        + formatTimestamp(startMillis)
        + (random.nextInt(3) > 0
            ? ""
            : " AND sample_time < "
                + formatTimestamp(startMillis + random.nextInt(durationMillis)));
  }

  private static String formatTimestamp(long epochMillis) {
    return "TIMESTAMP '"
        + Instant.ofEpochMilli(epochMillis).toString().replace('T', ' ').replace("Z", "'");
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
