package io.loglake.query.worker;

import org.jspecify.annotations.Nullable;

/**
 * The steps of several tasks on one shard, which run one after another so that they share its
 * loads. {@link SharedScans} guards it.
 */
final class ShardPass {
  /** The deadlines of two passes differ by at least this, which leaves one for each member. */
  static final long DEADLINE_SPACING_NANOS = 1 << 14;

  private static final int MIN_LATE_MEMBER_COUNT = 16;

  final SharedScans.TableShard shard;
  private final long deadlineNanos;
  private final SharedScans.ShardRetainer cache;
  private int memberCount;
  private int maxMemberCount = Integer.MAX_VALUE;
  private int unfinishedCount;
  private @Nullable Runnable releaseAction;

  ShardPass(SharedScans.TableShard shard, long deadlineNanos, SharedScans.ShardRetainer cache) {
    this.shard = shard;
    this.deadlineNanos = deadlineNanos;
    this.cache = cache;
  }

  /** A pass that has started can only double, so that arrivals do not starve the later passes. */
  boolean acceptsMember() {
    return memberCount < maxMemberCount;
  }

  /** Returns the deadline of the new member. */
  long addMember() {
    unfinishedCount++;
    updateRetention();
    return deadlineNanos + Math.min(memberCount++, DEADLINE_SPACING_NANOS - 1);
  }

  void startMember() {
    if (!hasStarted()) {
      maxMemberCount = memberCount + Math.max(memberCount, MIN_LATE_MEMBER_COUNT);
      updateRetention();
    }
  }

  /** Returns whether no member is left. */
  boolean removeMember() {
    unfinishedCount--;
    updateRetention();
    return unfinishedCount == 0;
  }

  private boolean hasStarted() {
    return maxMemberCount != Integer.MAX_VALUE;
  }

  private void updateRetention() {
    boolean isShared = hasStarted() && unfinishedCount > 1;
    if (isShared && releaseAction == null) {
      releaseAction = cache.retainShard(shard.tableId(), shard.shard());
    } else if (!isShared && releaseAction != null) {
      releaseAction.run();
      releaseAction = null;
    }
  }
}
