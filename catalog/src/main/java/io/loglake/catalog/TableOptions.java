package io.loglake.catalog;

import com.google.common.primitives.Ints;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Units;
import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The validated WITH clause of a table. The column options are resolved in {@link TableSchema}.
 *
 * @param kafkaTopic the source topic; by default the table name
 * @param kafkaPartitions the partition count of a topic that LogLake creates
 * @param retention null keeps every row
 * @param epochUnit the unit of numeric timestamps
 */
public record TableOptions(
    String kafkaTopic, int kafkaPartitions, @Nullable Duration retention, TimeUnit epochUnit) {
  public static final String TIME_COLUMN = "time_column";
  public static final String PARTITION_BY = "partition_by";
  public static final String BUCKET_BY = "bucket_by";
  public static final String KAFKA_TOPIC = "kafka_topic";
  public static final String KAFKA_PARTITIONS = "kafka_partitions";
  public static final String FORMAT = "format";
  public static final String RETENTION = "retention";
  public static final String EPOCH_UNIT = "epoch_unit";

  private static final List<String> KEYS =
      List.of(
          TIME_COLUMN,
          PARTITION_BY,
          BUCKET_BY,
          KAFKA_TOPIC,
          KAFKA_PARTITIONS,
          FORMAT,
          RETENTION,
          EPOCH_UNIT);
  private static final Pattern TOPIC_NAME =
      Pattern.compile("(?!\\.{1,2}$)(?!__)[A-Za-z0-9._-]{1,249}");
  private static final int MAX_KAFKA_PARTITIONS = 10_000;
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
      if (!KEYS.contains(key)) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Unknown table option \"%s\"; the options are %s"
                .formatted(key, String.join(", ", KEYS)));
      }
    }
    String format = options.getOrDefault(FORMAT, "json");
    if (!format.equalsIgnoreCase("json")) {
      throw createValueError(FORMAT, format, "'json'");
    }
    String topic = options.getOrDefault(KAFKA_TOPIC, tableName);
    if (!TOPIC_NAME.matcher(topic).matches()) {
      throw createValueError(
          KAFKA_TOPIC,
          topic,
          "1 to 249 letters, digits, '.', '_' or '-', not starting with '__' (the default is the table name)");
    }
    String unitText = options.getOrDefault(EPOCH_UNIT, "ms");
    TimeUnit epochUnit = EPOCH_UNITS.get(unitText.toLowerCase(Locale.ROOT));
    if (epochUnit == null) {
      throw createValueError(EPOCH_UNIT, unitText, "'s', 'ms', 'us' or 'ns'");
    }
    return new TableOptions(
        topic,
        parsePartitionCount(options.getOrDefault(KAFKA_PARTITIONS, "16")),
        parseRetention(options.getOrDefault(RETENTION, "none")),
        epochUnit);
  }

  static LogLakeException createValueError(String key, String value, String expectedForm) {
    return new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "Invalid value '%s' of table option %s: expected %s".formatted(value, key, expectedForm));
  }

  private static int parsePartitionCount(String text) {
    Integer count = Ints.tryParse(text.strip());
    if (count == null || count < 1 || count > MAX_KAFKA_PARTITIONS) {
      throw createValueError(
          KAFKA_PARTITIONS, text, "an integer from 1 to " + MAX_KAFKA_PARTITIONS);
    }
    return count;
  }

  private static @Nullable Duration parseRetention(String text) {
    if (text.equalsIgnoreCase("none")) {
      return null;
    }
    String expectedForm = "a positive duration such as '12h' or '30d', or 'none'";
    Duration retention;
    try {
      retention = Units.parseDuration(text);
    } catch (IllegalArgumentException _) {
      throw createValueError(RETENTION, text, expectedForm);
    }
    if (!retention.isPositive()) {
      throw createValueError(RETENTION, text, expectedForm);
    }
    return retention;
  }
}
