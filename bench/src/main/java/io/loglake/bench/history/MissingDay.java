package io.loglake.bench.history;

import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BackfillWriter;
import io.loglake.bench.table.BenchmarkTable;
import java.time.Duration;

/**
 * The day in the middle of a table's history that its starting rows may lack. The backfill event
 * commits it in arrival order, so the offset of its source partition tells which rows a snapshot
 * has.
 */
final class MissingDay {
  /** Differs from the partitions of the topic and of the starting rows. */
  static final int SOURCE_PARTITION = ProfileTables.FIRST_BACKFILL_PARTITION - 1;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long CHECKPOINT_ROWS = 500_000;
  private static final int CORES_PER_THREAD = 16;

  private final Dataset dataset;
  private final long startMillis;
  private final long lengthMillis;
  private final long checkpointCount;

  MissingDay(Dataset dataset) {
    this.dataset = dataset;
    startMillis = dataset.getStartMillis() + dataset.getRetention().toDays() / 2 * DAY_MILLIS;
    lengthMillis = dataset.hasMissingDay() ? DAY_MILLIS : 0;
    checkpointCount = Math.ceilDiv(dataset.estimateRowCount(DAY_MILLIS), CHECKPOINT_ROWS);
  }

  /** Returns this day, and the late rows that had expired when the table was created. */
  MissingRows getInitiallyMissingRows() {
    return getMissingRows(dataset.getStartMillis(), 0);
  }

  MissingRows getMissingRows(long expiryMillis, long nextOffset) {
    return new MissingRows(
        expiryMillis,
        getCheckpointStart(nextOffset / BackfillWriter.OFFSETS_PER_FILE),
        startMillis + lengthMillis);
  }

  /**
   * Commits the day as level-0 files, like an import. Returns false if it was complete before, or
   * the deadline stopped it.
   */
  boolean writeRows(BenchmarkTable table, long deadlineMillis) {
    int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD);
    try (BackfillWriter writer =
        new BackfillWriter(
            table, SOURCE_PARTITION, threadCount, dataset.estimateRowCount(lengthMillis))) {
      long index = 0;
      do {
        long firstMillis = getCheckpointStart(index);
        long endMillis = getCheckpointStart(++index);
        writer.submitCheckpoint(
            chunk ->
                dataset
                    .generator()
                    .generateEvents(firstMillis, endMillis, _ -> true, chunk::appendEvent));
        writer.commitCheckpoints(threadCount);
      } while (index < checkpointCount && System.currentTimeMillis() < deadlineMillis);
      return writer.finishFiles() > 0 && index == checkpointCount;
    }
  }

  private long getCheckpointStart(long index) {
    return startMillis + lengthMillis * index / checkpointCount;
  }
}
