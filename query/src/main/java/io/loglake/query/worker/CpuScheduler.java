package io.loglake.query.worker;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most {@code coreCount} drivers at a time, the earliest deadline first. A driver gives up
 * its core while it waits for I/O and when an earlier deadline is queued. Thread-safe.
 */
final class CpuScheduler {
  private static final int MAX_IO_WAITERS_PER_CORE = 16;
  private static final Comparator<Ticket> ORDER =
      Comparator.comparingLong(ticket -> ticket.priority.deadlineNanos());

  private final int coreCount;
  private final long maxSuspendedBytes;
  private final Executor threads;
  private final Supplier<List<Priority.Level>> levelOrder;
  private final Map<Priority.Level, Queues> queuesByLevel =
      Maps.toMap(List.of(Priority.Level.values()), _ -> new Queues());
  private int runningCount;
  private int ioWaiterCount;
  private long suspendedBytes;

  /**
   * @param maxSuspendedBytes bounds the batches that drivers hold while they have no core
   * @param levelOrder a free core goes to the first of these levels that has a driver
   */
  CpuScheduler(
      int coreCount,
      long maxSuspendedBytes,
      Executor threads,
      Supplier<List<Priority.Level>> levelOrder) {
    this.maxSuspendedBytes = maxSuspendedBytes;
    this.levelOrder = levelOrder;
    this.coreCount = coreCount;
    this.threads = threads;
  }

  /** Runs {@code driver} once a core is free. The driver must hold its core when it returns. */
  void submit(Priority priority, Runnable driver) {
    synchronized (this) {
      getQueues(priority.level()).newDrivers.add(new Ticket(priority, driver, true));
    }
    dispatch(pollTicket(0, 0));
  }

  /** Frees the caller's core. I/O waiters are bounded, because each holds a thread and memory. */
  void releaseCore(boolean waitsForIo) {
    dispatch(pollTicket(1, waitsForIo ? 1 : 0));
  }

  /** Blocks until the caller has a core again. */
  void acquireCore(Priority priority, boolean waitedForIo) {
    Semaphore granted = new Semaphore(0);
    synchronized (this) {
      getQueues(priority.level())
          .suspendedDrivers
          .add(new Ticket(priority, granted::release, false));
    }
    dispatch(pollTicket(0, waitedForIo ? -1 : 0));
    granted.acquireUninterruptibly();
    dispatch(pollTicket(0, 0));
  }

  /**
   * Counts the batches of a driver that is about to yield, or returns false if it must finish them
   * first. Each takes at most half of the free bytes, so drivers with smaller batches still yield.
   */
  synchronized boolean tryAddSuspendedBytes(long bytes) {
    if (bytes > Math.max(0, maxSuspendedBytes - suspendedBytes) / 2) {
      return false;
    }
    suspendedBytes += bytes;
    return true;
  }

  /** Counts the batches of a driver that has to wait. Past the bound, no new driver starts. */
  synchronized void addSuspendedBytes(long bytes) {
    suspendedBytes += bytes;
  }

  /** Ends the count of a driver that has its core again. */
  void removeSuspendedBytes(long bytes) {
    addSuspendedBytes(-bytes);
    dispatch(pollTicket(0, 0));
  }

  /** Returns whether a queued driver should replace a running one of {@code priority}. */
  synchronized boolean shouldPreempt(Priority priority) {
    Ticket next = selectQueue().peek();
    if (next == null) {
      return false;
    }
    List<Priority.Level> order = levelOrder.get();
    return next.priority.level() == priority.level()
        ? next.priority.deadlineNanos() < priority.deadlineNanos()
        : order.indexOf(next.priority.level()) < order.indexOf(priority.level());
  }

  private synchronized @Nullable Ticket pollTicket(int releasedCoreCount, int addedIoWaiterCount) {
    runningCount -= releasedCoreCount;
    ioWaiterCount += addedIoWaiterCount;
    Ticket ticket = runningCount < coreCount ? selectQueue().poll() : null;
    if (ticket != null) {
      runningCount++;
    }
    return ticket;
  }

  private Queues getQueues(Priority.Level level) {
    return Objects.requireNonNull(queuesByLevel.get(level));
  }

  private PriorityQueue<Ticket> selectQueue() {
    for (Priority.Level level : levelOrder.get()) {
      PriorityQueue<Ticket> queue = getQueues(level).selectEarliest();
      if (!queue.isEmpty()) {
        return queue;
      }
    }
    return getQueues(Priority.Level.REGULAR).suspendedDrivers;
  }

  private void dispatch(@Nullable Ticket ticket) {
    if (ticket != null && ticket.needsThread) {
      threads.execute(() -> runDrivers(ticket));
    } else if (ticket != null) {
      ticket.action.run();
    }
  }

  /** Runs queued drivers on this thread for as long as the next ticket is a new driver. */
  private void runDrivers(Ticket first) {
    Ticket ticket = first;
    while (ticket != null && ticket.needsThread) {
      ticket.action.run();
      ticket = pollTicket(1, 0);
    }
    dispatch(ticket);
  }

  private final class Queues {
    private final PriorityQueue<Ticket> newDrivers = new PriorityQueue<>(ORDER);
    private final PriorityQueue<Ticket> suspendedDrivers = new PriorityQueue<>(ORDER);

    PriorityQueue<Ticket> selectEarliest() {
      boolean canStart =
          !newDrivers.isEmpty()
              && ioWaiterCount < MAX_IO_WAITERS_PER_CORE * coreCount
              && suspendedBytes <= maxSuspendedBytes;
      return canStart
              && (suspendedDrivers.isEmpty()
                  || ORDER.compare(newDrivers.element(), suspendedDrivers.element()) < 0)
          ? newDrivers
          : suspendedDrivers;
    }
  }

  private record Ticket(Priority priority, Runnable action, boolean needsThread) {}
}
