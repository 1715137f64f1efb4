package io.loglake.kafka.log;

import com.google.common.primitives.Ints;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreOptions;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the replicas that were moved or deleted while the broker was down, which Kafka only
 * renames. It renames a directory with an unknown topic id in the same way. That one stays, because
 * it may have the only copy of its records. Each node stores the deletions in the catalog, because
 * a returning node may get only a snapshot of the metadata. An instance serves one run of Kafka.
 */
public final class StrayReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(StrayReplicas.class);
  private static final int MAX_DELETION_COUNT = 4000;

  private final Path logPath;
  private final int brokerId;
  private final VersionedProperty<Deletions> deletions;

  /** The topics that committed metadata has had. */
  private final Set<String> knownTopicIds = new HashSet<>();

  /** The deletions of the local metadata log that the catalog may lack, oldest first. */
  private final Set<String> unpublishedIds = new LinkedHashSet<>();

  /** The topics of the previous call, or null before the metadata log has been read. */
  private @Nullable Set<Uuid> previousTopicIds;

  /** The ids of the latest deleted topics, oldest first. */
  private record Deletions(List<String> topicIds) {}

  public StrayReplicas(Path logPath, int brokerId, Catalog catalog) {
    this.logPath = logPath;
    this.brokerId = brokerId;
    deletions =
        new VersionedProperty<>(
            catalog, RestoreOptions.KAFKA_PROPERTY_PREFIX + "_deleted_topics", Deletions.class);
  }

  /** {@code topics} must be the running broker's image, at {@code metadataOffset}. */
  public void deleteObsoleteReplicas(TopicsImage topics, long metadataOffset) throws IOException {
    Set<Uuid> topicIds = Set.copyOf(topics.topicsById().keySet());
    if (previousTopicIds == null || !topicIds.containsAll(previousTopicIds)) {
      MetadataSegments.visitRecordsAndSnapshot(
          logPath.resolve(UnifiedLog.logDirName(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
          metadataOffset,
          message -> {
            if (message instanceof RemoveTopicRecord removal) {
              unpublishedIds.add(removal.topicId().toString());
            }
          });
    }
    previousTopicIds = topicIds;
    VersionedProperty.Entry<Deletions> entry = deletions.read();
    List<String> publishedIds =
        entry.value() instanceof Deletions published ? published.topicIds() : List.of();
    knownTopicIds.addAll(publishedIds);
    knownTopicIds.addAll(unpublishedIds);
    for (Path directory : SegmentFiles.listFiles(logPath, ".+-\\d+\\.\\w+-stray")) {
      Optional<String> topicId = PartitionIdRepair.readTopicId(directory);
      if (topicId.isPresent() && isObsolete(directory, topicId.get(), topics)) {
        LOG.info("Deleting the moved or deleted replica {}", directory);
        deleteReplica(directory);
      }
    }
    publishDeletions(entry.version(), publishedIds);
  }

  private void publishDeletions(long version, List<String> publishedIds) {
    List<String> ids =
        Stream.concat(publishedIds.stream(), unpublishedIds.stream()).distinct().toList();
    List<String> latestIds = ids.subList(Math.max(0, ids.size() - MAX_DELETION_COUNT), ids.size());
    if (ids.equals(publishedIds) || deletions.compareAndSet(version, new Deletions(latestIds))) {
      unpublishedIds.clear();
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
