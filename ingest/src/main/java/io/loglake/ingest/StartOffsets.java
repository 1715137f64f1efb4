package io.loglake.ingest;

import io.loglake.catalog.TopicStart;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Finds the offsets at which a new table starts in an existing topic. */
final class StartOffsets {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(10);

  private StartOffsets() {}

  /**
   * Returns an offset for every partition. One that {@code start} omits gets its earliest offset.
   */
  static TopicStart.AtOffsets resolveStart(
      SourceTopics topics, SourceTopics.Topic topic, TopicStart start) {
    List<Long> earliest = listAllOffsets(topics, topic, OffsetSpec.earliest());
    List<Long> latest = listAllOffsets(topics, topic, OffsetSpec.latest());
    List<Long> found =
        switch (start) {
          case TopicStart.Earliest _, TopicStart.AtOffsets _ -> earliest;
          case TopicStart.Latest _ -> latest;
          case TopicStart.AtTime(Instant time) ->
              listAllOffsets(
                  topics, topic, OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli())));
        };
    Map<Integer, Long> offsets = new HashMap<>();
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      // Kafka answers -1 for a time after the last record.
      offsets.put(partition, (found.get(partition) < 0 ? latest : found).get(partition));
    }
    if (start instanceof TopicStart.AtOffsets(Map<Integer, Long> requested)) {
      requested.forEach(
          (partition, offset) -> {
            if (!offsets.containsKey(partition)) {
              throw new LogLakeException(
                  ErrorCode.INVALID_PARAMETER_VALUE,
                  "kafka_start names a partition that topic %s lacks: partition=%d, partitionCount=%d"
                      .formatted(topic.name(), partition, topic.partitionCount()));
            }
            if (offset < earliest.get(partition) || offset > latest.get(partition)) {
              throw new LogLakeException(
                  ErrorCode.INVALID_PARAMETER_VALUE,
                  "kafka_start is outside topic %s: partition=%d, offset=%d, earliestOffset=%d, endOffset=%d"
                      .formatted(
                          topic.name(),
                          partition,
                          offset,
                          earliest.get(partition),
                          latest.get(partition)));
            }
            offsets.put(partition, offset);
          });
    }
    return new TopicStart.AtOffsets(offsets);
  }

  private static List<Long> listAllOffsets(
      SourceTopics topics, SourceTopics.Topic topic, OffsetSpec specification) {
    Map<Integer, Long> offsets =
        new TreeMap<>(topics.getOffsets().listOffsets(topic, specification, OFFSET_TIMEOUT));
    if (offsets.size() < topic.partitionCount()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "kafka_start needs the offsets of all partitions of topic %s; retry: partitionCount=%d, reachableCount=%d"
              .formatted(topic.name(), topic.partitionCount(), offsets.size()));
    }
    return List.copyOf(offsets.values());
  }
}
