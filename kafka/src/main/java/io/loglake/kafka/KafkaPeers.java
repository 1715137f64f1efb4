package io.loglake.kafka;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.BrokerProbe;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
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
  static final Duration REPORT_MAX_AGE = Duration.ofSeconds(10);

  private static final RpcMethod GET_STATUS = new RpcMethod("kafka.get_status", false);
  private static final RpcMethod EXCHANGE_STATUSES =
      new RpcMethod("kafka.exchange_statuses", false);
  private static final RpcMethod ECHO = new RpcMethod("kafka.echo", false);
  private static final RpcMethod BULK_ECHO = new RpcMethod("kafka.bulk_echo", true);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ECHO_INTERVAL = Duration.ofSeconds(5);
  private static final Duration ECHO_TIMEOUT = Duration.ofSeconds(30);

  /** Fills a jumbo frame. */
  private static final int ECHO_BYTES = 10_000;

  private final String nodeId;
  private final Catalog catalog;
  private final VersionedProperty<KafkaRegistry> registry;
  private final RpcClient rpcClient;
  private final Map<String, Status> statusesByNodeId = new ConcurrentHashMap<>();
  private final Map<String, Status> recentStatusesByNodeId =
      CacheBuilder.newBuilder().expireAfterWrite(REPORT_MAX_AGE).<String, Status>build().asMap();
  private final Set<String> unreachableNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<String> echoFailureNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<String> recentEchoNodeIds =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .expireAfterWrite(ECHO_INTERVAL)
              .<String, Boolean>build()
              .asMap());
  private final Set<String> pendingNodeIds = ConcurrentHashMap.newKeySet();

  /**
   * @param unreachableNodeIds the nodes to whose client port the sender cannot connect
   * @param writerUnreachableNodeIds the nodes to whose client port most writers cannot connect
   */
  record Status(
      boolean isRunning,
      boolean isFull,
      boolean isNearlyFull,
      Set<String> unreachableNodeIds,
      Set<String> writerUnreachableNodeIds) {}

  private record ExchangeRequest(String nodeId, Status status) {}

  /** The statuses of the nodes in the request's {@code unreachableNodeIds}. */
  private record ExchangeResponse(Map<String, Status> statusesByNodeId) {}

  KafkaPeers(String nodeId, Catalog catalog, RpcClient rpcClient) {
    this.nodeId = nodeId;
    this.catalog = catalog;
    this.rpcClient = rpcClient;
    registry = KafkaRegistry.openProperty(catalog);
  }

  void registerHandlers(RpcServer rpcServer, Supplier<Status> localStatus) {
    rpcServer.registerHandler(ECHO, CompletableFuture::completedFuture);
    rpcServer.registerHandler(BULK_ECHO, CompletableFuture::completedFuture);
    rpcServer.registerHandler(
        GET_STATUS, _ -> CompletableFuture.completedFuture(Json.encode(localStatus.get())));
    rpcServer.registerHandler(
        EXCHANGE_STATUSES,
        payload -> {
          ExchangeRequest request = Json.decode(payload, ExchangeRequest.class);
          recentStatusesByNodeId.put(request.nodeId(), request.status());
          Map<String, Status> relayed =
              Maps.filterKeys(statusesByNodeId, request.status().unreachableNodeIds()::contains);
          return CompletableFuture.completedFuture(Json.encode(new ExchangeResponse(relayed)));
        });
  }

  /** Returns the status of each peer that answered its last poll. */
  Map<String, Status> getStatuses() {
    return Collections.unmodifiableMap(statusesByNodeId);
  }

  /**
   * Returns the statuses received within {@link #REPORT_MAX_AGE}, including those of peers that
   * this node cannot call.
   */
  Map<String, Status> getRecentStatuses() {
    return Collections.unmodifiableMap(recentStatusesByNodeId);
  }

  Set<String> getUnreachableNodeIds() {
    return Set.copyOf(unreachableNodeIds);
  }

  /** Starts a poll of each peer that has none in progress. */
  void pollPeers(Supplier<Status> localStatus) {
    KafkaRegistry nodes = registry.read().value();
    List<KafkaRegistry.Broker> members =
        nodes == null ? List.of() : nodes.listMemberBrokers(catalog);
    statusesByNodeId
        .keySet()
        .retainAll(members.stream().map(KafkaRegistry.Broker::nodeId).toList());
    for (KafkaRegistry.Broker peer : members) {
      if (!peer.nodeId().equals(nodeId) && pendingNodeIds.add(peer.nodeId())) {
        Thread.ofVirtual().name("kafka-peer-poll").start(() -> pollPeer(peer, localStatus));
      }
    }
  }

  private void pollPeer(KafkaRegistry.Broker peer, Supplier<Status> localStatus) {
    try {
      probeClientPort(peer);
      byte[] response =
          Futures.await(rpcClient.call(peer.rpcAddress(), GET_STATUS, new byte[0], PROBE_TIMEOUT));
      Status status = Json.decode(response, Status.class);
      statusesByNodeId.put(peer.nodeId(), status);
      recentStatusesByNodeId.put(peer.nodeId(), status);
      sendEchoIfDue(peer);
      if (!unreachableNodeIds.isEmpty() || status.unreachableNodeIds().contains(nodeId)) {
        exchangeStatuses(peer, localStatus.get());
      }
    } catch (LogLakeException _) {
      statusesByNodeId.remove(peer.nodeId());
      echoFailureNodeIds.remove(peer.nodeId());
    } finally {
      pendingNodeIds.remove(peer.nodeId());
    }
  }

  /** Sends {@code localStatus} to {@code peer}, which relays those that this node cannot poll. */
  private void exchangeStatuses(KafkaRegistry.Broker peer, Status localStatus) {
    byte[] request = Json.encode(new ExchangeRequest(nodeId, localStatus));
    var _ =
        rpcClient
            .call(peer.rpcAddress(), EXCHANGE_STATUSES, request, PROBE_TIMEOUT)
            .thenAccept(
                response ->
                    recentStatusesByNodeId.putAll(
                        Json.decode(response, ExchangeResponse.class).statusesByNodeId()));
  }

  /** A link that drops only large packets passes handshakes and statuses, but no records. */
  private void sendEchoIfDue(KafkaRegistry.Broker peer) {
    if (recentEchoNodeIds.contains(peer.nodeId())) {
      return;
    }
    recentEchoNodeIds.add(peer.nodeId());
    // If the empty echo fails too, the size of the packets is not the cause.
    var _ =
        rpcClient
            .call(peer.rpcAddress(), ECHO, new byte[0], PROBE_TIMEOUT)
            .thenCompose(
                _ ->
                    rpcClient
                        .call(peer.rpcAddress(), BULK_ECHO, new byte[ECHO_BYTES], ECHO_TIMEOUT)
                        .handle((_, failure) -> failure != null))
            .exceptionally(_ -> false)
            .thenAccept(
                hasFailed -> {
                  if (hasFailed) {
                    echoFailureNodeIds.add(peer.nodeId());
                  } else {
                    echoFailureNodeIds.remove(peer.nodeId());
                  }
                });
  }

  private void probeClientPort(KafkaRegistry.Broker peer) {
    if (BrokerProbe.canConnect(peer) && !echoFailureNodeIds.contains(peer.nodeId())) {
      unreachableNodeIds.remove(peer.nodeId());
    } else {
      unreachableNodeIds.add(peer.nodeId());
    }
  }
}
