package io.loglake.catalog;

import com.google.common.primitives.Doubles;

/**
 * The property in which compaction tells writers and imports a table's backlog, as a multiple of
 * the tolerated one.
 */
public final class CompactionBacklog {
  public static final String KEY_PREFIX = "compaction/debt/";

  private static final double MAX_SLOWDOWN_FACTOR = 50;

  private CompactionBacklog() {}

  /** Returns how many times slower than possible new files should be added to a table. */
  public static double getSlowdownFactor(Catalog catalog, long tableId) {
    String key = getKey(tableId);
    Catalog.Property property = catalog.getProperties(key).get(key);
    Double backlog = property == null ? null : Doubles.tryParse(property.value());
    return backlog == null ? 1 : Math.clamp(Math.pow(backlog, 4), 1, MAX_SLOWDOWN_FACTOR);
  }

  public static String getKey(long tableId) {
    return KEY_PREFIX + tableId;
  }
}
