package io.loglake.cache;

import io.loglake.cache.column.RowMapping;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of a segment by bucket, key, cluster value, time and source row, and divides them
 * into {@link Runs}. The order is total, so every way of building a segment gives the same rows. It
 * merges the inputs key by key, so the rows that it works on stay in the CPU cache.
 */
final class RowOrder implements KeyRows.ClusterConsumer {
  /** A longer pause starts a new run, which keeps very late rows out of their session's range. */
  private static final long MAX_GAP_MILLIS = 1 << 20;

  private static final long MAX_NARROW_SPAN_MILLIS = (1 << 24) - 1;
  private static final long MAX_SPAN_MILLIS = 1 << 30;

  /** Pauses are ignored where they would cut runs shorter than this on average. */
  private static final int MIN_MEAN_RUN_LENGTH = 8;

  final Runs.Builder runs = new Runs.Builder();
  final TimeColumn.Builder times;
  final RowMapping.Builder positions = new RowMapping.Builder();

  /** The distinct keys, and for each run the position of its key among them. */
  final VectorBuilder keys;

  final IntArrayList runKeys = new IntArrayList();

  private final long maxGapMillis;
  private final long maxSpanMillis;
  private int gapCount;

  /**
   * Rows in the order of bucket and key. The parts of the three columns have equal sizes.
   *
   * @param clusterValues empty if the segment has no cluster column
   */
  record Input(
      int rowCount,
      Iterable<ColumnVector> keys,
      Iterable<ColumnVector> times,
      Iterable<ColumnVector> clusterValues) {}

  private RowOrder(DataType keyType, int maxRowCount, long maxGapMillis, long maxSpanMillis) {
    this.maxGapMillis = maxGapMillis;
    this.maxSpanMillis = maxSpanMillis;
    keys = new VectorBuilder(keyType);
    times = new TimeColumn.Builder(maxRowCount, maxSpanMillis);
  }

  /**
   * Orders those rows of {@code inputs} that are in {@code shard}. Positions count through all
   * inputs.
   *
   * @param sourceRows a distinct number for each position, which breaks ties; null is the position
   */
  static RowOrder sortRows(
      List<Input> inputs, int @Nullable [] sourceRows, DataType keyType, Shard shard) {
    int rowCount = inputs.stream().mapToInt(Input::rowCount).sum();
    KeyRows keyRows = new KeyRows(shard, sourceRows);
    RowOrder order = new RowOrder(keyType, rowCount, MAX_GAP_MILLIS, MAX_NARROW_SPAN_MILLIS);
    order.mergeInputs(inputs, keyRows);
    if (order.gapCount > order.runs.getRowCount() / MIN_MEAN_RUN_LENGTH) {
      order = new RowOrder(keyType, rowCount, MAX_SPAN_MILLIS, MAX_SPAN_MILLIS);
      order.mergeInputs(inputs, keyRows);
    }
    return order;
  }

  @Override
  public void addCluster(long[] rowTimes, int[] rowPositions, int start, int end) {
    int runStart = start;
    if (end - start > Runs.MAX_RUN_LENGTH
        || exceeds(rowTimes[start], rowTimes[end - 1], maxGapMillis)) {
      for (int row = start + 1; row < end; row++) {
        boolean isGap = exceeds(rowTimes[row - 1], rowTimes[row], maxGapMillis);
        if (isGap
            || row - runStart == Runs.MAX_RUN_LENGTH
            || exceeds(rowTimes[runStart], rowTimes[row], maxSpanMillis)) {
          gapCount += isGap ? 1 : 0;
          addRun(rowTimes, rowPositions, runStart, row);
          runStart = row;
        }
      }
    }
    addRun(rowTimes, rowPositions, runStart, end);
  }

  private void mergeInputs(List<Input> inputs, KeyRows keyRows) {
    PriorityQueue<RowCursor> cursors = new PriorityQueue<>();
    int firstPosition = 0;
    for (Input input : inputs) {
      RowCursor cursor = new RowCursor(input, firstPosition);
      if (cursor.findNextKey()) {
        cursors.add(cursor);
      }
      firstPosition += input.rowCount;
    }
    while (!cursors.isEmpty()) {
      collectNextKey(cursors, keyRows);
      keyRows.drainClusters(this);
    }
  }

  private void collectNextKey(PriorityQueue<RowCursor> cursors, KeyRows keyRows) {
    int bucket = cursors.element().getBucket();
    cursors.element().appendKey(keys);
    ColumnVector keysSoFar = keys.build();
    do {
      RowCursor cursor = cursors.remove();
      cursor.readRows(keysSoFar, keyRows);
      if (cursor.findNextKey()) {
        if (cursor.getBucket() < bucket
            || (cursor.getBucket() == bucket && cursor.compareKey(keysSoFar) < 0)) {
          throw new LogLakeException(
              ErrorCode.DATA_CORRUPTED,
              "Rows of a data file are not sorted by bucket and key: bucket=%d, nextBucket=%d"
                  .formatted(bucket, cursor.getBucket()));
        }
        cursors.add(cursor);
      }
    } while (!cursors.isEmpty() && cursors.element().compareKey(keysSoFar) == 0);
  }

  private void addRun(long[] rowTimes, int[] rowPositions, int start, int end) {
    runs.addRun(rowTimes, start, end);
    times.addRun(rowTimes, start, end);
    positions.addRun(rowPositions, start, end);
    runKeys.add(keys.size() - 1);
  }

  private static boolean exceeds(long earlierMillis, long laterMillis, long limitMillis) {
    return Long.compareUnsigned(laterMillis - earlierMillis, limitMillis) > 0;
  }
}
