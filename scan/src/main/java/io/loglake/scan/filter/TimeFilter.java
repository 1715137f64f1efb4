package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.TimeRange;
import org.jspecify.annotations.Nullable;

/** Keeps the rows in a time range. Only runs that cross a bound read the time column. */
final class TimeFilter implements RowFilter {
  private final SegmentReader reader;
  private final Runs runs;
  private final long minMillis;
  private final long maxMillis;
  private @Nullable TimeColumn times;

  TimeFilter(SegmentReader reader, TimeRange range) {
    this.reader = reader;
    runs = reader.getRuns();
    minMillis = range.minMillis();
    maxMillis = range.maxMillis();
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    for (int word = 0; word < anyRuns.length; word++) {
      long outside = 0;
      long crossing = 0;
      for (long bits = anyRuns[word]; bits != 0; bits &= bits - 1) {
        int run = word << 6 | Long.numberOfTrailingZeros(bits);
        long first = runs.getMinTime(run);
        long last = first + runs.getSpan(run);
        outside |= (first > maxMillis | last < minMillis ? 1L : 0L) << run;
        crossing |= (first < minMillis | last > maxMillis ? 1L : 0L) << run;
      }
      for (long bits = crossing & ~outside; bits != 0; bits &= bits - 1) {
        int run = word << 6 | Long.numberOfTrailingZeros(bits);
        if (runs.getMinTime(run) < minMillis
            && runs.getMaxTime(run) > maxMillis
            && findOffset(run, minMillis) == findOffset(run, maxMillis + 1)) {
          outside |= 1L << run;
        }
      }
      anyRuns[word] &= ~outside;
      allRuns[word] &= ~crossing;
    }
  }

  @Override
  public long matchRows(int run, int offset) {
    int start = runs.getMinTime(run) >= minMillis ? 0 : findOffset(run, minMillis) - offset;
    int end =
        runs.getMaxTime(run) <= maxMillis ? Long.SIZE : findOffset(run, maxMillis + 1) - offset;
    return (end <= 0 ? 0 : Bitmaps.getLowBits(end))
        & (start <= 0 ? -1 : ~Bitmaps.getLowBits(start));
  }

  private int findOffset(int run, long timeMillis) {
    if (times == null) {
      times = reader.getTimes();
    }
    return times.findOffset(run, timeMillis);
  }
}
