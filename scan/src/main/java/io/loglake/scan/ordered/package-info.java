/**
 * Runs windows, aggregates and joins on the bucket key over a few buckets at a time. The rows of
 * such a {@link io.loglake.scan.ordered.KeyedSplit} stay grouped by key from the scans to the
 * output. No class is thread-safe.
 */
package io.loglake.scan.ordered;
