package io.loglake.kafka.log;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.snapshot.Snapshots;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the retained segments of a metadata log without Kafka. */
final class MetadataSegments {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataSegments.class);

  private record PartitionId(Uuid topicId, int index) {}

  private MetadataSegments() {}

  /**
   * Visits the records through {@code lastOffset}, and at its position among them those of the last
   * snapshot. Throws at a corrupt batch.
   */
  static void visitRecordsAndSnapshot(Path directory, long lastOffset, Consumer<ApiMessage> visitor)
      throws IOException {
    List<Path> segments = SegmentFiles.listSegments(directory);
    long nextOffset = 0;
    for (Path snapshot : SegmentFiles.listFiles(directory, "[\\d-]+\\.checkpoint").reversed()) {
      long endOffset = Snapshots.parse(snapshot).orElseThrow().snapshotId().offset();
      if (endOffset - 1 <= lastOffset) {
        visitRecords(segments, 0, endOffset - 1, visitor);
        visitRecords(List.of(snapshot), 0, Long.MAX_VALUE, visitor);
        nextOffset = endOffset;
        break;
      }
    }
    visitRecords(segments, nextOffset, lastOffset, visitor);
  }

  /** Visits the batches that begin between the offsets, inclusively. Throws at a corrupt one. */
  private static void visitRecords(
      List<Path> files, long firstOffset, long lastOffset, Consumer<ApiMessage> visitor)
      throws IOException {
    for (Path file : files) {
      FileRecords records = FileRecords.open(file.toFile(), false);
      try {
        for (var batch : records.batches()) {
          if (batch.baseOffset() > lastOffset) {
            return;
          }
          if (batch.baseOffset() < firstOffset) {
            continue;
          }
          batch.ensureValid();
          if (batch.isControlBatch()) {
            continue;
          }
          for (var record : batch) {
            visitor.accept(
                MetadataRecordSerde.INSTANCE
                    .read(new ByteBufferAccessor(record.value()), record.valueSize())
                    .message());
          }
        }
      } finally {
        // FileRecords.close would trim the file, which Kafka is writing.
        records.channel().close();
      }
    }
  }

  /**
   * Returns the partitions that the retained records assign to {@code brokerId}.
   *
   * @param knownTopicNames names for the topics whose creation is no longer retained
   */
  static List<TopicIdPartition> listAssignedPartitions(
      Path directory, int brokerId, Map<Uuid, String> knownTopicNames) throws IOException {
    Map<Uuid, String> topicNames = new HashMap<>(knownTopicNames);
    Map<PartitionId, List<Integer>> replicaIds = new HashMap<>();
    try {
      visitRecords(
          SegmentFiles.listSegments(directory),
          0,
          Long.MAX_VALUE,
          message -> {
            switch (message) {
              case TopicRecord topic -> topicNames.put(topic.topicId(), topic.name());
              case RemoveTopicRecord removal -> topicNames.remove(removal.topicId());
              case PartitionRecord partition ->
                  replicaIds.put(
                      new PartitionId(partition.topicId(), partition.partitionId()),
                      partition.replicas());
              case PartitionChangeRecord change when change.replicas() != null ->
                  replicaIds.put(
                      new PartitionId(change.topicId(), change.partitionId()), change.replicas());
              default -> {}
            }
          });
    } catch (CorruptRecordException exception) {
      logCorruptBatch(exception);
    }
    replicaIds.values().removeIf(ids -> !ids.contains(brokerId));
    return replicaIds.keySet().stream()
        .filter(id -> topicNames.containsKey(id.topicId()))
        .map(id -> new TopicIdPartition(id.topicId(), id.index(), topicNames.get(id.topicId())))
        .toList();
  }

  /** Returns the end that the log in {@code directory} has once Kafka has loaded it. */
  static LogDirectory.LogEnd findValidEnd(Path directory) throws IOException {
    int leaderEpoch = -1;
    long nextOffset = 0;
    try {
      for (Path segment : SegmentFiles.listSegments(directory)) {
        nextOffset = SegmentFiles.getBaseOffset(segment);
        try (FileChannel channel = FileChannel.open(segment);
            Arena arena = Arena.ofConfined()) {
          var content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
          for (var batch : MemoryRecords.readableRecords(content.asByteBuffer()).batches()) {
            batch.ensureValid();
            leaderEpoch = batch.partitionLeaderEpoch();
            nextOffset = batch.nextOffset();
          }
        }
      }
    } catch (CorruptRecordException exception) {
      logCorruptBatch(exception);
    }
    return new LogDirectory.LogEnd(leaderEpoch, nextOffset, false, 0, null);
  }

  private static void logCorruptBatch(CorruptRecordException exception) {
    LOG.warn("A Kafka metadata log ends at a corrupt batch: {}", exception.getMessage());
  }
}
