package io.loglake.scan.filter;

import io.loglake.cache.KeyOrder;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.ColumnVector;

/** Keeps the runs of given bucket keys, which it finds by binary search. */
public final class KeyFilter implements RowFilter {
  private final CachedColumn runKeys;
  private final int runCount;
  private final ColumnVector keys;
  private final RowRanges probe = new RowRanges();

  public KeyFilter(SegmentReader reader, ColumnVector keys) {
    this.keys = keys;
    runKeys = reader.getKeys();
    runCount = reader.getRuns().getRunCount();
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    long[] matches = new long[anyRuns.length];
    for (int position = 0; position < keys.size(); position++) {
      int start = findRun(position, 0, 0);
      if (start < runCount && compareRun(start, position) == 0) {
        for (int run = start, end = findRun(position, start, 1); run < end; run++) {
          Bitmaps.setBit(matches, run);
        }
      }
    }
    Bitmaps.intersect(anyRuns, matches);
  }

  @Override
  public long matchRows(int run, int offset) {
    return -1;
  }

  /**
   * Returns the first run from {@code low} whose comparison with a key is {@code minComparison} or
   * more.
   */
  private int findRun(int position, int low, int minComparison) {
    int high = runCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareRun(middle, position) < minComparison) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareRun(int run, int position) {
    probe.clear();
    probe.addRange(run, 0, 1);
    ColumnVector runKey = KeyOrder.flattenKeys(runKeys.readValues(probe));
    int comparison = Buckets.computeBucket(runKey, 0) - Buckets.computeBucket(keys, position);
    return comparison != 0 ? comparison : KeyOrder.compareKeys(runKey, 0, keys, position);
  }
}
