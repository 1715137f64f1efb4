package io.loglake.scan.filter;

import io.loglake.cache.segment.KeySearch;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import java.util.Arrays;

/** Keeps the runs of given bucket keys. */
public final class KeyFilter implements RowFilter {
  private final KeySearch search;
  private final ColumnVector keys;

  public KeyFilter(SegmentReader reader, ColumnVector keys) {
    search = new KeySearch(reader);
    this.keys = keys;
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    Bitmaps.intersect(anyRuns, Arrays.copyOf(search.findRuns(keys).toLongArray(), anyRuns.length));
  }

  @Override
  public long matchRows(int run, int offset) {
    return -1;
  }
}
