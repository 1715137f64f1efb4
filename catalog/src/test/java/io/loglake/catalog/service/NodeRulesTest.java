package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.OpenSnapshots.Usage;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.MemoryObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeRulesTest {
  private final CatalogState state = new CatalogState(new ManifestStore(MemoryObjectStore::new, 0));
  private final NodeTracker tracker = new NodeTracker(0, 6000, 6000);
  private long nowMillis;

  private static NodeInfo createBlobNode(String address, String diskId) {
    return new NodeInfo(
        "blob",
        Set.of(Role.BLOB),
        "zone",
        address,
        1,
        NodeInfo.State.UP,
        Map.of(NodeInfo.BLOB_DISK_ID, diskId));
  }

  /** Runs the leader for longer than the node timeout, with heartbeats of {@code nodes}. */
  private void sendHeartbeats(NodeInfo... nodes) {
    for (int second = 0; second < 10; second++) {
      nowMillis += 1000;
      for (NodeInfo node : nodes) {
        tracker.recordHeartbeat(node.nodeId(), node, Usage.UNKNOWN, nowMillis);
      }
      state.applyDelta(
          new Delta.MembershipChange(tracker.findChangedNodes(state, nowMillis), List.of()), 0);
    }
  }

  @Test
  void keepsTheIdOfABlobNodeWithItsDiskOrItsAddress() {
    NodeInfo owner = createBlobNode("b:1", "disk-1");
    NodeInfo duplicate = createBlobNode("a:1", "disk-2");
    sendHeartbeats(owner);
    sendHeartbeats(owner, duplicate);
    sendHeartbeats(owner, Nodes.withState(duplicate, NodeInfo.State.DOWN));
    assertThat(state.getNodes()).containsExactly(owner);

    sendHeartbeats(duplicate);
    assertThat(state.getNodes()).containsExactly(Nodes.withState(owner, NodeInfo.State.DOWN));

    NodeInfo moved = createBlobNode("c:1", "disk-1");
    sendHeartbeats(moved, duplicate);
    assertThat(state.getNodes()).containsExactly(moved);

    NodeInfo replaced = createBlobNode("c:1", "disk-3");
    sendHeartbeats(replaced);
    assertThat(state.getNodes()).containsExactly(replaced);
  }

  @Test
  void refusesToDrainTheLastWriter() {
    LocalCatalog catalog = new LocalCatalog();
    for (String nodeId : List.of("a", "b")) {
      catalog.updateNode(
          new NodeInfo(
              nodeId, Set.of(Role.WRITER), "zone", nodeId, 1, NodeInfo.State.UP, Map.of()));
    }
    catalog.startDecommission("a");
    catalog.startDecommission("a");
    assertThatThrownBy(() -> catalog.startDecommission("b"))
        .hasMessageContaining("add a node first");
    assertThat(catalog.getNodes())
        .extracting(NodeInfo::state)
        .containsExactly(NodeInfo.State.DRAINING, NodeInfo.State.UP);
  }
}
