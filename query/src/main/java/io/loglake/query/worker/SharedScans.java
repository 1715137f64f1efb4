package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Orders the scans of a worker by shard while cache misses dominate its work. Each waiting task
 * then joins the next {@link ShardPass} over each of its shards, and the passes run in the order of
 * their creation, so a shard is loaded once for all waiting tasks. Otherwise tasks stay in arrival
 * order. Its monitor also guards the passes and the {@link ShardQueue queues}.
 */
final class SharedScans {
  /** Scans are shared while misses take more than one part in this many of the busy time. */
  private static final int MISS_WEIGHT = 30;

  /** The busy time per core without a miss after which sharing ends. */
  private static final long MAX_BALANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A warm worker starts to share after misses of this time per core, divided by the weight. */
  private static final long MIN_BALANCE_NANOS = TimeUnit.SECONDS.toNanos(-3);

  /** A new process has a cold cache. */
  private static final long INITIAL_BALANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int coreCount;
  private final long maxResultBytes;
  private final LongSupplier missNanosSupplier;
  private final ShardRetainer cache;
  private final SequencedSet<ShardQueue> queues = new LinkedHashSet<>();
  private final Set<ShardQueue> unsharedQueues = new LinkedHashSet<>();
  private final Map<TableShard, ShardPass> newestPassByShard = new HashMap<>();
  private long nextPassDeadlineNanos = Long.MIN_VALUE;
  private long countedMissNanos;
  private long resultBytes;

  /** The weighted miss time minus the busy time, per core. */
  private volatile long balanceNanos = INITIAL_BALANCE_NANOS;

  /** A node's cache. */
  interface ShardRetainer {
    /** Has the blocks of {@code shard} evicted last until the returned action runs. */
    Runnable retainShard(long tableId, Shard shard);
  }

  record TableShard(long tableId, Shard shard) {}

  /**
   * Creates the order for one worker.
   *
   * @param maxResultBytes bounds the expected partial results of the tasks in passes
   * @param missNanosSupplier returns the total time that loads for scans have taken
   */
  SharedScans(
      int coreCount, long maxResultBytes, LongSupplier missNanosSupplier, ShardRetainer cache) {
    this.missNanosSupplier = missNanosSupplier;
    this.coreCount = coreCount;
    this.maxResultBytes = maxResultBytes;
    this.cache = cache;
  }

  boolean isSharing() {
    return balanceNanos > 0;
  }

  synchronized void addQueue(ShardQueue queue) {
    queues.add(queue);
    unsharedQueues.add(queue);
    updateOrder(0);
  }

  synchronized void removeQueue(ShardQueue queue) {
    queues.remove(queue);
    unsharedQueues.remove(queue);
  }

  /** Counts {@code busyNanos} of scanning, and moves the waiting tasks into passes if it is due. */
  synchronized void updateOrder(long busyNanos) {
    long missNanos = missNanosSupplier.getAsLong();
    balanceNanos =
        Math.clamp(
            balanceNanos + (MISS_WEIGHT * (missNanos - countedMissNanos) - busyNanos) / coreCount,
            MIN_BALANCE_NANOS,
            MAX_BALANCE_NANOS);
    countedMissNanos = missNanos;
    if (isSharing() && queues.size() > 1 && resultBytes <= maxResultBytes) {
      unsharedQueues.forEach(ShardQueue::joinPasses);
      unsharedQueues.clear();
    }
  }

  /** Returns the pass over {@code shard} that a task from {@code arrivalNanos} should join. */
  synchronized ShardPass findPass(TableShard shard, long arrivalNanos) {
    ShardPass pass = newestPassByShard.get(shard);
    if (pass == null || !pass.acceptsMember()) {
      long deadlineNanos = Math.max(arrivalNanos, nextPassDeadlineNanos);
      nextPassDeadlineNanos = deadlineNanos + ShardPass.DEADLINE_SPACING_NANOS;
      pass = new ShardPass(shard, deadlineNanos, cache);
      newestPassByShard.put(shard, pass);
    }
    return pass;
  }

  synchronized void leavePass(ShardPass pass) {
    if (pass.removeMember()) {
      newestPassByShard.remove(pass.shard, pass);
    }
  }

  synchronized void addResultBytes(long sizeBytes) {
    resultBytes += sizeBytes;
  }

  /**
   * Returns whether a task must not start in its passes, because the partial results of others take
   * too much memory. It then joins again once they have finished. The oldest task always starts.
   */
  synchronized boolean tryDefer(ShardQueue queue) {
    return resultBytes > maxResultBytes
        && !queues.getFirst().equals(queue)
        && unsharedQueues.add(queue);
  }

  /** Returns a deadline after those of all passes so far. */
  synchronized long getNextPassDeadlineNanos() {
    return nextPassDeadlineNanos;
  }
}
