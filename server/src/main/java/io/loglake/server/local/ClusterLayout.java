package io.loglake.server.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.s3.S3ObjectStore;
import io.loglake.server.config.ResourcePlan;
import io.loglake.server.config.ServerSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes of a local cluster, stored as {@code cluster.json}. Each node has ten ports. */
record ClusterLayout(
    int formatVersion, int basePort, int coreCount, long memoryBytes, List<LocalNode> nodes) {
  static final int FORMAT_VERSION = 1;
  static final int DEFAULT_BASE_PORT = 7000;
  static final int PORT_COUNT = 1000;
  private static final int PORTS_PER_NODE = 10;
  private static final Map<Role, Integer> DEFAULT_NODE_COUNTS =
      Map.of(Role.CATALOG, 3, Role.BLOB, 3, Role.WRITER, 2, Role.QUERY, 2, Role.KAFKA, 1);

  /** A node's listeners, in port order. */
  enum Listener {
    RPC,
    HTTP,
    SQL,
    KAFKA,
    KAFKA_CONTROLLER
  }

  /** One process. With {@code addsBlobRole}, it has that role besides {@code role}. */
  record LocalNode(
      String id,
      Role role,
      String host,
      int firstPort,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean addsBlobRole) {
    Set<Role> getRoles() {
      return addsBlobRole ? Set.of(role, Role.BLOB) : Set.of(role);
    }

    int getPort(Listener listener) {
      return firstPort + listener.ordinal();
    }

    String getAddress(Listener listener) {
      return host + ":" + getPort(listener);
    }
  }

  static ClusterLayout decode(byte[] json) {
    ClusterLayout layout = Json.decode(json, ClusterLayout.class);
    requireValid(
        layout.formatVersion == FORMAT_VERSION,
        "Unsupported cluster.json: formatVersion=" + layout.formatVersion);
    return layout;
  }

  static ClusterLayout create(ClusterOptions options, LaunchCustomizer customizer) {
    Map<Role, Integer> counts = new HashMap<>(DEFAULT_NODE_COUNTS);
    counts.putAll(options.nodeCounts());
    int basePort = Objects.requireNonNullElse(options.basePort(), DEFAULT_BASE_PORT);
    requireValid(
        basePort >= 1 && basePort <= 65_536 - PORT_COUNT,
        "Expected 1 <= base port <= 64536, got " + basePort);
    requireValid(
        counts.getOrDefault(Role.CATALOG, 0) > 0
            && (counts.getOrDefault(Role.BLOB, 0) > 0
                || customizer.addsBlobRole()
                || S3ObjectStore.isConfigured(new Settings(options.settings()))),
        "A cluster needs at least one catalog node, and one blob node or the setting s3.bucket");
    return new ClusterLayout(
            FORMAT_VERSION,
            basePort,
            Runtime.getRuntime().availableProcessors(),
            ResourcePlan.getMachineMemoryBytes() / 4 * 3,
            List.of())
        .applyOptions(
            new ClusterOptions(
                basePort, counts, options.coreCount(), options.memoryBytes(), Map.of()),
            customizer);
  }

  /** Returns this layout with the nodes that {@code options} adds. */
  ClusterLayout applyOptions(ClusterOptions options, LaunchCustomizer customizer) {
    requireValid(
        Objects.requireNonNullElse(options.basePort(), basePort) == basePort,
        "The cluster exists with base port %d, which cannot change".formatted(basePort));
    List<LocalNode> allNodes = new ArrayList<>(nodes);
    for (Role role : Role.values()) {
      String roleName = role.name().toLowerCase(Locale.ROOT);
      int currentCount = getNodes(role).size();
      int count = options.nodeCounts().getOrDefault(role, currentCount);
      requireValid(
          count >= currentCount,
          "Expected at least %d %s nodes, got %d".formatted(currentCount, roleName, count));
      requireValid(
          role != Role.CATALOG || currentCount == 0 || count == currentCount,
          "The cluster exists with %d catalog nodes, which cannot change".formatted(currentCount));
      requireValid(
          count - currentCount <= PORT_COUNT / PORTS_PER_NODE - allNodes.size(),
          "A local cluster has at most 100 nodes");
      int lastNumber =
          getNodes(role).stream()
              .mapToInt(node -> Integer.parseInt(node.id().substring(roleName.length() + 1)))
              .max()
              .orElse(0);
      for (int number = lastNumber + 1; number <= lastNumber + count - currentCount; number++) {
        String id = roleName + "-" + number;
        int firstPort =
            IntStream.iterate(basePort, port -> port + PORTS_PER_NODE)
                .filter(port -> allNodes.stream().noneMatch(node -> node.firstPort() == port))
                .findFirst()
                .orElseThrow();
        allNodes.add(
            new LocalNode(
                id,
                role,
                customizer.getHost(id),
                firstPort,
                role == Role.QUERY && customizer.addsBlobRole()));
      }
    }
    return new ClusterLayout(
        FORMAT_VERSION,
        basePort,
        Objects.requireNonNullElse(options.coreCount(), coreCount),
        Objects.requireNonNullElse(options.memoryBytes(), memoryBytes),
        allNodes);
  }

  ClusterLayout withoutNode(String nodeId) {
    return new ClusterLayout(
        formatVersion,
        basePort,
        coreCount,
        memoryBytes,
        nodes.stream().filter(node -> !node.id().equals(nodeId)).toList());
  }

  List<LocalNode> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  String joinAddresses(Role role, Listener listener) {
    return getNodes(role).stream()
        .map(node -> node.getAddress(listener))
        .collect(Collectors.joining(","));
  }

  /** Returns the node's share of the machine, which the user's settings may override. */
  Map<String, String> getResourceSettings(LocalNode node) {
    int roleNodeCount = getNodes(node.role()).size();
    int nodeCoreCount =
        switch (node.role()) {
          case QUERY -> Math.ceilDiv(coreCount * 7, 8 * roleNodeCount);
          case WRITER -> Math.ceilDiv(coreCount, 4 * roleNodeCount);
          case CATALOG, BLOB, KAFKA -> Math.clamp(coreCount / 4, 1, 4);
        };
    // Catalog, blob and Kafka nodes gain nothing from more memory than this.
    long smallNodeBytes =
        Math.min(
            3L << 30,
            memoryBytes
                / nodes.stream()
                    .mapToInt(other -> ResourcePlan.getMemoryWeight(other.role()))
                    .sum());
    List<LocalNode> largeNodes =
        nodes.stream().filter(other -> ResourcePlan.getMemoryWeight(other.role()) > 1).toList();
    long largeBytes = memoryBytes - smallNodeBytes * (nodes.size() - largeNodes.size());
    long writerBytes =
        Math.min(
            largeBytes
                * ResourcePlan.getMemoryWeight(Role.WRITER)
                / Math.max(
                    1,
                    largeNodes.stream()
                        .mapToInt(other -> ResourcePlan.getMemoryWeight(other.role()))
                        .sum()),
            Math.max(
                4L << 30,
                (2L << 30)
                    * Math.ceilDiv(coreCount, 4 * Math.max(1, getNodes(Role.WRITER).size()))));
    long nodeMemoryBytes =
        switch (node.role()) {
          case QUERY -> (largeBytes - writerBytes * getNodes(Role.WRITER).size()) / roleNodeCount;
          case WRITER -> writerBytes;
          case CATALOG, BLOB, KAFKA -> smallNodeBytes;
        };
    return Map.of(
        ServerSettings.CORES.key(),
        Integer.toString(nodeCoreCount),
        ServerSettings.MEMORY.key(),
        Math.max(1, nodeMemoryBytes >> 20) + "MiB");
  }

  private static void requireValid(boolean condition, String message) {
    if (!condition) {
      throw new LogLakeException(ErrorCode.INVALID_CONFIGURATION, message);
    }
  }
}
