package io.loglake.query.worker;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The waiting drivers of one user and level. They run in the order of their deadlines, which
 * minimizes the p99, except that the smallest size class goes first for a share of the time. The
 * size below which tasks pass the queue thus follows from the workload; see
 * journal/design/fair-shares.md. {@link CpuScheduler} guards it.
 */
final class LevelQueue {
  /** The share of the level's time for drivers that pass an earlier deadline. */
  private static final double PASSING_SHARE = 0.35;

  /** A task that has waited this long is passed less, except by the two smallest size classes. */
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(40);

  private static final int OVERDUE_COST_FACTOR = 8;

  private final Order deadlineOrder = new Order(Comparator.comparingLong(Priority::deadlineNanos));
  private final Order sizeOrder =
      new Order(
          Comparator.comparingInt(Priority::sizeClass).thenComparingLong(Priority::deadlineNanos));
  private final CpuShare passingShare;
  private int taskCount;
  private int ioWaiterCount;
  private int permitCount;
  private int requestCount;

  /** The virtual time of {@link FairQueue} at which this queue last became active. */
  private long activationNanos;

  /** The virtual time up to which this queue has been served. */
  private long servedNanos = Long.MIN_VALUE;

  LevelQueue(int coreCount) {
    passingShare = new CpuShare(coreCount);
  }

  /** Returns the virtual time by which the users of a level are ordered. */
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

  void addServedTime(long busyNanos) {
    servedNanos += busyNanos;
  }

  boolean hasRequests() {
    return requestCount > 0;
  }

  void addRequest(CoreRequest request) {
    requestCount++;
    deadlineOrder.getRequests(request.kind()).add(request);
    sizeOrder.getRequests(request.kind()).add(request);
  }

  void removeRequest(CoreRequest request) {
    requestCount--;
    deadlineOrder.getRequests(request.kind()).remove(request);
    sizeOrder.getRequests(request.kind()).remove(request);
  }

  /** {@code isRunnable} must be the same for all requests of one kind in this queue. */
  @Nullable CoreRequest findNextRequest(Predicate<CoreRequest> isRunnable) {
    return getOrder().findFirstRequest(isRunnable);
  }

  boolean precedes(Priority first, Priority second) {
    return getOrder().comparator.compare(first, second) < 0;
  }

  void chargeSlice(Priority priority, long busyNanos) {
    passingShare.recordCpu(
        (long) (PASSING_SHARE * busyNanos), computePassingCostFactor(priority) * busyNanos);
  }

  private int computePassingCostFactor(Priority priority) {
    CoreRequest earliest = deadlineOrder.findFirstRequest(_ -> true);
    if (earliest == null
        || earliest.priority().deadlineNanos() >= priority.deadlineNanos()
        || earliest.priority().sizeClass() <= priority.sizeClass()) {
      return 0;
    }
    boolean isOverdue =
        earliest.priority().deadlineNanos() < priority.deadlineNanos() - OVERDUE_NANOS;
    return isOverdue && priority.sizeClass() > 1 ? OVERDUE_COST_FACTOR : 1;
  }

  /** Returns the number of open tasks, whether their drivers run, are queued or wait for I/O. */
  int getTaskCount() {
    return taskCount;
  }

  void addTasks(int count) {
    taskCount += count;
  }

  int getIoWaiterCount() {
    return ioWaiterCount;
  }

  void addIoWaiters(int count) {
    ioWaiterCount += count;
  }

  int getPermitCount() {
    return permitCount;
  }

  void addPermits(int count) {
    permitCount += count;
  }

  private Order getOrder() {
    return passingShare.hasCredit() ? sizeOrder : deadlineOrder;
  }

  private static final class Order {
    private final Comparator<Priority> comparator;
    private final Map<CoreRequest.Kind, NavigableSet<CoreRequest>> requestsByKind =
        new EnumMap<>(CoreRequest.Kind.class);

    Order(Comparator<Priority> comparator) {
      this.comparator = comparator;
    }

    NavigableSet<CoreRequest> getRequests(CoreRequest.Kind kind) {
      return requestsByKind.computeIfAbsent(kind, _ -> new TreeSet<>(this::compareRequests));
    }

    @Nullable CoreRequest findFirstRequest(Predicate<CoreRequest> isRunnable) {
      CoreRequest first = null;
      for (NavigableSet<CoreRequest> requests : requestsByKind.values()) {
        if (!requests.isEmpty()
            && isRunnable.test(requests.first())
            && (first == null || compareRequests(requests.first(), first) < 0)) {
          first = requests.first();
        }
      }
      return first;
    }

    /** With equal priorities, a driver that has started goes before a new one. */
    private int compareRequests(CoreRequest first, CoreRequest second) {
      int order = comparator.compare(first.priority(), second.priority());
      if (order == 0) {
        order = second.kind().compareTo(first.kind());
      }
      return order != 0 ? order : Long.compare(first.sequence(), second.sequence());
    }
  }
}
