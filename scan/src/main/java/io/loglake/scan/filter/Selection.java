package io.loglake.scan.filter;

import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of one segment that pass a conjunction of filters. Immutable. */
public final class Selection {
  private final Runs runs;
  private final RowFilter[] filters;
  private final long[] anyRuns;
  private final long[] allRuns;
  private final long[] uncertainRuns;

  private Selection(
      Runs runs, RowFilter[] filters, long[] anyRuns, long[] allRuns, long[] uncertainRuns) {
    this.runs = runs;
    this.filters = filters;
    this.anyRuns = anyRuns;
    this.allRuns = allRuns;
    this.uncertainRuns = uncertainRuns;
  }

  public static Selection selectAll(Runs runs) {
    long[] all = Bitmaps.createFull(runs.getRunCount());
    return new Selection(runs, new RowFilter[0], all, all, new long[all.length]);
  }

  /** Returns every row of the runs of this selection. */
  public Selection selectWholeRuns() {
    return new Selection(runs, new RowFilter[0], anyRuns, anyRuns, new long[anyRuns.length]);
  }

  public Selection restrict(RowFilter filter) {
    long[] any = anyRuns.clone();
    long[] all = anyRuns.clone();
    filter.restrictRuns(any, all);
    long[] uncertain = new long[any.length];
    for (int word = 0; word < any.length; word++) {
      uncertain[word] = any[word] & (uncertainRuns[word] | ~(all[word] | allRuns[word]));
      all[word] &= any[word] & allRuns[word];
    }
    RowFilter[] combined = Arrays.copyOf(filters, filters.length + 1);
    combined[filters.length] = filter;
    return new Selection(runs, combined, any, all, uncertain);
  }

  /** Returns the runs that may have a selected row. */
  public long[] getAnyRuns() {
    return anyRuns;
  }

  /** Returns runs in which every row is selected. */
  public long[] getAllRuns() {
    return allRuns;
  }

  /** Returns those of {@link #getAnyRuns} that may turn out to have no selected row. */
  public long[] getUncertainRuns() {
    return uncertainRuns;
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
   * Returns a bit per selected row, for up to 64 rows from {@code offset} of one of {@link
   * #getAnyRuns}.
   */
  public long matchRows(int run, int offset, int runLength) {
    long rows = Bitmaps.getLowBits(runLength - offset);
    if (!Bitmaps.isSet(allRuns, run)) {
      for (int index = 0; index < filters.length && rows != 0; index++) {
        rows &= filters[index].matchRows(run, offset);
      }
    }
    return rows;
  }

  /** Returns whether {@code run} has a selected row. */
  public boolean hasRows(int run) {
    if (!Bitmaps.isSet(uncertainRuns, run)) {
      return Bitmaps.isSet(anyRuns, run);
    }
    for (int offset = 0, length = runs.getLength(run); offset < length; offset += Long.SIZE) {
      if (matchRows(run, offset, length) != 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Appends the selected rows of the runs from {@code firstRun} on until {@code ranges} has {@code
   * maxRowCount} rows or more. Returns the run to continue with, or the run count at the end.
   */
  public int collectRanges(int firstRun, int maxRowCount, RowRanges ranges) {
    for (int word = firstRun >>> 6; word < anyRuns.length; word++) {
      long all = allRuns[word];
      for (long bits = anyRuns[word] & (word == firstRun >>> 6 ? -1L << firstRun : -1);
          bits != 0;
          bits &= bits - 1) {
        int run = word << 6 | Long.numberOfTrailingZeros(bits);
        if (ranges.getRowCount() >= maxRowCount) {
          return run;
        }
        if ((all >>> run & 1) != 0) {
          ranges.addRange(run, 0, runs.getLength(run));
        } else {
          collectRows(run, ranges);
        }
      }
    }
    return runs.getRunCount();
  }

  private void collectRows(int run, RowRanges ranges) {
    for (int offset = 0, length = runs.getLength(run); offset < length; offset += Long.SIZE) {
      for (long rows = matchRows(run, offset, length);
          rows != 0;
          rows &= rows + Long.lowestOneBit(rows)) {
        int start = Long.numberOfTrailingZeros(rows);
        ranges.extendRange(run, offset + start, Long.numberOfTrailingZeros(~(rows >>> start)));
      }
    }
  }
}
