package io.loglake.ingest.importer;

import io.loglake.ingest.RejectionKey;
import io.loglake.ingest.SourceTopics;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A topic's {@code max.message.bytes}.
 *
 * @param compressions the producer's and the topic's; a batch must fit with each
 */
record RecordSizeLimit(int maxBatchBytes, List<Compression> compressions) {
  /** Kafka's default, which is assumed without the permission to read the topic's options. */
  private static final String DEFAULT_MAX_BATCH_BYTES = "1048588";

  static RecordSizeLimit readLimit(SourceTopics topics, String topicName) {
    Map<String, String> options = topics.readTopicOptions(topicName);
    return new RecordSizeLimit(
        Integer.parseInt(options.getOrDefault("max.message.bytes", DEFAULT_MAX_BATCH_BYTES)),
        Stream.of(
                ImportProducer.getCompressionType(topics),
                options.getOrDefault("compression.type", "producer"))
            .filter(name -> !name.equals("producer"))
            .<Compression>map(
                name -> Compression.of(name.equals("uncompressed") ? "none" : name).build())
            .toList());
  }

  /** Returns whether Kafka accepts a batch that holds only {@code record}. */
  boolean acceptsRecord(byte[] record) {
    return record.length < maxBatchBytes / 2
        || compressions.stream()
            .allMatch(compression -> computeBatchBytes(record, compression) <= maxBatchBytes);
  }

  private static int computeBatchBytes(byte[] record, Compression compression) {
    ByteBuffer value =
        ByteBuffer.wrap(record, 0, Math.min(record.length, ImportProducer.MAX_RECORD_BYTES));
    return MemoryRecords.withRecords(compression, new SimpleRecord(value)).sizeInBytes()
        + RejectionKey.LENGTH;
  }
}
