package io.loglake.kafka.log;

import com.google.common.collect.Maps;
import io.loglake.core.DurableFiles;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sizes of all data segments after a clean shutdown, kept until the next start has compared
 * them and the {@link ClosedSegments} with the files. Kafka takes whatever segments it finds for
 * the whole log, and may lead with them. Kafka's broker must not be running during any call.
 */
public final class SegmentManifest {
  public static final String FILE_NAME = "segment-sizes.v1";

  private static final Logger LOG = LoggerFactory.getLogger(SegmentManifest.class);

  private final LogDirectory logDirectory;
  private final Path file;

  /** Exists from the detection of lost records without a gap until the next run begins. */
  private final Path lossMarker;

  /** The byte counts by directory name and base offset. */
  private record Content(Map<String, Map<Long, Long>> segmentSizes) {}

  /**
   * @param hasLostRecords whether any segment is missing or shorter
   * @param gapOffsets the base offset of the first such segment in each replicated log that
   *     continues after it. Copying the tails of the peers does not repair such a log.
   */
  public record Damage(boolean hasLostRecords, Map<TopicPartition, Long> gapOffsets) {}

  public SegmentManifest(LogDirectory logDirectory) {
    this.logDirectory = logDirectory;
    file = logDirectory.getPath().resolve(FILE_NAME);
    lossMarker = logDirectory.getPath().resolve("lost-segments.v1");
  }

  /** Writes the manifest if the shutdown was clean. */
  public void recordSegments() throws IOException {
    if (!logDirectory.hasCleanShutdown()) {
      return;
    }
    Map<String, Map<Long, Long>> segmentSizes = new HashMap<>();
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      Map<Long, Long> sizes = new HashMap<>();
      for (Path segment : SegmentFiles.listSegments(logDirectory.getPartitionPath(partition))) {
        if (Files.size(segment) > 0) {
          sizes.put(SegmentFiles.getBaseOffset(segment), Files.size(segment));
        }
      }
      segmentSizes.put(UnifiedLog.logDirName(partition), sizes);
    }
    DurableFiles.writeFile(file, Json.encode(new Content(segmentSizes)));
  }

  /**
   * Compares the segments with their recorded sizes. The metadata log must be intact. Without a
   * gap, the result replaces the manifest, because the repairs that follow may shorten segments.
   */
  public Damage checkSegments() throws IOException {
    Damage damage = findDamage();
    if (damage.gapOffsets().isEmpty()) {
      if (damage.hasLostRecords()) {
        DurableFiles.writeFile(lossMarker, new byte[0]);
      }
      deleteFile(file);
    }
    return damage;
  }

  private Damage findDamage() throws IOException {
    Map<TopicPartition, Long> lostOffsets =
        Maps.transformValues(findLostSegments(), NavigableMap::firstKey);
    Map<TopicPartition, Long> gapOffsets = new HashMap<>();
    if (lostOffsets.isEmpty()) {
      return new Damage(Files.exists(lossMarker), gapOffsets);
    }
    InSyncHistory history =
        InSyncHistory.readHistory(
            logDirectory.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION),
            Long.MAX_VALUE,
            1);
    for (Map.Entry<TopicPartition, Long> lost : lostOffsets.entrySet()) {
      Path directory = logDirectory.getPartitionPath(lost.getKey());
      LOG.error(
          "A Kafka segment was deleted or truncated: directory={}, baseOffset={}",
          directory,
          lost.getValue());
      if (SegmentFiles.indexSegments(directory).higherKey(lost.getValue()) != null
          && history.getReplicaIds(logDirectory.readPartitionId(lost.getKey())).size() > 1) {
        gapOffsets.put(lost.getKey(), lost.getValue());
      }
    }
    return new Damage(true, gapOffsets);
  }

  /**
   * Ends each log before its gap, and deletes the manifest. If there is a gap, other nodes must
   * lead this node's partitions.
   */
  public void removeGapsAndManifest(Damage damage) throws IOException {
    for (Map.Entry<TopicPartition, Long> gap : damage.gapOffsets().entrySet()) {
      Path directory = logDirectory.getPartitionPath(gap.getKey());
      SegmentFiles.deleteSegmentsFrom(directory, gap.getValue());
      ClosedSegments.deleteSizes(directory);
    }
    deleteFile(file);
    deleteFile(lossMarker);
  }

  /** Must precede an intended deletion of segments, which the manifest would report as damage. */
  public void deleteManifestIfUndamaged() throws IOException {
    if (findLostSegments().isEmpty()) {
      deleteFile(file);
      for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
        ClosedSegments.deleteSizes(logDirectory.getPartitionPath(partition));
      }
    }
  }

  private void deleteFile(Path path) throws IOException {
    if (Files.deleteIfExists(path)) {
      Utils.flushDir(logDirectory.getPath());
    }
  }

  /** Returns the recorded sizes of the missing and the shorter segments, by base offset. */
  Map<TopicPartition, NavigableMap<Long, Long>> findLostSegments() throws IOException {
    Map<TopicPartition, NavigableMap<Long, Long>> lostSizes = new HashMap<>();
    Map<TopicPartition, NavigableMap<Long, Long>> sizes = new HashMap<>(readSizes());
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      sizes
          .computeIfAbsent(partition, _ -> new TreeMap<>())
          .putAll(ClosedSegments.readSizes(logDirectory.getPartitionPath(partition)));
    }
    for (var recorded : sizes.entrySet()) {
      var segments = SegmentFiles.indexSegments(logDirectory.getPartitionPath(recorded.getKey()));
      for (Map.Entry<Long, Long> size : recorded.getValue().entrySet()) {
        if (!(segments.get(size.getKey()) instanceof Path segment)
            || Files.size(segment) < size.getValue()) {
          lostSizes
              .computeIfAbsent(recorded.getKey(), _ -> new TreeMap<>())
              .put(size.getKey(), size.getValue());
        }
      }
    }
    return lostSizes;
  }

  /** Returns no sizes if the file is missing or malformed. */
  private Map<TopicPartition, NavigableMap<Long, Long>> readSizes() throws IOException {
    if (Files.notExists(file)) {
      return Map.of();
    }
    byte[] bytes = Files.readAllBytes(file);
    Map<TopicPartition, NavigableMap<Long, Long>> sizes = new HashMap<>();
    try {
      for (var entry : Json.decode(bytes, Content.class).segmentSizes().entrySet()) {
        TopicPartition partition =
            UnifiedLog.parseTopicPartitionName(file.resolveSibling(entry.getKey()).toFile());
        Topic.validate(partition.topic());
        sizes.put(partition, new TreeMap<>(entry.getValue()));
      }
      return sizes;
    } catch (RuntimeException exception) {
      LOG.warn("Ignoring the malformed file {}: {}", file, exception.toString());
      return Map.of();
    }
  }
}
