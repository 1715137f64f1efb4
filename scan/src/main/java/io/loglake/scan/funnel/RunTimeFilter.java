package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.RowFilter;

/**
 * Keeps the whole runs whose time ranks allow a row in a funnel's time range, and finds those that
 * may also have rows outside it. It reads no row.
 */
final class RunTimeFilter implements RowFilter {
  /** The kept runs that may have a row before the range, or a NULL time. */
  final long[] earlyRuns;

  /** The kept runs that may have a row after the range. */
  final long[] lateRuns;

  /** The ranks of the bounds of the range. */
  final int startRank;

  final int endRank;

  private final Runs runs;
  private final FunnelQuery query;

  RunTimeFilter(Runs runs, FunnelQuery query) {
    this.runs = runs;
    this.query = query;
    earlyRuns = Bitmaps.createEmpty(runs.getRunCount());
    lateRuns = new long[earlyRuns.length];
    startRank = runs.findRank(query.minTime);
    endRank = runs.findRank(query.maxTime);
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    if (runs.getTimes().minMillis() < query.minTime) {

      boolean dropsRuns = !query.selectsNullTimes;
      for (int word = 0; word < anyRuns.length; word++) {
        if (anyRuns[word] != 0) {
          anyRuns[word] &= dropsRuns ? ~runs.matchMaxRanksBelow(word, startRank) : -1;
          earlyRuns[word] = anyRuns[word] & runs.matchMinRanksBelow(word, startRank + 1);
        }
      }
    }
    if (runs.getTimes().maxMillis() > query.maxTime) {

      for (int word = 0; word < anyRuns.length; word++) {
        if (anyRuns[word] != 0) {
          anyRuns[word] &= runs.matchMinRanksBelow(word, endRank + 1);
          lateRuns[word] = anyRuns[word] & ~runs.matchMaxRanksBelow(word, endRank);
        }
      }
    }
  }

  @Override
  public long matchRows(int run, int offset) {
    return -1;
  }
}
