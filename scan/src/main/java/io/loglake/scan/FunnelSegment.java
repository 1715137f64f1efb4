package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Selection;
import org.jspecify.annotations.Nullable;

/**
 * One segment's part of a funnel. Its selections ignore the time range within a run.
 *
 * @param filter the rows that may satisfy a step
 * @param existence the rows that make an entity exist, or null if those are the rows of the steps
 * @param steps a row satisfies a step if both {@code filter} and that element select it
 */
record FunnelSegment(
    SegmentReader reader, Selection filter, @Nullable Selection existence, Selection[] steps) {
  Runs getRuns() {
    return reader.getRuns();
  }
}
