package io.loglake.compaction;

import io.loglake.cache.stored.SegmentEncoder;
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
import org.jspecify.annotations.Nullable;

/** Sorts consecutive chunks of rows and writes them to as many files as their size needs. */
final class RollingWriter {
  /** A file is closed at this multiple of the target size, however few rows remain. */
  static final double MAX_FILL = 1.7;

  /**
   * A file is also closed once its pages take this multiple of the target size in heap. That takes
   * very many very short pages, and the file is then still too large to be merged as a small one.
   */
  private static final double MAX_HEAP_FILL = 2.5;

  private static final long MIN_HEAP_LIMIT_BYTES = 32 << 20;

  /** The heap of a vector without its values, which is most of a batch of few, wide rows. */
  private static final int VECTOR_HEAP_BYTES = 96;

  private final MergeTask task;

  private final TimeRange times;
  private final long chunkBytes;
  private final Consumer<DataFileWriter> fileConsumer;
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long pendingBytes;
  private long remainingRowCount;

  /** Null until the current file has a row. */
  private @Nullable DataFileWriter writer;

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
  }

  static long computeMaxPendingHeapBytes(long chunkBytes) {
    return Math.max(MIN_HEAP_LIMIT_BYTES, 2 * chunkBytes);
  }

  static long computeMaxHeapBytes(long targetFileBytes) {
    return Math.max(MIN_HEAP_LIMIT_BYTES, (long) (MAX_HEAP_FILL * targetFileBytes));
  }

  /** Adds rows that all follow the rows of earlier calls in sort order. */
  void addChunk(List<Batch> batches) {
    pendingBatches.addAll(batches);
    pendingBytes += VectorSlice.estimateFlatBytes(batches);
    if (pendingBytes >= chunkBytes / 2
        || estimatePendingHeapBytes() >= computeMaxPendingHeapBytes(chunkBytes)) {
      writePendingRows();
    }
  }

  Optional<DataFileWriter> finish() {
    writePendingRows();
    return Optional.ofNullable(writer);
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  long estimatePendingHeapBytes() {
    return pendingBytes
        + (long) VECTOR_HEAP_BYTES * pendingBatches.size() * task.schema().columns().size();
  }

  /** Includes the expected size of the stored segment. */
  long getEncodedBytes() {
    return writer == null
        ? 0
        : (long) (SegmentEncoder.getSizeFactor(task.outputLevel()) * writer.getSizeBytes());
  }

  long estimateFileHeapBytes() {
    return writer == null ? 0 : writer.estimateHeapBytes();
  }

  /** Passes the encoded rows, if any, to the consumer. Pending rows go to the next file. */
  void closeFile() {
    if (writer != null) {
      fileConsumer.accept(writer);
      writer = null;
    }
  }

  /** A file grows past the target size if that avoids a small last file. */
  private boolean isFileFull() {
    if (writer == null) {
      return false;
    }
    double fill = (double) getEncodedBytes() / task.targetFileBytes();
    return fill >= MAX_FILL
        || writer.estimatePageHeapBytes() >= computeMaxHeapBytes(task.targetFileBytes())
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
      if (writer == null) {
        writer = new DataFileWriter(task.schema(), task.outputLevel());
      }
      end = start + (int) Math.min(rowCount - start, maxStepRows);
      writer.appendRows(pendingBatches, Arrays.copyOfRange(positions, start, end));
      remainingRowCount -= end - start;
    }
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
