package io.loglake.cache.block;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** The size of one tier of a {@link BlockCache}. Writers lock the cache. */
final class Tier {
  volatile long capacityBytes;
  volatile long usedBytes;

  void registerGauges(String namePrefix, MeterRegistry registry) {
    Gauge.builder(namePrefix + ".bytes", this, tier -> tier.usedBytes).register(registry);
    Gauge.builder(namePrefix + ".capacity.bytes", this, tier -> tier.capacityBytes)
        .register(registry);
  }
}
