package io.loglake.writer;

import com.google.common.collect.Comparators;
import io.loglake.core.cluster.QuietTableSlowdown;
import java.time.Duration;

/**
 * Decides which tables are quiet, and how often those are read. See journal/design/quiet-tables.md.
 */
final class QuietTablePolicy {
  /** A cluster reads this many tables continuously, however little traffic they have. */
  static final int MAX_CONTINUOUS_TABLE_COUNT = 20;

  /**
   * A table becomes quiet below this share of {@code writer.split_rate}, and busy at twice that.
   */
  private static final double MAX_RATE_FRACTION = 0.01;

  /** Keeps a record's delay under a minute. */
  private static final Duration MAX_READ_INTERVAL = Duration.ofSeconds(50);

  private QuietTablePolicy() {}

  static boolean isQuiet(
      int tableCount, double recordsPerSecond, double splitRate, boolean wasQuiet) {
    return tableCount > MAX_CONTINUOUS_TABLE_COUNT
        && recordsPerSecond < (wasQuiet ? 2 : 1) * MAX_RATE_FRACTION * splitRate;
  }

  /** {@code activeTableCount} is the number of quiet tables with recent records. */
  static int computeSlowdownFactor(long activeTableCount) {
    return Math.clamp(
        Math.ceilDiv(activeTableCount, MAX_CONTINUOUS_TABLE_COUNT),
        1,
        QuietTableSlowdown.MAX_FACTOR);
  }

  static Duration computeReadInterval(Duration checkpointInterval, int slowdownFactor) {
    return Comparators.max(
        checkpointInterval,
        Comparators.min(checkpointInterval.multipliedBy(slowdownFactor), MAX_READ_INTERVAL));
  }
}
