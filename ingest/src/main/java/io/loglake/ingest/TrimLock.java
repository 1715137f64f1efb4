package io.loglake.ingest;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Orders the trimming of a topic and the creation of its tables. Both change one catalog property,
 * so a trim either knows of a table or has ended before that table's start is checked.
 */
public final class TrimLock {
  /** A trim that takes longer can still stop a new table, whose start offsets are stored. */
  private static final Duration EXPIRY = Duration.ofMinutes(5);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * When this process first waited for each held value. The time in the value is from the writer's
   * wall clock, which may be wrong.
   */
  private static final Map<String, Long> FIRST_WAIT_NANOS_BY_VALUE =
      CacheBuilder.newBuilder().maximumSize(10_000).<String, Long>build().asMap();

  private final Catalog catalog;
  private final Duration expiry;
  private final String topicName;
  private final String key;

  /** {@code trimStartMillis} is null unless a request to delete records may be in flight. */
  record State(String changeId, @Nullable Long trimStartMillis) {}

  public TrimLock(Catalog catalog, String topicName) {
    this(catalog, topicName, EXPIRY);
  }

  TrimLock(Catalog catalog, String topicName, Duration expiry) {
    this.catalog = catalog;
    this.expiry = expiry;
    this.topicName = topicName;
    key = "ingest/trim_lock/" + topicName;
  }

  /**
   * Runs {@code deletion} unless a table of the topic was created after {@code snapshot}. If it
   * throws, the lock stays held, because Kafka may still apply its request.
   */
  public void runTrim(CatalogSnapshot snapshot, Runnable deletion) {
    String held = encodeState(System.currentTimeMillis());
    Catalog.Property seen = snapshot.getProperties(key).get(key);
    if (!catalog.compareAndSetProperty(key, seen == null ? 0 : seen.version(), held)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "A table was created on the topic after the tables were listed");
    }
    deletion.run();
    if (catalog.getProperties(key).get(key) instanceof Catalog.Property current
        && current.value().equals(held)) {
      catalog.compareAndSetProperty(key, current.version(), encodeState(null));
    }
  }

  /** Releases the lock of an interrupted trim. The caller has found nothing left to delete. */
  public void releaseAbandonedLock(CatalogSnapshot snapshot) {
    if (snapshot.getProperties(key).get(key) instanceof Catalog.Property seen
        && isHeld(seen.value())) {
      catalog.compareAndSetProperty(key, seen.version(), encodeState(null));
    }
  }

  /** Waits for a running trim, after which {@code batch} is built again, and fails later ones. */
  void addTableCreation(DefinitionBatch batch) {
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
    Optional<String> seen = batch.findProperty(key);
    while (seen.filter(this::requiresWait).isPresent()
        && catalog.findPropertyValue(key).filter(this::requiresWait).isPresent()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "A writer is deleting saved records from topic %s, so no table was created; retry"
                .formatted(topicName));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    batch.setProperty(key, encodeState(null));
  }

  private boolean requiresWait(String value) {
    long nowNanos = System.nanoTime();
    return isHeld(value)
        && nowNanos - FIRST_WAIT_NANOS_BY_VALUE.computeIfAbsent(value, _ -> nowNanos)
            < expiry.toNanos();
  }

  private static boolean isHeld(String value) {
    return VersionedProperty.decode(value, State.class).trimStartMillis() != null;
  }

  private static String encodeState(@Nullable Long trimStartMillis) {
    return VersionedProperty.encode(new State(UUID.randomUUID().toString(), trimStartMillis));
  }
}
