package io.loglake.kafka.log;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.apache.kafka.storage.internals.log.SnapshotFile;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Reads a partition's segment files without Kafka, which may be stopped. */
public final class SegmentFiles {
  private static final int LENGTH_INDEX = 8;
  private static final int LEADER_EPOCH_INDEX = 12;
  static final int LAST_OFFSET_DELTA_INDEX = 23;
  static final int BATCH_HEADER_BYTES = 27;

  /** The end of a record batch. {@code position} is a byte index in its segment. */
  record BatchEnd(int leaderEpoch, long nextOffset, long position) {}

  private SegmentFiles() {}

  /**
   * Returns the partitions that have a directory in {@code logDirectory}, except the metadata log.
   */
  public static List<TopicPartition> listPartitions(Path logDirectory) throws IOException {
    List<TopicPartition> partitions = new ArrayList<>();
    for (Path directory : listFiles(logDirectory, ".+-\\d+")) {
      partitions.add(UnifiedLog.parseTopicPartitionName(directory.toFile()));
    }
    partitions.remove(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
    return partitions;
  }

  /**
   * Returns every directory that Kafka loads: also those of deleted partitions, and of metadata.
   */
  public static List<Path> listLogDirectories(Path logDirectory) throws IOException {
    return listFiles(logDirectory, ".+-.+").stream().filter(Files::isDirectory).toList();
  }

  public static List<Path> listSegments(Path partitionDirectory) throws IOException {
    return listFiles(partitionDirectory, "\\d+\\.log");
  }

  /** Returns the segments by base offset. */
  static NavigableMap<Long, Path> indexSegments(Path partitionDirectory) throws IOException {
    return new TreeMap<>(
        Maps.uniqueIndex(listSegments(partitionDirectory), SegmentFiles::getBaseOffset));
  }

  static Path getIndexFile(Path segment) {
    return segment.resolveSibling(MoreFiles.getNameWithoutExtension(segment) + ".index");
  }

  /** Returns the content of the file that holds the topic id. */
  static String readPartitionMetadata(Path partitionDirectory) throws IOException {
    Path file = partitionDirectory.resolve("partition.metadata");
    return Files.exists(file) ? Files.readString(file) : "";
  }

  public static LeaderEpochCheckpointFile openEpochCheckpoint(Path partitionDirectory)
      throws IOException {
    return new LeaderEpochCheckpointFile(
        LeaderEpochCheckpointFile.newFile(partitionDirectory.toFile()),
        new LogDirFailureChannel(1));
  }

  static List<EpochEntry> readLeaderEpochs(Path partitionDirectory) throws IOException {
    try {
      return openEpochCheckpoint(partitionDirectory).read();
    } catch (KafkaStorageException | NumberFormatException _) {
      // CheckpointRepair rebuilds a malformed file.
      return List.of();
    }
  }

  /** Returns the leader epoch of {@code offset}, or -1 if no entry covers it. */
  static int findEpoch(List<EpochEntry> entries, long offset) {
    int epoch = -1;
    for (EpochEntry entry : entries) {
      if (entry.startOffset() <= offset) {
        epoch = Math.max(epoch, entry.epoch());
      }
    }
    return epoch;
  }

  /** Ends the log at {@code position} of {@code segment}, whose indexes Kafka then rebuilds. */
  static void truncateLog(Path segment, long position) throws IOException {
    Path directory = Objects.requireNonNull(segment.getParent());
    ClosedSegments.deleteSizes(directory);
    for (Path later :
        indexSegments(directory).tailMap(getBaseOffset(segment), false).descendingMap().values()) {
      Files.deleteIfExists(getIndexFile(later));
      Files.delete(later);
    }
    Files.deleteIfExists(getIndexFile(segment));
    Utils.flushDir(directory);
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(position).force(true);
    }
  }

  /** Deletes the producer snapshots whose offset matches {@code isStale}. */
  static void deleteSnapshots(Path partitionDirectory, LongPredicate isStale) throws IOException {
    for (SnapshotFile snapshot :
        ProducerStateManager.listSnapshotFiles(partitionDirectory.toFile())) {
      if (isStale.test(snapshot.offset)) {
        snapshot.deleteIfExists();
        Utils.flushDir(partitionDirectory);
      }
    }
  }

  /**
   * Deletes the segments and producer snapshots that begin below {@code offset}. Kafka would take
   * such a snapshot for the producers' state at the new start of the log, although the deleted
   * batches may have ended its transactions.
   */
  static void deleteSegmentsBefore(Path partitionDirectory, long offset) throws IOException {
    deleteSnapshots(partitionDirectory, snapshotOffset -> snapshotOffset < offset);
    for (Path segment : indexSegments(partitionDirectory).headMap(offset).values()) {
      Files.delete(segment);
      Utils.flushDir(partitionDirectory);
    }
  }

  /** Deletes the segments from {@code offset} on, and the producer snapshots that follow it. */
  static void deleteSegmentsFrom(Path partitionDirectory, long offset) throws IOException {
    NavigableMap<Long, Path> segments = indexSegments(partitionDirectory);
    // An empty log may continue at a later offset, to which no snapshot applies.
    boolean keepsSegments = segments.lowerKey(offset) != null;
    deleteSnapshots(
        partitionDirectory, snapshotOffset -> !keepsSegments || snapshotOffset > offset);
    for (Path segment : segments.tailMap(offset, true).descendingMap().values()) {
      Files.deleteIfExists(getIndexFile(segment));
      Files.delete(segment);
    }
    Utils.flushDir(partitionDirectory);
  }

  static long getBaseOffset(Path segment) {
    return Long.parseLong(MoreFiles.getNameWithoutExtension(segment));
  }

  /** Returns the end of the last batch. Without one, {@code leaderEpoch} is -1. */
  static BatchEnd readLogEnd(Path partitionDirectory) throws IOException {
    List<Path> segments = listSegments(partitionDirectory);
    for (Path segment : segments.reversed()) {
      Optional<BatchEnd> end = findBatchEnd(segment, 0, _ -> false);
      if (end.isPresent()) {
        return end.get();
      }
    }
    // The name of an empty segment is the offset at which the log continues.
    return new BatchEnd(-1, segments.isEmpty() ? 0 : getBaseOffset(segments.getLast()), 0);
  }

  /**
   * Returns the first batch after {@code startPosition} that matches {@code isLast}, or else the
   * last whole batch. Walks the batch headers of Kafka's message format 2.
   */
  static Optional<BatchEnd> findBatchEnd(
      Path segment, long startPosition, Predicate<BatchEnd> isLast) throws IOException {
    BatchEnd end = null;
    try (FileChannel channel = FileChannel.open(segment)) {
      ByteBuffer header = ByteBuffer.allocate(BATCH_HEADER_BYTES);
      long position = startPosition;
      while ((end == null || !isLast.test(end))
          && channel.read(header.clear(), position) == BATCH_HEADER_BYTES) {
        int length = header.getInt(LENGTH_INDEX);
        position += LEADER_EPOCH_INDEX + (long) length;
        if (length <= 0 || position > channel.size()) {
          break;
        }
        end =
            new BatchEnd(
                header.getInt(LEADER_EPOCH_INDEX),
                header.getLong(0) + header.getInt(LAST_OFFSET_DELTA_INDEX) + 1,
                position);
      }
    }
    return Optional.ofNullable(end);
  }

  public static List<Path> listFiles(Path directory, String namePattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }
}
