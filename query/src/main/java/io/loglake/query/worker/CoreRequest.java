package io.loglake.query.worker;

/**
 * A driver's request for a core.
 *
 * @param sequence orders equal priorities by arrival
 * @param action runs a new driver, or wakes up the thread of any other
 */
record CoreRequest(Priority priority, long sequence, Kind kind, Runnable action) {
  /** What a driver needs besides a core. */
  enum Kind {
    /** A thread, and memory for its batches. */
    NEW,
    /** Nothing. */
    SUSPENDED,
    /** A split permit. */
    PERMIT
  }
}
