/** Scans Parquet pages in bounded memory, without reading or filling the block cache. */
package io.loglake.scan.streaming;
