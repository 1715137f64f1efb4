package io.loglake.cache.order;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.RunKeys;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.format.DensePage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the runs, times, keys and positions of a segment from {@link SortedBatches}, so the rows
 * that it works on stay in the CPU cache.
 */
public final class RowOrder implements AutoCloseable {
  /**
   * With this many pauses beyond that rate, the sort starts again without reading the other rows.
   */
  private static final int MAX_EXCESS_GAP_COUNT = 2048;

  private static final int MIN_BATCH_ROWS = 2048;

  private final Runs.Builder runs = new Runs.Builder();
  private final TimeColumn.Builder times;
  private final RowExtents.Builder positions;
  private final RunKeys keys;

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

  private RowOrder(DataType keyType, int maxRowCount, boolean splitsAtPauses) {
    times = new TimeColumn.Builder(maxRowCount, SortedBatches.getMaxSpanMillis(splitsAtPauses));
    keys = new RunKeys(keyType);
    positions = new RowExtents.Builder(maxRowCount);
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
      RowOrder order = new RowOrder(keyType, rowCount, splitsAtPauses);
      boolean isComplete = false;
      try {
        isComplete =
            order.tryAddBatches(
                new SortedBatches(inputs, sourceRows, keyType, shard, splitsAtPauses),
                splitsAtPauses);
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
  private boolean tryAddBatches(SortedBatches batches, boolean splitsAtPauses) {
    while (batches.sortNextBatch(MIN_BATCH_ROWS)) {
      addBatch(batches);
      if (splitsAtPauses && batches.getMaxExcessGapCount() > MAX_EXCESS_GAP_COUNT) {
        return false;
      }
    }
    return !splitsAtPauses || batches.countExcessGaps() <= 0;
  }

  private void addBatch(SortedBatches batch) {
    int runCount = batch.getRunCount();
    int[] starts = batch.getRunStarts();
    long[] rowTimes = batch.getTimes();
    for (int run = 0; run < runCount; run++) {
      runs.addRun(
          rowTimes[starts[run]],
          rowTimes[starts[run + 1] - 1],
          starts[run + 1] - starts[run],
          batch.countTies(run));
    }
    keys.addRuns(batch.getKeys(), batch.getRunKeys(), runCount);
    positions.addRows(batch.getPositions(), batch.getRowCount());
    // The positions are no longer needed, and a hot key's arrays are large.
    copyLowBits(rowTimes, batch.getRowCount(), batch.getPositions());
    times.addRuns(batch.getPositions(), starts, runCount);
  }

  private static void copyLowBits(long[] values, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = (int) values[index];
    }
  }
}
