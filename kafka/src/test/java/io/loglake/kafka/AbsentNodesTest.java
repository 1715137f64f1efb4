package io.loglake.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.kafka.AbsentNodes.PeerDisk;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 1 verifies its disk, and nodes 1 to 3 are the controllers. */
class AbsentNodesTest {
  private static final PeerDisk VERIFIED = new PeerDisk(true, false, Set.of());
  private static final PeerDisk CATCHING_UP = new PeerDisk(true, true, Set.of());
  private static final PeerDisk UNVERIFIED = new PeerDisk(false, false, Set.of());
  private static final PeerDisk EXCLUDING = new PeerDisk(false, false, Set.of(3, 5));

  @Test
  void trustsUnverifiedPeersOnlyIfNoNodeIsAbsent() {
    var peers = Map.of(2, UNVERIFIED, 3, UNVERIFIED);

    assertThat(createNodes(Set.of(), Set.of(), peers).isMetadataComplete()).isTrue();
    assertThat(createNodes(Set.of(), Set.of(4), peers).isMetadataComplete()).isFalse();
  }

  @Test
  void needsAVerifiedControllerInEachMajority() {
    assertThat(
            createNodes(Set.of(), Set.of(4), Map.of(2, VERIFIED, 3, VERIFIED)).isMetadataComplete())
        .isTrue();
    assertThat(
            createNodes(Set.of(), Set.of(4), Map.of(2, VERIFIED, 3, UNVERIFIED, 5, VERIFIED))
                .isMetadataComplete())
        .isFalse();
  }

  @Test
  void needsOneVerifiedControllerBesideAnExcludedOrStoppedOne() {
    assertThat(createNodes(Set.of(3), Set.of(3, 4), Map.of(2, VERIFIED)).isMetadataComplete())
        .isTrue();
    assertThat(
            new AbsentNodes(1, 3, Set.of(), Set.of(3), Set.of(4), Map.of(2, VERIFIED))
                .isMetadataComplete())
        .isTrue();
    assertThat(createNodes(Set.of(3), Set.of(2), Map.of(3, VERIFIED)).isMetadataComplete())
        .isFalse();
  }

  @Test
  void skipsAControllerThatAllOtherNodesHaveExcluded() {
    AbsentNodes nodes = createNodes(Set.of(3), Set.of(3), Map.of(2, EXCLUDING));

    assertThat(nodes.isMetadataComplete()).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 2, 3), List.of(1, 2))).isTrue();
    assertThat(createNodes(Set.of(3), Set.of(3), Map.of(2, UNVERIFIED)).isMetadataComplete())
        .isFalse();
    assertThat(
            createNodes(Set.of(3), Set.of(3), Map.of(2, EXCLUDING, 4, UNVERIFIED))
                .isMetadataComplete())
        .isFalse();
  }

  @Test
  void skipsABrokerThatAllUnverifiedNodesHaveExcludedUnlessItIsInSync() {
    AbsentNodes nodes =
        createNodes(Set.of(5), Set.of(5), Map.of(2, VERIFIED, 3, EXCLUDING, 4, EXCLUDING));

    assertThat(nodes.isMetadataComplete()).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of(1, 4))).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of(1, 4, 5))).isFalse();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of())).isFalse();
  }

  @Test
  void skipsAnExcludedBrokerBesideAStartedPeerThatIsCatchingUp() {
    var peers = Map.of(2, CATCHING_UP, 3, EXCLUDING);
    AbsentNodes nodes = createNodes(Set.of(5), Set.of(5), peers);

    assertThat(nodes.isMetadataComplete()).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 3, 5), List.of(1, 3))).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 2, 5), List.of(1, 2, 5))).isFalse();
    assertThat(createNodes(Set.of(), Set.of(5), peers).isMetadataComplete()).isFalse();
  }

  @Test
  void waitsForOneOfTwoExcludedControllers() {
    assertThat(createNodes(Set.of(2, 3), Set.of(2, 3), Map.of()).isMetadataComplete()).isFalse();
  }

  @Test
  void needsAVerifiedInSyncPeerForAPartitionOfAnAbsentNode() {
    AbsentNodes nodes =
        createNodes(Set.of(), Set.of(4), Map.of(2, VERIFIED, 3, VERIFIED, 5, UNVERIFIED));

    assertThat(nodes.isPartitionComplete(List.of(1, 2, 4), List.of(1, 2, 4))).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 2, 5), List.of(1, 5))).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of(4, 5))).isTrue();
    assertThat(nodes.isPartitionComplete(List.of(1, 2, 4), List.of())).isFalse();
    assertThat(nodes.isPartitionComplete(List.of(1, 2, 4), List.of(1, 4))).isFalse();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of(1, 4, 5))).isFalse();
    assertThat(nodes.isPartitionComplete(List.of(1, 4, 5), List.of(1, 5))).isFalse();
  }

  private static AbsentNodes createNodes(
      Set<Integer> excludedIds, Set<Integer> absentIds, Map<Integer, PeerDisk> peerDisks) {
    return new AbsentNodes(1, 3, excludedIds, Set.of(), absentIds, peerDisks);
  }
}
