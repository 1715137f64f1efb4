package io.loglake.kafka.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects Kafka from its checkpoints, which are text files without a checksum. A start offset that
 * is too high deletes records from all replicas once its node leads, and one that is too low loses
 * none. This node therefore keeps a second file of them, and takes the lower value.
 */
public final class CheckpointRepair {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointRepair.class);
  private static final String START_OFFSETS_COPY = "log-start-offsets.v1";

  private final Path logDirectory;
  private final LeaderEpochRepair leaderEpochs;
  private @Nullable Map<TopicPartition, Long> recordedOffsets;

  public CheckpointRepair(Path logDirectory) {
    this.logDirectory = logDirectory;
    leaderEpochs = new LeaderEpochRepair(logDirectory);
  }

  /** {@code logs} must be all logs of a broker that has started. */
  public synchronized void recordCopies(Collection<UnifiedLog> logs) throws IOException {
    recordStartOffsetCopy(logs);
    leaderEpochs.recordEpochs(logs);
  }

  /**
   * Writes both files of the start offsets, which Kafka does only once a minute. Readers take a
   * start offset that a crash has lowered for a rollback. {@code manager} must have loaded all
   * logs.
   */
  public synchronized void recordStartOffsets(LogManager manager) throws IOException {
    Collection<UnifiedLog> logs = manager.allLogs();
    // A failed broker lists no logs.
    if (!logs.isEmpty()) {
      recordStartOffsetCopy(logs);
      manager.checkpointLogStartOffsets();
    }
  }

  private void recordStartOffsetCopy(Collection<UnifiedLog> logs) throws IOException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    logs.forEach(log -> offsets.put(log.topicPartition(), log.logStartOffset()));
    offsets.values().removeIf(offset -> offset == 0);
    if (!offsets.equals(recordedOffsets)) {
      openCheckpoint(START_OFFSETS_COPY).write(offsets);
      recordedOffsets = offsets;
    }
  }

  /** Kafka must not be running. */
  public synchronized void repairCheckpoints() throws IOException {
    recordedOffsets = null;
    // Kafka fails on a malformed file, but needs none of these.
    for (Path file : SegmentFiles.listFiles(logDirectory, ".+-offset-checkpoint")) {
      if (readOffsets(file.getFileName().toString()).isEmpty()) {
        Files.delete(file);
      }
    }
    // An earlier version wrote no copy.
    if (Files.exists(logDirectory.resolve(START_OFFSETS_COPY))) {
      Map<TopicPartition, Long> limits = readOffsets(START_OFFSETS_COPY).orElse(Map.of());
      OffsetCheckpointFile checkpoint = openCheckpoint(LogManager.LOG_START_OFFSET_CHECKPOINT_FILE);
      Map<TopicPartition, Long> offsets = checkpoint.read();
      Map<TopicPartition, Long> confirmedOffsets = new HashMap<>(offsets);
      confirmedOffsets.replaceAll(
          (partition, offset) -> Math.min(offset, limits.getOrDefault(partition, 0L)));
      if (!confirmedOffsets.equals(offsets)) {
        checkpoint.write(confirmedOffsets);
      }
    }
    leaderEpochs.repairCheckpoints();
  }

  /** Returns no offsets if the file is malformed or unreadable. */
  private Optional<Map<TopicPartition, Long>> readOffsets(String fileName) throws IOException {
    try {
      return Optional.of(openCheckpoint(fileName).read());
    } catch (RuntimeException exception) {
      LOG.warn("Discarding {}: {}", logDirectory.resolve(fileName), exception.toString());
      return Optional.empty();
    }
  }

  private OffsetCheckpointFile openCheckpoint(String fileName) throws IOException {
    return new OffsetCheckpointFile(
        logDirectory.resolve(fileName).toFile(), new LogDirFailureChannel(1));
  }
}
