package io.loglake.kafka;

import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.log.InSyncHistory;
import io.loglake.kafka.log.LogDirectory;
import io.loglake.kafka.log.LogTailRecovery;
import io.loglake.kafka.log.LogWitness;
import io.loglake.kafka.log.ReplicaRecovery;
import io.loglake.kafka.log.SegmentFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.internals.Topic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a disk with those of all other nodes before Kafka starts, if neither its {@link
 * DiskGeneration} nor its {@link LogWitness} excludes a rollback. Fewer nodes do not suffice: the
 * in-sync sets that would show which ones hold every record may have been rolled back too. Only
 * {@link StoppedPeers} may be absent.
 */
final class DiskVerification {
  private static final Logger LOG = LoggerFactory.getLogger(DiskVerification.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final String nodeId;
  private final KafkaDisk disk;
  private final LogDirectory logDirectory;
  private final LogWitness witness;
  private final ReplicaRecovery recovery;
  private final LogTailRecovery tailRecovery;

  DiskVerification(
      String nodeId,
      KafkaDisk disk,
      LogDirectory logDirectory,
      LogWitness witness,
      ReplicaRecovery recovery,
      LogTailRecovery tailRecovery) {
    this.nodeId = nodeId;
    this.disk = disk;
    this.logDirectory = logDirectory;
    this.witness = witness;
    this.recovery = recovery;
    this.tailRecovery = tailRecovery;
  }

  /**
   * Copies what the other nodes have and this disk lacks. Returns false if the node must instead
   * rejoin like one with an outdated disk.
   */
  boolean completeDisk(KafkaRegistry registry, Set<String> stoppedNodeIds, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    while (registry.brokers().size() > 1) {
      Map<KafkaRegistry.Broker, LogDirectory.LogEnd> metadataEnds =
          recovery.fetchMetadataLogEnds(registry, 0);
      Set<String> coveredNodeIds = new HashSet<>(stoppedNodeIds);
      coveredNodeIds.add(nodeId);
      metadataEnds.keySet().forEach(peer -> coveredNodeIds.add(peer.nodeId()));
      try {
        if (acceptsDataLoss || coveredNodeIds.size() >= registry.brokers().size()) {
          if (registry.isOnlyController(nodeId) && isMetadataBehind(metadataEnds.values())) {
            return false;
          }
          logDirectory.copyLatestMetadataLog(metadataEnds);
          return copyPartitions(metadataEnds.keySet(), registry);
        }
        LOG.warn(
            "Waiting for all Kafka nodes, because this node cannot prove that its disk is current (see kafka.accept_data_loss)");
        if (!registry.isOnlyController(nodeId) && recovery.haveOtherLeaders(registry)) {
          return false;
        }
      } catch (LogLakeException exception) {
        LOG.warn("The comparison of Kafka disks will be retried: {}", exception.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
    return true;
  }

  private boolean isMetadataBehind(Collection<LogDirectory.LogEnd> peerEnds) {
    LogDirectory.LogEnd localEnd = logDirectory.readLogEnd(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
    return peerEnds.stream().anyMatch(end -> LogDirectory.LogEnd.ORDER.compare(end, localEnd) > 0);
  }

  /**
   * Returns false if the disk is too full, or if a peer may have an acknowledged record that does
   * not continue the local log.
   */
  private boolean copyPartitions(Set<KafkaRegistry.Broker> peers, KafkaRegistry registry)
      throws IOException {
    int brokerId = registry.findBrokerId(nodeId);
    logDirectory.createAssignedPartitions(brokerId);
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      // After the uncommitted tail of an earlier leader, no later tail would continue the log.
      for (var entry :
          peers.stream()
              .map(peer -> Map.entry(peer, logDirectory.fetchLogEnd(peer, partition)))
              .sorted(Map.Entry.comparingByValue(LogDirectory.LogEnd.ORDER.reversed()))
              .toList()) {
        KafkaRegistry.Broker peer = entry.getKey();
        LogDirectory.LogEnd peerEnd = entry.getValue();
        if (!tailRecovery.copyWholeTail(
                peer, partition, peerEnd.nextOffset(), disk::isReserveExhausted)
            || (lacksLeaderEpoch(partition, peerEnd.leaderEpoch())
                && wereLastInSync(
                    partition, List.of(brokerId, registry.findBrokerId(peer.nodeId()))))) {
          return false;
        }
      }
    }
    var unreachedEnds = witness.findUnreachedEnds();
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      LogWitness.RecordedEnd end = unreachedEnds.get(logDirectory.readPartitionId(partition));
      if (end != null
          && peers.stream()
              .anyMatch(peer -> end.isReachedBy(logDirectory.fetchLogEnd(peer, partition)))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the local log ends with a record of an epoch below {@code leaderEpoch}. */
  private boolean lacksLeaderEpoch(TopicPartition partition, int leaderEpoch) {
    int localEpoch = logDirectory.readLogEnd(partition).leaderEpoch();
    return localEpoch >= 0 && localEpoch < leaderEpoch;
  }

  /**
   * Returns whether the last writable in-sync set may hold all of {@code brokerIds}. Outside that
   * set, a diverged log is normal after a crash, and Kafka does not elect it.
   */
  private boolean wereLastInSync(TopicPartition partition, List<Integer> brokerIds)
      throws IOException {
    try {
      return InSyncHistory.findLastWritableSet(
              logDirectory.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION),
              Long.MAX_VALUE,
              new TopicIdPartition(logDirectory.readPartitionId(partition).topicId(), partition),
              BrokerProperties.MIN_IN_SYNC_COUNT)
          .containsAll(brokerIds);
    } catch (CorruptRecordException _) {
      return true;
    }
  }
}
