package io.loglake.server;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.blob.BlobObjectStore;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.NodeRules;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.client.RequiredObjects;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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

  private final CatalogClient catalog;
  private final RpcClient rpcClient;
  private final @Nullable BlobObjectStore blobs;

  public Decommissioner(ClusterConnection connection) {
    this.catalog = connection.getCatalog();
    this.rpcClient = connection.getRpcClient();
    this.blobs = connection.getObjectStore() instanceof BlobObjectStore store ? store : null;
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

  /**
   * Blocks until the node is gone. {@code progress} receives a line for each step.
   *
   * @param acceptsDataLoss whether to remove a stopped blob node that may hold a file's last copy
   */
  public void decommissionNode(String nodeId, boolean acceptsDataLoss, Consumer<String> progress) {
    boolean isRegistered =
        catalog.getNodes().stream().anyMatch(node -> node.nodeId().equals(nodeId));
    // After the loss of the catalog, only the other blob disks know a node that has not returned.
    if (isRegistered || !acceptsDataLoss || !removeFromStore(nodeId)) {
      NodeInfo node = getNode(nodeId);
      NodeRules.checkRemovable(node, catalog.getNodes());
      if (node.state() != NodeInfo.State.DOWN) {
        drainNode(node, progress);
      } else if (blobs != null && node.roles().contains(Role.BLOB) && !acceptsDataLoss) {
        checkOtherCopies(blobs, nodeId);
        checkOtherCatalogs(blobs, nodeId);
      }
      deregisterNode(nodeId);
    }
    progress.accept("Removed " + nodeId);
  }

  /** Removes a stopped node from the blob store's members and from the catalog. */
  void deregisterNode(String nodeId) {
    removeFromStore(nodeId);
    catalog.removeNode(nodeId);
  }

  private boolean removeFromStore(String nodeId) {
    return blobs != null && Futures.await(blobs.removeMember(nodeId));
  }

  private void drainNode(NodeInfo node, Consumer<String> progress) {
    String nodeId = node.nodeId();
    catalog.startDecommission(nodeId);
    long reportedCount = 0;
    // Writes that chose the node before they saw its new state may still arrive.
    for (int emptyPollCount = 0; emptyPollCount < 3; ) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      if (getNode(nodeId).state() == NodeInfo.State.UP) {
        throw new LogLakeException(
            ErrorCode.QUERY_CANCELED, "Node %s was undrained and stays".formatted(nodeId));
      }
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

  /** Throws unless the live nodes hold every file that a query or a restore can still need. */
  private void checkOtherCopies(BlobObjectStore store, String nodeId) {
    try (CatalogSnapshot latest = catalog.openLatestSnapshot()) {
      checkAvailable(store, RequiredObjects.listPaths(catalog, latest));
    } catch (LogLakeException failure) {
      throw new LogLakeException(
          failure.getErrorCode(),
          ("Node %s is down and may hold the last copy of a file: start it and repeat the command,"
                  + " or add --accept-data-loss if its disk is lost (%s)")
              .formatted(nodeId, failure.getMessage()),
          failure);
    }
  }

  /** An emptied catalog does not know the files that its restore will need. */
  private void checkOtherCatalogs(BlobObjectStore store, String nodeId) {
    try {
      checkAvailable(store, Set.copyOf(catalog.listPathsOfOtherCatalogs()));
    } catch (LogLakeException failure) {
      throw new LogLakeException(
          failure.getErrorCode(),
          ("Every file of the current catalog has an intact copy on a live node, but node %s is down"
                  + " and may hold the last copy of a file of an earlier catalog (%s). If a lost"
                  + " catalog is still to be restored, start the stopped blob nodes and repeat the"
                  + " command. Otherwise add --accept-data-loss: the current tables lose nothing")
              .formatted(nodeId, failure.getMessage()),
          failure);
    }
  }

  private static void checkAvailable(BlobObjectStore store, Set<String> paths) {
    Set<String> unavailablePaths = Futures.await(store.findUnavailableObjects(paths));
    if (!unavailablePaths.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "unavailableFileCount=%d, firstPath=%s"
              .formatted(unavailablePaths.size(), unavailablePaths.iterator().next()));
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
