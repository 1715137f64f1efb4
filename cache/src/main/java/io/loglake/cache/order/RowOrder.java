package io.loglake.cache.order;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.ChangeBitmap;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.RunKeys;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of a segment by bucket and key, and then as {@link KeyRowSorter} does, and divides
 * them into {@link Runs}. The order is total, so every way of building a segment gives the same
 * rows. It merges the inputs in batches of whole keys, so the rows that it works on stay in the CPU
 * cache.
 */
public final class RowOrder implements AutoCloseable {
  /** A longer pause starts a new run, which keeps very late rows out of their session's range. */
  public static final long MAX_GAP_MILLIS = 1 << 20;

  private static final long MAX_NARROW_SPAN_MILLIS = (1 << 24) - 1;
  private static final long MAX_SPAN_MILLIS = 1 << 30;

  /** Pauses are ignored where they would cut runs shorter than this on average. */
  private static final int MIN_MEAN_RUN_LENGTH = 8;

  /**
   * With this many pauses beyond that rate, the sort starts again without reading the other rows.
   */
  private static final int MAX_EXCESS_GAP_COUNT = 2048;

  private static final int MIN_BATCH_ROWS = 2048;

  private final Runs.Builder runs = new Runs.Builder();
  private final TimeColumn.Builder times;
  private final RowExtents.Builder positions;
  private final RunKeys keys;
  private final KeyBatch batch;
  private final KeyRowSorter sorter;
  private final long maxGapMillis;
  private final long maxSpanMillis;
  private int gapCount;

  /** The maximum after any run, which unlike the count after a batch is equal for all inputs. */
  private int maxExcessGapCount;

  private final ChangeBitmap changes = new ChangeBitmap();
  private int[] burstStarts = new int[0];
  private final IntArrayList runStarts = new IntArrayList();
  private final IntArrayList runKeys = new IntArrayList();

  /**
   * Rows in the order of bucket and key. The parts of the three columns have equal sizes.
   *
   * @param clusterValues empty if the segment has no cluster column
   */
  public record Input(
      int rowCount,
      Iterable<DensePage> keys,
      Iterable<DensePage> times,
      Iterable<DensePage> clusterValues) {}

  private RowOrder(
      DataType keyType, int maxRowCount, int @Nullable [] sourceRows, boolean splitsAtPauses) {
    maxGapMillis = splitsAtPauses ? MAX_GAP_MILLIS : MAX_SPAN_MILLIS;
    maxSpanMillis = splitsAtPauses ? MAX_NARROW_SPAN_MILLIS : MAX_SPAN_MILLIS;
    times = new TimeColumn.Builder(maxRowCount, maxSpanMillis);
    keys = new RunKeys(keyType);
    positions = new RowExtents.Builder(maxRowCount);
    batch = new KeyBatch(keyType, maxRowCount);
    sorter = new KeyRowSorter(batch, sourceRows);
  }

  /**
   * Orders those rows of {@code inputs} that are in {@code shard}. Positions count through all
   * inputs.
   *
   * @param sourceRows a distinct number for each position, which breaks ties; null is the position
   */
  public static RowOrder sortRows(
      List<Input> inputs, int @Nullable [] sourceRows, DataType keyType, Shard shard) {
    int rowCount = inputs.stream().mapToInt(Input::rowCount).sum();
    for (boolean splitsAtPauses = true; ; splitsAtPauses = false) {
      RowOrder order = new RowOrder(keyType, rowCount, sourceRows, splitsAtPauses);
      boolean isComplete = false;
      try {
        isComplete = order.tryMergeInputs(inputs, shard, splitsAtPauses);
      } finally {
        if (!isComplete) {
          order.close();
        }
      }
      if (isComplete) {
        return order;
      }
    }
  }

  public Block buildRuns() {
    return runs.build();
  }

  public Block buildTimes() {
    return times.build();
  }

  public Block buildKeys() {
    return keys.build();
  }

  /** Returns the {@link RowExtents} of the positions in the inputs. */
  public Block buildPositions() {
    return positions.build();
  }

  @Override
  public void close() {
    runs.close();
    times.close();
    keys.close();
    positions.close();
  }

  /** Returns false if {@code splitsAtPauses} and that gives too short runs. */
  private boolean tryMergeInputs(List<Input> inputs, Shard shard, boolean splitsAtPauses) {
    InputMerger merger = new InputMerger(inputs, shard);
    while (merger.fillBatch(batch, MIN_BATCH_ROWS)) {
      sorter.sortRows();
      addRuns();
      batch.clear();
      if (splitsAtPauses && maxExcessGapCount > MAX_EXCESS_GAP_COUNT) {
        return false;
      }
    }
    return !splitsAtPauses || countExcessGaps() <= 0;
  }

  private int countExcessGaps() {
    return gapCount - runs.getRowCount() / MIN_MEAN_RUN_LENGTH;
  }

  private void addRuns() {
    int rowCount = batch.getRowCount();
    changes.reset(rowCount);
    changes.addNonzeros(batch.keyNumbers);
    changes.addStepsOutside(batch.times, 0, maxGapMillis);
    burstStarts = IntArrays.grow(burstStarts, changes.countChanges() + 2, 0);
    int burstCount = changes.listStarts(burstStarts);
    changes.reset(rowCount);
    changes.addStepsOutside(batch.times, 0, 0);
    runStarts.clear();
    runKeys.clear();
    addBursts(burstCount);
    runStarts.add(rowCount);
    keys.addRuns(batch.getKeys(), runKeys.elements(), runKeys.size());
    positions.addRows(batch.positions, rowCount);
    // The positions are no longer needed, and a hot key's arrays are large.
    copyLowBits(batch.times, rowCount, batch.positions);
    times.addRuns(batch.positions, runStarts.elements(), runKeys.size());
  }

  /** A burst is the rows of a cluster between pauses, and is one run unless it is too long. */
  private void addBursts(int burstCount) {
    long[] rowTimes = batch.times;
    for (int burst = 0, start = 0, keyNumber = 0; burst < burstCount; burst++) {
      // The key number is 0 only inside a cluster.
      gapCount += (batch.keyNumbers[start] - 1) >>> 31;
      keyNumber = Math.max(keyNumber, batch.keyNumbers[start]);
      do {
        int end = Math.min(burstStarts[burst + 1], start + Runs.MAX_RUN_LENGTH);
        if (rowTimes[end - 1] - rowTimes[start] > maxSpanMillis) {
          end = start + 1;
          while (rowTimes[end] - rowTimes[start] <= maxSpanMillis) {
            end++;
          }
        }
        runs.addRun(
            rowTimes[start],
            rowTimes[end - 1],
            end - start,
            end - start - 1 - changes.countChanges(start, end));
        runStarts.add(start);
        runKeys.add(keyNumber - 1);
        start = end;
      } while (start < burstStarts[burst + 1]);
      maxExcessGapCount = Math.max(maxExcessGapCount, countExcessGaps());
    }
  }

  private static void copyLowBits(long[] values, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = (int) values[index];
    }
  }
}
