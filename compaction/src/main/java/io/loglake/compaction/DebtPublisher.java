package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.DataFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Publishes each table's level-0 backlog as a multiple of the tolerated one. Writers slow down
 * above 1.
 */
final class DebtPublisher {
  static final String KEY_PREFIX = "compaction/debt/";
  private static final int TOLERATED_FILE_COUNT = 1000;
  private static final int TOLERATED_JOB_COUNT = 4;
  private static final int TOLERATED_TASKS_PER_SLOT = 4;
  private static final double MIN_CHANGE = 0.1;

  private DebtPublisher() {}

  static double computeDebt(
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

  /** Only a table whose debt is above 1 has a property. */
  static void publishDebts(Catalog catalog, Map<Long, Double> debtsByTableId) {
    Map<String, Catalog.Property> stale = new HashMap<>(catalog.getProperties(KEY_PREFIX));
    debtsByTableId.forEach(
        (tableId, debt) -> {
          if (debt > 1) {
            Catalog.Property published = stale.remove(KEY_PREFIX + tableId);
            if (published == null
                || Math.abs(Double.parseDouble(published.value()) - debt) >= MIN_CHANGE) {
              catalog.compareAndSetProperty(
                  KEY_PREFIX + tableId,
                  published == null ? 0 : published.version(),
                  Double.toString(debt));
            }
          }
        });
    stale.forEach((key, property) -> catalog.compareAndSetProperty(key, property.version(), null));
  }
}
