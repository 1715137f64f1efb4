package io.loglake.catalog;

import com.google.common.primitives.Ints;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Units;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The validated WITH clause of a table. The column options are resolved in {@link TableSchema}.
 *
 * @param kafkaTopic the source topic; by default the table name, and empty without a source
 * @param kafkaPartitions the partition count of a topic that LogLake creates
 * @param retention null keeps every row
 * @param epochUnit the unit of numeric timestamps
 * @param start null leaves the first offsets to the owner of the topic
 * @param allowsCompactedTopic whether offsets that Kafka's log compaction removed are skipped
 * @param roundsDecimals whether ingest rounds a number to the scale of its DECIMAL column
 */
public record TableOptions(
    String kafkaTopic,
    int kafkaPartitions,
    @Nullable Duration retention,
    TimeUnit epochUnit,
    @Nullable TopicStart start,
    boolean allowsCompactedTopic,
    boolean roundsDecimals,
    RecordFormat format) {
  public static final String TIME_COLUMN = "time_column";
  public static final String PARTITION_BY = "partition_by";
  public static final String BUCKET_BY = "bucket_by";
  public static final String PRIMARY_KEY = PrimaryKey.COLUMNS_OPTION;
  public static final String PRIMARY_KEY_NAME = "primary_key_name";
  public static final String MERGE_ENGINE = PrimaryKey.MERGE_ENGINE_OPTION;
  public static final String SEQUENCE_COLUMN = PrimaryKey.SEQUENCE_COLUMN_OPTION;
  public static final String SOURCE = "source";
  public static final String KAFKA_TOPIC = "kafka_topic";
  public static final String KAFKA_PARTITIONS = "kafka_partitions";
  public static final String KAFKA_START = "kafka_start";
  public static final String KAFKA_ALLOW_COMPACTED = "kafka_allow_compacted";
  public static final String FORMAT = "format";
  public static final String RETENTION = "retention";
  public static final String EPOCH_UNIT = "epoch_unit";
  public static final String ROUND_DECIMALS = "round_decimals";

  /** Marks a table of ON COMMIT DROP. No committed table has it, and no statement may name it. */
  public static final String ON_COMMIT = "on_commit";

  private static final List<String> KEYS =
      List.of(
          TIME_COLUMN,
          PARTITION_BY,
          BUCKET_BY,
          PRIMARY_KEY,
          PRIMARY_KEY_NAME,
          MERGE_ENGINE,
          SEQUENCE_COLUMN,
          SOURCE,
          KAFKA_TOPIC,
          KAFKA_PARTITIONS,
          KAFKA_START,
          KAFKA_ALLOW_COMPACTED,
          FORMAT,
          RETENTION,
          EPOCH_UNIT,
          ROUND_DECIMALS);
  private static final Pattern TOPIC_NAME =
      Pattern.compile("(?!\\.{1,2}$)(?!__)[A-Za-z0-9._-]{1,249}");
  private static final Pattern RETENTION_PATTERN =
      Pattern.compile("\\s*(\\d{1,18}(?:\\.\\d{1,9})?)\\s*([a-z]+)\\s*");
  private static final int MAX_KAFKA_PARTITIONS = 10_000;

  /**
   * Kafka creates a topic, its options and its partitions in one batch of at most 10,000 records.
   */
  private static final int MAX_NEW_KAFKA_PARTITIONS = 9_990;

  private static final Map<String, TimeUnit> EPOCH_UNITS =
      Map.of(
          "s",
          TimeUnit.SECONDS,
          "ms",
          TimeUnit.MILLISECONDS,
          "us",
          TimeUnit.MICROSECONDS,
          "ns",
          TimeUnit.NANOSECONDS);

  public static TableOptions parse(TableDefinition definition) {
    return parse(definition.name(), definition.options());
  }

  /** Throws {@code INVALID_PARAMETER_VALUE} for an unknown option or an invalid value. */
  public static TableOptions parse(String tableName, Map<String, String> options) {
    for (String key : new TreeSet<>(options.keySet())) {
      if (!KEYS.contains(key) && !key.equals(ON_COMMIT)) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Unknown table option \"%s\"; the options are %s"
                .formatted(key, String.join(", ", KEYS)));
      }
    }
    String unitText = options.getOrDefault(EPOCH_UNIT, "ms");
    TimeUnit epochUnit = EPOCH_UNITS.get(unitText.toLowerCase(Locale.ROOT));
    if (epochUnit == null) {
      throw createValueError(EPOCH_UNIT, unitText, "'s', 'ms', 'us' or 'ns'");
    }
    String start = options.get(KAFKA_START);
    return new TableOptions(
        parseTopic(tableName, options),
        parsePartitionCount(options.getOrDefault(KAFKA_PARTITIONS, "16"), MAX_KAFKA_PARTITIONS),
        parseRetention(options.getOrDefault(RETENTION, "none")),
        epochUnit,
        start == null ? null : TopicStart.parse(start),
        parseBoolean(KAFKA_ALLOW_COMPACTED, options.getOrDefault(KAFKA_ALLOW_COMPACTED, "false")),
        parseBoolean(ROUND_DECIMALS, options.getOrDefault(ROUND_DECIMALS, "false")),
        RecordFormat.parse(options.getOrDefault(FORMAT, "json")));
  }

  /** Returns false for a table that only statements fill. */
  public boolean hasTopic() {
    return !kafkaTopic.isEmpty();
  }

  private static String parseTopic(String tableName, Map<String, String> options) {
    String source = options.getOrDefault(SOURCE, "kafka");
    if (source.equalsIgnoreCase("none")
        && options.keySet().stream().noneMatch(key -> key.startsWith("kafka_"))) {
      return "";
    }
    if (!source.equalsIgnoreCase("kafka")) {
      throw createValueError(SOURCE, source, "'kafka', or 'none' without any kafka_ option");
    }
    String topic = options.getOrDefault(KAFKA_TOPIC, tableName);
    if (!TOPIC_NAME.matcher(topic).matches()) {
      throw createValueError(
          KAFKA_TOPIC,
          topic,
          "1 to 249 letters, digits, '.', '_' or '-', not starting with '__' (the default is the table name)");
    }
    return topic;
  }

  /** Refuses values in a new statement that {@link #parse} must accept in a stored table. */
  public static void validateNewOptions(Map<String, String> options) {
    if (options.get(KAFKA_PARTITIONS) instanceof String partitionCount) {
      parsePartitionCount(partitionCount, MAX_NEW_KAFKA_PARTITIONS);
    }
    String retention = options.getOrDefault(RETENTION, "none");
    Matcher matcher = RETENTION_PATTERN.matcher(retention.toLowerCase(Locale.ROOT));
    if (matcher.matches() && matcher.group(2).equals("m")) {
      throw createValueError(
          RETENTION,
          retention,
          "'%1$s minutes' or '%1$s months'; the unit m is ambiguous".formatted(matcher.group(1)));
    }
  }

  static LogLakeException createValueError(String key, String value, String expectedForm) {
    return new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "Invalid value '%s' of table option %s: expected %s".formatted(value, key, expectedForm));
  }

  private static boolean parseBoolean(String key, String text) {
    try {
      return Units.parseBoolean(text);
    } catch (IllegalArgumentException _) {
      throw createValueError(key, text, "'true' or 'false'");
    }
  }

  private static int parsePartitionCount(String text, int maxCount) {
    Integer count = Ints.tryParse(text.strip());
    if (count == null || count < 1 || count > maxCount) {
      throw createValueError(KAFKA_PARTITIONS, text, "an integer from 1 to " + maxCount);
    }
    return count;
  }

  private static @Nullable Duration parseRetention(String text) {
    if (text.equalsIgnoreCase("none")) {
      return null;
    }
    Matcher matcher = RETENTION_PATTERN.matcher(text.toLowerCase(Locale.ROOT));
    long millis =
        matcher.matches()
            ? convertToMillis(Double.parseDouble(matcher.group(1)), matcher.group(2))
            : 0;
    if (millis <= 0) {
      throw createValueError(
          RETENTION,
          text,
          "a positive duration such as '12 hours', '30 days' or '13 months', or 'none'");
    }
    return Duration.ofMillis(millis);
  }

  /**
   * Returns 0 for an unknown unit. Months and years have their maximum length, so no row expires
   * early.
   */
  private static long convertToMillis(double count, String unit) {
    long dayMillis = TimeUnit.DAYS.toMillis(1);
    return (long)
        switch (unit) {
          case "ms", "millisecond", "milliseconds" -> count;
          case "s", "sec", "second", "seconds" -> count * TimeUnit.SECONDS.toMillis(1);
          // Only stored options can have "m"; see validateNewOptions.
          case "m", "min", "mins", "minute", "minutes" -> count * TimeUnit.MINUTES.toMillis(1);
          case "h", "hour", "hours" -> count * TimeUnit.HOURS.toMillis(1);
          case "d", "day", "days" -> count * dayMillis;
          case "w", "week", "weeks" -> count * 7 * dayMillis;
          case "mon", "mons", "month", "months" ->
              (Math.floor(count / 12) * 366 + (count % 12) * 31) * dayMillis;
          case "y", "year", "years" -> count * 366 * dayMillis;
          default -> 0;
        };
  }
}
