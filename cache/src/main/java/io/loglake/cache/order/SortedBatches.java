package io.loglake.cache.order;

import io.loglake.cache.block.ChangeBitmap;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges inputs into batches of whole bucket keys, sorts each as {@link KeyRowSorter} does, and
 * divides it into runs. The order is total, so equal rows always give equal runs. It uses only the
 * heap. The results of a batch are valid until the next one. Not thread-safe.
 */
public final class SortedBatches {
  /** A longer pause starts a new run, which keeps very late rows out of their session's range. */
  static final long MAX_GAP_MILLIS = 1 << 20;

  private static final long MAX_NARROW_SPAN_MILLIS = (1 << 24) - 1;
  private static final long MAX_SPAN_MILLIS = 1 << 30;

  /** Pauses are ignored where they would cut runs shorter than this on average. */
  private static final int MIN_MEAN_RUN_LENGTH = 8;

  private final InputMerger merger;
  private final KeyBatch batch;
  private final KeyRowSorter sorter;
  private final long maxGapMillis;
  private final long maxSpanMillis;
  private final ChangeBitmap changes = new ChangeBitmap();
  private final IntArrayList runStarts = new IntArrayList();
  private final IntArrayList runKeys = new IntArrayList();
  private int[] burstStarts = new int[0];
  private int earlierRowCount;
  private int gapCount;
  private int maxExcessGapCount;

  /**
   * Orders those rows of {@code inputs} that are in {@code shard}. Positions count through all
   * inputs.
   *
   * @param sourceRows a distinct number for each position, which breaks ties; null is the position
   */
  public SortedBatches(
      List<RowOrder.Input> inputs,
      int @Nullable [] sourceRows,
      DataType keyType,
      Shard shard,
      boolean splitsAtPauses) {
    maxGapMillis = splitsAtPauses ? MAX_GAP_MILLIS : MAX_SPAN_MILLIS;
    maxSpanMillis = getMaxSpanMillis(splitsAtPauses);
    merger = new InputMerger(inputs, shard);
    batch = new KeyBatch(keyType, inputs.stream().mapToInt(RowOrder.Input::rowCount).sum());
    sorter = new KeyRowSorter(batch, sourceRows);
  }

  static long getMaxSpanMillis(boolean splitsAtPauses) {
    return splitsAtPauses ? MAX_NARROW_SPAN_MILLIS : MAX_SPAN_MILLIS;
  }

  /**
   * Sorts the next keys, of at least {@code minRowCount} rows unless they are the last. Returns
   * false if no row is left.
   */
  public boolean sortNextBatch(int minRowCount) {
    earlierRowCount += batch.getRowCount();
    batch.clear();
    if (!merger.fillBatch(batch, minRowCount)) {
      return false;
    }
    sorter.sortRows();
    findRuns();
    return true;
  }

  public int getRowCount() {
    return batch.getRowCount();
  }

  public long[] getTimes() {
    return batch.times;
  }

  /** Returns the position of each row in the inputs. The caller may overwrite the array. */
  public int[] getPositions() {
    return batch.positions;
  }

  /** Returns the distinct keys of the batch. */
  public ColumnVector getKeys() {
    return batch.getKeys();
  }

  public int getRunCount() {
    return runKeys.size();
  }

  /** Returns the first row of each run, and then the row count. */
  public int[] getRunStarts() {
    return runStarts.elements();
  }

  /** Returns the position of each run's key in {@link #getKeys}. */
  public int[] getRunKeys() {
    return runKeys.elements();
  }

  /** Returns how many rows of {@code run} have the time of the row before. */
  public int countTies(int run) {
    int start = runStarts.getInt(run);
    int end = runStarts.getInt(run + 1);
    return end - start - 1 - changes.countChanges(start, end);
  }

  /** Returns the pauses so far beyond the rate at which they should start runs. */
  public int countExcessGaps() {
    return countExcessGaps(batch.getRowCount());
  }

  /**
   * Returns the maximum of {@link #countExcessGaps} after any run, which unlike the count after a
   * batch does not depend on how the rows are divided among the inputs.
   */
  int getMaxExcessGapCount() {
    return maxExcessGapCount;
  }

  private int countExcessGaps(int batchRowCount) {
    return gapCount - (earlierRowCount + batchRowCount) / MIN_MEAN_RUN_LENGTH;
  }

  private void findRuns() {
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
        runStarts.add(start);
        runKeys.add(keyNumber - 1);
        start = end;
      } while (start < burstStarts[burst + 1]);
      maxExcessGapCount = Math.max(maxExcessGapCount, countExcessGaps(start));
    }
  }
}
