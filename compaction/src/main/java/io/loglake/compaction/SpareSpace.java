package io.loglake.compaction;

import io.loglake.core.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits optional rewrites while the store has space for them. Their inputs stay until a snapshot
 * expires, so rewriting a whole table at once could fill the store and stop ingest.
 */
final class SpareSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpareSpace.class);
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private final ObjectStore store;
  private @Nullable CompletableFuture<Long> measurement;
  private long measurementMillis;
  private boolean hasLoggedShortage;

  SpareSpace(ObjectStore store) {
    this.store = store;
  }

  /** Returns whether {@code sizeBytes} fit; false while the store is being asked. Never blocks. */
  boolean canStore(long sizeBytes, long nowMillis) {
    if (measurement == null
        || (measurement.isDone() && nowMillis - measurementMillis > MAX_AGE.toMillis())) {
      measurement = store.fetchSpareBytes().exceptionally(_ -> 0L);
      measurementMillis = nowMillis;
    }
    if (!measurement.isDone()) {
      measurementMillis = nowMillis;
      return false;
    }
    long spareBytes = measurement.join();
    if (sizeBytes > spareBytes && !hasLoggedShortage) {
      hasLoggedShortage = true;
      LOGGER.warn(
          "Merges into daily files wait for free space: neededBytes={}, spareBytes={}",
          sizeBytes,
          spareBytes);
    }
    return sizeBytes <= spareBytes;
  }

  /** Discards the measurement, which may lack the output of a rewrite that has just ended. */
  void recordRewriteEnd() {
    measurement = null;
    hasLoggedShortage = false;
  }
}
