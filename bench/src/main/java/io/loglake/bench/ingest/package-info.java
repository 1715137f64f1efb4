/** {@code bench ingest}: measures the throughput, freshness and file layout of ingest. */
package io.loglake.bench.ingest;
