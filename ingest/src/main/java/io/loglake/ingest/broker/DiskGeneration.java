package io.loglake.ingest.broker;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/**
 * A counter that a node advances on its disk and then in the catalog. A disk whose counter is below
 * the catalog's was emptied or rolled back.
 */
final class DiskGeneration {
  private final Path file;
  private final VersionedProperty<Long> property;

  DiskGeneration(NodeContext context, Catalog catalog) {
    file = context.dataDirectory().resolve("generation.v1");
    property =
        new VersionedProperty<>(
            catalog, "ingest/kafka_generation/" + context.nodeId() + "/", Long.class);
  }

  /** The local catalog replica must be current. */
  boolean isDiskOutdated() throws IOException {
    return readDiskValue() < getValue(property.read());
  }

  /** Returns whether the catalog accepted the new value. */
  synchronized boolean advance() {
    VersionedProperty.Entry<Long> entry = property.read();
    try {
      long generation = Math.max(readDiskValue(), getValue(entry)) + 1;
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      Files.writeString(
          temporaryFile,
          Long.toString(generation),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
      org.apache.kafka.common.utils.Utils.atomicMoveWithFallback(temporaryFile, file);
      return property.compareAndSet(entry.version(), generation);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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
