package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import java.util.Map;

/** The catalog properties that ingest keeps for each table. */
public final class TableProperties {
  private static final String KEY_PREFIX = "ingest/table/";

  private TableProperties() {}

  public static String getKeyPrefix(long tableId) {
    return KEY_PREFIX + tableId + "/";
  }

  /** Records that RESUME INGEST is about to move source positions, which may skip records. */
  static void recordResume(Catalog catalog, long tableId) {
    boolean isRecorded = false;
    while (!isRecorded) {
      isRecorded =
          catalog.compareAndSetProperty(
              getResumeKey(tableId), getResumeVersion(catalog, tableId), "");
    }
  }

  /** Returns the property version of the last {@link #recordResume}, or 0. */
  public static long getResumeVersion(Catalog catalog, long tableId) {
    String key = getResumeKey(tableId);
    Catalog.Property property = catalog.getProperties(key).get(key);
    return property == null ? 0 : property.version();
  }

  private static String getResumeKey(long tableId) {
    return getKeyPrefix(tableId) + "last_resume";
  }

  /** Deletes the properties of dropped tables. */
  public static void deleteOrphans(Catalog catalog) {
    // Properties are read first, so the snapshot has every table that they can refer to.
    Map<String, Catalog.Property> properties = catalog.getProperties(KEY_PREFIX);
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      properties.forEach(
          (key, property) -> {
            long tableId =
                Long.parseLong(key, KEY_PREFIX.length(), key.indexOf('/', KEY_PREFIX.length()), 10);
            if (snapshot.findTable(tableId).isEmpty()) {
              catalog.compareAndSetProperty(key, property.version(), null);
            }
          });
    }
  }
}
