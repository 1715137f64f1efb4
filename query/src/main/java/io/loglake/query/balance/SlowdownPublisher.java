package io.loglake.query.balance;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.BackgroundSlowdown;
import java.time.Duration;

/** Derives the {@link BackgroundSlowdown} from the latency of scan tasks. Not thread-safe. */
final class SlowdownPublisher {
  private final Catalog catalog;
  private final long targetLatencyNanos;

  SlowdownPublisher(Catalog catalog, Duration targetLatency) {
    this.catalog = catalog;
    targetLatencyNanos = targetLatency.toNanos();
  }

  /** Doubles the factor above the target latency, and halves it below half of that. */
  void updateFactor(double latencyNanos) {
    Catalog.Property property =
        catalog.getProperties(BackgroundSlowdown.PROPERTY).get(BackgroundSlowdown.PROPERTY);
    int factor = property == null ? 1 : Integer.parseInt(property.value());
    int nextFactor = factor;
    if (latencyNanos > targetLatencyNanos) {
      nextFactor = Math.min(BackgroundSlowdown.MAX_FACTOR, 2 * factor);
    } else if (2 * latencyNanos < targetLatencyNanos) {
      nextFactor = Math.max(1, factor / 2);
    }
    if (nextFactor != factor) {
      catalog.compareAndSetProperty(
          BackgroundSlowdown.PROPERTY,
          property == null ? 0 : property.version(),
          nextFactor == 1 ? null : Integer.toString(nextFactor));
    }
  }
}
