package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What creating, altering and dropping a table does with its topic. Thread-safe. */
public final class TopicLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(TopicLifecycle.class);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final SourceTopics topics;

  public TopicLifecycle(Catalog catalog, SourceTopics topics) {
    this.catalog = catalog;
    this.topics = topics;
  }

    TableOptions options = TableOptions.parse(table);
    SourceTopics.Topic topic = topics.findTopic(options.kafkaTopic()).orElse(null);
    if (topic == null) {
      topics.createTopicIfMissing(table);
    }
    if (!options.allowsCompactedTopic() && topics.isKnownToBeCompacted(topic)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Topic %s has cleanup.policy=compact, so Kafka may remove records before they are saved. Use cleanup.policy=delete, or accept that with the table option kafka_allow_compacted = 'true'"
              .formatted(topic.name()));
    }
    if (table.options().containsKey(TableOptions.KAFKA_PARTITIONS)
        && options.kafkaPartitions() != topic.partitionCount()) {
      noticeConsumer.accept(
          "kafka_partitions = '%d' is ignored: topic %s exists with %d partitions"
              .formatted(options.kafkaPartitions(), topic.name(), topic.partitionCount()));
    }
  }

  private void checkDeletedOffsets(
      TableDefinition table, SourceTopics.Topic topic, Consumer<String> noticeConsumer) {
    Optional<Map<Integer, Long>> requiredOffsets = findRequiredStartOffsets(table, topic);
    long missingCount =
        topics.listOffsets(topic, OffsetSpec.earliest(), OFFSET_TIMEOUT).entrySet().stream()
            .mapToLong(
                start ->
                    Math.max(
                        0,
                        start.getValue()
                            - requiredOffsets.orElse(Map.of()).getOrDefault(start.getKey(), 0L)))
            .sum();
    if (missingCount > 0) {
      String message =
          "Table %s cannot start at offset 0: %d offsets were already deleted from topic %s"
              .formatted(table.name(), missingCount, topic.name());
      if (requiredOffsets.isPresent()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            message
                + ". To read the remaining records, add the table option kafka_start = 'earliest'");
      }
      noticeConsumer.accept(message);
    }
  }

  /**
   * Returns the first offset of {@code table} in each partition; an absent partition starts at 0.
   * The result is empty if the table starts at whichever offsets are the earliest.
   */
  public Optional<Map<Integer, Long>> findRequiredStartOffsets(
      TableDefinition table, SourceTopics.Topic topic) {
      return Optional.empty();
    }
    DroppedRecords dropped = DroppedRecords.openProperty(catalog, table).read().value();
    // The table ids are equal after a DROP TABLE that failed.
    return Optional.of(
        dropped != null
                && dropped.topicId().equals(topic.topicId())
                && dropped.tableId() != table.tableId()
            ? dropped.endOffsets()
            : Map.of());
  }

  /** Adds partitions until the topic has {@code kafka_partitions}; throws if it has more. */
  public void resizeTopic(TableDefinition table) {
    TableOptions options = TableOptions.parse(table);
    SourceTopics.Topic topic = topics.getOrCreateTopic(table);
    if (options.kafkaPartitions() < topic.partitionCount()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Cannot set kafka_partitions to %d: topic %s has %d partitions, and Kafka cannot remove any"
              .formatted(options.kafkaPartitions(), topic.name(), topic.partitionCount()));
    }
    if (options.kafkaPartitions() > topic.partitionCount()) {
      topics.increasePartitionCount(topic, options.kafkaPartitions());
    }
  }

  /** Stores the {@link DroppedRecords} of {@code table}. */
  public void prepareDrop(TableSnapshot table) {
    TableDefinition definition = table.getDefinition();
    String topicId =
        table.getSourcePositions().values().stream()
            .findAny()
            .map(SourcePosition::topicId)
            .orElse(null);
    Map<Integer, Long> endOffsets = new HashMap<>();
    try {
      Optional<SourceTopics.Topic> topic =
          topics.findTopic(SourceTopics.getTopicName(definition), OFFSET_TIMEOUT);
      if (topic.isPresent()) {
        topicId = topic.get().topicId();
        endOffsets.putAll(
            topics.listUncommittedOffsets(topic.get(), OffsetSpec.latest(), OFFSET_TIMEOUT));
      }
    } catch (LogLakeException exception) {
      LOG.warn(
          "Dropping only the saved records of table {}: {}",
          definition.name(),
          exception.getMessage());
    }
    if (topicId == null || !topics.isOwnedTopic(topicId)) {
      return;
    }
    for (var position : table.getSourcePositions().entrySet()) {
      if (position.getValue().topicId().equals(topicId)) {
        endOffsets.putIfAbsent(position.getKey(), position.getValue().nextOffset());
      }
    }
    VersionedProperty<DroppedRecords> property = DroppedRecords.openProperty(catalog, definition);
    VersionedProperty.Entry<DroppedRecords> previous = property.read();
    if (previous.value() instanceof DroppedRecords earlier && earlier.topicId().equals(topicId)) {
      earlier.endOffsets().forEach(endOffsets::putIfAbsent);
    }
    // Only a concurrent DROP TABLE of the same table can make this fail.
    property.compareAndSet(
        previous.version(), new DroppedRecords(definition.tableId(), topicId, endOffsets));
  }
}
