package io.loglake.bench.common;

import io.loglake.server.local.LaunchCustomizer;
import java.util.Map;

/**
 * Deals the nodes of each role of a local cluster to three zones. A query node with the blob role
 * has its own loopback address, so that it counts the replicas of the others as remote.
 */
public record ZonedNodes(boolean addsBlobRole) implements LaunchCustomizer {
  private static final int ZONE_COUNT = 3;

  /** Returns 0 for the first node of a role. */
  public static int getZoneIndex(String nodeId) {
    return (parseNumber(nodeId) - 1) % ZONE_COUNT;
  }

  @Override
  public String getHost(String nodeId) {
    return addsBlobRole && nodeId.startsWith("query-")
        ? "127.0.1." + parseNumber(nodeId)
        : LaunchCustomizer.super.getHost(nodeId);
  }

  @Override
  public Map<String, String> getSettings(String nodeId) {
    return Map.of("node.zone", "zone-" + getZoneIndex(nodeId));
  }

  private static int parseNumber(String nodeId) {
    return Integer.parseInt(nodeId.substring(nodeId.indexOf('-') + 1));
  }
}
