package io.loglake.core.cost;

/** The state of a query node's scan queue, to which background work yields. */
public enum NodeLoad {
  /** No scan waits for a core. */
  IDLE,
  BUSY,
  /** The backlog exceeds that of most other nodes. */
  BEHIND
}
