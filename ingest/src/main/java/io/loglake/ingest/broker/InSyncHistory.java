package io.loglake.ingest.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.metadata.MetadataRecordSerde;

/** Reads past in-sync sets from the metadata log. Kafka's image forgets a replica that crashed. */
final class InSyncHistory {
  private InSyncHistory() {}

  /**
   * Returns the last set of at least {@code minCount} replicas through {@code lastOffset}, or none
   * if the retained log has no such change. Each had every acknowledged record, because a smaller
   * set acknowledges nothing.
   */
  static List<Integer> findLastWritableSet(
      Path metadataDirectory, long lastOffset, TopicIdPartition partition, int minCount)
      throws IOException {
    List<Integer> replicaIds = List.of();
    for (Path segment : SegmentFiles.listSegments(metadataDirectory)) {
      FileRecords records = FileRecords.open(segment.toFile(), false);
      try {
        for (var batch : records.batches()) {
          if (batch.baseOffset() > lastOffset) {
            return replicaIds;
          }
          batch.ensureValid();
          for (var record : batch) {
            if (!batch.isControlBatch()
                && MetadataRecordSerde.INSTANCE
                        .read(new ByteBufferAccessor(record.value()), record.valueSize())
                        .message()
                    instanceof PartitionChangeRecord change
                && change.topicId().equals(partition.topicId())
                && change.partitionId() == partition.partition()
                && change.isr() != null
                && change.isr().size() >= minCount) {
              replicaIds = change.isr();
            }
          }
        }
      } finally {
        // FileRecords.close would trim the file, which Kafka is writing.
        records.channel().close();
      }
    }
    return replicaIds;
  }
}
