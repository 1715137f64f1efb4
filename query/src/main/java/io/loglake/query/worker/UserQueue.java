package io.loglake.query.worker;

import io.loglake.query.worker.Priority.Level;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The waiting drivers of one user, and the division of that user's share between the levels. A
 * level may use what the other leaves. {@link CpuScheduler} guards it.
 */
final class UserQueue {
  /** Limited tasks delay the user's regular ones by a factor of 1 / (1 - share). */
  private static final double MIN_LIMITED_SHARE = 0.31;

  /**
   * A limited task gets at least the time of this many regular ones, so a large class of them is
   * not starved.
   */
  private static final double LIMITED_TASK_WEIGHT = 4.5;

  /** Fewer regular tasks count as this many, so that they keep most of the user's share. */
  private static final int MIN_REGULAR_TASK_COUNT = 300;

  /** A user with only limited tasks has the inverse of this as its weight; any other has 1. */
  private static final int LIMITED_USER_COST_FACTOR = 5;

  private final LevelQueue regular;
  private final LevelQueue limited;
  private final CpuShare limitedShare;
  private int ticketCount;

  /** The virtual time of {@link FairQueue} at which the user last went from no task to one. */
  private long activationNanos;

  /** The virtual time up to which the user has been served. */
  private long servedNanos = Long.MIN_VALUE;

  UserQueue(int coreCount) {
    regular = new LevelQueue(coreCount);
    limited = new LevelQueue(coreCount);
    limitedShare = new CpuShare(coreCount);
  }

  LevelQueue getQueue(Level level) {
    return level == Level.REGULAR ? regular : limited;
  }

  int getTaskCount() {
    return regular.getTaskCount() + limited.getTaskCount();
  }

  /** Returns the virtual time by which users are ordered. */
  long getPositionNanos() {
    return Math.max(activationNanos, servedNanos);
  }

  void activate(long virtualNanos) {
    activationNanos = virtualNanos;
  }

  /** Drops the service that the user did not take before the virtual time {@code minNanos}. */
  void expireCredit(long minNanos) {
    servedNanos = Math.max(servedNanos, minNanos);
  }

  void addTicket(Ticket ticket) {
    ticketCount++;
    ticket.priority().getQueue().addTicket(ticket);
  }

  void removeTicket(Ticket ticket) {
    ticketCount--;
    ticket.priority().getQueue().removeTicket(ticket);
  }

  boolean hasTickets() {
    return ticketCount > 0;
  }

  @Nullable Ticket findNextTicket(Predicate<Ticket> isRunnable) {
    boolean isLimitedFirst = limitedShare.hasCredit();
    Ticket ticket = (isLimitedFirst ? limited : regular).findNextTicket(isRunnable);
    return ticket != null
        ? ticket
        : (isLimitedFirst ? regular : limited).findNextTicket(isRunnable);
  }

  boolean precedes(Priority first, Priority second) {
    return first.level() == second.level()
        ? first.getQueue().precedes(first, second)
        : (first.level() == Level.LIMITED) == limitedShare.hasCredit();
  }

  /**
   * Records that work of {@code level} has held a core for {@code busyNanos}. Only CPU time earns
   * credit, so the limited share shrinks while the compiler or the collector slows all tasks.
   */
  void chargeTime(Level level, long cpuNanos, long busyNanos) {
    double weight = LIMITED_TASK_WEIGHT * limited.getTaskCount();
    double share =
        Math.max(
            MIN_LIMITED_SHARE,
            weight / (weight + Math.max(MIN_REGULAR_TASK_COUNT, regular.getTaskCount())));
    // Time that no regular task needed is no debt to them.
    boolean isLimitedOnly = level == Level.LIMITED && regular.getTaskCount() == 0;
    limitedShare.recordCpu(
        (long) (share * cpuNanos), level == Level.REGULAR || isLimitedOnly ? 0 : busyNanos);
    servedNanos +=
        isLimitedOnly && servedNanos >= activationNanos
            ? LIMITED_USER_COST_FACTOR * busyNanos
            : busyNanos;
  }
}
