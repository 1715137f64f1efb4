package io.loglake.kafka.log;

import static org.apache.kafka.common.internals.Topic.CLUSTER_METADATA_TOPIC_PARTITION;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the local metadata log intact before Kafka or any other check reads it. A repair that
 * shortens the log removes the clean-shutdown file, so that only the {@link VolatileLogEnds} or the
 * other nodes can confirm the disk.
 */
public final class MetadataLogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLogRepair.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final LogDirectory logDirectory;
  private final LogRepair repair;
  private final ReplicaRecovery recovery;
  private final Path directory;

  public MetadataLogRepair(LogDirectory logDirectory, LogRepair repair, ReplicaRecovery recovery) {
    this.logDirectory = logDirectory;
    this.repair = repair;
    this.recovery = recovery;
    directory = logDirectory.getPartitionPath(CLUSTER_METADATA_TOPIC_PARTITION);
  }

  /** Returns whether the file with this node's vote is corrupt, or missing after an election. */
  public boolean isElectionStateCorrupt() throws IOException {
    return (Files.exists(MetadataLogReplacement.getStateFile(directory))
            || Files.exists(directory.resolve(LeaderChanges.FILE_NAME)))
        && MetadataLogReplacement.readElectionState(directory).isEmpty();
  }

  public void deleteElectionState() throws IOException {
    Files.deleteIfExists(MetadataLogReplacement.getStateFile(directory));
  }

  /** Without an intact copy, waits for one, or throws if {@code registry} has no other node. */
  public void repairLog(KafkaRegistry registry, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    if (Files.notExists(directory)) {
      return;
    }
    PartitionIdRepair.restoreTopicId(directory, Uuid.METADATA_TOPIC_ID);
    MetadataLogScan scan = new MetadataLogScan(directory);
    if (scan.hasInvalidSegment()) {
      repair.repairHeaders(CLUSTER_METADATA_TOPIC_PARTITION, 0, false);
      scan = new MetadataLogScan(directory);
    }
    while (scan.findCorruptFile().orElse(null) instanceof Path file) {
      LOG.warn("Repairing the corrupt Kafka metadata file {}", file);
      boolean hasPeers = registry.brokers().size() > 1;
      boolean isRepaired = hasPeers && repairFromPeers(registry, acceptsDataLoss);
      scan = new MetadataLogScan(directory);
      if (!isRepaired && !scan.trimCorruptPrefix()) {
        if (acceptsDataLoss && scan.hasValidStart()) {
          break;
        }
        String message =
            "The Kafka metadata file %s is corrupt, and no node has supplied an intact copy (see kafka.accept_data_loss)"
                .formatted(file);
        if (!hasPeers) {
          throw new LogLakeException(ErrorCode.DATA_CORRUPTED, message);
        }
        LOG.error(message);
        Thread.sleep(RETRY_DELAY);
      }
      scan = new MetadataLogScan(directory);
    }
    long endOffset = scan.getValidEnd().nextOffset();
    // A clean shutdown names a producer snapshot after the end of the log.
    if (scan.hasInvalidSegment()
        || ProducerStateManager.listSnapshotFiles(directory.toFile()).stream()
            .anyMatch(snapshot -> snapshot.offset > endOffset)) {
      logDirectory.markAsCrashed();
    }
    scan.discardInvalidData();
  }

  /** Overwrites the corrupt batches, or else replaces the log. Returns whether it is now intact. */
  private boolean repairFromPeers(KafkaRegistry registry, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    Map<KafkaRegistry.Broker, LogDirectory.LogEnd> peerEnds =
        recovery.fetchMetadataLogEnds(registry, 0);
    var _ = repair.repairAllSegments(CLUSTER_METADATA_TOPIC_PARTITION, peerEnds.keySet());
    MetadataLogScan scan = new MetadataLogScan(directory);
    if (scan.findCorruptFile().isEmpty()) {
      return true;
    }
    LogDirectory.LogEnd requiredEnd = scan.getLastBatchEnd();
    // One of three controllers commits nothing alone, and with the override any log will do.
    if (!peerEnds.isEmpty()
        && (acceptsDataLoss
            || (registry.controllerCount() > 1
                && peerEnds.size() >= registry.brokers().size() - 1))) {
      LogDirectory.LogEnd peerEnd = Collections.max(peerEnds.values(), LogDirectory.LogEnd.ORDER);
      // An emptied or rolled-back peer must not cost the valid prefix.
      if (LogDirectory.LogEnd.ORDER.compare(peerEnd, requiredEnd) < 0
          && LogDirectory.LogEnd.ORDER.compare(peerEnd, scan.getValidEnd()) >= 0
          && peerEnd.nextOffset() > 0) {
        requiredEnd = peerEnd;
      }
    }
    logDirectory.markAsCrashed();
    try {
      return logDirectory.copyIntactMetadataLog(peerEnds, requiredEnd);
    } catch (LogLakeException exception) {
      LOG.warn("Cannot copy a Kafka metadata log: {}", exception.getMessage());
      return false;
    }
  }
}
