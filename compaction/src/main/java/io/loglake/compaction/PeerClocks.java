package io.loglake.compaction;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Reads the wall clocks of other nodes, so that the clock of one node cannot expire rows. */
public final class PeerClocks {
  private static final RpcMethod READ_CLOCK = new RpcMethod("node.read_clock", false);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PEER_COUNT = 5;

  private PeerClocks() {}

  /** Every node calls this, whatever its roles. */
  public static void registerHandler(RpcServer server, Clock clock) {
    server.registerHandler(
        READ_CLOCK, _ -> CompletableFuture.completedFuture(Longs.toByteArray(clock.millis())));
  }

  /**
   * Returns the median time of a sample of peers, as an upper bound on the time that retention
   * uses. The result is 0 if no peer answers, and {@code Long.MAX_VALUE} in a cluster of one node.
   * The nodes of one host share a clock, so they are peers only in a cluster of one host.
   */
  static long readMedianMillis(RpcClient client, String localAddress, List<NodeInfo> nodes) {
    if (nodes.stream().allMatch(node -> node.rpcAddress().equals(localAddress))) {
      return Long.MAX_VALUE;
    }
    List<Long> times = readOffsetsMillis(client, localAddress, nodes, () -> 0);
    return times.isEmpty() ? 0 : times.get(times.size() / 2);
  }

  /**
   * Returns, in ascending order, how far the clocks of a sample of peers are ahead of {@code
   * referenceMillis} when they answer. Another host is sampled at most once.
   */
  static List<Long> readOffsetsMillis(
      RpcClient client, String localAddress, List<NodeInfo> nodes, LongSupplier referenceMillis) {
    List<NodeInfo> peers = new ArrayList<>(nodes);
    peers.removeIf(node -> node.rpcAddress().equals(localAddress));
    Set<String> sampledHosts = findLocalHostNames(localAddress, nodes);
    boolean hasOneHost = hasOneHost(localAddress, nodes);
    Collections.shuffle(peers);
    var calls =
        peers.stream()
            .filter(node -> node.state() != NodeInfo.State.DOWN)
            .filter(
                node ->
                    hasOneHost
                        || (!isOnHost(node, sampledHosts)
                            && sampledHosts.addAll(getHostNames(node))))
            .limit(MAX_PEER_COUNT)
            .map(
                node ->
                    client
                        .call(node.rpcAddress(), READ_CLOCK, new byte[0], CALL_TIMEOUT)
                        .handle(
                            (response, _) ->
                                Optional.ofNullable(response)
                                    .map(
                                        bytes ->
                                            Longs.fromByteArray(bytes)
                                                - referenceMillis.getAsLong())))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).sorted().toList();
  }

  static boolean hasOneHost(String localAddress, List<NodeInfo> nodes) {
    Set<String> localNames = findLocalHostNames(localAddress, nodes);
    return nodes.stream().allMatch(node -> isOnHost(node, localNames));
  }

  private static Set<String> findLocalHostNames(String localAddress, List<NodeInfo> nodes) {
    Set<String> names = Sets.newHashSet(getHost(localAddress));
    nodes.stream()
        .filter(node -> node.rpcAddress().equals(localAddress))
        .forEach(node -> names.addAll(getHostNames(node)));
    return names;
  }

  private static boolean isOnHost(NodeInfo node, Set<String> hostNames) {
    return !Collections.disjoint(hostNames, getHostNames(node));
  }

  /** Returns the advertised host and its IP address, which an earlier version does not register. */
  private static List<String> getHostNames(NodeInfo node) {
    String host = getHost(node.rpcAddress());
    return List.of(host, node.attributes().getOrDefault(NodeInfo.HOST_ADDRESS, host));
  }

  private static String getHost(String address) {
    return HostAndPort.fromString(address).getHost();
  }
}
