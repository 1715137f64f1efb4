package io.loglake.bench.common;

import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The share of its nominal CPU time that a shared virtual machine gets in each second. The
 * parameters follow the steal times in journal/studies/full-size. Not thread-safe.
 */
public final class MachineSpeed {
  private static final double MEAN_STEADY_LOSS = 0.06;
  private static final double MAX_STEADY_LOSS = 0.2;
  private static final double WEAK_SPEED = 0.6;
  private static final double MEAN_SECONDS_BETWEEN_EPISODES = 150;
  private static final double MEAN_EPISODE_SECONDS = 15;
  private static final double MIN_EPISODE_SPEED = 0.6;
  private static final double MAX_EPISODE_SPEED = 0.85;

  private final SplittableRandom random;
  private final double steadySpeed;
  private double episodeSpeed = 1;

  /** The same {@code nodeId} has the same speeds in every run. */
  public MachineSpeed(String nodeId, boolean isWeak) {
    random = new SplittableRandom(nodeId.hashCode());
    double steadyLoss = Math.min(MAX_STEADY_LOSS, MEAN_STEADY_LOSS * random.nextExponential());
    steadySpeed = isWeak ? WEAK_SPEED : 1 - steadyLoss;
  }

  /**
   * Returns the last {@code count} query nodes of the ring of {@code nodes}, which are neighbors.
   */
  public static List<String> selectWeakNodeIds(List<NodeInfo> nodes, int count) {
    List<String> nodeIds =
        BucketRing.create(
                nodes.stream()
                    .filter(node -> node.roles().contains(Role.QUERY))
                    .sorted(Comparator.comparing(NodeInfo::nodeId))
                    .map(node -> new BucketRing.Member(node.nodeId(), node.zone(), 1))
                    .toList())
            .groups()
            .stream()
            .flatMap(group -> group.listNodeIds().stream())
            .toList();
    return nodeIds.subList(Math.max(0, nodeIds.size() - count), nodeIds.size());
  }

  /** Returns the speed in the next second. */
  public double drawSpeed() {
    if (episodeSpeed < 1) {
      episodeSpeed = random.nextDouble() < 1 / MEAN_EPISODE_SECONDS ? 1 : episodeSpeed;
    } else if (random.nextDouble() < 1 / MEAN_SECONDS_BETWEEN_EPISODES) {
      episodeSpeed = random.nextDouble(MIN_EPISODE_SPEED, MAX_EPISODE_SPEED);
    }
    return steadySpeed * episodeSpeed;
  }
}
