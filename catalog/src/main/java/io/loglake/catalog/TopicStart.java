package io.loglake.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.Map;

/** The table option {@code kafka_start}. CREATE TABLE resolves it to offsets. */
public sealed interface TopicStart {
  /** Whatever the topic still holds. */
  record Earliest() implements TopicStart {}

  /** The end of the topic. */
  record Latest() implements TopicStart {}

  /** In each partition, the first record whose Kafka timestamp is at least {@code time}. */
  record AtTime(Instant time) implements TopicStart {}

  /** The first offset of some partitions. */
  record AtOffsets(Map<Integer, Long> offsetsByPartition) implements TopicStart {}

  static TopicStart parse(String text) {
    try {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "earliest" -> new Earliest();
        case "latest" -> new Latest();
        case String _ when text.matches("\\d{4}-.*") ->
            new AtTime(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
        default ->
            new AtOffsets(
                Splitter.on(',')
                    .trimResults()
                    .withKeyValueSeparator(':')
                    .split(text)
                    .entrySet()
                    .stream()
                    .collect(
                        ImmutableMap.toImmutableMap(
                            entry -> Integer.valueOf(entry.getKey()),
                            entry -> Long.valueOf(entry.getValue()))));
      };
    } catch (IllegalArgumentException | DateTimeException _) {
      throw TableOptions.createValueError(
          TableOptions.KAFKA_START,
          text,
          "'earliest', 'latest', a time such as '2027-01-31T12:00:00Z', or offsets by partition such as '0:1500,1:1320'");
    }
  }
}
