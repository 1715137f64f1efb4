package io.loglake.cache.segment;

import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.ColumnVector;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Finds the runs of bucket keys in one segment by binary search. Not thread-safe. */
public final class KeySearch {
  private final CachedColumn runKeys;
  private final int runCount;
  private final RowRanges probe = new RowRanges();

  public KeySearch(SegmentReader reader) {
    runKeys = reader.getKeys();
    runCount = reader.getRuns().getRunCount();
  }

  /** Returns the runs that have one of {@code keys}. */
  public BitSet findRuns(ColumnVector keys) {
    BitSet runs = new BitSet();
    for (int position = 0; position < keys.size(); position++) {
      int start = findRun(keys, position, 0, 0);
      if (start < runCount && compareRun(start, keys, position) == 0) {
        runs.set(start, findRun(keys, position, start, 1));
      }
    }
    return runs;
  }

  /** Returns the first run of {@code bucket} or a later one, or the run count if there is none. */
  public int findFirstRun(int bucket) {
    return searchRuns(0, run -> Buckets.computeBucket(readKey(run), 0) < bucket);
  }

  /**
   * Returns the first run from {@code low} whose comparison with a key is {@code minComparison} or
   * more.
   */
  private int findRun(ColumnVector keys, int position, int low, int minComparison) {
    return searchRuns(low, run -> compareRun(run, keys, position) < minComparison);
  }

  private int searchRuns(int low, IntPredicate precedesResult) {
    int high = runCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (precedesResult.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private ColumnVector readKey(int run) {
    probe.clear();
    probe.addRange(run, 0, 1);
    return KeyOrder.flattenKeys(runKeys.readValues(probe));
  }

  private int compareRun(int run, ColumnVector keys, int position) {
    ColumnVector runKey = readKey(run);
    int comparison = Buckets.computeBucket(runKey, 0) - Buckets.computeBucket(keys, position);
    return comparison != 0 ? comparison : KeyOrder.compareKeys(runKey, 0, keys, position);
  }
}
