package io.loglake.query.worker;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one level among users, whatever their number of tasks, by start-time fair
 * queueing. A user that was idle keeps its position for a burst of core time. Many users with one
 * scan each are thus served in arrival order, which has a far lower p99 than equal slices. {@link
 * CpuScheduler} guards it.
 */
final class FairQueue {
  private static final long BURST_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(100);

  /** The burst of a user refills at least as fast as if this many users shared the cores. */
  private static final int MAX_REFILL_DIVISOR = 16;

  private final long burstNanos;
  private final Set<LevelQueue> activeQueues = new LinkedHashSet<>();

  /** The greatest position of a user that has got a core. */
  private long dispatchedNanos;

  /** The position of a user that becomes active; at most a burst after {@code dispatchedNanos}. */
  private long virtualNanos;

  private int taskCount;
  private int ioWaiterCount;
  private int permitCount;

  FairQueue(int coreCount) {
    burstNanos = BURST_NANOS_PER_CORE * coreCount;
  }

  /** A negative {@code count} removes tasks. */
  void addTasks(LevelQueue queue, int count) {
    taskCount += count;
    queue.addTasks(count);
    updateActivity(queue);
  }

  void addRequest(CoreRequest request) {
    request.priority().getQueue().addRequest(request);
    updateActivity(request.priority().getQueue());
  }

  void removeRequest(CoreRequest request) {
    LevelQueue queue = request.priority().getQueue();
    queue.removeRequest(request);
    dispatchedNanos = Math.max(dispatchedNanos, queue.getPositionNanos());
    virtualNanos = Math.max(virtualNanos, dispatchedNanos);
    updateActivity(queue);
  }

  /** Returns the first request for which {@code isRunnable} holds. */
  @Nullable CoreRequest findNextRequest(Predicate<CoreRequest> isRunnable) {
    CoreRequest next = null;
    long nextPositionNanos = Long.MAX_VALUE;
    for (LevelQueue queue : activeQueues) {
      if (queue.hasRequests() && queue.getPositionNanos() < nextPositionNanos) {
        CoreRequest request = queue.findNextRequest(isRunnable);
        if (request != null) {
          next = request;
          nextPositionNanos = queue.getPositionNanos();
        }
      }
    }
    return next;
  }

  /** Compares two drivers of one level. */
  static boolean precedes(Priority first, Priority second) {
    LevelQueue queue = first.getQueue();
    return queue.equals(second.getQueue())
        ? queue.precedes(first, second)
        : queue.getPositionNanos() < second.getQueue().getPositionNanos();
  }

  void chargeTime(LevelQueue queue, long busyNanos) {
    queue.expireCredit(dispatchedNanos - burstNanos);
    queue.addServedTime(busyNanos);
    virtualNanos +=
        Math.clamp(dispatchedNanos + burstNanos - virtualNanos, 0, busyNanos / MAX_REFILL_DIVISOR);
  }

  int getActiveUserCount() {
    return activeQueues.size();
  }

  int getTaskCount() {
    return taskCount;
  }

  /** Returns the task count of the user that has the most. */
  int findMaxTaskCount() {
    return activeQueues.stream().mapToInt(LevelQueue::getTaskCount).max().orElse(0);
  }

  int getIoWaiterCount() {
    return ioWaiterCount;
  }

  void addIoWaiters(LevelQueue queue, int count) {
    ioWaiterCount += count;
    queue.addIoWaiters(count);
  }

  int getPermitCount() {
    return permitCount;
  }

  void addPermits(LevelQueue queue, int count) {
    permitCount += count;
    queue.addPermits(count);
  }

  /** A request can outlive its task, and that of a step in a pass can be of another level. */
  private void updateActivity(LevelQueue queue) {
    if (queue.getTaskCount() == 0 && !queue.hasRequests()) {
      activeQueues.remove(queue);
    } else if (activeQueues.add(queue)) {
      // The increment keeps activations in order while the virtual time does not advance.
      queue.activate(++virtualNanos);
      queue.expireCredit(virtualNanos - burstNanos);
    }
  }
}
