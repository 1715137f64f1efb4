package io.loglake.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExpectedNodesTest {
  private static final List<NodeInfo> NODES =
      List.of(
          createNode("a", NodeInfo.State.UP, Role.CATALOG, Role.BLOB),
          createNode("b", NodeInfo.State.UP, Role.CATALOG),
          createNode("c", NodeInfo.State.DOWN, Role.CATALOG));

  @Test
  void expectsBlobRoleOfCatalogMemberOnlyUntilItHasRegistered() {
    var expected = new ExpectedNodes(3, 0);

    assertThat(expected.mayLackBlobNode(NODES.subList(0, 2))).isTrue();
    assertThat(expected.mayLackBlobNode(NODES)).isFalse();
  }

  @Test
  void expectsEveryBlobNodeOfTheLayout() {
    assertThat(new ExpectedNodes(3, 2).mayLackBlobNode(NODES)).isTrue();
    assertThat(new ExpectedNodes(3, 1).mayLackBlobNode(NODES)).isFalse();
  }

  private static NodeInfo createNode(String nodeId, NodeInfo.State state, Role... roles) {
    return new NodeInfo(nodeId, Set.of(roles), "zone", nodeId + ":1", 1, state, Map.of());
  }
}
