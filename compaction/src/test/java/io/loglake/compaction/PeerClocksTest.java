package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import io.loglake.testing.ExpectedFailure;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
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
      assertThat(clock.millis()).isEqualTo(900_000);

      clock.updateOffset();
      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void clusterClockSamplesChangedNodesUntilItIsConfirmed() {
    Map<String, Long> millisByAddress = createHosts(0, 0, 900_000, NO_ANSWER, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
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
  void clusterClockIsUnconfirmedAfterARestartUntilAMajorityAnswers() {
    Map<String, Long> millisByAddress = createHosts(0, 0, NO_ANSWER, NO_ANSWER, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
      assertThat(clock.isConfirmed()).isFalse();
      clock.updateOffset();
      assertThat(clock.isConfirmed()).isFalse();
      assertThat(clock.isBehindLastCommit()).isTrue();

      millisByAddress.put("127.0.0.3:1", 900_000L);
      clock.updateOffset();
      assertThat(clock.isConfirmed()).isTrue();
      assertThat(clock.isBehindLastCommit()).isFalse();
      assertThat(clock.millis()).isEqualTo(900_000);

      millisByAddress.putAll(createHosts(0, NO_ANSWER, NO_ANSWER));
      clock.updateOffset();
      assertThat(clock.isConfirmed()).isTrue();
      assertThat(clock.millis()).isEqualTo(900_000);
    }
  }

  @Test
  void rightClusterClockIsNotBehindWhileMostHostsAreGone() {
    Map<String, Long> millisByAddress = createHosts(900_000, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 901_000)) {
      assertThat(clock.isBehindLastCommit()).isFalse();

      millisByAddress.putAll(createHosts(900_000, NO_ANSWER, NO_ANSWER, 900_000));
      clock.updateOffset();

      assertThat(clock.isConfirmed()).isFalse();
      assertThat(clock.isBehindLastCommit()).isFalse();
    }
  }

  @Test
  void confirmedClusterClockIsNotBehindACommitOfAFastClock() {
    try (ClusterClock clock = createClusterClock(createHosts(900_000, 900_000), 2_000_000)) {
      clock.updateOffset();

      assertThat(clock.isBehindLastCommit()).isFalse();
    }
  }

  /** The second host's clock was an hour fast at the last commit. */
  @Test
  @ExpectedFailure(value = "N1001", message = "Refusal with a right clock")
  void rightClusterClockIsNotBehindACommitOfAFastHostThatIsDown() {
    try (ClusterClock clock = createClusterClock(createHosts(900_000, NO_ANSWER), 4_500_000)) {
      clock.updateOffset();

      assertThat(clock.isBehindLastCommit()).as("Refusal with a right clock").isFalse();
    }
  }

  /** The first two hosts' clocks stood still during the stop. */
  @Test
  @ExpectedFailure(value = "N801", message = "Age of the accepted commit")
  void clusterClockDoesNotBackdateACommitAfterAStopLongerThanItsError() {
    long retentionMillis = 60_000;
    Map<String, Long> millisByAddress =
        createHosts(800_000, 800_000, NO_ANSWER, NO_ANSWER, NO_ANSWER);
    try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
      clock.updateOffset();

      assertThat(clock.isBehindLastCommit() ? 0 : 900_000 - clock.millis())
          .as("Age of the accepted commit")
          .isLessThan(retentionMillis);
    }
  }

  @Test
  void clusterClockIsConfirmedWhenHostsHaveSeveralNames() {
    try (ClusterClock clock =
        createClusterClock(
            Map.of(
                "127.0.0.1:1",
                100L,
                "localhost:2",
                100L,
                "127.0.0.2:1",
                100L,
                "[::ffff:127.0.0.2]:2",
                100L))) {
      clock.updateOffset();

      assertThat(clock.isConfirmed()).isTrue();
    }
  }

  @Test
  void clusterClockOfOneHostNeedsNoConfirmation() {
    try (ClusterClock clock =
        createClusterClock(Map.of("127.0.0.1:1", 100L, "localhost:2", NO_ANSWER))) {
      assertThat(clock.isConfirmed()).isTrue();
    }
  }

  @Test
  void clusterClockCallsFivePeersWhileTheyAgreeWithTheConfirmedTime() {
    Map<String, Long> millisByAddress =
        createHosts(LongStream.generate(() -> 900_000).limit(40).toArray());
    RpcClient client = createClient(millisByAddress);
    AtomicInteger callCount = new AtomicInteger();
    try (ClusterClock clock =
        new ClusterClock(
            () -> Instant.ofEpochMilli(900_000),
            () -> 0,
            (address, method, request, timeout) -> {
              callCount.incrementAndGet();
              return client.call(address, method, request, timeout);
            },
            "127.0.0.1:1",
            () -> createNodes(millisByAddress),
            () -> 0)) {
      clock.updateOffset();
      callCount.set(0);
      millisByAddress.put("127.0.0.41:1", 900_000L);

      assertThat(clock.millis()).isEqualTo(900_000);
      assertThat(clock.isConfirmed()).isTrue();
      clock.updateOffset();

      assertThat(callCount).hasValue(5);
    }
  }

  /** In each round, another minority of the hosts is slow, and any hosts are fast or silent. */
  @Test
  void confirmedClusterClockIsNeverBehindInGeneratedClusters() {
    Random random = new Random(1);
    for (int clusterIndex = 0; clusterIndex < 300; clusterIndex++) {
      int hostCount = random.nextInt(2, 25);
      Map<String, Long> millisByAddress = createHosts(new long[hostCount]);
      try (ClusterClock clock = createClusterClock(millisByAddress, 800_000)) {
        boolean hasMajorityAnswered = false;
        for (int roundIndex = 0; roundIndex < 10; roundIndex++) {
          long[] hostMillis = new long[hostCount];
          Arrays.fill(hostMillis, 900_000);
          random.ints(random.nextInt(3), 0, hostCount).forEach(i -> hostMillis[i] = 2_000_000);
          random
              .ints((hostCount - 1) / 2, 0, hostCount / 2 + 1)
              .forEach(i -> hostMillis[i] = random.nextInt(3) * 300_000L);
          random
              .ints(random.nextInt(2 * hostCount), 1, hostCount)
              .forEach(i -> hostMillis[i] = NO_ANSWER);
          millisByAddress.putAll(createHosts(hostMillis));
          hasMajorityAnswered |=
              LongStream.of(hostMillis).filter(millis -> millis != NO_ANSWER).count()
                  > hostCount / 2;

          clock.updateOffset();

          String description = Arrays.toString(hostMillis);
          assertThat(clock.isConfirmed()).as(description).isEqualTo(hasMajorityAnswered);
          assertThat(clock.millis())
              .as(description)
              .isGreaterThanOrEqualTo(hasMajorityAnswered ? 900_000 : 800_000);
        }
      }
    }
  }

  /** A restored catalog lists only the two hosts that have registered again. */
  @Test
  @ExpectedFailure(value = "N945", message = "Confirmed time before the backup's last commit")
  void clusterClockIsNotConfirmedByASlowMinorityAfterARestore() {
    try (ClusterClock clock = createClusterClock(createHosts(0, 0), 800_000)) {
      clock.updateOffset();

      assertThat(clock.isConfirmed() && clock.millis() < 800_000)
          .as("Confirmed time before the backup's last commit")
          .isFalse();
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
