package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the partition directories with the metadata log before Kafka starts. No checksum covers
 * a directory's topic id. Kafka replaces a directory that is missing or has another id by an empty
 * one, with which a cleanly stopped broker may lead.
 */
public final class PartitionIdRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionIdRepair.class);
  private static final String CONTENT_PREFIX = "version: 0\ntopic_id: ";
  private static final Pattern CONTENT_PATTERN = Pattern.compile(CONTENT_PREFIX + "([\\w-]{22})");

  /** Two random ids agree in the other 18 characters with a probability below 2^-80. */
  private static final int MAX_CORRUPT_CHARACTER_COUNT = 4;

  private PartitionIdRepair() {}

  /**
   * Restores corrupt topic ids, and removes the clean-shutdown file if a log lacks its end or its
   * topic is unknown. The metadata log must be intact.
   *
   * @param allowsUnknownTopics if false, throws if a directory of an unknown topic has records
   */
  public static void repairDirectories(
      LogDirectory logDirectory, int brokerId, boolean allowsUnknownTopics) throws IOException {
    Path metadataDirectory = logDirectory.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
    MetadataSegments.Assignment assignment =
        MetadataSegments.readAssignment(metadataDirectory, brokerId);
    Set<String> knownIds =
        assignment.knownTopicIds().stream().map(Uuid::toString).collect(Collectors.toSet());
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      Path directory = logDirectory.getPartitionPath(partition);
      Optional<String> storedId = readTopicId(directory);
      if (assignment.topicIds().get(partition) instanceof Uuid topicId
          && storedId.map(id -> isSimilarId(id, topicId.toString())).orElse(true)) {
        restoreTopicId(directory, topicId);
      } else if (storedId.filter(knownIds::contains).isEmpty()
          && logDirectory.readLogEnd(partition).nextOffset() > 0) {
        String message =
            "%s names no topic of the Kafka metadata log %s"
                .formatted(getIdFile(directory), metadataDirectory);
        if (!allowsUnknownTopics) {
          throw new LogLakeException(
              ErrorCode.DATA_CORRUPTED,
              message + ", so one of them is corrupt (see kafka.accept_data_loss)");
        }
        LOG.warn(message);
        logDirectory.markAsCrashed();
      }
    }
    // Kafka fails on a malformed file, and takes a directory without one for a stray.
    for (Path directory : SegmentFiles.listLogDirectories(logDirectory.getPath())) {
      if (readTopicId(directory).isEmpty()) {
        Files.deleteIfExists(getIdFile(directory));
      }
    }
    // The shutdown of an earlier version left no SegmentManifest.
    // A partition that was assigned while the broker stopped has no recovery point.
    for (Map.Entry<TopicPartition, Long> point : logDirectory.readRecoveryPoints().entrySet()) {
      if (point.getValue() > 0
          && assignment.topicIds().containsKey(point.getKey())
          && logDirectory.readLogEnd(point.getKey()).nextOffset() < point.getValue()) {
        LOG.warn(
            "The last records of {} are missing in {}", point.getKey(), logDirectory.getPath());
        logDirectory.markAsCrashed();
      }
    }
  }

  /** Returns whether two random ids are equal, or one is a corrupt copy of the other. */
  private static boolean isSimilarId(String first, String second) {
    return first.length() == second.length()
        && IntStream.range(0, first.length())
                .filter(index -> first.charAt(index) != second.charAt(index))
                .count()
            <= MAX_CORRUPT_CHARACTER_COUNT;
  }

  /** Writes {@code topicId} unless {@code directory} already has it. */
  static void restoreTopicId(Path directory, Uuid topicId) throws IOException {
    if (!readTopicId(directory).equals(Optional.of(topicId.toString()))) {
      Path file = getIdFile(directory);
      if (Files.exists(file)) {
        LOG.warn("Restoring the topic id {} in the corrupt file {}", topicId, file);
      }
      DurableFiles.writeFile(file, (CONTENT_PREFIX + topicId).getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns no id if the file is missing or malformed. */
  static Optional<String> readTopicId(Path directory) throws IOException {
    Path file = getIdFile(directory);
    Matcher matcher =
        CONTENT_PATTERN.matcher(
            Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  private static Path getIdFile(Path directory) {
    return PartitionMetadataFile.newFile(directory.toFile()).toPath();
  }
}
