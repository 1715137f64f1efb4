package io.loglake.kafka;

import com.google.common.primitives.Ints;
import io.loglake.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * Tracks the replicas of an emptied or rolled-back disk. Such a replica may lack records that it
 * acknowledged until it has been in sync again. A marker file carries that state across restarts.
 */
final class ReplicaCatchUp {
  private final Path markerFile;
  private final Set<TopicPartition> completePartitions = ConcurrentHashMap.newKeySet();
  private volatile boolean isInProgress;

  ReplicaCatchUp(Path dataDirectory) {
    markerFile = dataDirectory.resolve("catching-up");
    isInProgress = Files.exists(markerFile);
  }

  synchronized void markAllIncomplete() throws IOException {
    isInProgress = true;
    completePartitions.clear();
    DurableFiles.writeFile(markerFile, new byte[0]);
  }

  boolean isInProgress() {
    return isInProgress;
  }

  boolean isIncomplete(TopicPartition partition) {
    return isInProgress && !completePartitions.contains(partition);
  }

  /**
   * {@code metadata} must be newer than the broker's registration, which ends its in-sync state.
   */
  synchronized void updateProgress(KafkaMetadata metadata, int brokerId) throws IOException {
    if (!isInProgress) {
      return;
    }
    Map<TopicPartition, PartitionRegistration> partitions = metadata.getPartitions();
    partitions.values().removeIf(state -> !Ints.contains(state.replicas, brokerId));
    partitions.keySet().stream()
        .filter(partition -> metadata.isInSync(partition, brokerId))
        .forEach(completePartitions::add);
    if (completePartitions.containsAll(partitions.keySet())) {
      Files.deleteIfExists(markerFile);
      isInProgress = false;
    }
  }
}
