package io.loglake.ingest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import io.loglake.catalog.Catalog;
import io.loglake.core.Json;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Tests whether a node can connect to the client ports of the bundled Kafka. */
public final class BrokerProbe {
  private static final RpcMethod PROBE_BROKERS = new RpcMethod("kafka.probe_brokers", false);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** Every Kafka node requests the same result. */
  private static final Duration RESULT_MAX_AGE = Duration.ofSeconds(1);

  private record Result(Set<String> unreachableNodeIds) {}

  private BrokerProbe() {}

  /** The kernel completes the handshake, so a broker that is slow to answer is still reachable. */
  public static boolean canConnect(KafkaRegistry.Broker broker) {
    HostAndPort address = HostAndPort.fromString(broker.clientAddress());
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()),
          (int) CONNECT_TIMEOUT.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public static void registerHandler(RpcServer rpcServer, Catalog catalog) {
    VersionedProperty<KafkaRegistry> property = KafkaRegistry.openProperty(catalog);
    LoadingCache<List<KafkaRegistry.Broker>, Result> results =
        CacheBuilder.newBuilder()
            .expireAfterWrite(RESULT_MAX_AGE)
            .build(CacheLoader.from(brokers -> new Result(findUnreachableNodeIds(brokers))));
    Supplier<byte[]> response =
        () ->
            Json.encode(
                results.getUnchecked(
                    property.read().value() instanceof KafkaRegistry registry
                        ? registry.listMemberBrokers(catalog)
                        : List.of()));
    rpcServer.registerHandler(
        PROBE_BROKERS, _ -> CompletableFuture.supplyAsync(response, Thread::startVirtualThread));
  }

  /** Returns the Kafka nodes to which the writer at {@code rpcAddress} cannot connect. */
  public static CompletableFuture<Set<String>> requestProbe(
      RpcClient rpcClient, String rpcAddress) {
    return rpcClient
        .call(rpcAddress, PROBE_BROKERS, new byte[0], CONNECT_TIMEOUT.multipliedBy(3))
        .thenApply(response -> Json.decode(response, Result.class).unreachableNodeIds());
  }

  private static Set<String> findUnreachableNodeIds(List<KafkaRegistry.Broker> brokers) {
    return brokers.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, brokers.size()),
                broker -> Map.entry(broker.nodeId(), canConnect(broker))))
        .filter(probe -> !probe.getValue())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
