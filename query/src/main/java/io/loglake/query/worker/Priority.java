package io.loglake.query.worker;

/**
 * The position of a driver in a {@link CpuScheduler}.
 *
 * @param deadlineNanos orders the drivers of one {@code user} and {@code level}
 * @param sizeClass grows with the CPU time that the task needs; a smaller class may pass an earlier
 *     deadline, see {@link LevelQueue}
 */
record Priority(UserQueue user, Level level, long deadlineNanos, int sizeClass) {
  /** The queues between which {@link LimitedShare} divides the cores. */
  enum Level {
    /** The tasks of {@link CostClass#ORDINARY} queries, until they exceed their CPU budget. */
    REGULAR,
    /** Those tasks for a second budget. They go first within the limited share. */
    OUTLIER,
    LIMITED
  }

  Priority withDeadline(long newDeadlineNanos) {
    return new Priority(user, level, newDeadlineNanos, sizeClass);
  }

  /** Returns the priority of a step in a {@link ShardPass}, whose members keep their order. */
  Priority withPassDeadline(long passDeadlineNanos) {
    return new Priority(user, Level.REGULAR, passDeadlineNanos, 0);
  }

  LevelQueue getQueue() {
    return user.getQueue(level);
  }
}
