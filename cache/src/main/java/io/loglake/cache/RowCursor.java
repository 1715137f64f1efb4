package io.loglake.cache;

import io.loglake.core.table.Buckets;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads an input of {@link RowOrder} key by key, and holds one part of it at a time. */
final class RowCursor implements Comparable<RowCursor> {
  private final Iterator<ColumnVector> keyParts;
  private final Iterator<ColumnVector> timeParts;
  private final Iterator<ColumnVector> clusterParts;
  private ColumnVector keys = new LongVector(new long[0], null, 0);
  private long[] times = new long[0];
  private long @Nullable [] clusterValues;
  private int partPosition;
  private int offset;
  private int bucket;

  /** {@code firstPosition} is the number of rows in the inputs before {@code input}. */
  RowCursor(RowOrder.Input input, int firstPosition) {
    keyParts = input.keys().iterator();
    timeParts = input.times().iterator();
    clusterParts = input.clusterValues().iterator();
    partPosition = firstPosition;
  }

  /** Moves to the next key, and returns whether there is one. */
  boolean findNextKey() {
    if (!loadPart()) {
      return false;
    }
    bucket = Buckets.computeBucket(keys, offset);
    return true;
  }

  int getBucket() {
    return bucket;
  }

  void appendKey(VectorBuilder target) {
    target.appendFrom(keys, offset);
  }

  /** Compares the current key with the last of {@code otherKeys}. */
  int compareKey(ColumnVector otherKeys) {
    return KeyOrder.compareKeys(keys, offset, otherKeys, otherKeys.size() - 1);
  }

  /** Moves the rows of the current key, which is the last of {@code keysSoFar}, to {@code rows}. */
  void readRows(ColumnVector keysSoFar, KeyRows rows) {
    do {
      int end = findKeyEnd();
      rows.addRows(times, clusterValues, offset, end, partPosition);
      offset = end;
    } while (offset == keys.size() && loadPart() && compareKey(keysSoFar) == 0);
  }

  @Override
  public int compareTo(RowCursor other) {
    int order =
        bucket != other.bucket
            ? bucket - other.bucket
            : KeyOrder.compareKeys(keys, offset, other.keys, other.offset);
    return order != 0 ? order : partPosition - other.partPosition;
  }

  private int findKeyEnd() {
    int size = keys.size();
    if (keys instanceof LongVector numbers && numbers.nulls() == null) {
      long[] values = numbers.values();
      int lastOffset = Arrays.mismatch(values, offset, size - 1, values, offset + 1, size);
      return lastOffset < 0 ? size : offset + lastOffset + 1;
    }
    int end = offset + 1;
    while (end < size && KeyOrder.compareKeys(keys, offset, keys, end) == 0) {
      end++;
    }
    return end;
  }

  /** Decodes the next parts if the current one has no rows left; returns false at the end. */
  private boolean loadPart() {
    while (offset == keys.size()) {
      if (!keyParts.hasNext()) {
        return false;
      }
      partPosition += offset;
      offset = 0;
      keys = KeyOrder.flattenKeys(keyParts.next());
      times = hashValues(timeParts.next());
      clusterValues = clusterParts.hasNext() ? hashValues(clusterParts.next()) : null;
    }
    return true;
  }

  private static long[] hashValues(ColumnVector values) {
    return values instanceof LongVector numbers && numbers.nulls() == null
        ? numbers.values()
        : ClusterColumns.hashValues(values);
  }
}
