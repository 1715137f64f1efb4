/**
 * {@code bench peak}: backfills a table, runs scans, lookups and ingest together, and reports their
 * latencies.
 */
package io.loglake.bench.peak;
