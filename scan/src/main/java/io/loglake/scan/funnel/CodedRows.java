package io.loglake.scan.funnel;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The times of a segment's rows, and their codes in the column of a funnel's steps. */
record CodedRows(Runs runs, TimeColumn times, FixedColumn column) {
  /** Returns null unless the segment has the column {@code fieldId} as codes. */
  static @Nullable CodedRows tryOpen(SegmentReader reader, int fieldId) {
    return reader.getColumn(reader.getInput(fieldId)) instanceof FixedColumn column
            && column.isCoded()
        ? new CodedRows(reader.getRuns(), reader.getTimes(), column)
        : null;
  }

  /** Returns the bits that any code of the segment takes after adding 1. */
  int getCodeBits() {
    return StepMasks.getBitLength(column.getDictionary().getCodeLimit());
  }

  /**
   * Copies the codes of {@code length} rows from {@code offset} of {@code run}, which must have at
   * most 16 bits. May overwrite up to 64 more elements.
   */
  void copyCodes(int run, int offset, int length, char[] target) {
    if (column.isConstant(run)) {
      Arrays.fill(target, 0, length, (char) column.getRunValue(run));
    } else {
      column.copyCodes(column.getFirstEntry(run) + offset, length, target, 0);
    }
  }

  /** Adds the times and the codes of {@code run}. */
  void prefetchRows(int run, Prefetcher prefetcher) {
    times.prefetchRows(runs.getStart(run), runs.getLength(run), prefetcher);
    column.prefetchRun(run, prefetcher);
  }
}
