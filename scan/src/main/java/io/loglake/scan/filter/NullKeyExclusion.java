package io.loglake.scan.filter;

import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import java.util.Collections;

/** Removes the runs whose bucket key is NULL, which are adjacent. */
final class NullKeyExclusion implements RowFilter {
  private final KeyFilter nullKey;

  NullKeyExclusion(SegmentReader reader, DataType keyType) {
    nullKey = new KeyFilter(reader, Vectors.createVector(keyType, Collections.singletonList(null)));
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    long[] nullRuns = anyRuns.clone();
    nullKey.restrictRuns(nullRuns, allRuns);
    Bitmaps.subtract(anyRuns, nullRuns);
  }

  @Override
  public long matchRows(int run, int offset) {
    return -1;
  }
}
