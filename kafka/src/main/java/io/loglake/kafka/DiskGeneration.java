package io.loglake.kafka;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreOptions;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;

/**
 * A counter that a node advances on its disk and then in the catalog. A disk whose counter is below
 * the catalog's was emptied or rolled back.
 */
final class DiskGeneration {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Catalog catalog;
  private final Path file;

  /** Names the catalog incarnation that last accepted the counter. */
  private final Path incarnationFile;

  private final VersionedProperty<Long> property;
  private long writtenValue;

  DiskGeneration(NodeContext context, Catalog catalog) {
    this.catalog = catalog;
    incarnationFile = context.dataDirectory().resolve("catalog-incarnation.v1");
    file = context.dataDirectory().resolve("generation.v1");
    property = openProperty(catalog, context.nodeId());
  }

  /**
   * Records, in a catalog that has no counter of this Kafka cluster, that the node has had data.
   * Its disk then counts as outdated only if it is empty.
   */
  static void markAsUsed(Catalog catalog, String nodeId) {
    VersionedProperty<Long> property = openProperty(catalog, nodeId);
    VersionedProperty.Entry<Long> entry = property.read();
    if (getValue(entry) != 1 && !property.compareAndSet(entry.version(), 1L)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "The disk generation changed concurrently: nodeId=" + nodeId);
    }
  }

  static long readCatalogValue(Catalog catalog, String nodeId) {
    return getValue(openProperty(catalog, nodeId).read());
  }

  /** The local catalog replica must be current. */
  boolean isDiskOutdated() throws IOException {
    return readDiskValue() < getValue(property.read());
  }

  /**
   * Returns whether the catalog was neither emptied nor restored since it accepted this disk's
   * counter. Otherwise {@link #isDiskOutdated} can miss a rollback of any age.
   */
  boolean isRecorded() throws IOException {
    return Files.exists(incarnationFile)
        ? hasIncarnation(catalog.getIncarnationId())
        : !catalog.isRestored() && getValue(property.read()) > 1;
  }

  private boolean hasIncarnation(String incarnationId) throws IOException {
    return Files.exists(incarnationFile)
        && Arrays.equals(
            Files.readAllBytes(incarnationFile), incarnationId.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether the disk was emptied or rolled back since this process last wrote to it. */
  synchronized boolean hasDiskChanged() throws IOException {
    return readDiskValue() < writtenValue;
  }

  /** Must be called if the logs are gone, because the counter may have outlived them. */
  void deleteDiskValue() throws IOException {
    Files.deleteIfExists(file);
  }

  /** Advances the counter, and waits until the catalog has the new value. */
  void markAsCurrent() throws InterruptedException {
    while (!CheckpointWriter.retryWhileUnavailable("disk generation update", this::advance)) {
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns whether the catalog accepted the new value. */
  synchronized boolean advance() {
    String incarnationId = catalog.getIncarnationId();
    VersionedProperty.Entry<Long> entry = property.read();
    try {
      long generation = Math.max(readDiskValue(), getValue(entry)) + 1;
      DurableFiles.writeFile(file, Long.toString(generation).getBytes(StandardCharsets.UTF_8));
      writtenValue = generation;
      boolean isAccepted = property.compareAndSet(entry.version(), generation);
      if (isAccepted && !hasIncarnation(incarnationId)) {
        DurableFiles.writeFile(incarnationFile, incarnationId.getBytes(StandardCharsets.UTF_8));
      }
      return isAccepted;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static VersionedProperty<Long> openProperty(Catalog catalog, String nodeId) {
    return new VersionedProperty<>(
        catalog, RestoreOptions.KAFKA_PROPERTY_PREFIX + "_generation/" + nodeId + "/", Long.class);
  }

  private static long getValue(VersionedProperty.Entry<Long> entry) {
    return Objects.requireNonNullElse(entry.value(), 0L);
  }

  private long readDiskValue() throws IOException {
    return Files.exists(file)
        ? Objects.requireNonNullElse(
            com.google.common.primitives.Longs.tryParse(Files.readString(file)), 0L)
        : 0;
  }
}
