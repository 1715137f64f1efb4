package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CompactionBacklog;
import io.loglake.core.table.DataFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Publishes each table's level-0 backlog as a multiple of the tolerated one. Writers slow down
 * above 1.
 */
final class BacklogPublisher {
  private static final int TOLERATED_FILE_COUNT = 1000;
  private static final int TOLERATED_JOB_COUNT = 4;
  private static final int TOLERATED_TASKS_PER_SLOT = 4;
  private static final double MIN_CHANGE = 0.1;

  private BacklogPublisher() {}

  static double computeBacklog(
      CompactionSettings settings, List<DataFile> level0Files, int slotCount) {
    double toleratedBytes =
        (double)
            Math.max(
                TOLERATED_JOB_COUNT * settings.getMaxJobBytes(),
                TOLERATED_TASKS_PER_SLOT * settings.targetFileBytes() * slotCount);
    return Math.max(
        (double) level0Files.size() / TOLERATED_FILE_COUNT,
        level0Files.stream().mapToLong(DataFile::sizeBytes).sum() / toleratedBytes);
  }

  /** Only a table whose backlog is above 1 has a property. */
  static void publishBacklogs(Catalog catalog, Map<Long, Double> backlogsByTableId) {
    Map<String, Catalog.Property> stale =
        new HashMap<>(catalog.getProperties(CompactionBacklog.KEY_PREFIX));
    backlogsByTableId.forEach(
        (tableId, backlog) -> {
          if (backlog > 1) {
            Catalog.Property published = stale.remove(CompactionBacklog.getKey(tableId));
            if (published == null
                || Math.abs(Double.parseDouble(published.value()) - backlog) >= MIN_CHANGE) {
              catalog.compareAndSetProperty(
                  CompactionBacklog.getKey(tableId),
                  published == null ? 0 : published.version(),
                  Double.toString(backlog));
            }
          }
        });
    stale.forEach((key, property) -> catalog.compareAndSetProperty(key, property.version(), null));
  }
}
