package io.loglake.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.state.LocalCatalog;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrimLockTest {
  private static final String KEY = "ingest/trim_lock/events";
  private static final Duration EXPIRY = Duration.ofMillis(500);

  private final Catalog catalog = new LocalCatalog();
  private final TrimLock lock = new TrimLock(catalog, "events", EXPIRY);

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void waitsUntilTheExpiryForAWriterWithAWrongClock(int skewMinutes) {
    storeHeldLock(skewMinutes);
    var batch = catalog.createValidationBatch();
    long startNanos = System.nanoTime();

    lock.addTableCreation(batch);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(EXPIRY);
  }

  @Test
  void releasesAnAbandonedLockOfAnyAge() {
    storeHeldLock(-60);

    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      lock.releaseAbandonedLock(snapshot);
    }

    assertThat(
            VersionedProperty.decode(
                    catalog.findPropertyValue(KEY).orElseThrow(), TrimLock.State.class)
                .trimStartMillis())
        .isNull();
  }

  private void storeHeldLock(int skewMinutes) {
    long startMillis = System.currentTimeMillis() + Duration.ofMinutes(skewMinutes).toMillis();
    catalog.compareAndSetProperty(
        KEY,
        0,
        VersionedProperty.encode(new TrimLock.State(UUID.randomUUID().toString(), startMillis)));
  }
}
