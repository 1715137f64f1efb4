package io.loglake.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.NodeRules;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits until the catalog has accepted the id of a starting node. */
final class NodeRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistration.class);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterConnection connection;
  private final CatalogClient catalog;
  private final NodeInfo self;

  /** After this time, a node that the catalog still lists as live is not a crashed process. */
  private final Duration conflictTimeout;

  NodeRegistration(ClusterConnection connection, NodeInfo self) {
    this.connection = connection;
    this.catalog = connection.getCatalog();
    this.self = self;
    conflictTimeout = connection.getSettings().get(CatalogSettings.NODE_TIMEOUT).multipliedBy(3);
  }

  /** Waits for the catalog as long as it takes, but throws if another node has this node's id. */
  void waitUntilRegistered() {
    Duration conflictDuration = Duration.ZERO;
    while (true) {
      try {
        catalog.awaitReady(ATTEMPT_TIMEOUT);
        return;
      } catch (LogLakeException failure) {
        if (failure.getErrorCode() != ErrorCode.UNAVAILABLE || catalog.isClosed()) {
          throw failure;
        }
        LOG.warn("Waiting for the catalog: {}", failure.getMessage());
      }
      Optional<NodeInfo> owner =
          findNode(self.nodeId()).filter(registered -> !NodeRules.mayUpdate(registered, self));
      if (owner.isPresent() && conflictDuration.compareTo(conflictTimeout) >= 0) {
        throw new LogLakeException(
            ErrorCode.INVALID_CONFIGURATION,
            "The node at %s has node.id=%s: choose another id, or decommission that node"
                .formatted(owner.get().rpcAddress(), self.nodeId()));
      }
      conflictDuration = owner.isPresent() ? conflictDuration.plus(ATTEMPT_TIMEOUT) : Duration.ZERO;
    }
  }

  /**
   * Deregisters the id that this node's blob disk had before, which would count as a missing disk.
   * If that node stays live, this disk is a copy of its disk.
   */
  void removePreviousId(String previousId) {
    long deadlineNanos = System.nanoTime() + conflictTimeout.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      NodeInfo previous = findNode(previousId).orElse(null);
      if (previous == null || !previous.getBlobDiskId().equals(self.getBlobDiskId())) {
        return;
      }
      if (previous.state() == NodeInfo.State.DOWN) {
        new Decommissioner(connection).deregisterNode(previousId);
        LOG.info("Deregistered the previous id of this node: nodeId={}", previousId);
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private Optional<NodeInfo> findNode(String nodeId) {
    return catalog.getNodes().stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
  }
}
