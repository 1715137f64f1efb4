package io.loglake.query.coordinator;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.query.layout.NodeGroups;
import io.loglake.query.layout.ShardLayout;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shards of a stage among groups of workers, and selects the member of each group that
 * combines for this coordinator. The choice is stable, so a coordinator keeps few connections, and
 * differs between coordinators, so all members combine. Thread-safe.
 */
public final class CombinerRouter {
  private final WorkerRouter router;
  private final int maxFanOut;

  /** The entries whose owners belong to one group, and the usable workers of that group. */
  record Group(List<ShardLayout.Entry> entries, List<NodeInfo> members) {}

  public CombinerRouter(WorkerRouter router, int maxFanOut) {
    if (maxFanOut < 2) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "query.max_fan_out must be at least 2, got " + maxFanOut);
    }
    this.router = router;
    this.maxFanOut = maxFanOut;
  }

  /** Returns no group if the cluster is small enough to send tasks to the workers directly. */
  List<Group> groupEntries(List<ShardLayout.Entry> entries) {
    List<NodeInfo> workers = router.findCandidates(Set.of());
    if (workers.size() <= maxFanOut) {
      return List.of();
    }
    Function<String, Integer> findGroupIndex =
        nodeId -> NodeGroups.findGroupIndex(nodeId, workers.size(), maxFanOut / 2);
    Map<Integer, List<NodeInfo>> membersByIndex =
        workers.stream()
            .collect(Collectors.groupingBy(worker -> findGroupIndex.apply(worker.nodeId())));
    return entries.stream()
        .collect(Collectors.groupingBy(entry -> findGroupIndex.apply(entry.owner())))
        .entrySet()
        .stream()
        .map(
            group ->
                new Group(group.getValue(), membersByIndex.getOrDefault(group.getKey(), List.of())))
        .toList();
  }

  /** Returns a member of {@code group}, else any other usable node, or null if all are excluded. */
  @Nullable NodeInfo selectCombiner(Group group, Set<String> excludedNodeIds) {
    List<NodeInfo> members =
        group.members.stream()
            .filter(member -> !excludedNodeIds.contains(member.nodeId()))
            .toList();
    long coordinatorKey = (long) router.getLocalNodeId().hashCode() << Integer.SIZE;
    return (members.isEmpty() ? router.findCandidates(excludedNodeIds) : members)
        .stream()
            .max(
                Comparator.comparingLong(
                    node -> HashCommon.murmurHash3(coordinatorKey ^ node.nodeId().hashCode())))
            .orElse(null);
  }
}
