package io.loglake.cache;

import io.loglake.core.table.Shard;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one bucket key, and sorts them by cluster value, time and source row. */
final class KeyRows {
  private static final int MIN_MEAN_CLUSTER_ROWS = 20;
  private static final int MAX_SHORT_CLUSTERS = 64;

  private final Shard shard;
  private final int @Nullable [] sourceRows;
  private long[] times = new long[0];
  private int[] positions = new int[0];
  private int rowCount;
  private long[] groupedTimes = new long[0];
  private int[] groupedPositions = new int[0];

  /** A span is a sequence of collected rows with one cluster value. */
  private final IntArrayList spanStarts = new IntArrayList();

  private final LongArrayList spanValues = new LongArrayList();
  private final Long2IntOpenHashMap nextRowByCluster = new Long2IntOpenHashMap();

  /** Receives the rows of one cluster in order. The arrays are valid during the call. */
  interface ClusterConsumer {
    void addCluster(long[] times, int[] positions, int start, int end);
  }

  /** {@code sourceRows} has a number for each position that breaks ties; null is the position. */
  KeyRows(Shard shard, int @Nullable [] sourceRows) {
    this.shard = shard;
    this.sourceRows = sourceRows;
  }

  /**
   * Adds those of the rows {@code start..end} of a part that are in the shard's stripe.
   *
   * @param clusterValues the result of {@link ClusterColumns#hashValues}, or null for one cluster
   * @param partPosition the position of the first row of the part
   */
  void addRows(
      long[] partTimes, long @Nullable [] clusterValues, int start, int end, int partPosition) {
    if (shard.stripeCount() == 1) {
      appendRows(partTimes, clusterValues, start, end, partPosition);
      return;
    }
    for (int from = start, to = start; from < end; from = ++to) {
      while (to < end && shard.containsTime(partTimes[to])) {
        to++;
      }
      if (from < to) {
        appendRows(partTimes, clusterValues, from, to, partPosition);
      }
    }
  }

  /** Passes the rows to {@code consumer} and removes them. */
  void drainClusters(ClusterConsumer consumer) {
    if (spanValues.size() > 1 && countClusterRows()) {
      drainGroupedClusters(consumer);
    } else if (rowCount > 0) {
      sortByTime(times, positions, 0, rowCount);
      consumer.addCluster(times, positions, 0, rowCount);
    }
    rowCount = 0;
    spanStarts.clear();
    spanValues.clear();
  }

  private void appendRows(
      long[] partTimes, long @Nullable [] clusterValues, int start, int end, int partPosition) {
    int length = end - start;
    if (rowCount + length > times.length) {
      times = Arrays.copyOf(times, Math.max(rowCount + length, 2 * times.length));
      positions = Arrays.copyOf(positions, times.length);
    }
    System.arraycopy(partTimes, start, times, rowCount, length);
    int shift = rowCount - start;
    for (int row = start; row < end; row++) {
      positions[row + shift] = partPosition + row;
    }
    for (int row = start; clusterValues != null && row < end; ) {
      long value = clusterValues[row];
      if (spanValues.isEmpty() || spanValues.topLong() != value) {
        spanStarts.add(row + shift);
        spanValues.add(value);
      }
      while (row < end && clusterValues[row] == value) {
        row++;
      }
    }
    rowCount += length;
  }

  /**
   * Returns false if the clusters are many and short, as in a time stripe of a hot key. Such rows
   * are cheaper to scan as long runs.
   */
  private boolean countClusterRows() {
    int maxClusterCount = Math.max(MAX_SHORT_CLUSTERS, rowCount / MIN_MEAN_CLUSTER_ROWS);
    nextRowByCluster.clear();
    nextRowByCluster.trim(MAX_SHORT_CLUSTERS);
    spanStarts.add(rowCount);
    int[] starts = spanStarts.elements();
    long[] values = spanValues.elements();
    for (int span = 0;
        span < spanValues.size() && nextRowByCluster.size() <= maxClusterCount;
        span++) {
      nextRowByCluster.addTo(values[span], starts[span + 1] - starts[span]);
    }
    return nextRowByCluster.size() <= maxClusterCount;
  }

  /** A stable counting sort of the spans leaves most clusters in time order. */
  private void drainGroupedClusters(ClusterConsumer consumer) {
    long[] clusters = nextRowByCluster.keySet().toLongArray();
    Arrays.sort(clusters);
    int start = 0;
    for (long cluster : clusters) {
      start += nextRowByCluster.put(cluster, start);
    }
    groupSpans();
    start = 0;
    for (long cluster : clusters) {
      int end = nextRowByCluster.get(cluster);
      sortByTime(groupedTimes, groupedPositions, start, end);
      consumer.addCluster(groupedTimes, groupedPositions, start, end);
      start = end;
    }
  }

  private void groupSpans() {
    if (groupedTimes.length < rowCount) {
      groupedTimes = new long[times.length];
      groupedPositions = new int[times.length];
    }
    int[] starts = spanStarts.elements();
    long[] values = spanValues.elements();
    for (int span = 0; span < spanValues.size(); span++) {
      int start = starts[span];
      int length = starts[span + 1] - start;
      int target = nextRowByCluster.addTo(values[span], length);
      if (length == 1) {
        groupedTimes[target] = times[start];
        groupedPositions[target] = positions[start];
      } else {
        System.arraycopy(times, start, groupedTimes, target, length);
        System.arraycopy(positions, start, groupedPositions, target, length);
      }
    }
  }

  private void sortByTime(long[] rowTimes, int[] rowPositions, int start, int end) {
    for (int row = start + 1; row < end; row++) {
      if (compareRows(rowTimes, rowPositions, row - 1, row) > 0) {
        reorderRows(rowTimes, rowPositions, start, end);
        return;
      }
    }
  }

  private void reorderRows(long[] rowTimes, int[] rowPositions, int start, int end) {
    long[] oldTimes = Arrays.copyOfRange(rowTimes, start, end);
    int[] oldPositions = Arrays.copyOfRange(rowPositions, start, end);
    int[] order = new int[end - start];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(order, (left, right) -> compareRows(oldTimes, oldPositions, left, right));
    for (int index = 0; index < order.length; index++) {
      rowTimes[start + index] = oldTimes[order[index]];
      rowPositions[start + index] = oldPositions[order[index]];
    }
  }

  private int compareRows(long[] rowTimes, int[] rowPositions, int left, int right) {
    if (rowTimes[left] != rowTimes[right]) {
      return rowTimes[left] < rowTimes[right] ? -1 : 1;
    }
    return sourceRows == null
        ? rowPositions[left] - rowPositions[right]
        : sourceRows[rowPositions[left]] - sourceRows[rowPositions[right]];
  }
}
