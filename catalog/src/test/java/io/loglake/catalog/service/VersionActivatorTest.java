package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.OpenSnapshots.Usage;
import io.loglake.core.ErrorCode;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.NodeInfo.State;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.MemoryObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VersionActivatorTest {
  private static final int OLD = ClusterVersion.FIRST;
  private static final int NEW = ClusterVersion.getLatest() + 1;
  private static final long NODE_TIMEOUT_MILLIS = 6000;

  private final List<Integer> activatedVersions = new ArrayList<>();
  private final CatalogStateMachine machine = createMachine();
  private final CatalogState state = machine.getState();
  private VersionActivator activator = new VersionActivator(NEW, 0, NODE_TIMEOUT_MILLIS);
  private long nowMillis;

  private CatalogStateMachine createMachine() {
    var created = new CatalogStateMachine(new ManifestStore(MemoryObjectStore::new, 0));
    created.getState().setVersionActivator(activatedVersions::add);
    applyCommand(created, new Command.Initialize("catalog"));
    return created;
  }

  private static CommandResult applyCommand(CatalogStateMachine target, Command command) {
    return target
        .applyEntry(
            new CatalogStateMachine.Entry(
                0, 0, List.of(new CatalogStateMachine.Request("", command))))
        .getFirst();
  }

  private static Command createRegistration(String nodeId, State nodeState, int latestVersion) {
    Map<String, String> attributes =
        latestVersion == 0
            ? Map.of()
            : Map.of(NodeInfo.LATEST_CLUSTER_VERSION, Integer.toString(latestVersion));
    return new Command.UpdateNodes(
        List.of(
            new NodeInfo(nodeId, Set.of(Role.QUERY), "", nodeId + ":1", 1, nodeState, attributes)));
  }

  private void registerNode(String nodeId, State nodeState, int latestVersion) {
    applyCommand(machine, createRegistration(nodeId, nodeState, latestVersion));
  }

  /** Runs the leader with heartbeats of tools, and returns the cluster version afterwards. */
  private int runLeader(int secondCount, int... toolVersions) {
    for (int second = 0; second < secondCount; second++) {
      nowMillis += 1000;
      for (int version : toolVersions) {
        activator.recordHeartbeat(
            new Heartbeat(state.getPosition(), "tool-" + version, null, Usage.NONE, version),
            nowMillis);
      }
      activator.findActivation(state, nowMillis).ifPresent(next -> applyCommand(machine, next));
    }
    return state.getClusterVersion();
  }

  @Test
  void waitsForEveryRegisteredNodeAlsoIfItIsDown() {
    registerNode("a", State.UP, NEW);
    registerNode("b", State.UP, OLD);
    registerNode("c", State.DOWN, 0);
    assertThat(runLeader(20)).isEqualTo(OLD);
    registerNode("b", State.DOWN, OLD);
    assertThat(runLeader(20)).isEqualTo(OLD);
    registerNode("b", State.UP, NEW);
    assertThat(runLeader(20)).isEqualTo(OLD);
    assertThat(activatedVersions).isEmpty();

    applyCommand(machine, new Command.RemoveNode("c"));
    assertThat(runLeader(20)).isEqualTo(NEW);
    assertThat(activatedVersions).containsExactly(NEW);
  }

  @Test
  void waitsForARunningToolAlsoAfterAnElectionOrAPause() {
    registerNode("a", State.UP, NEW);
    assertThat(runLeader(3)).isEqualTo(OLD);
    assertThat(runLeader(20, OLD, NEW)).isEqualTo(OLD);
    nowMillis += 60_000;
    assertThat(runLeader(3)).isEqualTo(OLD);
    assertThat(runLeader(20, OLD)).isEqualTo(OLD);
    assertThat(runLeader(20, NEW)).isEqualTo(NEW);
  }

  @Test
  void activatesNoVersionAboveTheLimitOfTheLeader() {
    activator = new VersionActivator(OLD, 0, NODE_TIMEOUT_MILLIS);
    registerNode("a", State.UP, NEW);
    assertThat(runLeader(20)).isEqualTo(OLD);
  }

  @Test
  void refusesAnActivationAfterARollbackAndNeverLowersTheVersion() {
    registerNode("a", State.UP, OLD);
    assertThat(applyCommand(machine, new Command.ActivateVersion(NEW)).isApplied()).isFalse();
    assertThat(state.getClusterVersion()).isEqualTo(OLD);

    registerNode("a", State.UP, NEW);
    applyCommand(machine, new Command.ActivateVersion(NEW));
    applyCommand(machine, new Command.ActivateVersion(OLD));
    assertThat(state.getClusterVersion()).isEqualTo(NEW);
  }

  @Test
  void replicaOfAnEarlierReleaseAcceptsNeitherTheActivationNorALaterImage() {
    registerNode("a", State.UP, NEW);
    runLeader(20);
    var replica = new CatalogState(state.getManifestStore());
    var activation =
        new Delta.PropertyChange(ClusterVersion.PROPERTY_KEY, Integer.toString(NEW), false);

    assertThatThrownBy(() -> replica.applyDelta(activation, 0))
        .hasMessageContaining("install the newer release");
    assertThatThrownBy(() -> replica.loadImage(state.createImage(true)))
        .hasMessageContaining("install the newer release");
    assertThat(replica.getSequence()).isZero();
    assertThat(ClusterVersion.isActive(NEW)).isFalse();
  }

  @Test
  void restoreKeepsTheHigherVersionAndNeedsNodesThatSupportIt() {
    var claim = new Claim(2_000_000_000L, "restored");
    CatalogState.Image oldBackup = state.createImage(false);
    registerNode("a", State.UP, NEW);
    runLeader(20);
    var newRestore = new Command.Restore("restored", state.createImage(false), claim);
    applyCommand(machine, new Command.Restore("restored", oldBackup, claim)).throwIfError();
    assertThat(state.getClusterVersion()).isEqualTo(NEW);

    CatalogStateMachine other = createMachine();
    applyCommand(other, createRegistration("b", State.UP, OLD));
    assertThat(applyCommand(other, newRestore).errorCode())
        .isEqualTo(ErrorCode.FEATURE_NOT_SUPPORTED);
    applyCommand(other, createRegistration("b", State.UP, NEW));
    applyCommand(other, newRestore).throwIfError();
    assertThat(other.getState().getClusterVersion()).isEqualTo(NEW);
  }
}
