package io.loglake.query.worker;

import io.loglake.query.worker.Priority.Level;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides the core time of a busy node among the levels of its scheduler. A level may use what the
 * others leave. Thread-safe.
 */
final class LevelShares {
  /**
   * The least share of the limited levels, which are the short and the long one. They delay regular
   * tasks by a factor of 1 / (1 - share).
   */
  private static final double MIN_LIMITED_SHARE = 0.31;

  /**
   * A task of a limited level gets at least the time of this many regular ones, so a large class of
   * them is not starved.
   */
  private static final double LIMITED_TASK_WEIGHT = 4.5;

  /** Fewer regular tasks count as this many, so that they keep most of the node. */
  private static final int MIN_REGULAR_TASK_COUNT = 300;

  /** The part of the limited levels' time that the short one may take. */
  private static final double SHORT_SHARE = 0.75;

  private static final long CREDIT_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long DEBT_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(500);

  private static final List<Level> SHORT_FIRST = List.of(Level.SHORT, Level.LONG, Level.REGULAR);
  private static final List<Level> LONG_FIRST = List.of(Level.LONG, Level.SHORT, Level.REGULAR);
  private static final List<Level> SHORT_LAST = List.of(Level.REGULAR, Level.LONG, Level.SHORT);
  static final List<Level> LONG_LAST = List.of(Level.values());

  private final CpuShare limitedShare;
  private final CpuShare shortShare;
  private final AtomicInteger regularTaskCount = new AtomicInteger();
  private final AtomicInteger limitedTaskCount = new AtomicInteger();

  LevelShares(int coreCount) {
    limitedShare = new CpuShare(CREDIT_NANOS_PER_CORE * coreCount, DEBT_NANOS_PER_CORE * coreCount);
    shortShare = new CpuShare(DEBT_NANOS_PER_CORE * coreCount, CREDIT_NANOS_PER_CORE * coreCount);
  }

  /** A negative {@code taskCount} removes tasks. */
  void addTasks(Level level, int taskCount) {
    (level == Level.REGULAR ? regularTaskCount : limitedTaskCount).addAndGet(taskCount);
  }

  int getLimitedTaskCount() {
    return limitedTaskCount.get();
  }

  int getRegularTaskCount() {
    return regularTaskCount.get();
  }

  /**
   * Records that a task has held a core for {@code busyNanos}. Only CPU time earns credit, so the
   * limited share shrinks while the compiler or the collector slows all tasks.
   */
  void chargeSlice(Level level, long cpuNanos, long busyNanos) {
    double weight = LIMITED_TASK_WEIGHT * limitedTaskCount.get();
    double share =
        Math.max(
            MIN_LIMITED_SHARE,
            weight / (weight + Math.max(MIN_REGULAR_TASK_COUNT, regularTaskCount.get())));
    limitedShare.recordCpu((long) (share * cpuNanos), level == Level.REGULAR ? 0 : busyNanos);
    if (level != Level.REGULAR) {
      shortShare.recordCpu((long) (SHORT_SHARE * busyNanos), level == Level.SHORT ? busyNanos : 0);
    }
  }

  /** Returns the levels in the order in which they should get a core now. */
  List<Level> getLevelOrder() {
    if (limitedShare.hasCredit()) {
      return shortShare.hasCredit() ? SHORT_FIRST : LONG_FIRST;
    }
    return shortShare.hasCredit() ? LONG_LAST : SHORT_LAST;
  }
}
