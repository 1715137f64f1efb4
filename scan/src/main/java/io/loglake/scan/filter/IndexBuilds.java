package io.loglake.scan.filter;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.FluentIterable;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the builders of optional indexes share. */
final class IndexBuilds {
  private IndexBuilds() {}

  /** Returns an account in the memory of the scan or the background task of {@code reader}. */
  static MemoryAccount openMemory(SegmentReader reader) {
    return MemoryAccount.createForKernel(FilterContext.getBuildContext(reader).query());
  }

  /**
   * Runs {@code build}, and abandons it if it runs out of memory or the segment does not suit it.
   */
  static void tryRun(Runnable build) {
    try {
      build.run();
    } catch (KernelDeclinedException _) {
      // The scan continues without the index.
    } catch (LogLakeException failure) {
      if (failure.getErrorCode() != ErrorCode.OUT_OF_MEMORY) {
        throw failure;
      }
    }
  }

  /** Returns all rows of a segment in order, in parts whose {@code column} fits one batch. */
  static Iterable<RowRanges> splitRows(
      SegmentReader reader, CachedColumn column, QueryContext context) {
    return FluentIterable.from(splitAtRuns(reader, context))
        .transformAndConcat(
            ranges -> SegmentReader.splitRangesByTextBytes(ranges, List.of(column)));
  }

  private static Iterable<RowRanges> splitAtRuns(SegmentReader reader, QueryContext context) {
    Selection allRows = Selection.selectAll(reader.getRuns());
    int batchRowCount = ExpressionScan.computeBatchRows(reader);
    return () ->
        new AbstractIterator<>() {
          private int nextRun;

          @Override
          protected @Nullable RowRanges computeNext() {
            context.checkCanceled();
            RowRanges ranges = new RowRanges();
            nextRun = allRows.collectRanges(nextRun, batchRowCount, ranges);
            return ranges.getCount() == 0 ? endOfData() : ranges;
          }
        };
  }
}
