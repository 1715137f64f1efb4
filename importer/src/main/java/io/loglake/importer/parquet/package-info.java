/**
 * Reads the Parquet files of other programs as rows of a table. {@link
 * io.loglake.importer.parquet.ParquetFile} opens a file, and {@link
 * io.loglake.importer.parquet.RowGroupReader} converts its rows. parquet-column decodes the pages.
 */
package io.loglake.importer.parquet;
