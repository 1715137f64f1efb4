package io.loglake.kafka.log;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the replicas that were moved or deleted while the broker was down, which Kafka only
 * renames. It renames a directory with an unknown topic id in the same way. That one stays, because
 * it may have the only copy of its records. An instance serves one run of Kafka.
 */
public final class StrayReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(StrayReplicas.class);

  private final Path logPath;
  private final int brokerId;

  /** The topics that committed metadata has had. */
  private final Set<String> knownTopicIds = new HashSet<>();

  private boolean hasReadMetadataLog;

  public StrayReplicas(Path logPath, int brokerId) {
    this.logPath = logPath;
    this.brokerId = brokerId;
  }

  /** {@code topics} must be the running broker's image, at {@code metadataOffset}. */
  public void deleteObsoleteReplicas(TopicsImage topics, long metadataOffset) throws IOException {
    List<Path> directories = SegmentFiles.listFiles(logPath, ".+-\\d+\\.\\w+-stray");
    if (directories.isEmpty()) {
      return;
    }
    if (!hasReadMetadataLog) {
      MetadataSegments.visitRecordsAndSnapshot(
          logPath.resolve(UnifiedLog.logDirName(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
          metadataOffset,
          message -> {
            if (message instanceof RemoveTopicRecord removal) {
              knownTopicIds.add(removal.topicId().toString());
            }
          });
      hasReadMetadataLog = true;
    }
    for (Path directory : directories) {
      Optional<String> topicId = PartitionIdRepair.readTopicId(directory);
      if (topicId.isPresent() && isObsolete(directory, topicId.get(), topics)) {
        LOG.info("Deleting the moved or deleted replica {}", directory);
        deleteReplica(directory);
      }
    }
  }

  private boolean isObsolete(Path directory, String topicId, TopicsImage topics)
      throws IOException {
    if (!(topics.getTopic(Uuid.fromString(topicId)) instanceof TopicImage topic)) {
      return knownTopicIds.contains(topicId);
    }
    knownTopicIds.add(topicId);
    int index = UnifiedLog.parseTopicPartitionName(directory.toFile()).partition();
    return topic.partitions().get(index) instanceof PartitionRegistration state
        && !Ints.contains(state.replicas, brokerId)
        && state.hasLeader()
        && state.isr.length == state.replicas.length;
  }

  private static void deleteReplica(Path directory) throws IOException {
    // Kafka keeps the segments open, so only a truncation frees their space.
    for (Path segment : SegmentFiles.listSegments(directory).reversed()) {
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(0).force(true);
      }
    }
    Utils.delete(directory.toFile());
  }
}
