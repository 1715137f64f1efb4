package io.loglake.bench.history;

import java.util.Locale;

/** The disturbances that can follow the normal phase, in the order in which they run. */
enum EventKind {
  EXPIRY(Measure.SLOWDOWN, 1.5, 1.2),
  BACKFILL(Measure.SLOWDOWN, 1.5, 1.2),
  SLOW_NODE(Measure.SLOWDOWN, 2, 1.5),
  ZONE_DOWN(Measure.SLOWDOWN, 2.5, 1.7),
  BURST(Measure.RECOVERY_SECONDS, 20, 10),
  RESTART(Measure.RECOVERY_SECONDS, 60, 30),
  OVERLOAD(Measure.FINISHED_SHARE, 0.9, 1);

  final Measure measure;
  final double floor;
  final double goal;

  /** What the figure of an event is. */
  enum Measure {
    /** The worse of the dashboard and the ad hoc p99 over its normal value. */
    SLOWDOWN,
    /** See {@link Recovery#computeRecoverySeconds}. */
    RECOVERY_SECONDS,
    /** See {@link Recovery#computeFinishedShare}. */
    FINISHED_SHARE
  }

  EventKind(Measure measure, double floor, double goal) {
    this.measure = measure;
    this.floor = floor;
    this.goal = goal;
  }

  /** Returns the name on the command line, such as {@code slow-node}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
