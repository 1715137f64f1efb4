package io.loglake.cache.stored;

import io.loglake.cache.column.RowRanges;
import io.loglake.core.table.Shard;
import io.loglake.format.RowRange;
import java.util.function.Supplier;

/**
 * The rows of a slice that belong to a shard which has only a part of it. A <i>piece</i> is a range
 * of one stored run, and becomes a run of the segment.
 */
final class SlicePieces {
  private final RunSlice storedRuns;
  private final RowRanges ranges = new RowRanges();
  private final RunSlice runs = new RunSlice();

  /**
   * @param rows the rows of the shard's buckets, counted from the start of the slice
   * @param timeSums returns the result of {@link TimeSlice#read}; called only for a time stripe
   */
  SlicePieces(RunSlice storedRuns, RowRange rows, Shard shard, Supplier<int[]> timeSums) {
    this.storedRuns = storedRuns;
    int[] sums = shard.stripeCount() > 1 ? timeSums.get() : null;
    for (int run = 0; run < storedRuns.runCount; run++) {
      int start = storedRuns.starts[run];
      // A run has one key, so it lies within the buckets or outside them.
      if (start < rows.start() || start >= rows.end()) {
        continue;
      }
      if (sums == null) {
        int length = storedRuns.starts[run + 1] - start;
        ranges.addRange(run, 0, length);
        runs.addRun(
            length, storedRuns.firstTimes[run], storedRuns.spans[run], storedRuns.ties[run] != 0);
      } else {
        addStripePieces(run, shard, sums);
      }
    }
  }

  RowRanges getRanges() {
    return ranges;
  }

  RunSlice getRuns() {
    return runs;
  }

  /**
   * Moves the elements of the pieces' rows, of {@code width} ints each, to the start of {@code
   * values}. Returns the number of these rows.
   */
  int retainRows(int[] values, int width) {
    for (int piece = 0; piece < ranges.getCount(); piece++) {
      int start = storedRuns.starts[ranges.getRun(piece)] + ranges.getOffset(piece);
      System.arraycopy(
          values,
          width * start,
          values,
          width * runs.starts[piece],
          width * ranges.getLength(piece));
    }
    return ranges.getRowCount();
  }

  private void addStripePieces(int run, Shard shard, int[] sums) {
    int runStart = storedRuns.starts[run];
    int runEnd = storedRuns.starts[run + 1];
    for (int start = runStart, end; start < runEnd; start = end) {
      long firstTime = storedRuns.firstTimes[run] + (sums[start] - sums[runStart]);
      long intervalMillis = Shard.STRIPE_MILLIS - Math.floorMod(firstTime, Shard.STRIPE_MILLIS);
      boolean hasTies = false;
      for (end = start + 1; end < runEnd && sums[end] - sums[start] < intervalMillis; end++) {
        hasTies |= sums[end] == sums[end - 1];
      }
      if (shard.containsTime(firstTime)) {
        ranges.addRange(run, start - runStart, end - start);
        runs.addRun(end - start, firstTime, sums[end - 1] - sums[start], hasTies);
      }
    }
  }
}
