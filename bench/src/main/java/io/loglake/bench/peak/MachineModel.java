package io.loglake.bench.peak;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.MachineSpeed;
import io.loglake.bench.common.NodeFaults;
import io.loglake.bench.load.ErrorLog;
import io.loglake.bench.load.Schedule;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/**
 * Makes the query nodes of a local cluster behave like separate machines: none can use the CPU time
 * that another leaves idle, and their speeds differ and change.
 */
final class MachineModel {
  private static final int DEFAULT_NODE_COUNT = 12;
  private static final int SLOW_NODE_FACTOR = 10;
  private static final long STEP_MILLIS = 1000;

  @Option(
      names = "--node-cpu",
      paramLabel = "CORES",
      description =
          "Model separate machines: 12 blob,query nodes in three zones, each limited to an unequal, changing share of this many cores, such as 0.4. Needs write access to version 1 control groups.")
  private double nodeCoreCount;

  @Option(
      names = "--weak-nodes",
      paramLabel = "N",
      description =
          "With --node-cpu, neighbors on the ring that get only 60%% of it. Default: ${DEFAULT-VALUE}.")
  private int weakNodeCount = 2;

  boolean isEnabled() {
    return nodeCoreCount > 0;
  }

  /** Throws before the backfill if the flags are invalid, or the limits cannot be set. */
  void validate() throws IOException {
    Benchmarks.requireValid(
        nodeCoreCount >= 0 && weakNodeCount >= 0, "Expected --node-cpu >= 0 and --weak-nodes >= 0");
    if (isEnabled()) {
      new CpuQuotas().close();
    }
  }

  ClusterOptions getClusterDefaults() {
    return isEnabled()
        ? ClusterOptions.DEFAULTS
            .withSingleNodes()
            .withNodeCount(Role.QUERY, DEFAULT_NODE_COUNT)
            .withNodeCount(Role.BLOB, 0)
            .withSetting("node.cores", Long.toString((long) Math.ceil(nodeCoreCount)))
        : ClusterOptions.DEFAULTS;
  }

  /** Limits the query nodes among {@code nodes} until the end of {@code schedule}. Blocks. */
  void limitNodes(LocalCluster cluster, List<NodeInfo> nodes, Schedule schedule, ErrorLog errors) {
    if (!isEnabled()) {
      return;
    }
    Map<String, MachineSpeed> speedByNode = createSpeeds(nodes);
    Benchmarks.sleepUntil(schedule.startMillis());
    try (CpuQuotas quotas = new CpuQuotas()) {
      for (long timeMillis = schedule.startMillis();
          timeMillis < schedule.endMillis();
          timeMillis += STEP_MILLIS) {
        boolean hasSlowNode = schedule.isDuringEvent(PeakEvent.SLOW_NODE.name(), timeMillis);
        for (Map.Entry<String, MachineSpeed> node : speedByNode.entrySet()) {
          double coreCount = nodeCoreCount * node.getValue().drawSpeed();
          boolean isSlow = hasSlowNode && node.getKey().equals(NodeFaults.SLOW_NODE_ID);
          limitNode(quotas, cluster, node.getKey(), coreCount / (isSlow ? SLOW_NODE_FACTOR : 1));
        }
        Benchmarks.sleepUntil(timeMillis + STEP_MILLIS);
      }
    } catch (IOException exception) {
      errors.recordError("--node-cpu", exception.toString());
    }
  }

  private static void limitNode(
      CpuQuotas quotas, LocalCluster cluster, String nodeId, double coreCount) throws IOException {
    Optional<ProcessHandle> process = cluster.findProcess(nodeId);
    if (process.isPresent()) {
      quotas.setQuota(nodeId, process.get().pid(), coreCount);
    }
  }

  private Map<String, MachineSpeed> createSpeeds(List<NodeInfo> nodes) {
    List<String> weakIds = MachineSpeed.selectWeakNodeIds(nodes, weakNodeCount);
    Benchmarks.printProgress("Weak nodes: " + weakIds);
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.QUERY))
        .map(NodeInfo::nodeId)
        .collect(
            Collectors.toMap(
                nodeId -> nodeId, nodeId -> new MachineSpeed(nodeId, weakIds.contains(nodeId))));
  }
}
