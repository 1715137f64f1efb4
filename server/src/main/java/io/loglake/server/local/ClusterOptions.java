package io.loglake.server.local;

import io.loglake.core.cluster.Role;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The flags of {@code loglake cluster start}. An unset value means that of the existing cluster, or
 * the default.
 *
 * @param nodeCounts the number of nodes by role; an existing cluster can grow
 * @param coreCount the cores that all nodes share; by default those of the machine
 * @param memoryBytes the memory that all nodes share; by default three quarters of the machine's
 */
public record ClusterOptions(
    @Nullable Integer basePort,
    Map<Role, Integer> nodeCounts,
    @Nullable Integer coreCount,
    @Nullable Long memoryBytes,
    Map<String, String> settings) {
  public static final ClusterOptions DEFAULTS =
      new ClusterOptions(null, Map.of(), null, null, Map.of());

  public ClusterOptions withBasePort(int port) {
    return new ClusterOptions(port, nodeCounts, coreCount, memoryBytes, settings);
  }

  public ClusterOptions withNodeCount(Role role, int count) {
    Map<Role, Integer> counts = new HashMap<>(nodeCounts);
    counts.put(role, count);
    return new ClusterOptions(basePort, counts, coreCount, memoryBytes, settings);
  }

  /** Returns options for one node of each role. */
  public ClusterOptions withSingleNodes() {
    return new ClusterOptions(
        basePort,
        Arrays.stream(Role.values()).collect(Collectors.toMap(role -> role, _ -> 1)),
        coreCount,
        memoryBytes,
        settings);
  }

  public ClusterOptions withResources(int cores, long bytes) {
    return new ClusterOptions(basePort, nodeCounts, cores, bytes, settings);
  }

  public ClusterOptions withSetting(String key, String value) {
    Map<String, String> values = new HashMap<>(settings);
    values.put(key, value);
    return new ClusterOptions(basePort, nodeCounts, coreCount, memoryBytes, values);
  }
}
