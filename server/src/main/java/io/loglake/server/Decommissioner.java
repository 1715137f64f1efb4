package io.loglake.server;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Removes a blob, writer or query node for good: drains it, stops it and deregisters it. Safe to
 * repeat after an interruption.
 */
public final class Decommissioner {
  private static final RpcMethod COUNT_REPLICAS = new RpcMethod("node.count_replicas", false);
  private static final RpcMethod EXIT = new RpcMethod("node.exit", false);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int REPLICA_COUNT = 3;

  private final Catalog catalog;
  private final RpcClient rpcClient;

  public Decommissioner(ClusterConnection connection) {
    this.catalog = connection.getCatalog();
    this.rpcClient = connection.getRpcClient();
  }

  /** Registers the node's side. */
  static void registerHandlers(RpcServer server, LongSupplier replicaCount) {
    server.registerHandler(
        COUNT_REPLICAS,
        _ -> CompletableFuture.completedFuture(Longs.toByteArray(replicaCount.getAsLong())));
    server.registerHandler(
        EXIT,
        _ -> {
          // The delay lets the reply leave first.
          CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
              .execute(() -> System.exit(0));
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /** Blocks until the node is gone. {@code progress} receives a line for each step. */
  public void decommissionNode(String nodeId, Consumer<String> progress) {
    NodeInfo node = getNode(nodeId);
    checkRemovable(node);
    if (node.state() != NodeInfo.State.DOWN) {
      catalog.setNodeDraining(nodeId, true);
      long reportedCount = 0;
      // Writes that chose the node before they saw its new state may still arrive.
      for (int emptyPollCount = 0; emptyPollCount < 3; ) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        long replicaCount = Longs.fromByteArray(callNode(node, COUNT_REPLICAS));
        emptyPollCount = replicaCount == 0 ? emptyPollCount + 1 : 0;
        if (replicaCount != reportedCount) {
          progress.accept("Draining %s: %,d replicas left".formatted(nodeId, replicaCount));
        }
        reportedCount = replicaCount;
      }
      callNode(node, EXIT);
      Instant deadline = Instant.now().plus(EXIT_TIMEOUT);
      while (getNode(nodeId).state() != NodeInfo.State.DOWN && Instant.now().isBefore(deadline)) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    catalog.removeNode(nodeId);
    progress.accept("Removed " + nodeId);
  }

  private void checkRemovable(NodeInfo node) {
    for (Role role : node.roles()) {
      long remainingCount =
          catalog.getNodes().stream()
              .filter(
                  other ->
                      other.roles().contains(role)
                          && other.state() == NodeInfo.State.UP
                          && !other.nodeId().equals(node.nodeId()))
              .count();
      int requiredCount =
          switch (role) {
            case CATALOG, KAFKA ->
                throw new LogLakeException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "Node %s has the %s role: replace it by starting a node with the same address and id"
                        .formatted(node.nodeId(), role.name().toLowerCase(Locale.ROOT)));
            case BLOB -> REPLICA_COUNT;
            case WRITER, QUERY -> 1;
          };
      if (remainingCount < requiredCount) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Without %s, %d %s nodes would be up, and %d are needed: add a node first"
                .formatted(
                    node.nodeId(),
                    remainingCount,
                    role.name().toLowerCase(Locale.ROOT),
                    requiredCount));
      }
    }
  }

  private byte[] callNode(NodeInfo node, RpcMethod method) {
    return Futures.await(rpcClient.call(node.rpcAddress(), method, new byte[0], CALL_TIMEOUT));
  }

  private NodeInfo getNode(String nodeId) {
    return catalog.getNodes().stream()
        .filter(node -> node.nodeId().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "The cluster has no node %s; see loglake node list".formatted(nodeId)));
  }
}
