package io.loglake.bench.faults;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A statement of the fault workload, with a row-at-a-time evaluation for the analytic kinds.
 *
 * @param firstId with {@code endId}, the range of record ids that an analytic query covers
 * @param minTimeMillis the lowest event time that it covers
 * @param key the user or campaign that it selects
 */
record Query(Kind kind, long firstId, long endId, long minTimeMillis, long key) {
  /** The {@code endId} of a query without a condition on the id. */
  static final long ALL_IDS = Long.MAX_VALUE;

  static final Query COVERAGE = new Query(Kind.COVERAGE, 0, 0, 0, 0);
  static final Query OFFSETS = new Query(Kind.OFFSETS, 0, 0, 0, 0);
  private static final List<String> FUNNEL_STEPS = List.of("view", "cart", "purchase");
  private static final long FUNNEL_WINDOW_MILLIS = 10_000;
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * COVERAGE reads the latest snapshot; each of its rows ends with 0, or with the ids of all
   * committed deletions. The others run pinned to a snapshot that it returned.
   */
  enum Kind {
    COVERAGE,
    OFFSETS,
    LOOKUP,
    CAMPAIGN,
    FUNNEL
  }

  String toSql(String table) {
    String source =
        "FROM %s WHERE %sevent_time >= TIMESTAMP '%s'"
            .formatted(
                table,
                endId == ALL_IDS
                    ? ""
                    : "event_id >= %d AND event_id < %d AND ".formatted(firstId, endId),
                TIME_FORMAT.format(Instant.ofEpochMilli(minTimeMillis)));
    return switch (kind) {
      case COVERAGE ->
          "SELECT current_snapshot_id('%s'), _source_partition, max(_source_offset), count(*), sum(event_id), "
                  .formatted(table)
              + "CASE WHEN row_number() OVER () = 1 THEN (SELECT coalesce(string_agg(deletion_id::text, '|'), '0') FROM %s) ELSE '0' END "
                  .formatted(Deleter.getLogTableName(table))
              + "FROM "
              + table
              + " GROUP BY _source_partition";
      case OFFSETS ->
          "SELECT source_partition, next_offset FROM system.source_offsets WHERE table_name = '%s'"
              .formatted(table);
      case LOOKUP ->
          "SELECT event_id, event_time, event_type, user_id, campaign_id, url, amount, properties['slot'] %s AND user_id = %d ORDER BY event_time DESC, event_id LIMIT 20"
              .formatted(source, key);
      case CAMPAIGN ->
          "SELECT event_type, count(*), count(DISTINCT user_id), sum(amount) %s AND campaign_id = %d GROUP BY event_type"
              .formatted(source, key);
      case FUNNEL ->
          "SELECT funnel_level, count(*) FROM (SELECT user_id, window_funnel(INTERVAL '%d' SECOND, event_time, %s) AS funnel_level %s GROUP BY user_id) AS per_user GROUP BY funnel_level"
              .formatted(
                  FUNNEL_WINDOW_MILLIS / 1000,
                  FUNNEL_STEPS.stream()
                      .map("event_type = '%s'"::formatted)
                      .collect(Collectors.joining(", ")),
                  source);
    };
  }

  /**
   * Returns the sorted rows of the answer over {@code records}, those of the snapshot within the id
   * range.
   */
  List<String> evaluate(Stream<TestRecord> records) {
    Stream<TestRecord> selected = records.filter(record -> record.timeMillis() >= minTimeMillis);
    Stream<String> rows =
        switch (kind) {
          case LOOKUP ->
              selected
                  .filter(record -> record.userId() != null && record.userId() == key)
                  .sorted(
                      Comparator.comparingLong(TestRecord::timeMillis)
                          .reversed()
                          .thenComparingLong(TestRecord::id))
                  .limit(20)
                  .map(TestRecord::formatRow);
          case CAMPAIGN ->
              selected
                  .filter(
                      record ->
                          record.campaignId() != null && record.campaignId().longValue() == key)
                  .collect(Collectors.groupingBy(TestRecord::type))
                  .entrySet()
                  .stream()
                  .map(
                      group ->
                          TestRecord.joinValues(
                              group.getKey(),
                              group.getValue().size(),
                              group.getValue().stream()
                                  .map(TestRecord::userId)
                                  .filter(Objects::nonNull)
                                  .distinct()
                                  .count(),
                              group.getValue().stream()
                                  .map(TestRecord::amount)
                                  .filter(Objects::nonNull)
                                  .reduce(BigDecimal::add)
                                  .orElse(null)));
          case FUNNEL ->
              selected
                  .collect(Collectors.groupingBy(record -> Optional.ofNullable(record.userId())))
                  .values()
                  .stream()
                  .collect(Collectors.groupingBy(Query::computeFunnelLevel, Collectors.counting()))
                  .entrySet()
                  .stream()
                  .map(group -> TestRecord.joinValues(group.getKey(), group.getValue()));
          case COVERAGE, OFFSETS ->
              throw new IllegalStateException("Not an analytic query: kind=" + kind);
        };
    return rows.sorted().toList();
  }

  /** From each first step, follows the earliest row of each later step. */
  private static int computeFunnelLevel(List<TestRecord> records) {
    List<TreeSet<Long>> stepTimes =
        FUNNEL_STEPS.stream()
            .map(
                step ->
                    records.stream()
                        .filter(record -> record.type().equals(step))
                        .map(TestRecord::timeMillis)
                        .collect(Collectors.toCollection(TreeSet::new)))
            .toList();
    int maxLevel = 0;
    for (long startMillis : stepTimes.getFirst()) {
      int level = 0;
      Long timeMillis = startMillis;
      while (timeMillis != null && timeMillis - startMillis <= FUNNEL_WINDOW_MILLIS) {
        level++;
        timeMillis = level < stepTimes.size() ? stepTimes.get(level).ceiling(timeMillis) : null;
      }
      maxLevel = Math.max(maxLevel, level);
    }
    return maxLevel;
  }
}
