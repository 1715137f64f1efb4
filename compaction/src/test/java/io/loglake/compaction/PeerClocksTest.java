package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PeerClocksTest {
  private static final long NO_ANSWER = -1;

  @Test
  void ignoresTheClockOfTheLocalHost() {
    assertThat(readMedianMillis(Map.of("a:1", 900L, "a:2", 900L, "a:3", 900L, "b:1", 100L)))
        .isEqualTo(100);
    assertThat(readMedianMillis(Map.of("a:1", 900L, "a:2", 900L, "b:1", NO_ANSWER))).isZero();
  }

  @Test
  void countsTwoNamesOfOneAddressAsOneHost() {
    List<NodeInfo> nodes = new ArrayList<>(createNodes(Map.of("192.0.2.1:2", 0L, "b:1", 0L)));
    nodes.add(
        new NodeInfo(
            "a:1",
            Set.of(Role.WRITER),
            "zone",
            "a:1",
            1,
            NodeInfo.State.UP,
            Map.of(NodeInfo.HOST_ADDRESS, "192.0.2.1")));
    RpcClient client = createClient(Map.of("a:1", 900L, "192.0.2.1:2", 900L, "b:1", 100L));

    assertThat(PeerClocks.readMedianMillis(client, "a:1", nodes)).isEqualTo(100);
    assertThat(PeerClocks.readMedianMillis(client, "192.0.2.1:2", nodes)).isEqualTo(100);
  }

  @Test
  void ignoresOnePeerWithWrongClock() {
    assertThat(readMedianMillis(Map.of("a:1", 100L, "b:1", 1L, "c:1", 100L))).isEqualTo(100);
    assertThat(readMedianMillis(Map.of("a:1", 900L, "b:1", 900L, "c:1", 100L, "d:1", 100L)))
        .isEqualTo(100);
  }

  @Test
  void usesTheOtherProcessesInClusterOfOneHost() {
    assertThat(readMedianMillis(Map.of("a:1", 900L, "a:2", 100L))).isEqualTo(100);
    assertThat(readMedianMillis(Map.of("a:1", 900L))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void clusterClockOutvotesOneHostWithWrongClock() {
    assertThat(readClusterMillis(Map.of("a:1", 0L, "a:2", 0L, "b:1", 50_000L))).isEqualTo(50_000);
    assertThat(readClusterMillis(Map.of("a:1", 90_000L, "b:1", 50_000L, "c:1", 50_000L)))
        .isEqualTo(50_000);
    assertThat(
            readClusterMillis(
                Map.of("a:1", 50_000L, "b:1", 0L, "b:2", 0L, "b:3", 0L, "c:1", 49_900L)))
        .isEqualTo(50_000);
  }

  private static long readClusterMillis(Map<String, Long> millisByAddress) {
    Instant localTime = Instant.ofEpochMilli(millisByAddress.getOrDefault("a:1", 0L));
    try (var clock =
        new ClusterClock(
            () -> localTime,
            createClient(millisByAddress),
            "a:1",
            () -> createNodes(millisByAddress))) {
      clock.updateOffset();
      return clock.millis();
    }
  }

  private static long readMedianMillis(Map<String, Long> millisByAddress) {
    return PeerClocks.readMedianMillis(
        createClient(millisByAddress), "a:1", createNodes(millisByAddress));
  }

  private static RpcClient createClient(Map<String, Long> millisByAddress) {
    return (address, _, _, _) -> {
      long millis = millisByAddress.getOrDefault(address, NO_ANSWER);
      return millis == NO_ANSWER
          ? CompletableFuture.failedFuture(new TimeoutException())
          : CompletableFuture.completedFuture(Longs.toByteArray(millis));
    };
  }

  private static List<NodeInfo> createNodes(Map<String, Long> millisByAddress) {
    return millisByAddress.keySet().stream()
        .map(
            address ->
                new NodeInfo(
                    address, Set.of(Role.WRITER), "zone", address, 1, NodeInfo.State.UP, Map.of()))
        .toList();
  }
}
