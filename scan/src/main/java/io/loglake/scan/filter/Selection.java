package io.loglake.scan.filter;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment that pass a conjunction of filters and lie in a time range. The time
 * range clips a run to a contiguous part; filters select rows within that part. Its rows never
 * change. Not thread-safe.
 */
public final class Selection {
  /** With fewer selected runs, visiting each costs less than visiting every word of rows. */
  private static final int MAX_WORDS_PER_EXPANDED_RUN = 8;

  private static final int PREFETCHED_RUN_COUNT = 256;

  private final Runs runs;
  private final RowFilter[] filters;
  private final @Nullable TimeClip clip;
  private final long[] anyRuns;
  private final long[] allRuns;
  private final long[] uncertainRuns;

  /** Fills the bitmaps of runs of a result of {@link #selectRows}, once they are needed. */
  private @Nullable Runnable runMarker;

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

  static Selection selectNone(Runs runs) {
    long[] none = Bitmaps.createEmpty(runs.getRunCount());
    return new Selection(runs, new RowFilter[0], null, none, none, none);
  }

  /** Returns a new bitmap of the selected rows, with one spare word. */
  public long[] createRowBitmap(SegmentReader reader) {
    if (filters.length > 0
        && filters[0] instanceof ScannedRows scanned
        && Arrays.stream(filters).skip(1).allMatch(BitmapFilter.class::isInstance)) {
      long[] rows = scanned.getRowBitmap().clone();
      Arrays.stream(filters).skip(1).forEach(filter -> filter.restrictRowWords(rows));
      return rows;
    }
    long[] rows = Bitmaps.createRows(runs);
    long[] otherRuns = anyRuns;
    if (Bitmaps.countBits(getAnyRuns()) > rows.length / MAX_WORDS_PER_EXPANDED_RUN) {
      boolean hasOnlyBitmaps = Arrays.stream(filters).allMatch(RowFilter::hasRowWords);
      long[] expandedRuns = (hasOnlyBitmaps ? anyRuns : allRuns).clone();
      if (clip != null) {
        Bitmaps.subtract(expandedRuns, clip.clippedRuns);
      }
      Arrays.fill(rows, 0, rows.length - 1, -1);
      if (Bitmaps.countBits(expandedRuns) < runs.getRunCount()) {
        new RunBoundaries(reader).restrictRows(expandedRuns, rows);
      }
      rows[rows.length - 2] &= -1L >>> -runs.getRowCount();
      for (RowFilter filter : filters) {
        filter.restrictRowWords(rows);
      }
      otherRuns = anyRuns.clone();
      Bitmaps.subtract(otherRuns, expandedRuns);
    }
    markRows(otherRuns, rows);
    return rows;
  }

  private void markRows(long[] someRuns, long[] rows) {
    int[] listed = Bitmaps.listBits(someRuns, Bitmaps.countBits(someRuns));
    Prefetcher prefetcher = listed.length < PREFETCHED_RUN_COUNT ? null : new Prefetcher();
    for (int index = 0; index < listed.length; index++) {
      if (prefetcher != null && index % PREFETCHED_RUN_COUNT == 0) {
        prefetchRuns(
            listed, index, Math.min(listed.length, index + PREFETCHED_RUN_COUNT), prefetcher);
      }
      int run = listed[index];
      for (int offset = getStart(run), end = getEnd(run); offset < end; offset += Long.SIZE) {
        Bitmaps.writeBits(rows, runs.getStart(run) + offset, matchRows(run, offset, end));
      }
    }
  }

  /** Returns the bitmap of the selected rows if it exists already. It must not be changed. */
  public long @Nullable [] findRowBitmap() {
    return getSingleFilter() instanceof ScannedRows scanned ? scanned.getRowBitmap() : null;
  }

  /** Returns the selection of {@code rows}, a subset of {@link #createRowBitmap} that it keeps. */
  Selection selectRows(long[] rows, SegmentReader reader) {
    long[] any = new long[anyRuns.length];
    long[] all = new long[any.length];
    Selection selection =
        new Selection(
            runs,
            new RowFilter[] {new ScannedRows(runs, rows, any, all)},
            clip,
            any,
            all,
            new long[any.length]);
    RunBoundaries boundaries = new RunBoundaries(reader);
    selection.runMarker = () -> markRuns(boundaries, rows, any, all);
    return selection;
  }

  private void markRuns(RunBoundaries boundaries, long[] rows, long[] any, long[] all) {
    for (int word = 0, wordCount = rows.length - 1; word < wordCount; word++) {
      // An empty word matters only to a run that has selected rows in an adjacent one.
      if ((rows[Math.max(0, word - 1)] | rows[word] | rows[word + 1]) != 0) {
        boundaries.markRuns(rows[word], word, any);
        boundaries.markRuns(
            ~rows[word] & Bitmaps.getLowBits(runs.getRowCount() - (word << 6)), word, all);
      }
    }
    // So far, all has the runs with a row that is not selected.
    for (int word = 0; word < all.length; word++) {
      all[word] = any[word] & ~all[word];
    }
  }

  private void ensureRunBitmaps() {
    if (runMarker != null) {
      runMarker.run();
      runMarker = null;
    }
  }

  /** Returns every row of the runs of this selection. */
  public Selection selectWholeRuns() {
    ensureRunBitmaps();
    return new Selection(runs, new RowFilter[0], null, anyRuns, anyRuns, new long[anyRuns.length]);
  }

  public Selection restrict(RowFilter filter) {
    if (filter instanceof RowFilter.AllRows) {
      return this;
    }
    ensureRunBitmaps();
    long[] any = anyRuns.clone();
    long[] all = anyRuns.clone();
    filter.restrictRuns(any, all);
    long[] uncertain = new long[any.length];
    long partialRuns = 0;
    for (int word = 0; word < any.length; word++) {
      partialRuns |= any[word] & ~all[word];
      uncertain[word] =
          any[word]
              & (uncertainRuns[word] | (~all[word] & (~allRuns[word] | getClippedRuns(word))));
      all[word] &= any[word] & allRuns[word];
    }

    RowFilter[] combined = Arrays.copyOf(filters, filters.length + 1);
    combined[filters.length] =
        partialRuns != 0 || filter.hasRowWords() ? filter : RowFilter.ALL_ROWS;
    return new Selection(runs, combined, clip, any, all, uncertain);
  }

  /** Applies the only time range of this selection, before any {@link #selectRows}. */
  Selection restrictTimes(TimeRange range, SegmentReader reader) {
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
    ensureRunBitmaps();
    return anyRuns;
  }

  /** Returns runs in which every row in the time range is selected. */
  public long[] getAllRuns() {
    ensureRunBitmaps();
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
    return Bitmaps.isEmpty(findRowBitmap() instanceof long[] rows ? rows : anyRuns);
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
    ensureRunBitmaps();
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
    ensureRunBitmaps();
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
      // Adding the lowest set bit carries through, and so clears, the lowest adjacent set bits.
      for (long rows = matchRows(run, offset, end);
          rows != 0;
          rows &= rows + Long.lowestOneBit(rows)) {
        int first = Long.numberOfTrailingZeros(rows);
        ranges.extendRange(run, offset + first, Long.numberOfTrailingZeros(~(rows >>> first)));
      }
    }
  }
}
