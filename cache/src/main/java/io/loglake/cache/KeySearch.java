package io.loglake.cache;

import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.ColumnVector;
import java.util.BitSet;

/** Finds the runs of bucket keys in one segment by binary search. Not thread-safe. */
public final class KeySearch {
  private final CachedColumn runKeys;
  private final int runCount;
  private final ColumnVector keys;
  private final RowRanges probe = new RowRanges();

  public KeySearch(SegmentReader reader, ColumnVector keys) {
    this.keys = keys;
    runKeys = reader.getKeys();
    runCount = reader.getRuns().getRunCount();
  }

  /** Returns the runs that have one of the keys. */
  public BitSet findRuns() {
    BitSet runs = new BitSet();
    for (int position = 0; position < keys.size(); position++) {
      int start = findRun(position, 0, 0);
      if (start < runCount && compareRun(start, position) == 0) {
        runs.set(start, findRun(position, start, 1));
      }
    }
    return runs;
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
