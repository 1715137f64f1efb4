package io.loglake.scan.ordered;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.engine.memory.Batches;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.RunBoundaries;
import io.loglake.scan.funnel.BucketParts;
import io.loglake.scan.group.ColumnReader;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.group.RowLister;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of one cached segment that a scan selects, and their range in the current split. */
final class SegmentRows {
  final List<ColumnReader> columns;

  /** The address of the key ordinal of each run. */
  final long runOrdinals;

  private final Runs runs;
  private final long[] bitmap;
  private final RunBoundaries boundaries;
  private final BucketParts parts;
  private int firstRow;
  private int endRow;

  SegmentRows(SegmentReader reader, long[] bitmap, KeyOrdinals ordinals, List<Column> columns) {
    this.bitmap = bitmap;
    this.columns = columns.stream().map(column -> new ColumnReader(reader, column)).toList();
    runs = reader.getRuns();
    runOrdinals = ordinals.getRunOrdinals(reader);
    boundaries = new RunBoundaries(reader);
    parts = new BucketParts(reader);
  }

  /** Returns the number of selected rows from the end of the split to {@code endPart}. */
  int countNextRows(int endPart) {
    int row = runs.getStart(parts.findFirstRun(endPart));
    return Bitmaps.countBits(bitmap, endRow >>> 6, row >>> 6)
        + Bitmaps.countBitsBelow(bitmap[row >>> 6], row)
        - Bitmaps.countBitsBelow(bitmap[endRow >>> 6], endRow);
  }

  void advanceSplit(int endPart) {
    firstRow = endRow;
    endRow = runs.getStart(parts.findFirstRun(endPart));
  }

  /**
   * Sets {@code target} to the next selected rows of the split, without the runs that {@code
   * runFilter} maps to 0 instead of 1. Returns false if none is left.
   */
  boolean listNextRows(@Nullable IntUnaryOperator runFilter, RangeBatch target) {
    target.clear(true);
    int count = 0;
    long mask = -1L << firstRow;
    int word = firstRow >>> 6;
    for (; word << 6 < endRow && count < Batches.MAX_ROW_COUNT; word++, mask = -1) {
      long rows = bitmap[word] & mask;
      if (rows == 0) {
        continue;
      }
      rows &= Bitmaps.getLowBits(endRow - (word << 6));
      if (runFilter != null) {
        rows = boundaries.filterRuns(rows, word, runFilter);
      }
      target.ensureCapacity(count + Long.SIZE + RowLister.PADDING);
      RowLister.listRows(
          rows,
          word << 6,
          boundaries.getLastRows(word),
          boundaries.getFirstRun(word),
          target,
          count);
      count += Long.bitCount(rows);
    }
    firstRow = Math.max(firstRow, word << 6);
    target.count = count;
    return count > 0;
  }
}
