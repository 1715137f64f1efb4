package io.loglake.query.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.query.worker.Priority.Level;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most {@code coreCount} drivers at a time, from a {@link FairQueue} for each level. A
 * driver gives up its core while it waits for I/O and when an earlier one is queued. Thread-safe.
 */
final class CpuScheduler {
  private static final int MAX_IO_WAITERS_PER_CORE = 16;

  /** A user is minor if another has this many times its tasks. */
  private static final int MINOR_USER_DIVISOR = 8;

  /** Regular loads keep their cores for this long after any regular work. */
  private static final long MAX_CORE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int coreCount;
  private final long maxSuspendedBytes;
  private final Executor threads;
  private final LongSupplier clock;
  private final FairQueue regularQueue;
  private final FairQueue outlierQueue;
  private final FairQueue limitedQueue;
  private final LimitedShare limitedShare;
  private final LoadingCache<String, UserQueue> usersByName;
  private long nextSequence;
  private int runningCount;
  private int regularLoadCount;
  private long lastRegularWorkNanos;
  private long suspendedBytes;

  /**
   * @param maxSuspendedBytes bounds the batches that drivers hold while they have no core
   */
  CpuScheduler(int coreCount, long maxSuspendedBytes, Executor threads, LongSupplier clock) {
    this.clock = clock;
    this.maxSuspendedBytes = maxSuspendedBytes;
    this.coreCount = coreCount;
    this.threads = threads;
    regularQueue = new FairQueue(coreCount);
    outlierQueue = new FairQueue(coreCount);
    limitedQueue = new FairQueue(coreCount);
    limitedShare = new LimitedShare(coreCount);
    lastRegularWorkNanos = clock.getAsLong();
    usersByName =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofDays(1))
            .executor(Runnable::run)
            .build(_ -> new UserQueue(coreCount));
  }

  UserQueue getUser(String userName) {
    return usersByName.get(userName);
  }

  /** Counts a task before its first driver is submitted. A negative {@code count} removes tasks. */
  synchronized void addTasks(Priority priority, int count) {
    getQueue(priority).addTasks(priority.getQueue(), count);
  }

  /** See {@link LimitedShare#addCostlyTasks}. */
  synchronized void addCostlyTasks(UserQueue user, int count) {
    limitedShare.addCostlyTasks(user, count);
  }

  /** Charges a time slice in which a driver of {@code priority} held a core. */
  synchronized void chargeSlice(Priority priority, long cpuNanos, long busyNanos) {
    priority.getQueue().chargeSlice(priority, busyNanos);
    chargeTime(priority, cpuNanos, busyNanos);
  }

  /** Charges the user and the level of {@code priority}, also for work on other threads. */
  synchronized void chargeTime(Priority priority, long cpuNanos, long busyNanos) {
    getQueue(priority).chargeTime(priority.getQueue(), busyNanos);
    limitedShare.chargeTime(priority.level(), cpuNanos, busyNanos, regularQueue.getTaskCount());
    if (priority.level() == Level.REGULAR) {
      lastRegularWorkNanos = clock.getAsLong();
    }
  }

  /** Returns whether most of the tasks that {@code user} could wait for are those of another. */
  synchronized boolean isMinorUser(UserQueue user) {
    return user.getTaskCount() * MINOR_USER_DIVISOR
        <= Math.max(regularQueue.findMaxTaskCount(), limitedQueue.findMaxTaskCount());
  }

  /** Runs {@code driver} once a core is free. The driver must hold its core when it returns. */
  void submit(Priority priority, Runnable driver) {
    addRequest(priority, CoreRequest.Kind.NEW, driver);
    dispatchRequests(0);
  }

  /** Frees the caller's core. */
  void releaseCore() {
    dispatchRequests(1);
  }

  /** Blocks until the caller has a core again. */
  void acquireCore(Priority priority) {
    awaitRequest(priority, CoreRequest.Kind.SUSPENDED, 0);
  }

  /**
   * Counts a driver before it releases its core for I/O, and with a negative {@code count} before
   * it acquires one. I/O waiters are bounded, because each holds a thread and memory.
   */
  synchronized void addIoWaiters(Priority priority, int count) {
    getQueue(priority).addIoWaiters(priority.getQueue(), count);
  }

  /** Counts a load for a driver of {@code priority} as running, until the returned action runs. */
  Runnable startLoad(Priority priority) {
    if (priority.level() != Level.REGULAR) {
      return () -> {};
    }
    addRegularLoads(1);
    return () -> {
      addRegularLoads(-1);
      dispatchRequests(0);
    };
  }

  private synchronized void addRegularLoads(int count) {
    regularLoadCount += count;
  }

  /** Blocks until the caller, which has a core, has a split permit and a core. */
  void acquirePermit(Priority priority) {
    synchronized (this) {
      if (hasFreePermit(priority) && !shouldPreempt(priority)) {
        addPermits(priority, 1);
        return;
      }
    }
    awaitRequest(priority, CoreRequest.Kind.PERMIT, 1);
  }

  /** {@code priority} is the one with which the permit was acquired. */
  void releasePermit(Priority priority) {
    addPermits(priority, -1);
    dispatchRequests(0);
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
    dispatchRequests(0);
  }

  /** Returns whether a queued driver should replace a running one of {@code priority}. */
  synchronized boolean shouldPreempt(Priority priority) {
    if (priority.level() != Level.REGULAR && !hasCoreForLimitedDriver(runningCount - 1)) {
      return true;
    }
    CoreRequest next = findNextRequest(runningCount - 1);
    if (next == null) {
      return false;
    }
    Level nextLevel = next.priority().level();
    if (nextLevel == priority.level()) {
      return FairQueue.precedes(next.priority(), priority);
    }
    return nextLevel == Level.REGULAR || priority.level() == Level.REGULAR
        ? (priority.level() == Level.REGULAR) == limitedShare.hasCredit()
        : nextLevel == Level.OUTLIER;
  }

  private FairQueue getQueue(Priority priority) {
    return switch (priority.level()) {
      case REGULAR -> regularQueue;
      case OUTLIER -> outlierQueue;
      case LIMITED -> limitedQueue;
    };
  }

  /** The regular and the other levels each may use the time that the other leaves. */
  private @Nullable CoreRequest findNextRequest(int busyCoreCount) {
    if (limitedShare.hasCredit()) {
      CoreRequest request = findLimitedRequest();
      return request != null ? request : regularQueue.findNextRequest(this::isRunnable);
    }
    CoreRequest request = regularQueue.findNextRequest(this::isRunnable);
    return request != null || !hasCoreForLimitedDriver(busyCoreCount)
        ? request
        : findLimitedRequest();
  }

  private @Nullable CoreRequest findLimitedRequest() {
    CoreRequest request = outlierQueue.findNextRequest(this::isRunnable);
    return request != null ? request : limitedQueue.findNextRequest(this::isRunnable);
  }

  /**
   * The loads of regular drivers run on other threads, so their cores only appear to be free.
   * Without progress, they may instead wait for a remote node or for the memory of a limited
   * driver.
   */
  private boolean hasCoreForLimitedDriver(int busyCoreCount) {
    return limitedShare.hasCredit()
        || busyCoreCount + regularLoadCount < coreCount
        || clock.getAsLong() - lastRegularWorkNanos > MAX_CORE_RETENTION_NANOS;
  }

  private synchronized void addPermits(Priority priority, int count) {
    getQueue(priority).addPermits(priority.getQueue(), count);
  }

  private synchronized void addRequest(Priority priority, CoreRequest.Kind kind, Runnable action) {
    getQueue(priority).addRequest(new CoreRequest(priority, nextSequence++, kind, action));
  }

  private void awaitRequest(Priority priority, CoreRequest.Kind kind, int releasedCoreCount) {
    Semaphore granted = new Semaphore(0);
    addRequest(priority, kind, granted::release);
    dispatchRequests(releasedCoreCount);
    // No other event may follow the end of a retention.
    while (!Uninterruptibles.tryAcquireUninterruptibly(
        granted, MAX_CORE_RETENTION_NANOS, TimeUnit.NANOSECONDS)) {
      dispatchRequests(0);
    }
  }

  private boolean isRunnable(CoreRequest request) {
    return switch (request.kind()) {
      case NEW ->
          suspendedBytes <= maxSuspendedBytes
              && isWithinLimit(
                  request.priority(),
                  request.priority().getQueue().getIoWaiterCount(),
                  getQueue(request.priority()).getIoWaiterCount(),
                  MAX_IO_WAITERS_PER_CORE * coreCount);
      case SUSPENDED -> true;
      case PERMIT -> hasFreePermit(request.priority());
    };
  }

  /**
   * The permit beyond the cores lets one split fetch its pages while the others compute. A regular
   * driver does not wait for limited holders, which get little time.
   */
  private boolean hasFreePermit(Priority priority) {
    int permitCount =
        regularQueue.getPermitCount()
            + (priority.level() != Level.REGULAR ? outlierQueue.getPermitCount() : 0)
            + (priority.level() == Level.LIMITED ? limitedQueue.getPermitCount() : 0);
    return isWithinLimit(
        priority, priority.getQueue().getPermitCount(), permitCount, coreCount + 1);
  }

  /**
   * Holders cannot be preempted. So a queue whose {@code ownCount} is below an equal part of {@code
   * limit} may exceed it, up to twice.
   */
  private boolean isWithinLimit(Priority priority, int ownCount, int totalCount, int limit) {
    return totalCount < limit
        || (totalCount < 2 * limit
            && ownCount * Math.max(2, getQueue(priority).getActiveUserCount()) < limit);
  }

  private synchronized @Nullable CoreRequest pollRequest(int releasedCoreCount) {
    runningCount -= releasedCoreCount;
    CoreRequest request = runningCount < coreCount ? findNextRequest(runningCount) : null;
    if (request != null) {
      getQueue(request.priority()).removeRequest(request);
      runningCount++;
      addPermits(request.priority(), request.kind() == CoreRequest.Kind.PERMIT ? 1 : 0);
    }
    return request;
  }

  /** Gives each free core to a runnable request. */
  private void dispatchRequests(int releasedCoreCount) {
    for (CoreRequest next = pollRequest(releasedCoreCount); next != null; next = pollRequest(0)) {
      CoreRequest request = next;
      if (request.kind() == CoreRequest.Kind.NEW) {
        threads.execute(() -> runDrivers(request));
      } else {
        request.action().run();
      }
    }
  }

  /** Runs queued drivers on this thread for as long as the next request is a new driver. */
  private void runDrivers(CoreRequest first) {
    CoreRequest request = first;
    while (request != null) {
      request.action().run();
      request = request.kind() == CoreRequest.Kind.NEW ? pollRequest(1) : null;
    }
  }
}
