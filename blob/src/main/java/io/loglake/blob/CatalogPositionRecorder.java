package io.loglake.blob;

import com.google.common.util.concurrent.MoreExecutors;
import io.loglake.core.BackgroundThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's position on an admitted disk. At the next start it proves that the disk is no
 * older than the objects of that position. See journal/design/blob-disk-admission.md.
 */
final class CatalogPositionRecorder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPositionRecorder.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(4);

  private final BlobDisk disk;
  private final DiskCatalog catalog;
  private final DiskAdmission admission;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("blob-catalog-position").factory());
  private DiskCatalog.@Nullable Position recordedPosition;

  CatalogPositionRecorder(BlobDisk disk, DiskCatalog catalog, DiskAdmission admission) {
    this.disk = disk;
    this.catalog = catalog;
    this.admission = admission;
  }

  void start() {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(this::recordPosition),
            INTERVAL.toMillis(),
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void recordPosition() {
    if (admission.isAdmitted()
        && catalog.findPosition().orElse(null) instanceof DiskCatalog.Position position
        && !position.equals(recordedPosition)) {
      try {
        disk.writeCatalogPosition(position);
        recordedPosition = position;
      } catch (IOException exception) {
        LOGGER.debug("Cannot record the catalog position yet: position={}", position, exception);
      }
    }
  }

  /** Records the final position, unless the disk hangs. */
  @Override
  public void close() {
    if (!executor.isShutdown()) {
      executor.execute(this::recordPosition);
      MoreExecutors.shutdownAndAwaitTermination(executor, CLOSE_TIMEOUT);
    }
  }
}
