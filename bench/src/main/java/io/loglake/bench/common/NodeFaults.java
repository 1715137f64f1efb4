package io.loglake.bench.common;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The faults that benchmarks inject into a local cluster. Each method blocks while its fault lasts.
 */
public record NodeFaults(LocalCluster cluster) {
  public static final String SLOW_NODE_ID = "query-1";

  /** Not the zone of the first nodes, which may be the only ones of their roles. */
  private static final int FAILED_ZONE_INDEX = 1;

  /** Pauses process $1 for 45 of every 50 ms. It ends with its input, so also with this process. */
  private static final String THROTTLE_SCRIPT =
      "while kill -STOP $1; do read -t 0.045; kill -CONT $1; read -t 0.005; (($? > 128)) || break; done";

  /** Slows {@link #SLOW_NODE_ID} ten times until {@code endMillis}. */
  public void throttleNode(long endMillis) throws IOException {
    Optional<ProcessHandle> node = cluster.findProcess(SLOW_NODE_ID);
    requireEffect(node.isPresent(), "Node " + SLOW_NODE_ID + " is not running");
    Process throttle =
        new ProcessBuilder(
                "setsid",
                "bash",
                "-c",
                THROTTLE_SCRIPT,
                "throttle",
                Long.toString(node.orElseThrow().pid()))
            .start();
    Benchmarks.sleepUntil(endMillis);
    requireEffect(throttle.isAlive(), "Node " + SLOW_NODE_ID + " has exited");
    throttle.getOutputStream().close();
    throttle.onExit().join();
  }

  /** Kills the nodes of one zone, and launches them again at {@code restartMillis}. */
  public void killZone(long restartMillis) {
    List<String> nodeIds =
        cluster.getNodeIds().stream()
            .filter(nodeId -> ZonedNodes.getZoneIndex(nodeId) == FAILED_ZONE_INDEX)
            .toList();
    requireEffect(!nodeIds.isEmpty(), "The cluster has only one zone");
    cluster.killNodes(nodeIds);
    Benchmarks.sleepUntil(restartMillis);
    cluster.launchNodes(nodeIds);
  }

  /** Throws {@code message} unless an event has had the effect that {@code condition} tests. */
  public static void requireEffect(boolean condition, String message) {
    if (!condition) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, message);
    }
  }
}
