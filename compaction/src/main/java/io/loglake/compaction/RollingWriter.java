package io.loglake.compaction;

import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileWriter;
import io.loglake.format.RowSorter;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Sorts consecutive chunks of rows and writes them to as many files as their size needs. */
final class RollingWriter {
  /** A file is closed at this multiple of the target size, however few rows remain. */
  static final double MAX_FILL = 1.7;

  private final MergeTask task;

  private final TimeRange times;
  private final long chunkBytes;
  private final Consumer<DataFileWriter> fileConsumer;
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long pendingBytes;
  private long remainingRowCount;
  private DataFileWriter writer;

  /**
   * Rows outside {@code times} are skipped. {@code fileConsumer} receives each full file; {@link
   * #finish} returns the last one.
   */
  RollingWriter(
      MergeTask task,
      TimeRange times,
      long maxRowCount,
      long chunkBytes,
      Consumer<DataFileWriter> fileConsumer) {
    this.task = task;
    this.times = times;
    remainingRowCount = maxRowCount;
    this.chunkBytes = chunkBytes;
    this.fileConsumer = fileConsumer;
    writer = new DataFileWriter(task.schema(), task.outputLevel());
  }

  /** Adds rows that all follow the rows of earlier calls in sort order. */
  void addChunk(List<Batch> batches) {
    pendingBatches.addAll(batches);
    pendingBytes += VectorSlice.estimateFlatBytes(batches);
    if (pendingBytes >= chunkBytes / 2) {
      writePendingRows();
    }
  }

  Optional<DataFileWriter> finish() {
    writePendingRows();
    return writer.getRowCount() == 0 ? Optional.empty() : Optional.of(writer);
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  long getEncodedBytes() {
    return writer.getRowCount() == 0 ? 0 : writer.getSizeBytes();
  }

  /** Passes the encoded rows, if any, to the consumer. Pending rows go to the next file. */
  void closeFile() {
    if (writer.getRowCount() > 0) {
      fileConsumer.accept(writer);
      writer = new DataFileWriter(task.schema(), task.outputLevel());
    }
  }

  /** A file grows past the target size if that avoids a small last file. */
  private boolean isFileFull() {
    double fill = (double) writer.getSizeBytes() / task.targetFileBytes();
    return fill >= MAX_FILL
        || (fill >= 1 && fill * remainingRowCount / writer.getRowCount() >= 0.5);
  }

  /** A NULL time counts as the lowest. */
  static boolean containsTime(TimeRange range, LongVector times, int row) {
    long time = times.isNull(row) ? Long.MIN_VALUE : times.values()[row];
    return time >= range.minMillis() && time <= range.maxMillis();
  }

  /** Moves the positions of the rows to write to the front, and returns their number. */
  private int removeSkippedRows(int[] positions) {
    if (positions.length == 0 || times.equals(TimeRange.ALL)) {
      return positions.length;
    }
    LongVector rowTimes =
        (LongVector)
            VectorSlice.concatenateColumn(
                pendingBatches, task.schema().getColumnIndex(task.schema().timeFieldId()));
    int count = 0;
    for (int position : positions) {
      if (containsTime(times, rowTimes, position)) {
        positions[count++] = position;
      }
    }
    return count;
  }

  void writePendingRows() {
    int[] positions = RowSorter.sortRows(task.schema(), pendingBatches);
    int rowCount = removeSkippedRows(positions);
    // Encoded rows are no larger than in memory, so one step adds at most a quarter of the target
    // size.
    long maxStepRows =
        Math.max(1, task.targetFileBytes() / 4 * positions.length / Math.max(1, pendingBytes));
    for (int start = 0, end; start < rowCount; start = end) {
      if (isFileFull()) {
        closeFile();
      }
      end = start + (int) Math.min(rowCount - start, maxStepRows);
      writer.appendRows(pendingBatches, Arrays.copyOfRange(positions, start, end));
      remainingRowCount -= end - start;
    }
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
