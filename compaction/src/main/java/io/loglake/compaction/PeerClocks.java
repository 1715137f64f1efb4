package io.loglake.compaction;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the wall clocks of other nodes, so that the clock of one node cannot expire rows. */
public final class PeerClocks {
  /** The number of peers in a regular sample. */
  static final int MAX_PEER_COUNT = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerClocks.class);
  private static final RpcMethod READ_CLOCK = new RpcMethod("node.read_clock", false);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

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
    List<Long> times = readOffsetsMillis(client, localAddress, nodes, MAX_PEER_COUNT, () -> 0);
    return times.isEmpty() ? 0 : times.get(times.size() / 2);
  }

  /**
   * Returns, in ascending order, how far the clocks of up to {@code maxPeerCount} random peers are
   * ahead of {@code referenceMillis} when they answer. Another host is sampled at most once, and
   * only if its name resolves.
   */
  static List<Long> readOffsetsMillis(
      RpcClient client,
      String localAddress,
      List<NodeInfo> nodes,
      int maxPeerCount,
      LongSupplier referenceMillis) {
    List<NodeInfo> peers = new ArrayList<>(nodes);
    peers.removeIf(node -> node.rpcAddress().equals(localAddress));
    Set<InetAddress> sampledHosts = new HashSet<>();
    boolean hasOneHost = hasOneHost(localAddress, nodes);
    peers.removeIf(node -> !hasOneHost && getHost(node.rpcAddress()).equals(getHost(localAddress)));
    Collections.shuffle(peers);
    var calls =
        peers.stream()
            .filter(node -> node.state() != NodeInfo.State.DOWN)
            .filter(
                node ->
                    hasOneHost
                        || resolveHost(node.rpcAddress())
                            .map(host -> !isLocalHost(host, localAddress) && sampledHosts.add(host))
                            .orElse(true))
            // Failed lookups count toward the limit, because each can take seconds.
            .limit(maxPeerCount)
            .filter(node -> hasOneHost || resolveHost(node.rpcAddress()).isPresent())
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

  /**
   * Returns the number of host names of {@code nodes}, including those that are down, up to {@code
   * maxCount}. It resolves no name, so aliases count separately.
   */
  static int countHostNames(String localAddress, List<NodeInfo> nodes, int maxCount) {
    return (int)
        Stream.concat(Stream.of(localAddress), nodes.stream().map(NodeInfo::rpcAddress))
            .map(PeerClocks::getHost)
            .distinct()
            .limit(maxCount)
            .count();
  }

  /** Like {@link #countHostNames}, but the names that resolve to one host count once. */
  static int countResolvedHosts(String localAddress, List<NodeInfo> nodes) {
    String localName = getHost(localAddress);
    return (int)
        Stream.concat(Stream.of(localAddress), nodes.stream().map(NodeInfo::rpcAddress))
            .map(
                address ->
                    resolveHost(address)
                        .map(
                            host ->
                                isLocalHost(host, localAddress) ? localName : host.getHostAddress())
                        .orElseGet(() -> getHost(address)))
            .distinct()
            .count();
  }

  static boolean hasOneHost(String localAddress, List<NodeInfo> nodes) {
    return nodes.stream()
        .map(NodeInfo::rpcAddress)
        .allMatch(
            address ->
                getHost(address).equals(getHost(localAddress))
                    || resolveHost(address)
                        .filter(host -> isLocalHost(host, localAddress))
                        .isPresent());
  }

  /** Different loopback addresses count as different hosts, so one machine can simulate several. */
  private static boolean isLocalHost(InetAddress host, String localAddress) {
    Optional<InetAddress> localHost = resolveHost(localAddress);
    if (localHost.equals(Optional.of(host))) {
      return true;
    }
    if (host.isLoopbackAddress()) {
      return localHost.filter(InetAddress::isLoopbackAddress).isEmpty();
    }
    try {
      return NetworkInterface.getByInetAddress(host) != null;
    } catch (SocketException exception) {
      LOGGER.warn("Cannot list the network interfaces: cause={}", exception.getMessage());
      return false;
    }
  }

  /**
   * Only the results of one machine's resolver are comparable, because many machines resolve their
   * own names to the same address, such as 127.0.1.1.
   */
  private static Optional<InetAddress> resolveHost(String address) {
    try {
      return Optional.of(InetAddress.getByName(getHost(address)));
    } catch (UnknownHostException _) {
      return Optional.empty();
    }
  }

  private static String getHost(String address) {
    return HostAndPort.fromString(address).getHost();
  }
}
