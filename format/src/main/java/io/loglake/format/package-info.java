/**
 * Writes and reads Parquet data files and their indexes; docs/internals/storage-format.md has the
 * layout.
 */
package io.loglake.format;
