package io.loglake.iceberg;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.SnapshotSummary;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists the snapshots at which SQL can read a table. Other tables' commits create some of them. */
final class SnapshotHistory {
  /** {@code rowCount} is null if the commit that set it has expired. */
  record Entry(long snapshotId, long committedAtMillis, @Nullable Long rowCount) {}

  private SnapshotHistory() {}

  /**
   * Returns the unexpired snapshots up to {@code lastSnapshotId}, at which {@code table} was read.
   * Their ids are consecutive and their times never decrease.
   */
  static List<Entry> listEntries(
      Catalog catalog, TableSnapshot table, long lastSnapshotId, Clock clock) {
    List<SnapshotSummary> summaries =
        catalog.listSnapshots().stream()
            .filter(summary -> summary.snapshotId() <= lastSnapshotId)
            .toList();
    long firstSnapshotId = Math.min(catalog.getFirstRetainedSnapshotId(), lastSnapshotId);
    Map<Long, Long> commitMillisById = new HashMap<>();
    NavigableMap<Long, Long> rowCountsById = new TreeMap<>();
    for (SnapshotSummary summary : summaries) {
      commitMillisById.put(summary.snapshotId(), summary.committedAtMillis());
      if (summary.tableName().equals(table.getDefinition().name())) {
        rowCountsById.put(summary.snapshotId(), summary.rowCount());
        // The name may have belonged to a dropped table.
        if (summary.operation() == TableChange.Operation.CREATE) {
          firstSnapshotId = summary.snapshotId();
        }
      }
    }
    if (rowCountsById.isEmpty()) {
      rowCountsById.put(firstSnapshotId, table.getRowCount());
    }
    List<Entry> entries = new ArrayList<>();
    long millis = summaries.isEmpty() ? clock.millis() : summaries.getLast().committedAtMillis();
    for (long snapshotId = lastSnapshotId; snapshotId >= firstSnapshotId; snapshotId--) {
      // A DROP TABLE or a restore has no summary, and the clocks of catalog leaders can differ.
      millis = Math.min(millis, commitMillisById.getOrDefault(snapshotId, millis));
      Map.Entry<Long, Long> rowCount = rowCountsById.floorEntry(snapshotId);
      entries.add(new Entry(snapshotId, millis, rowCount == null ? null : rowCount.getValue()));
    }
    return entries.reversed();
  }
}
