package io.loglake.bench.peak;

import java.util.Locale;

/** The disturbances that can follow the normal phase, in the order in which they run. */
enum PeakEvent {
  SLOW_NODE(1),
  ZONE_DOWN(1),
  SALE(2.5);

  /** Multiplies the ingest rate during the event. */
  final double ingestFactor;

  PeakEvent(double ingestFactor) {
    this.ingestFactor = ingestFactor;
  }

  /** Returns the name on the command line, such as {@code slow-node}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
