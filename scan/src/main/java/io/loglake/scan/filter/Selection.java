package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.TimeRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment that pass a conjunction of filters and lie in a time range. The time
 * range clips a run to a contiguous part; filters select rows within that part. Immutable.
 */
public final class Selection {
  private final Runs runs;
  private final RowFilter[] filters;
  private final @Nullable TimeClip clip;
  private final long[] anyRuns;
  private final long[] allRuns;
  private final long[] uncertainRuns;

  private Selection(
      Runs runs,
      RowFilter[] filters,
      @Nullable TimeClip clip,
      long[] anyRuns,
      long[] allRuns,
      long[] uncertainRuns) {
    this.runs = runs;
    this.filters = filters;
    this.clip = clip;
    this.anyRuns = anyRuns;
    this.allRuns = allRuns;
    this.uncertainRuns = uncertainRuns;
  }

  public static Selection selectAll(Runs runs) {
    long[] all = Bitmaps.createFull(runs.getRunCount());
    return new Selection(runs, new RowFilter[0], null, all, all, new long[all.length]);
  }

  /** Returns every row of the runs of this selection. */
  public Selection selectWholeRuns() {
    return new Selection(runs, new RowFilter[0], null, anyRuns, anyRuns, new long[anyRuns.length]);
  }

  public Selection restrict(RowFilter filter) {
    long[] any = anyRuns.clone();
    long[] all = anyRuns.clone();
    filter.restrictRuns(any, all);
    long[] uncertain = new long[any.length];
    for (int word = 0; word < any.length; word++) {
      uncertain[word] =
          any[word]
              & (uncertainRuns[word] | (~all[word] & (~allRuns[word] | getClippedRuns(word))));
      all[word] &= any[word] & allRuns[word];
    }
    RowFilter[] combined = Arrays.copyOf(filters, filters.length + 1);
    combined[filters.length] = filter;
    return new Selection(runs, combined, clip, any, all, uncertain);
  }

  /** Applies a time range. A selection takes one range that excludes any row of the segment. */
  public Selection restrictTimes(TimeRange range, SegmentReader reader) {
    if (runs.getTimes().minMillis() >= range.minMillis()
        && runs.getTimes().maxMillis() <= range.maxMillis()) {
      return this;
    }
    if (clip != null) {
      throw new IllegalStateException("The selection already has a time range: range=" + range);
    }
    long[] any = anyRuns.clone();
    TimeClip newClip = new TimeClip(reader, range, any);
    long[] all = new long[any.length];
    long[] uncertain = new long[any.length];
    for (int word = 0; word < any.length; word++) {
      all[word] = any[word] & allRuns[word];
      uncertain[word] =
          any[word] & (uncertainRuns[word] | (~allRuns[word] & newClip.clippedRuns[word]));
    }
    return new Selection(runs, filters, newClip, any, all, uncertain);
  }

  /** Returns the runs that may have a selected row. */
  public long[] getAnyRuns() {
    return anyRuns;
  }

  /** Returns runs in which every row in the time range is selected. */
  public long[] getAllRuns() {
    return allRuns;
  }

  /** Returns those of {@link #getAnyRuns} that may turn out to have no selected row. */
  public long[] getUncertainRuns() {
    return uncertainRuns;
  }

  /** Returns one word of the bitmap of runs that may have rows outside the time range. */
  private long getClippedRuns(int word) {
    return clip == null ? 0 : clip.clippedRuns[word];
  }

  /** Returns the offset of the first row of {@code run} in the time range. */
  public int getStart(int run) {
    return clip != null && Bitmaps.isSet(clip.clippedRuns, run) ? clip.getStart(run) : 0;
  }

  /** Returns the offset after the last row of {@code run} in the time range. */
  public int getEnd(int run) {
    return clip != null && Bitmaps.isSet(clip.clippedRuns, run)
        ? clip.getEnd(run)
        : runs.getLength(run);
  }

  public boolean isEmpty() {
    for (long word : anyRuns) {
      if (word != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the only filter, or null. */
  public @Nullable RowFilter getSingleFilter() {
    return filters.length == 1 ? filters[0] : null;
  }

  /**
   * Returns a bit per selected row, for up to 64 rows from {@code offset} to {@code end} of one of
   * {@link #getAnyRuns}. Those rows must be in the time range.
   */
  public long matchRows(int run, int offset, int end) {
    long rows = Bitmaps.getLowBits(end - offset);
    if (!Bitmaps.isSet(allRuns, run)) {
      for (int index = 0; index < filters.length && rows != 0; index++) {
        rows &= filters[index].matchRows(run, offset);
      }
    }
    return rows;
  }

  /** Adds what {@link #matchRows} reads for {@code run}. */
  public void prefetchRows(int run, Prefetcher prefetcher) {
    if (!Bitmaps.isSet(allRuns, run)) {
      for (RowFilter filter : filters) {
        filter.prefetchRows(run, prefetcher);
      }
    }
  }

  /**
   * Appends the selected rows of the runs from {@code firstRun} on until {@code ranges} has {@code
   * maxRowCount} rows or more. Returns the run to continue with, or the run count at the end.
   */
  public int collectRanges(int firstRun, int maxRowCount, RowRanges ranges) {
    for (int word = firstRun >>> 6; word < anyRuns.length; word++) {
      for (long bits = anyRuns[word] & (word == firstRun >>> 6 ? -1L << firstRun : -1);
          bits != 0;
          bits &= bits - 1) {
        int run = word << 6 | Long.numberOfTrailingZeros(bits);
        if (ranges.getRowCount() >= maxRowCount) {
          return run;
        }
        collectRun(run, ranges);
      }
    }
    return runs.getRunCount();
  }

  /**
   * Loads what selects the rows of {@code someRuns[from..to)}, and returns how many are not
   * selected whole.
   */
  public int prefetchRuns(int[] someRuns, int from, int to, Prefetcher prefetcher) {
    runs.prefetchRuns(someRuns, from, to, prefetcher);
    int partialCount = 0;
    for (int index = from; index < to; index++) {
      if (!Bitmaps.isSet(allRuns, someRuns[index])) {
        prefetchRows(someRuns[index], prefetcher);
        partialCount++;
      }
    }
    prefetcher.loadLines();
    return partialCount;
  }

  /** Appends the selected rows of one of {@link #getAnyRuns}. */
  public void collectRun(int run, RowRanges ranges) {
    int start = getStart(run);
    if (Bitmaps.isSet(allRuns, run)) {
      ranges.addRange(run, start, getEnd(run) - start);
    } else {
      collectRows(run, start, getEnd(run), ranges);
    }
  }

  private void collectRows(int run, int start, int end, RowRanges ranges) {
    for (int offset = start; offset < end; offset += Long.SIZE) {
      for (long rows = matchRows(run, offset, end);
          rows != 0;
          rows &= rows + Long.lowestOneBit(rows)) {
        int first = Long.numberOfTrailingZeros(rows);
        ranges.extendRange(run, offset + first, Long.numberOfTrailingZeros(~(rows >>> first)));
      }
    }
  }
}
