package io.loglake.query.worker;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most {@code coreCount} drivers at a time, the earliest deadline first. A driver gives up
 * its core while it waits for I/O and when an earlier deadline is queued. Thread-safe.
 */
final class CpuScheduler {
  private static final int MAX_IO_WAITERS_PER_CORE = 16;

  private final int coreCount;
  private final long maxSuspendedBytes;
  private final Executor threads;
  private final Comparator<Ticket> order = Comparator.comparingLong(Ticket::deadlineNanos);
  private final PriorityQueue<Ticket> newDrivers = new PriorityQueue<>(order);
  private final PriorityQueue<Ticket> suspendedDrivers = new PriorityQueue<>(order);
  private int runningCount;
  private int ioWaiterCount;
  private long suspendedBytes;

  /** {@code maxSuspendedBytes} bounds the batches that drivers hold while they have no core. */
  CpuScheduler(int coreCount, long maxSuspendedBytes, Executor threads) {
    this.maxSuspendedBytes = maxSuspendedBytes;
    this.coreCount = coreCount;
    this.threads = threads;
  }

  /** Runs {@code driver} once a core is free. The driver must hold its core when it returns. */
  void submit(long deadlineNanos, Runnable driver) {
    synchronized (this) {
      newDrivers.add(new Ticket(deadlineNanos, driver, true));
    }
    dispatch(pollTicket(0, 0));
  }

  /** Frees the caller's core. I/O waiters are bounded, because each holds a thread and memory. */
  void releaseCore(boolean waitsForIo) {
    dispatch(pollTicket(1, waitsForIo ? 1 : 0));
  }

  /** Blocks until the caller has a core again. */
  void acquireCore(long deadlineNanos, boolean waitedForIo) {
    Semaphore granted = new Semaphore(0);
    synchronized (this) {
      suspendedDrivers.add(new Ticket(deadlineNanos, granted::release, false));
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

  synchronized boolean hasEarlierDeadline(long deadlineNanos) {
    Ticket next = selectQueue().peek();
    return next != null && next.deadlineNanos < deadlineNanos;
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

  private PriorityQueue<Ticket> selectQueue() {
    boolean canStart =
        !newDrivers.isEmpty()
            && ioWaiterCount < MAX_IO_WAITERS_PER_CORE * coreCount
            && suspendedBytes <= maxSuspendedBytes;
    return canStart
            && (suspendedDrivers.isEmpty()
                || order.compare(newDrivers.element(), suspendedDrivers.element()) < 0)
        ? newDrivers
        : suspendedDrivers;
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

  private record Ticket(long deadlineNanos, Runnable action, boolean needsThread) {}
}
