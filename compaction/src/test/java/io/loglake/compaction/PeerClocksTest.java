package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import io.loglake.testing.ExpectedFailure;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PeerClocksTest {
  private static final long NO_ANSWER = -1;

  @Test
  void ignoresTheClockOfTheLocalHost() {
    assertThat(
            readMedianMillis(
                Map.of(
                    "127.0.0.1:1",
                    900L,
                    "127.0.0.1:2",
                    900L,
                    "127.0.0.1:3",
                    900L,
                    "127.0.0.2:1",
                    100L)))
        .isEqualTo(100);
    assertThat(
            readMedianMillis(
                Map.of("127.0.0.1:1", 900L, "127.0.0.1:2", 900L, "127.0.0.2:1", NO_ANSWER)))
        .isZero();
  }

  @Test
  void countsTwoNamesOfOneAddressAsOneHost() {
    Map<String, Long> millisByAddress =
        Map.of("127.0.0.1:1", 900L, "localhost:2", 900L, "127.0.0.2:1", 100L);
    List<NodeInfo> nodes = createNodes(millisByAddress);
    RpcClient client = createClient(millisByAddress);

    assertThat(PeerClocks.readMedianMillis(client, "127.0.0.1:1", nodes)).isEqualTo(100);
    assertThat(PeerClocks.readMedianMillis(client, "localhost:2", nodes)).isEqualTo(100);
  }

  @Test
  void separatesHostsThatResolveTheirOwnNamesToOneAddress() {
    Map<String, Long> millisByAddress =
        Map.of("127.0.0.1:1", 900L, "127.0.0.1:2", 900L, "127.0.0.2:1", 100L);
    List<NodeInfo> nodes = createNodes(millisByAddress, Map.of("node.host_address", "127.0.1.1"));

    assertThat(PeerClocks.readMedianMillis(createClient(millisByAddress), "127.0.0.1:1", nodes))
        .isEqualTo(100);
  }

  @Test
  void countsANameThatResolvesToLoopbackAsTheLocalHost() {
    Map<String, Long> millisByAddress =
        Map.of("203.0.113.76:1", 900L, "localhost:2", 900L, "203.0.113.77:1", 100L);

    assertThat(
            PeerClocks.readMedianMillis(
                createClient(millisByAddress), "203.0.113.76:1", createNodes(millisByAddress)))
        .isEqualTo(100);
  }

  @Test
  void ignoresOnePeerWithWrongClock() {
    assertThat(
            readMedianMillis(Map.of("127.0.0.1:1", 100L, "127.0.0.2:1", 1L, "127.0.0.3:1", 100L)))
        .isEqualTo(100);
    assertThat(
            readMedianMillis(
                Map.of(
                    "127.0.0.1:1",
                    900L,
                    "127.0.0.2:1",
                    900L,
                    "127.0.0.3:1",
                    100L,
                    "127.0.0.4:1",
                    100L)))
        .isEqualTo(100);
  }

  @Test
  void usesTheOtherProcessesInClusterOfOneHost() {
    assertThat(readMedianMillis(Map.of("127.0.0.1:1", 900L, "127.0.0.1:2", 100L))).isEqualTo(100);
    assertThat(readMedianMillis(Map.of("127.0.0.1:1", 900L))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void clusterClockOutvotesOneHostWithWrongClock() {
    assertThat(
            readClusterMillis(Map.of("127.0.0.1:1", 0L, "127.0.0.1:2", 0L, "127.0.0.2:1", 50_000L)))
        .isEqualTo(50_000);
    assertThat(
            readClusterMillis(
                Map.of("127.0.0.1:1", 90_000L, "127.0.0.2:1", 50_000L, "127.0.0.3:1", 50_000L)))
        .isEqualTo(50_000);
    assertThat(
            readClusterMillis(
                Map.of(
                    "127.0.0.1:1",
                    50_000L,
                    "127.0.0.2:1",
                    0L,
                    "127.0.0.2:2",
                    0L,
                    "127.0.0.2:3",
                    0L,
                    "127.0.0.3:1",
                    49_900L)))
        .isEqualTo(50_000);
  }

  @Test
  void clusterClockIgnoresABackwardStepBetweenSamplesAndWhileNoPeerAnswers() {
    Map<String, Long> millisByAddress =
        new HashMap<>(Map.of("127.0.0.1:1", 900_000L, "127.0.0.2:1", 900_000L));
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();

      millisByAddress.put("127.0.0.1:1", 0L);
      assertThat(clock.millis()).isGreaterThanOrEqualTo(900_000);
      millisByAddress.put("127.0.0.2:1", NO_ANSWER);
      clock.updateOffset();
      assertThat(clock.millis()).isGreaterThanOrEqualTo(900_000);
    }
  }

  @Test
  void clusterClockIgnoresTheCorrectionOfAFastLocalClock() {
    Map<String, Long> millisByAddress =
        new HashMap<>(
            Map.of("127.0.0.1:1", 1_500_000L, "127.0.0.2:1", 900_000L, "127.0.0.3:1", 900_000L));
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();

      millisByAddress.put("127.0.0.1:1", 900_000L);

      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockOfTheOnlyNodeFollowsItsCorrection() {
    Map<String, Long> millisByAddress = new HashMap<>(Map.of("127.0.0.1:1", 900_000L));
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();
      millisByAddress.put("127.0.0.1:1", 100L);

      clock.updateOffset();

      assertThat(clock.millis()).isEqualTo(100);
    }
  }

  @Test
  void clusterClockSamplesAnotherHostBeforeItsFirstReading() {
    Map<String, Long> millisByAddress = new HashMap<>(Map.of("127.0.0.1:1", 0L));
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();

      millisByAddress.put("127.0.0.2:1", 900_000L);

      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockIsNotBehindTheLastCommitUntilAnotherHostAnswers() {
    Map<String, Long> millisByAddress =
        new HashMap<>(Map.of("127.0.0.1:1", 0L, "127.0.0.2:1", NO_ANSWER));
    try (ClusterClock clock = createClusterClock(millisByAddress, 900_000)) {
      assertThat(clock.millis()).isEqualTo(900_000);

      // The last commit came from a fast clock. Later readings do not call the peer.
      millisByAddress.put("127.0.0.2:1", 500_000L);
      assertThat(clock.millis()).isEqualTo(900_000);
      clock.updateOffset();
      assertThat(clock.millis()).isEqualTo(500_000);
    }
  }

  @Test
  void clusterClockIsNotBehindTheLastCommitWhileSlowHostsAreAMinority() {
    Map<String, Long> millisByAddress = createHosts(0, 0, NO_ANSWER, NO_ANSWER, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
      assertThat(clock.millis()).isEqualTo(800_000);

      millisByAddress.put("127.0.0.3:1", 900_000L);
      clock.updateOffset();
      assertThat(clock.millis()).isEqualTo(800_000);

      // A second process of the host changes the nodes, which causes a sample.
      millisByAddress.putAll(Map.of("127.0.0.4:1", 900_000L, "127.0.0.4:2", 900_000L));
      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockKeepsTheMajorityTimeWhileOnlySlowHostsAnswer() {
    Map<String, Long> millisByAddress = createHosts(0, 0, 900_000, 900_000, 900_000);
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();

      millisByAddress.putAll(createHosts(0, 0, NO_ANSWER, NO_ANSWER, NO_ANSWER));
      clock.updateOffset();

      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockSamplesNewHostsBeforeTheNextReading() {
    Map<String, Long> millisByAddress = createHosts(0, 0);
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();

      millisByAddress.putAll(createHosts(0, 0, 900_000, 900_000, 900_000));

      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockIgnoresAFastLastCommitWhileAMinorityIsDown() {
    try (ClusterClock clock =
        createClusterClock(createHosts(100, 100, 100, NO_ANSWER, NO_ANSWER), 900_000)) {
      assertThat(clock.millis()).isEqualTo(100);
    }
  }

  /** The samples are random, and 10 of 56 contain all three slow peers. */
  @Test
  @ExpectedFailure(value = "N800", message = "Time with four slow hosts of nine", isRace = true)
  void clusterClockOutvotesASlowMinorityOfNineHosts() {
    Map<String, Long> millisByAddress =
        createHosts(LongStream.generate(() -> 900_000).limit(9).toArray());
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();
      millisByAddress.putAll(createHosts(0, 0, 0, 0));

      for (int sampleIndex = 0; sampleIndex < 200; sampleIndex++) {
        clock.updateOffset();
        assertThat(clock.millis()).as("Time with four slow hosts of nine").isEqualTo(900_000);
      }
    }
  }

  @Test
  @ExpectedFailure(value = "N801", message = "Age of the new commit")
  void clusterClockDoesNotBackdateACommitAfterAStopLongerThanTheRetention() {
    long retentionMillis = 60_000;
    Map<String, Long> millisByAddress = createHosts(0, 0, NO_ANSWER, NO_ANSWER, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
      long commitMillis = clock.millis();

      millisByAddress.putAll(createHosts(900_000, 900_000, 900_000, 900_000, 900_000));
      clock.updateOffset();

      assertThat(clock.millis() - commitMillis)
          .as("Age of the new commit")
          .isLessThan(retentionMillis);
    }
  }

  @Test
  void clusterClockOfOneHostIgnoresTheLastCommit() {
    try (ClusterClock clock = createClusterClock(Map.of("127.0.0.1:1", 100L), 900_000)) {
      clock.updateOffset();

      assertThat(clock.millis()).isEqualTo(100);
    }
  }

  private static ClusterClock createClusterClock(Map<String, Long> millisByAddress) {
    return createClusterClock(millisByAddress, 0);
  }

  private static ClusterClock createClusterClock(
      Map<String, Long> millisByAddress, long lastCommitMillis) {
    return new ClusterClock(
        () -> Instant.ofEpochMilli(millisByAddress.getOrDefault("127.0.0.1:1", 0L)),
        () -> 0,
        createClient(millisByAddress),
        "127.0.0.1:1",
        () -> createNodes(millisByAddress),
        () -> lastCommitMillis);
  }

  /** The first host is the local one. */
  private static Map<String, Long> createHosts(long... hostMillis) {
    Map<String, Long> millisByAddress = new HashMap<>();
    for (long millis : hostMillis) {
      millisByAddress.put("127.0.0.%d:1".formatted(millisByAddress.size() + 1), millis);
    }
    return millisByAddress;
  }

  private static long readClusterMillis(Map<String, Long> millisByAddress) {
    try (ClusterClock clock = createClusterClock(millisByAddress)) {
      clock.updateOffset();
      return clock.millis();
    }
  }

  private static long readMedianMillis(Map<String, Long> millisByAddress) {
    return PeerClocks.readMedianMillis(
        createClient(millisByAddress), "127.0.0.1:1", createNodes(millisByAddress));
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
    return createNodes(millisByAddress, Map.of());
  }

  private static List<NodeInfo> createNodes(
      Map<String, Long> millisByAddress, Map<String, String> attributes) {
    return millisByAddress.keySet().stream()
        .map(
            address ->
                new NodeInfo(
                    address,
                    Set.of(Role.WRITER),
                    "zone",
                    address,
                    1,
                    NodeInfo.State.UP,
                    attributes))
        .toList();
  }
}
