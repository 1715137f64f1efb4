/** Fetches and decodes the Parquet pages from which segments are built. */
package io.loglake.cache.source;
