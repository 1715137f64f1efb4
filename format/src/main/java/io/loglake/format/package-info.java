/** Writes and reads Parquet data files and their indexes; docs/storage-format.md has the layout. */
package io.loglake.format;
