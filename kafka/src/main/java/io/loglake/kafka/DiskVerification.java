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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.internals.Topic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a disk with those of all other nodes before Kafka starts, if neither its {@link
 * DiskGeneration} nor its {@link LogWitness} excludes a rollback. Fewer nodes do not suffice: the
 * in-sync sets that would show which ones hold every record may have been rolled back too. Only
 * {@link StoppedPeers} may be absent, and nodes without which the others provably have all
 * metadata, and so the true sets.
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
  boolean completeDisk(
      KafkaRegistry registry,
      Set<String> stoppedNodeIds,
      Optional<String> excludedNodeId,
      boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    while (registry.brokers().size() > 1) {
      Map<KafkaRegistry.Broker, LogDirectory.LogEnd> metadataEnds =
          recovery.fetchMetadataLogEnds(registry, 0);
      Set<Integer> absentIds =
          registry.brokers().stream()
              .map(KafkaRegistry.Broker::nodeId)
              .filter(id -> !id.equals(nodeId) && !stoppedNodeIds.contains(id))
              .map(registry::findBrokerId)
              .collect(Collectors.toCollection(HashSet::new));
      List<Integer> peerIds =
          metadataEnds.keySet().stream().map(peer -> registry.findBrokerId(peer.nodeId())).toList();
      peerIds.forEach(absentIds::remove);
      try {
        if (acceptsDataLoss
            || absentIds.stream()
                .allMatch(
                    id -> isMetadataCompleteWithout(id, registry, metadataEnds, excludedNodeId))) {
          if (registry.isOnlyController(nodeId) && isMetadataBehind(metadataEnds.values())) {
            return false;
          }
          logDirectory.copyLatestMetadataLog(metadataEnds);
          logDirectory.createAssignedPartitions(registry.findBrokerId(nodeId));
          Optional<InSyncHistory> history = readHistory();
          if (acceptsDataLoss || canSkipBrokers(absentIds, peerIds, registry, history)) {
            return copyPartitions(metadataEnds.keySet(), registry, history);
          }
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

  /** Returns whether this node and the peers have all committed metadata of {@code absentId}. */
  private static boolean isMetadataCompleteWithout(
      int absentId,
      KafkaRegistry registry,
      Map<KafkaRegistry.Broker, LogDirectory.LogEnd> peerEnds,
      Optional<String> excludedNodeId) {
    int controllerCount = registry.controllerCount();
    if (controllerCount == 1) {
      // The brokers' copies are the only evidence of that controller's rollback.
      return false;
    }
    List<LogDirectory.LogEnd> controllerEnds =
        peerEnds.entrySet().stream()
            .filter(peer -> registry.findBrokerId(peer.getKey().nodeId()) <= controllerCount)
            .map(Map.Entry::getValue)
            .toList();
    // A log counts as incomplete until its node has verified its disk and started Kafka.
    return absentId > controllerCount
        || 2 * controllerEnds.stream().filter(end -> !end.isIncomplete()).count() > controllerCount
        || (excludedNodeId.equals(Optional.of(registry.getBroker(absentId).nodeId()))
            && !controllerEnds.isEmpty());
  }

  /**
   * Returns whether one of {@code peerIds} has each acknowledged record that this node shares with
   * one of {@code absentIds}.
   */
  private boolean canSkipBrokers(
      Set<Integer> absentIds,
      List<Integer> peerIds,
      KafkaRegistry registry,
      Optional<InSyncHistory> history)
      throws IOException {
    if (absentIds.isEmpty() || history.isEmpty()) {
      return absentIds.isEmpty();
    }
    return SegmentFiles.listPartitions(logDirectory.getPath()).stream()
        .map(logDirectory::readPartitionId)
        .flatMap(partition -> history.get().findLastWritableState(partition).stream())
        .map(InSyncHistory.State::inSyncIds)
        .filter(inSyncIds -> inSyncIds.contains(registry.findBrokerId(nodeId)))
        .allMatch(
            inSyncIds ->
                Collections.disjoint(inSyncIds, absentIds)
                    || !Collections.disjoint(inSyncIds, peerIds));
  }

  /**
   * Returns false if the disk is too full, or if a peer may have an acknowledged record that does
   * not continue the local log.
   */
  private boolean copyPartitions(
      Set<KafkaRegistry.Broker> peers, KafkaRegistry registry, Optional<InSyncHistory> history)
      throws IOException {
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      if (!copyPartition(partition, peers, registry, history)) {
        return false;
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

  private boolean copyPartition(
      TopicPartition partition,
      Set<KafkaRegistry.Broker> peers,
      KafkaRegistry registry,
      Optional<InSyncHistory> history)
      throws IOException {
    Optional<InSyncHistory.State> state =
        history.flatMap(
            sets -> sets.findLastWritableState(logDirectory.readPartitionId(partition)));
    int requiredEpoch = -1;
    // After the uncommitted tail of an earlier leader, no later tail would continue the log.
    for (var entry :
        peers.stream()
            .map(peer -> Map.entry(peer, logDirectory.fetchLogEnd(peer, partition)))
            .sorted(Map.Entry.comparingByValue(LogDirectory.LogEnd.ORDER.reversed()))
            .toList()) {
      KafkaRegistry.Broker peer = entry.getKey();
      LogDirectory.LogEnd peerEnd = entry.getValue();
      List<Integer> brokerIds =
          List.of(registry.findBrokerId(nodeId), registry.findBrokerId(peer.nodeId()));
      // Outside the set, a diverged log is normal after a crash, and Kafka does not elect it.
      if (history.isEmpty()
          || state.filter(last -> last.inSyncIds().containsAll(brokerIds)).isPresent()) {
        requiredEpoch = Math.max(requiredEpoch, peerEnd.leaderEpoch());
        // A log of the last writable epoch has every committed record up to its end. A log of an
        // earlier one may not, because a leader also commits the records of earlier epochs.
        if (lacksLeaderEpoch(partition, peerEnd.leaderEpoch())
            && state.filter(last -> last.maxLeaderEpoch() <= peerEnd.leaderEpoch()).isPresent()) {
          tailRecovery.truncateDivergedTail(peer, partition, peerEnd);
        }
      }
      if (!tailRecovery.copyWholeTail(
          peer, partition, peerEnd.nextOffset(), disk::isReserveExhausted)) {
        return false;
      }
    }
    return !lacksLeaderEpoch(partition, requiredEpoch);
  }

  /** Returns no history if the metadata log is corrupt. */
  private Optional<InSyncHistory> readHistory() throws IOException {
    try {
      return Optional.of(
          InSyncHistory.readHistory(
              logDirectory.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION),
              Long.MAX_VALUE,
              BrokerProperties.MIN_IN_SYNC_COUNT));
    } catch (CorruptRecordException _) {
      return Optional.empty();
    }
  }
}
