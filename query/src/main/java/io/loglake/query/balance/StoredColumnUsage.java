package io.loglake.query.balance;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the field ids of the columns in use in the catalog, so that a cluster whose caches are all
 * empty fills them before its first query.
 */
final class StoredColumnUsage {
  private static final String PROPERTY_KEY = "query/columns_in_use";

  /** Bounds the table ids and field ids together, so that their JSON fits one property. */
  private static final int MAX_ID_COUNT = 40_000;

  private final Catalog catalog;

  record Value(Map<Long, List<Integer>> fieldIdsByTable) {}

  StoredColumnUsage(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the stored field ids by table id. */
  Map<Long, List<Integer>> readColumns() {
    return catalog
        .findPropertyValue(PROPERTY_KEY)
        .map(
            json ->
                Json.decode(json.getBytes(StandardCharsets.UTF_8), Value.class).fieldIdsByTable())
        .orElse(Map.of());
  }

  /**
   * Replaces the entries of the tables in {@code fieldIdsByTable}, and deletes those of dropped
   * tables. Omits the tables beyond {@link #MAX_ID_COUNT}, and those not replaced before the
   * others.
   */
  void updateColumns(Map<Long, List<Integer>> fieldIdsByTable, CatalogSnapshot snapshot) {
    Catalog.Property property = catalog.getProperties(PROPERTY_KEY).get(PROPERTY_KEY);
    Map<Long, List<Integer>> stored = readColumns();
    Map<Long, List<Integer>> updated = new LinkedHashMap<>();
    fieldIdsByTable.forEach(
        (tableId, fieldIds) -> updated.put(tableId, fieldIds.stream().sorted().toList()));
    stored.forEach(updated::putIfAbsent);
    updated.keySet().removeIf(tableId -> snapshot.findTable(tableId).isEmpty());
    int idCount = 0;
    for (Iterator<List<Integer>> lists = updated.values().iterator(); lists.hasNext(); ) {
      idCount += 1 + lists.next().size();
      if (idCount > MAX_ID_COUNT) {
        lists.remove();
      }
    }
    if (!updated.equals(stored)) {
      catalog.compareAndSetProperty(
          PROPERTY_KEY,
          property == null ? 0 : property.version(),
          new String(Json.encode(new Value(updated)), StandardCharsets.UTF_8));
    }
  }
}
