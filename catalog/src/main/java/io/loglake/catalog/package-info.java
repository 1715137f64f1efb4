/**
 * The catalog: a state machine of tables, snapshots, offsets and membership, with its client,
 * backups and garbage collection.
 */
package io.loglake.catalog;
