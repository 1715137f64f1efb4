package io.loglake.query.worker;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /** The number of passes that had been opened when this one was created. */
  final long creationIndex;

  private final SharedScans.ShardRetainer cache;
  private final Set<ShardQueue> unfinishedMembers = new LinkedHashSet<>();
  private int memberCount;
  private int maxMemberCount = Integer.MAX_VALUE;
  private long earliestTaskDeadlineNanos = Long.MAX_VALUE;
  private long deadlineNanos;
  private boolean isOpen;

  /** Null until the first member starts. */
  private @Nullable Runnable releaseAction;

  ShardPass(SharedScans.TableShard shard, long creationIndex, SharedScans.ShardRetainer cache) {
    this.shard = shard;
    this.creationIndex = creationIndex;
    this.cache = cache;
  }

  /** A pass that has started can only double, so that arrivals do not starve the later passes. */
  boolean acceptsMember() {
    return memberCount < maxMemberCount;
  }

  /** Returns the offset of the deadline of {@code member} from that of the pass. */
  long addMember(ShardQueue member, long taskDeadlineNanos) {
    unfinishedMembers.add(member);
    earliestTaskDeadlineNanos = Math.min(earliestTaskDeadlineNanos, taskDeadlineNanos);
    return Math.min(memberCount++, DEADLINE_SPACING_NANOS - 1);
  }

  long getEarliestTaskDeadlineNanos() {
    return earliestTaskDeadlineNanos;
  }

  /** The pass must be open. */
  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Returns whether the members may run. */
  boolean isOpen() {
    return isOpen;
  }

  void open(long passDeadlineNanos) {
    deadlineNanos = passDeadlineNanos;
    isOpen = true;
    List.copyOf(unfinishedMembers).forEach(ShardQueue::submitFirstStep);
  }

  void startMember() {
    if (releaseAction == null) {
      maxMemberCount = memberCount + Math.max(memberCount, MIN_LATE_MEMBER_COUNT);
      releaseAction = cache.retainShard(shard.tableId(), shard.shard());
    }
  }

  /** Returns whether {@code member} was the last one. */
  boolean removeMember(ShardQueue member) {
    boolean isFinished = unfinishedMembers.remove(member) && unfinishedMembers.isEmpty();
    if (isFinished && releaseAction != null) {
      releaseAction.run();
    }
    return isFinished;
  }
}
