package io.loglake.kafka.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.metadata.PartitionChangeRecord;

/** Reads past in-sync sets from the metadata log. Kafka's image forgets a replica that crashed. */
public final class InSyncHistory {
  private InSyncHistory() {}

  /**
   * Returns the last set of at least {@code minCount} replicas through {@code lastOffset}, or none
   * if the retained log has no such change. Each had every acknowledged record, because a smaller
   * set acknowledges nothing.
   */
  public static List<Integer> findLastWritableSet(
      Path metadataDirectory, long lastOffset, TopicIdPartition partition, int minCount)
      throws IOException {
    AtomicReference<List<Integer>> replicaIds = new AtomicReference<>(List.of());
    MetadataSegments.visitRecords(
        metadataDirectory,
        lastOffset,
        message -> {
          if (message instanceof PartitionChangeRecord change
              && change.topicId().equals(partition.topicId())
              && change.partitionId() == partition.partition()
              && change.isr() != null
              && change.isr().size() >= minCount) {
            replicaIds.set(change.isr());
          }
        });
    return Objects.requireNonNull(replicaIds.get());
  }
}
