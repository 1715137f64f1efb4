package io.loglake.catalog;

/**
 * The life of a catalog from its creation or a restore to the next restore. A suspension that ends
 * without a restore continues it.
 *
 * @param number the quotient of its snapshot ids and {@link #RESTORE_ID_GAP}
 */
public record Incarnation(String storageId, long number) {
  /** A restore skips at least this many ids, so that none from the lost history is used again. */
  public static final long RESTORE_ID_GAP = 1_000_000_000;
}
