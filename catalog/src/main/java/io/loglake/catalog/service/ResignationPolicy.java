package io.loglake.catalog.service;

import java.util.function.LongSupplier;

/**
 * Decides when a leader with a slow disk or an unreachable object store resigns. The healthy peers
 * must be a majority by themselves, so a fault that all members share causes no election. Not
 * thread-safe.
 */
final class ResignationPolicy {
  /** A single check can be misled by a store that recovers between the members' probes. */
  static final int REQUIRED_CHECK_COUNT = 3;

  private final int memberCount;
  private int consecutiveCheckCount;

  ResignationPolicy(int memberCount) {
    this.memberCount = memberCount;
  }

  /** Returns whether to resign. Calls {@code healthyPeerCounter} only if {@code isDegraded}. */
  boolean recordCheck(boolean isDegraded, LongSupplier healthyPeerCounter) {
    boolean isReplaceable = isDegraded && healthyPeerCounter.getAsLong() > memberCount / 2;
    consecutiveCheckCount = isReplaceable ? consecutiveCheckCount + 1 : 0;
    if (consecutiveCheckCount < REQUIRED_CHECK_COUNT) {
      return false;
    }
    consecutiveCheckCount = 0;
    return true;
  }
}
