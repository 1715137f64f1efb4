package io.loglake.query.worker;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides the cores among users, whatever their number of tasks, by start-time fair queueing. A
 * user that was idle keeps its position for a burst of core time. Many users with one scan each are
 * thus served in arrival order, which has a far lower p99 than equal slices. {@link CpuScheduler}
 * guards it.
 */
final class FairQueue {
  private static final long BURST_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(100);

  /** The burst of a user refills at least as fast as if this many users shared the cores. */
  private static final int MAX_REFILL_DIVISOR = 16;

  private final long burstNanos;
  private final Set<UserQueue> activeUsers = new LinkedHashSet<>();

  /** The greatest position of a user that has got a core. */
  private long dispatchedNanos;

  /** The position of a user that becomes active; at most a burst after {@code dispatchedNanos}. */
  private long virtualNanos;

  FairQueue(int coreCount) {
    burstNanos = BURST_NANOS_PER_CORE * coreCount;
  }

  /** A user may have tickets only while it has tasks. A negative {@code count} removes tasks. */
  void addTasks(Priority priority, int count) {
    UserQueue user = priority.user();
    priority.getQueue().addTasks(count);
    if (count > 0 && activeUsers.add(user)) {
      // The increment keeps activations in order while the virtual time does not advance.
      user.activate(++virtualNanos);
      user.expireCredit(virtualNanos - burstNanos);
    }
    removeIfIdle(user);
  }

  void addTicket(Ticket ticket) {
    ticket.priority().user().addTicket(ticket);
  }

  /** Removes and returns the first ticket for which {@code isRunnable} holds. */
  @Nullable Ticket pollTicket(Predicate<Ticket> isRunnable) {
    Ticket ticket = findNextTicket(isRunnable);
    if (ticket != null) {
      UserQueue user = ticket.priority().user();
      user.removeTicket(ticket);
      dispatchedNanos = Math.max(dispatchedNanos, user.getPositionNanos());
      virtualNanos = Math.max(virtualNanos, dispatchedNanos);
      removeIfIdle(user);
    }
    return ticket;
  }

  /** Returns whether a runnable ticket goes before a driver of {@code priority}. */
  boolean hasEarlierTicket(Priority priority, Predicate<Ticket> isRunnable) {
    Ticket next = findNextTicket(isRunnable);
    if (next == null) {
      return false;
    }
    UserQueue user = next.priority().user();
    return user.equals(priority.user())
        ? user.precedes(next.priority(), priority)
        : user.getPositionNanos() < priority.user().getPositionNanos();
  }

  void chargeTime(UserQueue user, Priority.Level level, long cpuNanos, long busyNanos) {
    user.expireCredit(dispatchedNanos - burstNanos);
    user.chargeTime(level, cpuNanos, busyNanos);
    virtualNanos +=
        Math.clamp(dispatchedNanos + burstNanos - virtualNanos, 0, busyNanos / MAX_REFILL_DIVISOR);
  }

  int getActiveUserCount() {
    return activeUsers.size();
  }

  /** Returns the task count of the user that has the most. */
  int findMaxTaskCount() {
    return activeUsers.stream().mapToInt(UserQueue::getTaskCount).max().orElse(0);
  }

  /** The ticket of a step that was replaced can outlive its task. */
  private void removeIfIdle(UserQueue user) {
    if (user.getTaskCount() == 0 && !user.hasTickets()) {
      activeUsers.remove(user);
    }
  }

  private @Nullable Ticket findNextTicket(Predicate<Ticket> isRunnable) {
    Ticket next = null;
    long nextPositionNanos = Long.MAX_VALUE;
    for (UserQueue user : activeUsers) {
      if (user.hasTickets() && user.getPositionNanos() < nextPositionNanos) {
        Ticket ticket = user.findNextTicket(isRunnable);
        if (ticket != null) {
          next = ticket;
          nextPositionNanos = user.getPositionNanos();
        }
      }
    }
    return next;
  }
}
