package io.loglake.catalog;

/**
 * The life of a catalog from its creation or a restore to the next restore. A suspension that ends
 * without a restore continues it.
 *
 * @param number the quotient of its snapshot ids and {@link CatalogStateMachine#RESTORE_ID_GAP}
 */
record Incarnation(String storageId, long number) {}
