package io.loglake.ingest.importer;

import com.google.common.hash.Hashing;
import io.loglake.ingest.SourceTopics;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * The transactional Kafka producer of one import. A transaction holds records and a {@link Marker},
 * stored as a consumer group offset. Methods throw {@link KafkaException}.
 */
final class ImportProducer implements AutoCloseable {
  private static final int MAX_RECORD_BYTES = SourceTopics.MAX_MESSAGE_BYTES - (1 << 20);

  /**
   * Bounds how long the open transaction of a killed import holds back other producers' records.
   */
  private static final int TRANSACTION_TIMEOUT_MILLIS = 30_000;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final SourceTopics topics;
  private final String topicName;
  private final String transactionalId;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Thread shutdownHook;
  private final Map<Integer, Long> endOffsets = new ConcurrentHashMap<>();
  private boolean isInTransaction;

  /** The counts of the {@link ImportState.Progress} that a transaction reached. */
  record Marker(long transactionCount, int nextIndex) {}

  ImportProducer(SourceTopics topics, SourceTopics.Topic topic, String importKey) {
    this.topics = topics;
    topicName = topic.name();
    transactionalId =
        "loglake-import-"
            + Hashing.sha256().hashString(topic.topicId() + importKey, StandardCharsets.UTF_8);
    Map<String, Object> properties = topics.createClientProperties();
    properties.putIfAbsent("compression.type", "zstd");
    properties.putIfAbsent("batch.size", 512 << 10);
    properties.putIfAbsent("linger.ms", 50);
    properties.putIfAbsent("retry.backoff.ms", 10);
    properties.put("max.request.size", SourceTopics.MAX_MESSAGE_BYTES);
    properties.put("transactional.id", transactionalId);
    properties.put("transaction.timeout.ms", TRANSACTION_TIMEOUT_MILLIS);
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    // Closing aborts the open transaction, so Ctrl-C does not leave it to time out.
    shutdownHook = new Thread(() -> producer.close(CLOSE_TIMEOUT));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Fences earlier producers of this import and ends their transaction. Returns the last committed
   * marker, or null if there was none or it has expired.
   */
  @Nullable Marker fenceProducers() {
    producer.initTransactions();
    try {
      OffsetAndMetadata offset =
          topics
              .getAdmin()
              .listConsumerGroupOffsets(
                  transactionalId, new ListConsumerGroupOffsetsOptions().requireStable(true))
              .partitionsToOffsetAndMetadata()
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .get(new TopicPartition(topicName, 0));
      return offset == null
          ? null
          : new Marker(offset.offset(), Integer.parseInt(offset.metadata()));
    } catch (CompletionException exception) {
      throw new KafkaException(exception.getCause());
    }
  }

  void sendRecord(byte[] record) {
    beginTransaction();
    // A record that Kafka cannot hold is cut; it is still over 1 MiB, and so rejected.
    byte[] value =
        record.length > MAX_RECORD_BYTES ? Arrays.copyOf(record, MAX_RECORD_BYTES) : record;
    // A failed send also fails the commit.
    var _ =
        producer.send(
            new ProducerRecord<>(topicName, value),
            (metadata, exception) -> {
              if (exception == null) {
                endOffsets.merge(metadata.partition(), metadata.offset() + 1, Math::max);
              }
            });
  }

  /** Returns the offset after the last sent record of each partition. Fails if fenced. */
  @SuppressWarnings("removal") // The group has no consumer that could supply its metadata.
  Map<Integer, Long> prepareCommit(Marker marker) {
    beginTransaction();
    producer.flush();
    producer.sendOffsetsToTransaction(
        Map.of(
            new TopicPartition(topicName, 0),
            new OffsetAndMetadata(marker.transactionCount(), Integer.toString(marker.nextIndex()))),
        new ConsumerGroupMetadata(transactionalId));
    return Map.copyOf(endOffsets);
  }

  void commitTransaction() {
    producer.commitTransaction();
    isInTransaction = false;
  }

  @Override
  public void close() {
    producer.close(CLOSE_TIMEOUT);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void beginTransaction() {
    if (!isInTransaction) {
      producer.beginTransaction();
      isInTransaction = true;
    }
  }
}
