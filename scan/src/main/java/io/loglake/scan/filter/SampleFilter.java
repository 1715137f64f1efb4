package io.loglake.scan.filter;

import io.loglake.cache.segment.KeySearch;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.engine.function.BucketSample;
import java.util.Arrays;
import java.util.BitSet;

/** Keeps the runs of the buckets of a sample. */
record SampleFilter(SegmentReader reader, BucketSample sample) implements RowFilter {
  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    KeySearch search = new KeySearch(reader);
    BitSet runs = new BitSet();
    for (BucketRange range : sample.intersectRange(BucketRange.ALL)) {
      runs.set(search.findFirstRun(range.start()), search.findFirstRun(range.end()));
    }
    Bitmaps.intersect(anyRuns, Arrays.copyOf(runs.toLongArray(), anyRuns.length));
  }

  @Override
  public long matchRows(int run, int offset) {
    return -1;
  }
}
