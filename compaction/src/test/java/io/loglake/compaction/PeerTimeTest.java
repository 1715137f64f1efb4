package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.time.Clock;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The planner runs on 127.0.0.1, whose clock is fast. */
class PeerTimeTest {
  private static final long FAST_MILLIS = 900;
  private static final long CORRECT_MILLIS = 100;

  private final LocalCatalog catalog = new LocalCatalog(Clock.systemUTC());
  private String incarnationId = "original";
  private long monotonicMillis;
  private final PeerTime peerTime =
      new PeerTime(
          Reflection.newProxy(
              Catalog.class,
              (_, method, arguments) ->
                  method.getName().equals("getIncarnationId")
                      ? incarnationId
                      : method.invoke(catalog, arguments)),
          (address, _, _, _) ->
              CompletableFuture.completedFuture(
                  Longs.toByteArray(
                      address.startsWith("127.0.0.1:") ? FAST_MILLIS : CORRECT_MILLIS)),
          "127.0.0.1:1",
          () -> monotonicMillis);

  @BeforeEach
  void registerTwoHosts() {
    updateNode("127.0.0.1:1", NodeInfo.State.UP);
    updateNode("127.0.0.1:2", NodeInfo.State.UP);
    updateNode("127.0.0.2:1", NodeInfo.State.UP);
    assertThat(readMillis()).isEqualTo(CORRECT_MILLIS);
  }

  @Test
  void waitsForAHostThatTheRestoredCatalogDoesNotList() {
    removeSecondHost();
    incarnationId = "restored";

    assertThat(readMillis()).isZero();
    updateNode("127.0.0.2:1", NodeInfo.State.UP);
    assertThat(readMillis()).isEqualTo(CORRECT_MILLIS);
  }

  @Test
  void acceptsARestoreOntoOneHostAfterTheTimeout() {
    removeSecondHost();
    incarnationId = "restored";
    monotonicMillis = PeerTime.RESTORED_HOST_TIMEOUT.toMillis();

    assertThat(readMillis()).isZero();
    monotonicMillis *= 2;
    assertThat(readMillis()).isEqualTo(FAST_MILLIS);
  }

  @Test
  void usesTheOnlyHostAfterADecommissionButNotItsReadingAfterARestore() {
    removeSecondHost();
    assertThat(readMillis()).isEqualTo(FAST_MILLIS);

    incarnationId = "restored";
    assertThat(peerTime.getMillis()).isZero();
  }

  /** The first update may only change the property. */
  private long readMillis() {
    peerTime.updateReading();
    peerTime.updateReading();
    return peerTime.getMillis();
  }

  private void removeSecondHost() {
    updateNode("127.0.0.2:1", NodeInfo.State.DOWN);
    catalog.removeNode("127.0.0.2:1");
  }

  private void updateNode(String address, NodeInfo.State state) {
    catalog.updateNode(
        new NodeInfo(address, Set.of(Role.WRITER), "zone", address, 1, state, Map.of()));
  }
}
