package io.loglake.compaction;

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
import java.util.concurrent.CompletableFuture;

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
    List<NodeInfo> peers = new ArrayList<>(nodes);
    peers.removeIf(node -> node.rpcAddress().equals(localAddress));
    if (peers.isEmpty()) {
      return Long.MAX_VALUE;
    }
    String localHost = getHost(localAddress);
    if (peers.stream().anyMatch(node -> !getHost(node.rpcAddress()).equals(localHost))) {
      peers.removeIf(node -> getHost(node.rpcAddress()).equals(localHost));
    }
    Collections.shuffle(peers);
    var calls =
        peers.stream()
            .filter(node -> node.state() != NodeInfo.State.DOWN)
            .limit(MAX_PEER_COUNT)
            .map(
                node ->
                    client
                        .call(node.rpcAddress(), READ_CLOCK, new byte[0], CALL_TIMEOUT)
                        .handle(
                            (response, _) ->
                                Optional.ofNullable(response).map(Longs::fromByteArray)))
            .toList();
    List<Long> times = calls.stream().flatMap(call -> call.join().stream()).sorted().toList();
    return times.isEmpty() ? 0 : times.get(times.size() / 2);
  }

  private static String getHost(String address) {
    return HostAndPort.fromString(address).getHost();
  }
}
