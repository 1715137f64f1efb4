package io.loglake.bench.history;

import java.util.Locale;

/** The disturbances that can follow the normal phase, in the order in which they run. */
enum EventKind {
  EXPIRY(1.5, 1.2),
  BACKFILL(1.5, 1.2),
  SLOW_NODE(2, 1.5),
  ZONE_DOWN(2.5, 1.7);

  /** The floor of the p99 during the event over the normal p99. */
  final double floorRatio;

  final double goalRatio;

  EventKind(double floorRatio, double goalRatio) {
    this.floorRatio = floorRatio;
    this.goalRatio = goalRatio;
  }

  /** Returns the name on the command line, such as {@code slow-node}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
