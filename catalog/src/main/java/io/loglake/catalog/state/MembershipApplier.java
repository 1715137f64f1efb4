package io.loglake.catalog.state;

import io.loglake.catalog.NodeRules;
import io.loglake.catalog.state.CatalogStateMachine.Lease;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The part of {@link CatalogStateMachine} that applies changes of nodes, their leases and the
 * cluster version.
 */
final class MembershipApplier {
  private final CatalogState state;
  private final Function<Delta, CommandResult> deltaEmitter;
  private final Map<String, Lease> leases = new TreeMap<>();
  private final Set<String> drainingNodeIds = new TreeSet<>();

  MembershipApplier(CatalogState state, Function<Delta, CommandResult> deltaEmitter) {
    this.state = state;
    this.deltaEmitter = deltaEmitter;
  }

  Map<String, Lease> copyLeases() {
    return new TreeMap<>(leases);
  }

  List<String> listDrainingNodeIds() {
    return List.copyOf(drainingNodeIds);
  }

  void loadImage(CatalogStateMachine.Image image) {
    leases.clear();
    leases.putAll(image.leases());
    drainingNodeIds.clear();
    drainingNodeIds.addAll(image.drainingNodeIds());
  }

  void removeExpiredLeases(long catalogTimeMillis) {
    leases.values().removeIf(lease -> lease.expiryMillis() <= catalogTimeMillis);
  }

  CommandResult acquireLease(Command.AcquireLease acquire, long catalogTimeMillis) {
    Lease lease = leases.get(acquire.name());
    if (lease != null
        && lease.expiryMillis() > catalogTimeMillis
        && !lease.nodeId().equals(acquire.nodeId())) {
      return CommandResult.createConflict(
          "Lease is held: name=%s, nodeId=%s".formatted(acquire.name(), lease.nodeId()));
    }
    leases.put(
        acquire.name(), new Lease(acquire.nodeId(), catalogTimeMillis + acquire.durationMillis()));
    return CommandResult.APPLIED;
  }

  CommandResult updateNodes(List<NodeInfo> nodes) {
    List<NodeInfo> changedNodes = new ArrayList<>();
    for (NodeInfo node : nodes) {
      NodeInfo updated = node;
      if (node.state() == NodeInfo.State.DOWN) {
        leases.values().removeIf(lease -> lease.nodeId().equals(node.nodeId()));
      } else {
        updated =
            Nodes.withState(
                node,
                drainingNodeIds.contains(node.nodeId())
                    ? NodeInfo.State.DRAINING
                    : NodeInfo.State.UP);
      }
      if (!updated.equals(state.findNode(node.nodeId()))) {
        changedNodes.add(updated);
      }
    }
    return changedNodes.isEmpty()
        ? CommandResult.APPLIED
        : deltaEmitter.apply(new Delta.MembershipChange(changedNodes, List.of()));
  }

  CommandResult setNodeDraining(Command.SetNodeDraining set) {
    NodeInfo node = getNode(set.nodeId());
    if (set.keepsRequiredNodes()) {
      NodeRules.checkRemovable(node, state.getNodes());
    }
    if (set.isDraining()) {
      drainingNodeIds.add(set.nodeId());
    } else {
      drainingNodeIds.remove(set.nodeId());
    }
    return updateNodes(List.of(node));
  }

  CommandResult removeNode(String nodeId) {
    NodeInfo node = getNode(nodeId);
    if (node.state() != NodeInfo.State.DOWN) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Stop the node before removing it: nodeId=%s, state=%s".formatted(nodeId, node.state()));
    }
    drainingNodeIds.remove(nodeId);
    return deltaEmitter.apply(new Delta.MembershipChange(List.of(), List.of(nodeId)));
  }

  CommandResult activateVersion(int version) {
    if (version <= state.getClusterVersion()) {
      return CommandResult.APPLIED;
    }
    List<String> olderNodeIds = NodeRules.listNodesBelowVersion(state.getNodes(), version);
    return olderNodeIds.isEmpty()
        ? deltaEmitter.apply(
            new Delta.PropertyChange(ClusterVersion.PROPERTY_KEY, Integer.toString(version), false))
        : CommandResult.createConflict(
            "Nodes do not support the cluster version: version=%d, nodeIds=%s"
                .formatted(version, olderNodeIds));
  }

  private NodeInfo getNode(String nodeId) {
    NodeInfo node = state.findNode(nodeId);
    if (node == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT, "Node is not registered: nodeId=" + nodeId);
    }
    return node;
  }
}
