package io.loglake.kafka.log;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.snapshot.Snapshots;

/** Reads the snapshots and retained segments of a metadata log without Kafka. */
final class MetadataSegments {
  private record PartitionId(Uuid topicId, int index) {}

  /**
   * @param topicIds the partitions of one broker, each with the id of its topic
   * @param knownTopicIds every topic of the retained records, also a deleted one
   */
  record Assignment(Map<TopicPartition, Uuid> topicIds, Set<Uuid> knownTopicIds) {}

  private MetadataSegments() {}

  static List<Path> listSnapshots(Path directory) throws IOException {
    return SegmentFiles.listFiles(directory, "\\d+-\\d+\\.checkpoint");
  }

  static long getEndOffset(Path snapshot) {
    return Snapshots.parse(snapshot).orElseThrow().snapshotId().offset();
  }

  static int getEpoch(Path snapshot) {
    return Snapshots.parse(snapshot).orElseThrow().snapshotId().epoch();
  }

  /**
   * Visits the records through {@code lastOffset}, and at its position among them those of the last
   * snapshot. Throws at a corrupt batch.
   */
  static void visitRecordsAndSnapshot(Path directory, long lastOffset, Consumer<ApiMessage> visitor)
      throws IOException {
    List<Path> segments = SegmentFiles.listSegments(directory);
    long nextOffset = 0;
    for (Path snapshot : listSnapshots(directory).reversed()) {
      long endOffset = getEndOffset(snapshot);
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
      for (var batch :
          MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(file))).batches()) {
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
    }
  }

  /** Returns what the last snapshot and the segments assign to {@code brokerId}. */
  static Assignment readAssignment(Path directory, int brokerId) throws IOException {
    BiMap<Uuid, String> topicNames = HashBiMap.create();
    Set<Uuid> deletedTopicIds = new HashSet<>();
    Map<PartitionId, List<Integer>> replicaIds = new HashMap<>();
    visitRecordsAndSnapshot(
        directory,
        Long.MAX_VALUE,
        message -> {
          switch (message) {
            case TopicRecord topic -> topicNames.forcePut(topic.topicId(), topic.name());
            case RemoveTopicRecord removal -> {
              topicNames.remove(removal.topicId());
              deletedTopicIds.add(removal.topicId());
            }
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
    Map<TopicPartition, Uuid> topicIds = new HashMap<>();
    replicaIds.forEach(
        (id, brokerIds) -> {
          if (brokerIds.contains(brokerId) && topicNames.get(id.topicId()) instanceof String name) {
            topicIds.put(new TopicPartition(name, id.index()), id.topicId());
          }
        });
    return new Assignment(topicIds, Sets.union(topicNames.keySet(), deletedTopicIds));
  }
}
