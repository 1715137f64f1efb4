package io.loglake.query.balance;

import java.util.Map;

/**
 * What the planner knows about the query nodes.
 *
 * @param stateByNodeId the nodes that are up or expected to return
 */
record WorkerStates(Map<String, State> stateByNodeId) {
  /** The state of one node. */
  enum State {
    WARM,
    /** Not yet warm since it came up. */
    COLD,
    /** Loading further shards or columns. */
    WARMING,
    /** Warming for so long that moves no longer wait for it; its cache may be too small. */
    WARMING_TIMED_OUT,
    /**
     * Up in the catalog, but a load poll of the current measurement failed. It would seem idle, so
     * it neither gets nor loses shards.
     */
    UNRESPONSIVE,
    /** Down or draining, and expected to return. */
    ABSENT,
    /** Unknown, or absent for so long that other nodes take its shards. */
    REPLACED
  }

  State getState(String nodeId) {
    return stateByNodeId.getOrDefault(nodeId, State.REPLACED);
  }

  boolean isRetained(String nodeId) {
    return getState(nodeId) != State.REPLACED;
  }

  boolean isUp(String nodeId) {
    return isRetained(nodeId) && getState(nodeId) != State.ABSENT;
  }

  boolean isWarm(String nodeId) {
    return getState(nodeId) == State.WARM;
  }

  boolean canTakeOver(String nodeId) {
    return isWarm(nodeId) || getState(nodeId) == State.WARMING_TIMED_OUT;
  }
}
