package io.loglake.catalog;

/**
 * The property in which compaction tells writers a table's backlog, as a multiple of the tolerated
 * one.
 */
public final class CompactionBacklog {
  public static final String KEY_PREFIX = "compaction/debt/";

  private CompactionBacklog() {}

  public static String getKey(long tableId) {
    return KEY_PREFIX + tableId;
  }
}
