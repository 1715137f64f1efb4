package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import java.util.List;
import java.util.Map;

/**
 * Whether a restored table has every record that it had before the catalog was lost. Writers read
 * those after the backup from Kafka again; until then a statement would miss rows that a client has
 * seen.
 *
 * @param version of the catalog property
 * @param completeSnapshotId the first snapshot that is known to have all those records
 */
public record ReplayProgress(long tableId, long version, long completeSnapshotId) {
  /** The property value that a restore stores. */
  public static final String PENDING_VALUE = Long.toString(Long.MAX_VALUE);

  private static final String KEY_PREFIX = "restore/replay/";

  public static String getKey(long tableId) {
    return KEY_PREFIX + tableId;
  }

  /** Returns the entries of the local replica. */
  public static List<ReplayProgress> listAll(Catalog catalog) {
    return catalog.getProperties(KEY_PREFIX).entrySet().stream()
        .map(ReplayProgress::parseProperty)
        .toList();
  }

  /** Returns whether {@code table} may lack such records in {@code snapshot}. */
  public static boolean isIncomplete(CatalogSnapshot snapshot, TableDefinition table) {
    String key = getKey(table.tableId());
    return snapshot.getProperties(key).get(key) instanceof Catalog.Property property
        && snapshot.getSnapshotId() < Long.parseLong(property.value());
  }

  /** Throws {@code UNAVAILABLE} if the table {@link #isIncomplete}. */
  public static void checkComplete(CatalogSnapshot snapshot, TableDefinition table) {
    if (isIncomplete(snapshot, table)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          ("Table %s may lack rows until writers have read the records since the restored backup again;"
                  + " retry. To read it as it is, set snapshot_id = %d")
              .formatted(table.name(), snapshot.getSnapshotId()));
    }
  }

  /** Throws {@code UNAVAILABLE} if writers may still read such records into {@code table}. */
  public static void checkNotPending(DefinitionBatch batch, TableDefinition table) {
    if (batch.findProperty(getKey(table.tableId())).filter(PENDING_VALUE::equals).isPresent()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Table %s cannot be changed until writers have read the records since the restored backup again; retry"
              .formatted(table.name()));
    }
  }

  private static ReplayProgress parseProperty(Map.Entry<String, Catalog.Property> entry) {
    return new ReplayProgress(
        Long.parseLong(entry.getKey().substring(KEY_PREFIX.length())),
        entry.getValue().version(),
        Long.parseLong(entry.getValue().value()));
  }

  public boolean isPending() {
    return completeSnapshotId == Long.MAX_VALUE;
  }

  /** Has no effect if the catalog was restored again since this entry was read. */
  public void recordCompletion(Catalog catalog, long snapshotId) {
    catalog.compareAndSetProperty(getKey(tableId), version, Long.toString(snapshotId));
  }

  public void deleteProperty(Catalog catalog) {
    catalog.compareAndSetProperty(getKey(tableId), version, null);
  }
}
