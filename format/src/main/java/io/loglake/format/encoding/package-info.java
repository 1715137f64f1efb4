/**
 * Parquet's value encodings, page compression, statistics and schema, without LogLake's indexes.
 */
package io.loglake.format.encoding;
