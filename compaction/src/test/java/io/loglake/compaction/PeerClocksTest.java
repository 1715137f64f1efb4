package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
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

  private static long readMedianMillis(Map<String, Long> millisByAddress) {
    RpcClient client =
        (address, _, _, _) -> {
          long millis = millisByAddress.getOrDefault(address, NO_ANSWER);
          return millis == NO_ANSWER
              ? CompletableFuture.failedFuture(new TimeoutException())
              : CompletableFuture.completedFuture(Longs.toByteArray(millis));
        };
    return PeerClocks.readMedianMillis(
        client,
        "a:1",
        millisByAddress.keySet().stream()
            .map(
                address ->
                    new NodeInfo(
                        address,
                        Set.of(Role.WRITER),
                        "zone",
                        address,
                        1,
                        NodeInfo.State.UP,
                        Map.of()))
            .toList());
  }
}
