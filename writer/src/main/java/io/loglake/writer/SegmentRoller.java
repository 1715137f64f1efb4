package io.loglake.writer;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.VersionedProperty;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets trimming free the records of deleted rows in an idle topic. Kafka deletes only closed log
 * segments, and closes one only at an append. So after rows were deleted, this appends an aborted
 * transaction to each partition of a topic that LogLake created. One thread uses it.
 */
final class SegmentRoller {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRoller.class);
  private static final Duration MIN_SEGMENT_AGE = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  private final WriterContext context;
  private final Duration segmentAge;
  private final Map<Long, PlannedRoll> rollsByTableId = new HashMap<>();

  private record PlannedRoll(long erasureVersion, long dueNanos) {}

  SegmentRoller(WriterContext context) {
    this.context = context;
    segmentAge =
        Collections.max(
            List.of(MIN_SEGMENT_AGE, context.node().settings().get(IngestSettings.TRIM_DELAY)));
  }

  void rollSegments() {
    try (CatalogSnapshot snapshot = context.catalog().openLocalSnapshot()) {
      // Checked after the snapshot is opened, because a restore can take place at any time.
      if (!TrimOwnership.allowsTrimming(context.catalog(), context.node().settings())) {
        return;
      }
      rollsByTableId.keySet().removeIf(tableId -> snapshot.findTable(tableId).isEmpty());
      for (TableSnapshot table : snapshot.getTables()) {
        try {
          if (table.getErasureVersion() > 0 && SourceTopics.hasTopic(table)) {
            advanceTable(table);
          }
        } catch (LogLakeException | KafkaException exception) {
          LOG.warn(
              "Cannot free the records of deleted rows in Kafka: table={}, cause={}",
              table.getDefinition().name(),
              exception.toString());
        }
      }
    }
  }

  private void advanceTable(TableSnapshot table) {
    long tableId = table.getDefinition().tableId();
    var rolledVersion =
        new VersionedProperty<>(
            context.catalog(),
            TableProperties.getKeyPrefix(tableId) + "rolled_version",
            Long.class);
    VersionedProperty.Entry<Long> rolled = rolledVersion.read();
    PlannedRoll roll = rollsByTableId.get(tableId);
    if (Objects.equals(rolled.value(), table.getErasureVersion())
        || (roll != null && System.nanoTime() - roll.dueNanos < 0)) {
      return;
    }
    rollsByTableId.remove(tableId);
    Optional<SourceTopics.Topic> topic =
        context
            .topics()
            .findConfirmedTopic(SourceTopics.getTopicName(table.getDefinition()))
            .filter(context.topics()::isOwnedTopic);
    if (topic.isEmpty()) {
      rolledVersion.compareAndSet(rolled.version(), table.getErasureVersion());
    } else if (roll == null) {
      limitSegmentAge(topic.get());
      // The second half allows for differences between the clocks of the brokers.
      rollsByTableId.put(
          tableId,
          new PlannedRoll(table.getErasureVersion(), System.nanoTime() + 2 * segmentAge.toNanos()));
    } else {
      appendAbortedTransaction(topic.get());
      rolledVersion.compareAndSet(rolled.version(), roll.erasureVersion);
    }
  }

  private void limitSegmentAge(SourceTopics.Topic topic) {
    var change =
        new AlterConfigOp(
            new ConfigEntry("segment.ms", Long.toString(segmentAge.toMillis())),
            AlterConfigOp.OpType.SET);
    Futures.await(
        context
            .topics()
            .getAdmin()
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.TOPIC, topic.name()), List.of(change)))
            .all());
  }

  private void appendAbortedTransaction(SourceTopics.Topic topic) {
    int timeoutMillis = (int) CALL_TIMEOUT.toMillis();
    Map<String, Object> properties = context.topics().createClientProperties();
    properties.put("transactional.id", "loglake-erasure-" + topic.topicId());
    List.of("transaction.timeout.ms", "max.block.ms", "delivery.timeout.ms")
        .forEach(key -> properties.put(key, timeoutMillis));
    properties.put("request.timeout.ms", timeoutMillis / 3);
    var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    try {
      producer.initTransactions();
      producer.beginTransaction();
      IntStream.range(0, topic.partitionCount())
          .mapToObj(
              partition ->
                  producer.send(
                      new ProducerRecord<>(topic.name(), partition, new byte[0], new byte[0])))
          .toList()
          .forEach(Futures::await);
      producer.abortTransaction();
    } finally {
      producer.close(CALL_TIMEOUT);
    }
  }
}
