package io.loglake.cache.order;

import io.loglake.cache.block.IntRanges;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** All rows of a few bucket keys, in the order of the keys. */
final class KeyBatch {

  private final int maxRowCount;
  private final VectorBuilder keys;
  private int rowCount;
  long[] times = new long[0];
  int[] positions = new int[0];

  /** A hash of each row's cluster value. A collision only joins two clusters of one key. */
  int[] clusterHashes = new int[0];

  /**
   * For the first row of a key or of one of its clusters, the number of the batch's keys up to that
   * one; otherwise 0.
   */
  int[] keyNumbers = new int[0];

  KeyBatch(DataType keyType, int maxRowCount) {

    this.maxRowCount = maxRowCount;
    keys = new VectorBuilder(keyType);
  }

  int getRowCount() {
    return rowCount;
  }

  ColumnVector getKeys() {
    return keys.build();
  }

  /**
   * Adds the rows {@code start..end} of a part. {@code partHashes} is null without a cluster
   * column.
   */
  void addRows(
      long[] partTimes, int[] partPositions, int @Nullable [] partHashes, int start, int end) {
    if (rowCount + end - start > times.length) {
      growArrays((int) Math.min(maxRowCount, 2L * (rowCount + end - start)));
    }
    System.arraycopy(partTimes, start, times, rowCount, end - start);
    System.arraycopy(partPositions, start, positions, rowCount, end - start);
    if (partHashes != null) {
      System.arraycopy(partHashes, start, clusterHashes, rowCount, end - start);
    }
    rowCount += end - start;
  }

  /** Adds the key at {@code position} of {@code source}, whose rows start at {@code firstRow}. */
  void addKey(ColumnVector source, int position, int firstRow) {
    keys.appendFrom(source, position);
    keyNumbers[firstRow] = keys.size();
  }

  /**
   * Removes those of the last key's rows from {@code firstRow} on that are not in {@code shard}'s
   * stripe.
   */
  void keepStripe(Shard shard, int firstRow) {
    int endRow = rowCount;
    rowCount = firstRow;
    for (int row = firstRow; row < endRow; row++) {
      if (shard.containsTime(times[row])) {
        times[rowCount] = times[row];
        positions[rowCount] = positions[row];
        clusterHashes[rowCount++] = clusterHashes[row];
      }
    }
  }

  void clear() {
    // A key without rows in the stripe has its number after the last row.
    Arrays.fill(keyNumbers, 0, Math.min(keyNumbers.length, rowCount + 1), 0);
    keys.clear();
    rowCount = 0;
  }

  private void growArrays(int capacity) {
    times = Arrays.copyOf(times, capacity);
    positions = Arrays.copyOf(positions, capacity + IntRanges.PADDING);
    clusterHashes = Arrays.copyOf(clusterHashes, capacity);
    keyNumbers = Arrays.copyOf(keyNumbers, capacity);
  }
}
