package io.loglake.ingest.broker;

import com.google.common.net.HostAndPort;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Polls the status of the other Kafka nodes, and whether their client ports accept connections. */
final class KafkaPeers {
  private static final RpcMethod GET_STATUS = new RpcMethod("kafka.get_status", false);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private final String nodeId;
  private final VersionedProperty<KafkaRegistry> registry;
  private final RpcClient rpcClient;
  private final Map<String, Status> statusesByNodeId = new ConcurrentHashMap<>();
  private final Set<String> unreachableNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<String> pendingNodeIds = ConcurrentHashMap.newKeySet();

  /** {@code unreachableNodeIds} are the nodes to whose client port the sender cannot connect. */
  record Status(
      boolean isRunning, boolean isFull, boolean isNearlyFull, Set<String> unreachableNodeIds) {}

  KafkaPeers(String nodeId, Catalog catalog, RpcClient rpcClient) {
    this.nodeId = nodeId;
    this.rpcClient = rpcClient;
    registry = KafkaRegistry.openProperty(catalog);
  }

  static void registerHandler(RpcServer rpcServer, Supplier<Status> localStatus) {
    rpcServer.registerHandler(
        GET_STATUS, _ -> CompletableFuture.completedFuture(Json.encode(localStatus.get())));
  }

  /** Returns the status of each peer that answered its last poll. */
  Map<String, Status> getStatuses() {
    return Collections.unmodifiableMap(statusesByNodeId);
  }

  Set<String> getUnreachableNodeIds() {
    return Set.copyOf(unreachableNodeIds);
  }

  /** Starts a poll of each peer that has none in progress. */
  void pollPeers() {
    KafkaRegistry nodes = registry.read().value();
    for (KafkaRegistry.Broker peer :
        nodes == null ? List.<KafkaRegistry.Broker>of() : nodes.brokers()) {
      if (!peer.nodeId().equals(nodeId) && pendingNodeIds.add(peer.nodeId())) {
        Thread.ofVirtual().name("kafka-peer-poll").start(() -> pollPeer(peer));
      }
    }
  }

  private void pollPeer(KafkaRegistry.Broker peer) {
    try {
      probeClientPort(peer);
      byte[] response =
          Futures.await(rpcClient.call(peer.rpcAddress(), GET_STATUS, new byte[0], PROBE_TIMEOUT));
      statusesByNodeId.put(peer.nodeId(), Json.decode(response, Status.class));
    } catch (LogLakeException _) {
      statusesByNodeId.remove(peer.nodeId());
    } finally {
      pendingNodeIds.remove(peer.nodeId());
    }
  }

  private void probeClientPort(KafkaRegistry.Broker peer) {
    HostAndPort address = HostAndPort.fromString(peer.clientAddress());
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()),
          (int) PROBE_TIMEOUT.toMillis());
      unreachableNodeIds.remove(peer.nodeId());
    } catch (IOException _) {
      unreachableNodeIds.add(peer.nodeId());
    }
  }
}
