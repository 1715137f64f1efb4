package io.loglake.cache;

import io.loglake.cache.column.Runs;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Sorts the rows of a segment by bucket, key, cluster value, time and source row, and divides them
 * into {@link Runs}. The order is total, so every way of building a segment gives the same rows.
 *
 * @param positions the input position of each row
 * @param runStarts the first row of each run, then the row count
 * @param times the time of each row
 */
record RowOrder(int[] positions, int[] runStarts, long[] times) {
  /** A longer pause starts a new run, which keeps very late rows out of their session's range. */
  private static final long MAX_GAP_MILLIS = 1 << 20;

  private static final long MAX_NARROW_SPAN_MILLIS = (1 << 24) - 1;
  private static final long MAX_SPAN_MILLIS = 1 << 30;

  /** Pauses are ignored where they would cut runs shorter than this on average. */
  private static final int MIN_MEAN_RUN_LENGTH = 8;

  private static final int MIN_MEAN_CLUSTER_ROWS = 20;
  private static final int MAX_SHORT_CLUSTERS = 64;

  /**
   * Rows in any order; the sort is fast if equal keys are mostly adjacent.
   *
   * @param times with {@code Long.MIN_VALUE} for NULL
   * @param clusterValues the result of {@link ClusterColumns#hashValues}, or all zero
   * @param sourceRows distinct numbers that break ties
   */
  record Input(ColumnVector keys, long[] times, long[] clusterValues, int[] sourceRows) {}

  static RowOrder sortRows(Input input, Shard shard) {
    ColumnVector keys = input.keys;
    IntArrayList starts = new IntArrayList();
    for (int position = 0; position < keys.size(); position++) {
      if (position == 0 || KeyOrder.compareKeys(keys, position - 1, keys, position) != 0) {
        starts.add(position);
      }
    }
    starts.add(keys.size());
    int[] sequenceStarts = starts.elements();
    int[] sequences = sortSequences(keys, sequenceStarts, starts.size() - 1);
    int[] positions = new int[keys.size()];
    BitSet keyStartRows = new BitSet();
    int rowCount = 0;
    int keyStart = 0;
    for (int index = 0; index < sequences.length; index++) {
      int start = sequenceStarts[sequences[index]];
      for (int position = start; position < sequenceStarts[sequences[index] + 1]; position++) {
        if (shard.stripeCount() == 1 || shard.containsTime(input.times[position])) {
          positions[rowCount++] = position;
        }
      }
      boolean endsKey =
          index == sequences.length - 1
              || KeyOrder.compareKeys(keys, start, keys, sequenceStarts[sequences[index + 1]]) != 0;
      if (endsKey && rowCount > keyStart) {
        keyStartRows.set(keyStart);
        sortKeyRows(input, positions, keyStart, rowCount);
        keyStart = rowCount;
      }
    }
    return divideRuns(input, IntArrays.trim(positions, rowCount), keyStartRows);
  }

  /** Sorts sequences of equal keys by bucket and key. */
  private static int[] sortSequences(ColumnVector keys, int[] starts, int count) {
    int[] buckets = new int[count];
    Arrays.setAll(buckets, sequence -> Buckets.computeBucket(keys, starts[sequence]));
    int[] sequences = IntStream.range(0, count).toArray();
    IntArrays.mergeSort(
        sequences,
        (left, right) ->
            buckets[left] != buckets[right]
                ? buckets[left] - buckets[right]
                : KeyOrder.compareKeys(keys, starts[left], keys, starts[right]));
    return sequences;
  }

  private static void sortKeyRows(Input input, int[] positions, int start, int end) {
    int row = start + 1;
    while (row < end
        && input.clusterValues[positions[row]] == input.clusterValues[positions[start]]
        && compareRows(input, positions[row - 1], positions[row]) < 0) {
      row++;
    }
    if (row == end) {
      return;
    }
    // A stable counting sort by cluster value leaves most clusters in time order.
    int[] rows = Arrays.copyOfRange(positions, start, end);
    Long2IntOpenHashMap nextRowByCluster = new Long2IntOpenHashMap();
    for (int position : rows) {
      nextRowByCluster.addTo(input.clusterValues[position], 1);
    }
    if (nextRowByCluster.size()
        > Math.max(MAX_SHORT_CLUSTERS, rows.length / MIN_MEAN_CLUSTER_ROWS)) {
      // Many short clusters, as in a time stripe of a hot key, are cheaper to scan as long runs.
      Arrays.stream(rows).forEach(position -> input.clusterValues[position] = 0);
      sortKeyRows(input, positions, start, end);
      return;
    }
    long[] clusters = nextRowByCluster.keySet().toLongArray();
    Arrays.sort(clusters);
    int clusterStart = start;
    for (long cluster : clusters) {
      clusterStart += nextRowByCluster.put(cluster, clusterStart);
    }
    for (int position : rows) {
      positions[nextRowByCluster.addTo(input.clusterValues[position], 1)] = position;
    }
    System.arraycopy(positions, start, rows, 0, rows.length);
    IntArrays.mergeSort(rows, (left, right) -> compareRows(input, left, right));
    System.arraycopy(rows, 0, positions, start, rows.length);
  }

  private static int compareRows(Input input, int left, int right) {
    if (input.clusterValues[left] != input.clusterValues[right]) {
      return Long.compare(input.clusterValues[left], input.clusterValues[right]);
    }
    return input.times[left] != input.times[right]
        ? Long.compare(input.times[left], input.times[right])
        : input.sourceRows[left] - input.sourceRows[right];
  }

  private static RowOrder divideRuns(Input input, int[] positions, BitSet keyStartRows) {
    long[] times = new long[positions.length];
    BitSet clusterStartRows = (BitSet) keyStartRows.clone();
    int gapCount = 0;
    for (int row = 0; row < times.length; row++) {
      times[row] = input.times[positions[row]];
      if (row > 0
          && input.clusterValues[positions[row]] != input.clusterValues[positions[row - 1]]) {
        clusterStartRows.set(row);
      } else if (row > 0
          && exceeds(times[row - 1], times[row], MAX_GAP_MILLIS)
          && !keyStartRows.get(row)) {
        gapCount++;
      }
    }
    long maxGapMillis =
        gapCount > times.length / MIN_MEAN_RUN_LENGTH ? MAX_SPAN_MILLIS : MAX_GAP_MILLIS;
    long maxSpanMillis = maxGapMillis == MAX_GAP_MILLIS ? MAX_NARROW_SPAN_MILLIS : MAX_SPAN_MILLIS;
    IntArrayList runStarts = new IntArrayList();
    for (int row = 0, runStart = 0; row < times.length; row++) {
      if (clusterStartRows.get(row)
          || row - runStart == Runs.MAX_RUN_LENGTH
          || exceeds(times[row - 1], times[row], maxGapMillis)
          || exceeds(times[runStart], times[row], maxSpanMillis)) {
        runStarts.add(row);
        runStart = row;
      }
    }
    runStarts.add(times.length);
    return new RowOrder(positions, runStarts.toIntArray(), times);
  }

  private static boolean exceeds(long earlierMillis, long laterMillis, long limitMillis) {
    return Long.compareUnsigned(laterMillis - earlierMillis, limitMillis) > 0;
  }
}
