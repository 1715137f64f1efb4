package io.loglake.kafka;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.kafka.log.CheckpointRepair;
import io.loglake.kafka.log.VolatileLogEnds;
import io.loglake.kafka.patch.KafkaPatches;
import io.loglake.kafka.patch.PatchedBroker;
import io.loglake.kafka.patch.RaftPeerFilter;
import io.loglake.kafka.patch.RecordingRaftLog;
import io.loglake.kafka.patch.TransactionStartTimes;
import io.loglake.kafka.patch.ValidatingReplicaManager;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kafka.raft.KafkaRaftManager;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import kafka.server.metadata.BrokerMetadataPublisher;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.BrokerState;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.server.ProcessRole;
import org.apache.kafka.server.ServerSocketFactory;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.server.fault.FaultHandler;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One run of Kafka in this process. Unlike {@code KafkaRaftServer}, it starts the controller apart
 * from the broker, bounds the shutdown and exposes the local metadata.
 */
final class KafkaInstance implements AutoCloseable {
  /** Without a controller majority, Kafka would wait five minutes to hand over its partitions. */
  private static final Duration CONTROLLED_SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  private final RaftPeerFilter peerFilter = new RaftPeerFilter();
  private final SharedServer sharedServer;
  private final PatchedBroker broker;
  private final @Nullable ControllerServer controller;
  private volatile boolean isControllerRunning;
  private volatile boolean isBrokerRunning;
  private volatile boolean isControllerStopping;
  private volatile boolean hasFatalIoFault;
  private long endOffsetSum;

  KafkaInstance(
      KafkaConfig configuration,
      VolatileLogEnds volatileEnds,
      CheckpointRepair checkpoints,
      ValidatingReplicaManager.LogValidator logValidator) {
    KafkaPatches.installPatches();
    var storage =
        KafkaRaftServer.initializeLogDirs(
            configuration, LoggerFactory.getLogger(KafkaRaftServer.class), "");
    boolean isController = configuration.processRoles().contains(ProcessRole.ControllerRole);
    sharedServer =
        new SharedServer(
            configuration,
            storage._1(),
            Time.SYSTEM,
            Server.initializeMetrics(
                configuration, Time.SYSTEM, storage._1().clusterId().orElseThrow()),
            CompletableFuture.completedFuture(
                QuorumConfig.parseVoterConnections(configuration.quorumConfig().voters())),
            List.of(),
            this::createFaultHandler,
            ServerSocketFactory.INSTANCE) {
          /** Scala's setter, which Kafka calls before it starts {@code manager}. */
          @Override
          public void raftManager_$eq(@Nullable KafkaRaftManager<ApiMessageAndVersion> manager) {
            if (manager != null) {
              RecordingRaftLog.wrapLog(
                  manager.client(),
                  Path.of(
                      configuration.metadataLogDir(),
                      UnifiedLog.logDirName(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
                  volatileEnds,
                  isController);
              peerFilter.wrapQueue(manager.client());
            }
            super.raftManager_$eq(manager);
          }
        };
    broker = new PatchedBroker(sharedServer, volatileEnds, checkpoints, peerFilter, logValidator);
    controller =
        isController
            ? new ControllerServer(sharedServer, KafkaRaftServer.configSchema(), storage._2())
            : null;
  }

  /**
   * A stopping controller closes the metadata log before the threads that read it. Kafka would halt
   * the process for their failed reads, with the other roles of this node.
   */
  private FaultHandler createFaultHandler(String name, boolean isFatal, Runnable action) {
    return (message, cause) -> {
      if (isFatal
          && cause != null
          && Throwables.getCausalChain(cause).stream().anyMatch(IOException.class::isInstance)) {
        hasFatalIoFault = true;
      }
      boolean isReadAfterClose =
          isControllerStopping
              && cause != null
              && Throwables.getRootCause(cause) instanceof ClosedChannelException;
      return new StandardFaultHandlerFactory()
          .build(name, isFatal && !isReadAfterClose, action)
          .handleFault(message, cause);
    };
  }

  /** Starts the controller, if this node has one. */
  void startController() {
    if (controller != null) {
      controller.startup();
      isControllerRunning = true;
    }
  }

  /** Returns once the broker serves, which needs a controller majority. */
  void startBroker(BooleanSupplier hasSpaceForRecords, Supplier<Set<String>> refusedTopicNames) {
    broker.setRefusedTopicNames(refusedTopicNames);
    broker.startup();
    ((ProducerAuthorizer) broker.authorizerPlugin().get().get())
        .setSpaceCheck(
            () -> {
              boolean hasSpace = hasSpaceForRecords.getAsBoolean();
              if (!hasSpace) {
                broker.recordRefusedRequest();
              }
              return hasSpace;
            });
    isBrokerRunning = true;
    KafkaPatches.checkBroker(broker);
  }

  /** Makes a {@link #startBroker} call that waits for the controllers throw. */
  void cancelBrokerStart() {
    BrokerState state = isBrokerRunning ? BrokerState.RUNNING : broker.brokerState();
    // After a fatal fault, the logs may never be loaded.
    if (state == BrokerState.STARTING || (state == BrokerState.RECOVERY && hasFailed())) {
      broker.lifecycleManager().beginShutdown();
      if (hasFailed()
          && broker.brokerMetadataPublisher() instanceof BrokerMetadataPublisher publisher) {
        publisher.firstPublishFuture().cancel(false);
      }
    }
  }

  /** Must be called after a fault for which Kafka would halt the process, and now continues. */
  void markAsFailed() {
    broker.markAsFailed();
  }

  boolean hasFailed() {
    return broker.hasFailed();
  }

  /** Returns whether a file operation has failed, as it does without inodes or descriptors. */
  boolean hasIoFailure() {
    return hasFatalIoFault || broker.hasOfflineLogDirectory();
  }

  @VisibleForTesting
  SharedServer getSharedServer() {
    return sharedServer;
  }

  RaftPeerFilter getPeerFilter() {
    return peerFilter;
  }

  boolean isBrokerRunning() {
    return isBrokerRunning;
  }

  /** Returns the running broker's metadata, which is newer than this run's registration. */
  Optional<KafkaMetadata> findBrokerMetadata() {
    return isBrokerRunning
        ? Optional.of(new KafkaMetadata(broker.metadataCache().getImage()))
        : Optional.empty();
  }

  Optional<ControllerServer> findActiveController() {
    return Optional.ofNullable(controller)
        .filter(server -> isControllerRunning && server.controller().isActive());
  }

  /** Returns whether requests hold all their memory, and no log grew since the previous call. */
  boolean areRequestsStalled() {
    long previousSum = endOffsetSum;
    endOffsetSum = getLogs().stream().mapToLong(UnifiedLog::logEndOffset).sum();
    return endOffsetSum == previousSum && broker.socketServer().memoryPool().isOutOfMemory();
  }

  void resetFutureTransactionStarts() {
    TransactionStartTimes.resetFutureStarts(broker);
  }

  Set<UnifiedLog> getLogs() {
    return isBrokerRunning ? broker.logManager().allLogs() : Set.of();
  }

  @Override
  public void close() {
    isBrokerRunning = false;
    isControllerRunning = false;
    try {
      broker.shutdown(CONTROLLED_SHUTDOWN_TIMEOUT);
    } finally {
      if (controller != null) {
        isControllerStopping = true;
        controller.shutdown();
      }
      waitForLogRecovery();
    }
  }

  /** After the recovery of one log has failed, Kafka does not wait for that of the others. */
  private void waitForLogRecovery() {
    String namePrefix = "log-recovery-" + broker.config().metadataLogDir() + "-";
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(namePrefix))
        .forEach(Uninterruptibles::joinUninterruptibly);
  }
}
