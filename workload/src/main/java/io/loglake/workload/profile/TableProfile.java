package io.loglake.workload.profile;

import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Randomness;
import io.loglake.workload.SchemaBuilder;
import io.loglake.workload.sql.Select.SmallTable;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A table's schema and the distribution of its rows. */
public enum TableProfile {
  /** Sessions of about 60 events within minutes, 500 event types, bots and late rows. */
  REFERENCE,
  /**
   * No session column, four event types, whole seconds, days of activity a user, millions of items.
   */
  NO_SESSIONS,
  /** UUID text keys with few rows each, text campaigns, attributes in the map, DOUBLE money. */
  VISITORS;

  /** The stored dimension table of every profile: a market and a tier for each region. */
  public static final SmallTable MARKETS =
      new SmallTable(
          "markets",
          List.of("market_region", "market", "market_tier"),
          IntStream.range(0, EventSchema.REGIONS.size())
              .mapToObj(
                  index ->
                      List.<Object>of(
                          EventSchema.REGIONS.get(index),
                          "market_" + Randomness.drawInteger(index, 0, 12),
                          "tier_" + index % 4))
              .toList(),
          true);

  private static final int NO_SESSIONS_ROWS_PER_USER = 100;

  public TableSchema getSchema() {
    return switch (this) {
      case REFERENCE -> EventSchema.TABLE_SCHEMA;
      case NO_SESSIONS -> NoSessionsCursor.SCHEMA;
      case VISITORS -> VisitorCursor.SCHEMA;
    };
  }

  public ColumnRoles getRoles() {
    return switch (this) {
      case REFERENCE -> ReferenceCursor.ROLES;
      case NO_SESSIONS -> NoSessionsCursor.ROLES;
      case VISITORS -> VisitorCursor.ROLES;
    };
  }

  /** Returns the time that a table of this profile spans. */
  public Duration getHistory() {
    return switch (this) {
      case REFERENCE -> Duration.ofSeconds(10_000);
      case NO_SESSIONS -> Duration.ofDays(9);
      case VISITORS -> Duration.ofDays(30);
    };
  }

  public String getCreateTableSql(String tableName, int kafkaPartitionCount) {
    return SchemaBuilder.formatCreateTableSql(getSchema(), tableName, kafkaPartitionCount);
  }

  /** Returns a generator of about {@code rowCount} rows in any span of {@link #getHistory}. */
  public RowGenerator createGenerator(long seed, long rowCount) {
    double rowsPerSecond = (double) rowCount / getHistory().toSeconds();
    return switch (this) {
      case REFERENCE -> RowGenerator.create(EventGenerator.create(seed, rowsPerSecond));
      case NO_SESSIONS ->
          RowGenerator.create(
              (sequenceSeed, index, startMillis) ->
                  new NoSessionsCursor(
                      sequenceSeed, index, startMillis, rowCount / NO_SESSIONS_ROWS_PER_USER),
              NoSessionsCursor.MAX_SEQUENCE_MILLIS,
              seed,
              rowsPerSecond);
      case VISITORS ->
          RowGenerator.create(
              (sequenceSeed, _, startMillis) -> new VisitorCursor(sequenceSeed, startMillis),
              VisitorCursor.MAX_SEQUENCE_MILLIS,
              seed,
              rowsPerSecond);
    };
  }

  /**
   * Returns the rows that arrive in {@code [startMillis, endMillis)} as unsorted batches of {@link
   * #getSchema}, with consecutive offsets of {@code sourcePartition}.
   */
  public List<Batch> generateBatches(
      RowGenerator generator,
      long startMillis,
      long endMillis,
      int sourcePartition,
      long firstOffset) {
    BatchCollector collector = new BatchCollector(getSchema(), sourcePartition, firstOffset);
    generator.generateRows(startMillis, endMillis, collector::appendRow);
    return collector.finishBatches();
  }

  /** Returns the name on the command line, such as {@code no-sessions}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
