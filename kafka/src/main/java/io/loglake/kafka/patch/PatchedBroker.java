package io.loglake.kafka.patch;

import io.loglake.kafka.log.CheckpointRepair;
import io.loglake.kafka.log.VolatileLogEnds;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.server.BrokerServer;
import kafka.server.ReplicaManager;
import kafka.server.SharedServer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.server.common.NodeToControllerChannelManager;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka's broker, with the components of this package in place of its own. */
public final class PatchedBroker extends BrokerServer {
  private static final Logger LOG = LoggerFactory.getLogger(PatchedBroker.class);

  private final VolatileLogEnds volatileEnds;
  private final CheckpointRepair checkpoints;
  private final RaftPeerFilter peerFilter;
  private final ValidatingReplicaManager.LogValidator logValidator;
  private volatile @Nullable ValidatingReplicaManager validatingManager;
  private volatile boolean hasFailed;
  private volatile Supplier<Set<String>> refusedTopicNames = Set::of;

  public PatchedBroker(
      SharedServer sharedServer,
      VolatileLogEnds volatileEnds,
      CheckpointRepair checkpoints,
      RaftPeerFilter peerFilter,
      ValidatingReplicaManager.LogValidator logValidator) {
    super(sharedServer);
    this.volatileEnds = volatileEnds;
    this.checkpoints = checkpoints;
    this.peerFilter = peerFilter;
    this.logValidator = logValidator;
  }

  /** Makes this broker open no further log. */
  public void markAsFailed() {
    hasFailed = true;
  }

  public boolean hasFailed() {
    return hasFailed;
  }

  /** Reports a produce request that is refused before the replica manager sees its batches. */
  public void recordRefusedRequest() {
    if (validatingManager instanceof ValidatingReplicaManager manager) {
      manager.recordRefusedRequest();
    }
  }

  /** Clients' records for these topics, which no table reads, get a permanent error. */
  public void setRefusedTopicNames(Supplier<Set<String>> names) {
    refusedTopicNames = names;
  }

  boolean refusesTopic(String name) {
    return refusedTopicNames.get().contains(name);
  }

  /** Kafka reports a log that it could not load as a failure of the directory, asynchronously. */
  boolean canOpenLogs() {
    return !hasFailed && !hasOfflineLogDirectory();
  }

  /** Makes the start offsets durable. A failure does not undo the deletion that raised them. */
  void recordStartOffsets() {
    try {
      if (canOpenLogs()) {
        checkpoints.recordStartOffsets(logManager());
      }
    } catch (IOException | KafkaStorageException exception) {
      LOG.warn("Cannot store the start offsets", exception);
    }
  }

  public boolean hasOfflineLogDirectory() {
    return logDirFailureChannel() instanceof LogDirFailureChannel channel
        && channel.hasOfflineLogDir(config().metadataLogDir());
  }

  @Override
  public void shutdown(Duration timeout) {
    if (validatingManager instanceof ValidatingReplicaManager manager) {
      manager.cancelRepairs();
    }
    super.shutdown(timeout);
  }

  /** {@link #startup} creates its manager without a setter, and then passes on this result. */
  @Override
  public @Nullable ReplicaManager replicaManager() {
    if (validatingManager == null && super.replicaManager() instanceof ReplicaManager original) {
      original.removeMetrics();
      validatingManager =
          new ValidatingReplicaManager(this, original, volatileEnds, peerFilter, logValidator);
    }
    return validatingManager;
  }

  @Override
  public void clientToControllerChannelManager_$eq(NodeToControllerChannelManager channel) {
    super.clientToControllerChannelManager_$eq(new ProducerIdChannel(channel));
  }

  /** {@link #startup} calls this after it has created the group coordinator. */
  @Override
  public void transactionCoordinator_$eq(TransactionCoordinator coordinator) {
    super.transactionCoordinator_$eq(coordinator);
    CoordinatorScheduler.replaceSchedulers(this);
  }

  /**
   * Scala's setter, which {@link #startup} calls with a new, empty cache. Kafka 4.4 takes a
   * leaderless partition to be deleted and skips its transaction marker, so the producer's next
   * transaction decides whether those records count. This cache makes it wait for a leader.
   */
  @Override
  public void metadataCache_$eq(KRaftMetadataCache emptyCache) {
    super.metadataCache_$eq(
        new NonEmptyMetadataCache(config().nodeId(), () -> raftManager().client().kraftVersion()) {
          @Override
          public Optional<Node> getPartitionLeaderEndpoint(
              String topic, int partition, ListenerName listener) {
            Optional<Node> leader = super.getPartitionLeaderEndpoint(topic, partition, listener);
            // The transaction coordinator retries the markers for Node.noNode().
            return leader.isEmpty() && contains(new TopicPartition(topic, partition))
                ? Optional.of(Node.noNode())
                : leader;
          }
        });
  }
}
