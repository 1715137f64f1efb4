package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static Placement createPlacement(int nodeCount) {
    List<NodeInfo> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new NodeInfo(
                        "n" + index,
                        Set.of(Role.BLOB),
                        "z" + index % 3,
                        "localhost:1",
                        1,
                        NodeInfo.State.UP,
                        Map.of()))
            .toList();
    return new Placement(() -> nodes);
  }

  @Test
  void spreadsReplicasEvenlyOverZonesAndMovesFewWhenNodeIsAdded() {
    Placement before = createPlacement(30);
    Placement after = createPlacement(31);
    Map<String, Integer> replicaCounts = new HashMap<>();
    for (int index = 0; index < 10_000; index++) {
      List<NodeInfo> targets = before.selectNodes("t/" + index, 3, _ -> true);
      assertThat(targets).extracting(NodeInfo::zone).containsExactlyInAnyOrder("z0", "z1", "z2");
      targets.forEach(node -> replicaCounts.merge(node.nodeId(), 1, Integer::sum));
      assertThat(after.selectNodes("t/" + index, 3, _ -> true))
          .allMatch(node -> targets.contains(node) || node.nodeId().equals("n30"));
    }
    assertThat(replicaCounts.values())
        .hasSize(30)
        .allSatisfy(count -> assertThat(count).isBetween(880, 1120));
  }
}
