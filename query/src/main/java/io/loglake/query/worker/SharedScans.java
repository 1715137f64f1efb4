package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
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
  private static final int MISS_WEIGHT = 10;

  /** The busy time per core without a miss after which sharing ends. */
  private static final long MAX_BALANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A warm worker starts to share after misses of this time per core, divided by the weight. */
  private static final long MIN_BALANCE_NANOS = TimeUnit.SECONDS.toNanos(-3);

  /** One pass loads its shard while another one finishes. */
  private static final int MIN_OPEN_PASS_LIMIT = 2;

  /** Limits the passes over one shard in a cycle over all shards. */
  private static final int MAX_PASSES_PER_CYCLE = 3;

  /**
   * Each step is charged this share of the misses of a pass, whatever the number of members. An
   * underloaded node has small passes, and would otherwise appear as busy as the others.
   */
  private static final double STEP_MISS_SHARE = 1.0 / 256;

  private static final double PASS_SAMPLE_WEIGHT = 1.0 / 32;

  private final int coreCount;
  private final long maxResultBytes;
  private final LongSupplier missNanosSupplier;
  private final ShardRetainer cache;
  private final SequencedSet<ShardQueue> queues = new LinkedHashSet<>();
  private final Set<ShardQueue> unsharedQueues = new LinkedHashSet<>();
  private final Map<TableShard, ShardPass> newestPassByShard = new HashMap<>();
  private final SequencedSet<ShardPass> waitingPasses = new LinkedHashSet<>();

  /** One for each waiting pass, ascending. A pass takes the first when it opens. */
  private final Queue<Long> passDeadlines = new ArrayDeque<>();

  private long openedPassCount;
  private int openPassCount;
  private long nextPassDeadlineNanos = Long.MIN_VALUE;
  private long countedMissNanos;
  private long resultBytes;

  /** The moving average of the miss time of a pass. */
  private double passMissNanos;

  /** The weighted miss time minus the busy time, per core. */
  private volatile long balanceNanos;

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
   * @param missNanosSupplier returns the total time that scans have spent on getting evicted blocks
   *     back. A first load costs the same in any order.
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
    passMissNanos += openPassCount == 0 ? 0 : PASS_SAMPLE_WEIGHT * (missNanos - countedMissNanos);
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
      passDeadlines.add(deadlineNanos);
      pass = new ShardPass(shard, openedPassCount, cache);
      newestPassByShard.put(shard, pass);
      waitingPasses.add(pass);
      openPasses();
    }
    return pass;
  }

  synchronized void leavePass(ShardPass pass, ShardQueue member) {
    if (pass.removeMember(member)) {
      newestPassByShard.remove(pass.shard, pass);
      if (!waitingPasses.remove(pass)) {
        openPassCount--;
        openPasses();
      }
    }
  }

  /** Lets {@code queue}, which has left its passes, join new ones. */
  synchronized void rejoinPasses(ShardQueue queue) {
    unsharedQueues.add(queue);
  }

  /** Without a limit, tasks would run ahead while others wait for loads, and load other shards. */
  private void openPasses() {
    while (openPassCount < Math.max(MIN_OPEN_PASS_LIMIT, coreCount) && !waitingPasses.isEmpty()) {
      openPassCount++;
      ShardPass pass = selectNextPass();
      openedPassCount++;
      passMissNanos *= 1 - PASS_SAMPLE_WEIGHT;
      waitingPasses.remove(pass);
      pass.open(passDeadlines.remove());
    }
  }

  /**
   * Returns the waiting pass with the oldest query, which is usually the first. A later stage of a
   * query that reads few shards thus waits for a part of a cycle, not for another whole one.
   */
  private ShardPass selectNextPass() {
    ShardPass next = waitingPasses.getFirst();
    for (ShardPass pass : waitingPasses) {
      if (pass.getEarliestTaskDeadlineNanos() < next.getEarliestTaskDeadlineNanos()
          && (openedPassCount - pass.creationIndex) * MAX_PASSES_PER_CYCLE
              >= waitingPasses.size()) {
        next = pass;
      }
    }
    return next;
  }

  synchronized long estimateStepMissNanos() {
    return (long) (STEP_MISS_SHARE * passMissNanos);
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
