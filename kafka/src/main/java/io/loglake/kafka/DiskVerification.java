package io.loglake.kafka;

import com.google.common.collect.Maps;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.log.InSyncHistory;
import io.loglake.kafka.log.LogDirectory;
import io.loglake.kafka.log.LogTailRecovery;
import io.loglake.kafka.log.ReplicaRecovery;
import io.loglake.kafka.log.SegmentFiles;
import io.loglake.kafka.log.VolatileLogEnds;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.server.common.TopicIdPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a disk with those of all other nodes before Kafka starts, if neither its {@link
 * DiskGeneration} nor its {@link VolatileLogEnds} excludes a rollback. Fewer nodes do not suffice:
 * the in-sync sets that would show which ones hold every record may have been rolled back too. Only
 * {@link StoppedPeers} may be absent, and the nodes that {@link AbsentNodes} shows to have nothing
 * that the others lack.
 */
final class DiskVerification {
  private static final Logger LOG = LoggerFactory.getLogger(DiskVerification.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final RpcMethod GET_DISK_STATE = new RpcMethod("kafka.get_disk_state", false);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  private final String nodeId;
  private final KafkaDisk disk;
  private final LogDirectory logDirectory;
  private final VolatileLogEnds volatileEnds;
  private final ReplicaRecovery recovery;
  private final LogTailRecovery tailRecovery;
  private final RpcClient rpcClient;

  /** The brokers that the disk's last run had excluded, while a verification is in progress. */
  private volatile Set<Integer> excludedIds = Set.of();

  DiskVerification(
      String nodeId,
      KafkaDisk disk,
      LogDirectory logDirectory,
      VolatileLogEnds volatileEnds,
      ReplicaRecovery recovery,
      LogTailRecovery tailRecovery,
      RpcClient rpcClient) {
    this.nodeId = nodeId;
    this.disk = disk;
    this.logDirectory = logDirectory;
    this.volatileEnds = volatileEnds;
    this.recovery = recovery;
    this.tailRecovery = tailRecovery;
    this.rpcClient = rpcClient;
  }

  /** {@code isStarted} returns whether this disk has passed its checks, and Kafka uses it. */
  void registerHandler(
      RpcServer rpcServer, BooleanSupplier isStarted, BooleanSupplier isCatchingUp) {
    rpcServer.registerHandler(
        GET_DISK_STATE,
        _ ->
            CompletableFuture.completedFuture(
                Json.encode(
                    new AbsentNodes.PeerDisk(
                        isStarted.getAsBoolean(), isCatchingUp.getAsBoolean(), excludedIds))));
  }

  /**
   * Copies what the other nodes have and this disk lacks. Returns false if the node must instead
   * rejoin like one with an outdated disk.
   */
  boolean completeDisk(
      KafkaRegistry registry,
      Set<String> stoppedNodeIds,
      List<String> excludedNodeIds,
      boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    excludedIds = excludedNodeIds.stream().map(registry::findBrokerId).collect(Collectors.toSet());
    try {
      return compareWithPeers(registry, stoppedNodeIds, acceptsDataLoss);
    } finally {
      excludedIds = Set.of();
    }
  }

  private boolean compareWithPeers(
      KafkaRegistry registry, Set<String> stoppedNodeIds, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    while (registry.brokers().size() > 1) {
      Map<KafkaRegistry.Broker, LogDirectory.LogEnd> metadataEnds =
          recovery.fetchMetadataLogEnds(registry, 0);
      try {
        AbsentNodes absentNodes = findAbsentNodes(registry, metadataEnds.keySet(), stoppedNodeIds);
        if (!absentNodes.absentIds().isEmpty()) {
          // A peer's own verification may have replaced its metadata log since the first request.
          metadataEnds.replaceAll(
              (peer, _) -> logDirectory.fetchLogEnd(peer, Topic.CLUSTER_METADATA_TOPIC_PARTITION));
        }
        if (acceptsDataLoss || absentNodes.isMetadataComplete()) {
          if (registry.isOnlyController(nodeId) && isMetadataBehind(metadataEnds.values())) {
            return false;
          }
          boolean hasLatestMetadata = logDirectory.copyLatestMetadataLog(metadataEnds);
          logDirectory.createAssignedPartitions(registry.findBrokerId(nodeId));
          Optional<InSyncHistory> history = readHistory();
          if (acceptsDataLoss || (hasLatestMetadata && canSkipBrokers(absentNodes, history))) {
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

  /** Throws if one of {@code peers} fails. */
  private AbsentNodes findAbsentNodes(
      KafkaRegistry registry, Set<KafkaRegistry.Broker> peers, Set<String> stoppedNodeIds) {
    int localId = registry.findBrokerId(nodeId);
    Set<Integer> stoppedIds =
        stoppedNodeIds.stream().map(registry::findBrokerId).collect(Collectors.toSet());
    Map<Integer, KafkaRegistry.Broker> peersById = new HashMap<>();
    peers.forEach(peer -> peersById.put(registry.findBrokerId(peer.nodeId()), peer));
    // A node that registered after this start began has no id in registry.
    peersById.remove(0);
    Set<Integer> absentIds =
        IntStream.rangeClosed(1, registry.brokers().size())
            .filter(id -> id != localId && !stoppedIds.contains(id) && !peersById.containsKey(id))
            .boxed()
            .collect(Collectors.toSet());
    Map<Integer, AbsentNodes.PeerDisk> peerDisks =
        absentIds.isEmpty()
            ? Map.of()
            : Map.copyOf(Maps.transformValues(peersById, this::fetchDiskState));
    return new AbsentNodes(
        localId, registry.controllerCount(), excludedIds, stoppedIds, absentIds, peerDisks);
  }

  private AbsentNodes.PeerDisk fetchDiskState(KafkaRegistry.Broker peer) {
    return Json.decode(
        Futures.await(rpcClient.call(peer.rpcAddress(), GET_DISK_STATE, new byte[0], CALL_TIMEOUT)),
        AbsentNodes.PeerDisk.class);
  }

  /** Returns whether no local log needs the records of {@code absentNodes}. */
  private boolean canSkipBrokers(AbsentNodes absentNodes, Optional<InSyncHistory> history)
      throws IOException {
    if (history.isEmpty()) {
      return absentNodes.absentIds().isEmpty();
    }
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      TopicIdPartition partitionId = logDirectory.readPartitionId(partition);
      if (!absentNodes.isPartitionComplete(
          history.get().getReplicaIds(partitionId),
          history
              .get()
              .findLastWritableState(partitionId)
              .map(InSyncHistory.State::inSyncIds)
              .orElse(List.of()))) {
        return false;
      }
    }
    return true;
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
    var unreachedEnds = volatileEnds.findUnreachedEnds();
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      VolatileLogEnds.RecordedEnd end = unreachedEnds.get(logDirectory.readPartitionId(partition));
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
