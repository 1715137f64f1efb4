package io.loglake.query.worker;

/**
 * The position of a driver in a {@link CpuScheduler}.
 *
 * @param deadlineNanos orders the drivers of one {@code level}
 */
record Priority(Level level, long deadlineNanos) {
  /**
   * The queues of a scheduler, among which {@link LevelShares} divides a busy node. A task that has
   * used its CPU budget moves to the next one.
   */
  enum Level {
    /** The first level of sessions whose scans have been ordinary. */
    REGULAR,
    /** The first level of all other sessions. */
    SHORT,
    LONG
  }
}
