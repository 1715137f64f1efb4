package io.loglake.cache.order;

import io.loglake.cache.block.ChangeBitmap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of each key of a {@link KeyBatch}: those of a cluster by time and source row, and
 * the clusters by their first rows. A file sorts a key by time, so its rows move only if clusters
 * overlap. A <i>span</i> is a sequence of rows of one cluster that is known to be in order.
 */
final class KeyRowSorter {
  private static final int MIN_MEAN_CLUSTER_ROWS = 20;
  private static final int MAX_SHORT_CLUSTERS = 64;

  private final KeyBatch batch;
  private final int @Nullable [] sourceRows;
  private final ChangeBitmap changes = new ChangeBitmap();
  private int[] spanStarts = new int[0];
  private int[] spanClusters = new int[0];

  /**
   * A hash table of the current key's clusters. A slot has one more than a cluster's index, or 0.
   */
  private int[] slots = new int[0];

  private int[] firstRowByCluster = new int[0];

  /** The row count of each cluster, and later the index of its next row. */
  private int[] countByCluster = new int[0];

  private long[] copiedTimes = new long[0];
  private int[] copiedPositions = new int[0];

  /** {@code sourceRows} has a number for each position that breaks ties; null is the position. */
  KeyRowSorter(KeyBatch batch, int @Nullable [] sourceRows) {
    this.batch = batch;
    this.sourceRows = sourceRows;
  }

  /**
   * Sorts the times and positions of a batch with rows, and sets the key number at the start of
   * each cluster.
   */
  void sortRows() {
    int spanCount = findSpans();
    for (int span = 0, endSpan; span < spanCount; span = endSpan) {
      endSpan = span + 1;
      while (endSpan < spanCount && batch.keyNumbers[spanStarts[endSpan]] == 0) {
        endSpan++;
      }
      if (endSpan > span + 1) {
        sortKey(span, endSpan);
      }
    }
  }

  private int findSpans() {
    changes.reset(batch.getRowCount());
    changes.addNonzeros(batch.keyNumbers);
    changes.addOtherSteps(batch.clusterHashes, 0);
    // A key's positions ascend, so equal times are in order unless source rows decide.
    changes.addStepsOutside(batch.times, sourceRows == null ? 0 : 1, Long.MAX_VALUE);
    spanStarts = IntArrays.grow(spanStarts, changes.countChanges() + 2, 0);
    return changes.listStarts(spanStarts);
  }

  private void sortKey(int firstSpan, int endSpan) {
    int start = spanStarts[firstSpan];
    int end = spanStarts[endSpan];
    // Many short clusters, as in a time stripe of a hot key, are cheaper to scan as long runs.
    int maxClusterCount = Math.max(MAX_SHORT_CLUSTERS, (end - start) / MIN_MEAN_CLUSTER_ROWS);
    int clusterCount =
        findClusters(firstSpan, endSpan, Math.min(endSpan - firstSpan, maxClusterCount + 1));
    if (clusterCount == 1 || clusterCount > maxClusterCount) {
      sortByTime(start, end);
      return;
    }
    int[] clusters = new int[clusterCount];
    boolean isOrdered = true;
    for (int cluster = 1; cluster < clusterCount; cluster++) {
      clusters[cluster] = cluster;
      isOrdered &= compareClusters(cluster - 1, cluster) < 0;
    }
    if (!isOrdered) {
      IntArrays.mergeSort(clusters, this::compareClusters);
    }
    int row = start;
    for (int cluster : clusters) {
      batch.keyNumbers[row] = batch.keyNumbers[start];
      int count = countByCluster[cluster];
      countByCluster[cluster] = row;
      row += count;
    }
    if (!isOrdered || clusterCount < endSpan - firstSpan) {
      groupSpans(firstSpan, endSpan);
      for (int cluster : clusters) {
        sortByTime(start, countByCluster[cluster]);
        start = countByCluster[cluster];
      }
    }
  }

  /** Returns the number of clusters among some spans, but stops at {@code clusterLimit}. */
  private int findClusters(int firstSpan, int endSpan, int clusterLimit) {
    int slotCount = 4 * Integer.highestOneBit(clusterLimit);
    slots = IntArrays.grow(slots, slotCount, 0);
    Arrays.fill(slots, 0, slotCount, 0);
    firstRowByCluster = IntArrays.grow(firstRowByCluster, clusterLimit, 0);
    countByCluster = IntArrays.grow(countByCluster, clusterLimit, 0);
    spanClusters = IntArrays.grow(spanClusters, endSpan - firstSpan, 0);
    int[] hashes = batch.clusterHashes;
    int clusterCount = 0;
    for (int span = firstSpan; span < endSpan && clusterCount < clusterLimit; span++) {
      int row = spanStarts[span];
      int slot = hashes[row] >>> Integer.numberOfLeadingZeros(slotCount - 1);
      while (slots[slot] != 0 && hashes[firstRowByCluster[slots[slot] - 1]] != hashes[row]) {
        slot = (slot + 1) & (slotCount - 1);
      }
      int cluster = slots[slot] - 1;
      if (cluster < 0) {
        cluster = clusterCount++;
        slots[slot] = clusterCount;
        countByCluster[cluster] = 0;
        firstRowByCluster[cluster] = row;
      } else if (compareRows(row, firstRowByCluster[cluster]) < 0) {
        firstRowByCluster[cluster] = row;
      }
      countByCluster[cluster] += spanStarts[span + 1] - row;
      spanClusters[span - firstSpan] = cluster;
    }
    return clusterCount;
  }

  /** A stable counting sort of the spans leaves most clusters in time order. */
  private void groupSpans(int firstSpan, int endSpan) {
    int start = spanStarts[firstSpan];
    int count = spanStarts[endSpan] - start;
    copyRows(start, count);
    for (int index = 0, span = firstSpan; index < count; index++) {
      int row = countByCluster[spanClusters[span - firstSpan]]++;
      batch.times[row] = copiedTimes[index];
      batch.positions[row] = copiedPositions[index];
      // Adds 1 after the last row of the span, without a branch.
      span += (spanStarts[span + 1] - start - index - 2) >>> 31;
    }
  }

  /** Merges adjacent ascending sequences until one is left. */
  private void sortByTime(int start, int end) {
    int from = start;
    for (int middle = findAscentEnd(from, end);
        from > start || middle < end;
        middle = findAscentEnd(from, end)) {
      int to = middle == end ? end : findAscentEnd(middle, end);
      mergeRows(from, middle, to);
      from = to == end ? start : to;
    }
  }

  private int findAscentEnd(int start, int end) {
    int row = start + 1;
    while (row < end && compareRows(row - 1, row) < 0) {
      row++;
    }
    return row;
  }

  private void mergeRows(int start, int middle, int end) {
    long[] times = batch.times;
    int[] positions = batch.positions;
    copyRows(start, middle - start);
    for (int row = start, left = 0, right = middle; row < right; row++) {
      if (right < end
          && compare(times[right], positions[right], copiedTimes[left], copiedPositions[left])
              < 0) {
        times[row] = times[right];
        positions[row] = positions[right++];
      } else {
        times[row] = copiedTimes[left];
        positions[row] = copiedPositions[left++];
      }
    }
  }

  private void copyRows(int start, int count) {
    copiedTimes = LongArrays.grow(copiedTimes, count, 0);
    copiedPositions = IntArrays.grow(copiedPositions, count, 0);
    System.arraycopy(batch.times, start, copiedTimes, 0, count);
    System.arraycopy(batch.positions, start, copiedPositions, 0, count);
  }

  private int compareClusters(int left, int right) {
    return compareRows(firstRowByCluster[left], firstRowByCluster[right]);
  }

  private int compareRows(int left, int right) {
    return compare(
        batch.times[left], batch.positions[left], batch.times[right], batch.positions[right]);
  }

  private int compare(long leftTime, int leftPosition, long rightTime, int rightPosition) {
    if (leftTime != rightTime) {
      return leftTime < rightTime ? -1 : 1;
    }
    return sourceRows == null
        ? leftPosition - rightPosition
        : sourceRows[leftPosition] - sourceRows[rightPosition];
  }
}
