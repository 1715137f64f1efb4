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
