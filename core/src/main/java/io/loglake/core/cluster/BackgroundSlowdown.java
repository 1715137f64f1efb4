package io.loglake.core.cluster;

/**
 * The factor by which work that no query waits for runs slower than it could. It follows the
 * latency of scans, and is a catalog property so that it reaches nodes without the query role.
 */
public final class BackgroundSlowdown {
  /** Absent while the factor is 1. */
  public static final String PROPERTY = "query/background-slowdown";

  public static final int MAX_FACTOR = 8;

  private BackgroundSlowdown() {}

  /** Returns a power of two up to {@link #MAX_FACTOR}; 1 while no query node is up to update it. */
  public static int readFactor(Membership membership) {
    return membership
        .findPropertyValue(PROPERTY)
        .filter(
            _ ->
                membership.getNodes().stream()
                    .anyMatch(
                        node ->
                            node.roles().contains(Role.QUERY) && node.state() == NodeInfo.State.UP))
        .map(Integer::parseInt)
        .orElse(1);
  }
}
