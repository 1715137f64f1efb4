package io.loglake.ingest.importer;

import com.google.common.hash.Hashing;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.SourceTopics;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Checks, by reading a topic, that it still holds every record that an import has sent. */
final class SentRecordVerifier {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration KAFKA_TIMEOUT = Duration.ofMinutes(1);

  private final long[] sortedHashes;

  /** The records not yet found, at the index that a binary search returns for their hash. */
  private final int[] missingCounts;

  private SentRecordVerifier(CheckedFile file, TableDefinition table, ImportState state) {
    int startIndex = state.content().startIndex();
    long[] hashes = new long[state.committed().nextIndex() - startIndex];
    AtomicInteger readCount = new AtomicInteger();
    file.getInput()
        .readRecords(
            table,
            (record, _) -> {
              int index = readCount.getAndIncrement() - startIndex;
              if (index >= 0 && index < hashes.length) {
                hashes[index] = hashRecord(record);
              }
            },
            _ -> {});
    Arrays.sort(hashes);
    sortedHashes = hashes;
    missingCounts = new int[hashes.length];
    for (long hash : hashes) {
      missingCounts[Arrays.binarySearch(hashes, hash)]++;
    }
  }

  /** Returns whether {@code topic} has the committed records of {@code state} at their offsets. */
  static boolean containsAllRecords(
      SourceTopics topics,
      SourceTopics.Topic topic,
      CheckedFile file,
      TableDefinition table,
      ImportState state) {
    Map<Integer, Long> logEndOffsets =
        topics.listUncommittedOffsets(topic, OffsetSpec.latest(), KAFKA_TIMEOUT);
    SentRecordVerifier verifier = new SentRecordVerifier(file, table, state);
    Map<String, Object> properties = topics.createClientProperties();
    properties.put("isolation.level", "read_committed");
    properties.put("auto.offset.reset", "earliest");
    properties.put("allow.auto.create.topics", false);
    properties.put("enable.auto.commit", false);
    properties.remove("group.id");
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      for (Map.Entry<Integer, Long> end : state.committed().endOffsets().entrySet()) {
        if (end.getKey() >= topic.partitionCount()
            || logEndOffsets.getOrDefault(end.getKey(), Long.MAX_VALUE) < end.getValue()
            || !verifier.scanPartition(
                consumer, new TopicPartition(topic.name(), end.getKey()), end.getValue())) {
          return false;
        }
      }
    } catch (KafkaException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Reading the sent records from Kafka failed; repeat the command: "
              + exception.getMessage(),
          exception);
    }
    return Arrays.stream(verifier.missingCounts).allMatch(count -> count == 0);
  }

  /** Counts the records below {@code endOffset}, and returns whether the last is the import's. */
  private boolean scanPartition(
      KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, long endOffset) {
    consumer.assign(List.of(partition));
    long lastMatchOffset = -1;
    long position = consumer.position(partition);
    long progressNanos = System.nanoTime();
    while (position < endOffset) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        if (record.offset() < endOffset && record.value() != null) {
          int index = Arrays.binarySearch(sortedHashes, hashRecord(record.value()));
          if (index >= 0) {
            missingCounts[index] = Math.max(0, missingCounts[index] - 1);
            lastMatchOffset = record.offset();
          }
        }
      }
      if (consumer.position(partition) > position) {
        position = consumer.position(partition);
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > KAFKA_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "Fetch timed out: partition=%s, offset=%d".formatted(partition, position));
      }
    }
    return lastMatchOffset == endOffset - 1;
  }

  private static long hashRecord(byte[] record) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(record, 0, Math.min(record.length, ImportProducer.MAX_RECORD_BYTES))
        .asLong();
  }
}
