/**
 * The API of the catalog, which holds tables, snapshots, source positions and membership. Start at
 * {@link io.loglake.catalog.Catalog}.
 */
package io.loglake.catalog;
