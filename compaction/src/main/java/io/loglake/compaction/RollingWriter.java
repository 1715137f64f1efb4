package io.loglake.compaction;

import io.loglake.core.vector.Batch;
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
  private final MergeTask task;
  private final long rowsPerFile;
  private final long chunkBytes;
  private final Consumer<DataFileWriter> fileConsumer;
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long pendingBytes;
  private DataFileWriter writer;

  /** {@code fileConsumer} receives each full file; {@link #finish} returns the last one. */
  RollingWriter(
      MergeTask task, long rowsPerFile, long chunkBytes, Consumer<DataFileWriter> fileConsumer) {
    this.task = task;
    this.rowsPerFile = rowsPerFile;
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

  private void writePendingRows() {
    int[] positions = RowSorter.sortRows(task.schema(), pendingBatches);
    // Encoded rows are no larger than in memory, so one step adds at most half the target size.
    long maxStepRows =
        Math.max(1, task.targetFileBytes() / 2 * positions.length / Math.max(1, pendingBytes));
    for (int start = 0, end; start < positions.length; start = end) {
      if (writer.getRowCount() >= rowsPerFile
          || writer.getSizeBytes() >= task.targetFileBytes() * 5 / 4) {
        fileConsumer.accept(writer);
        writer = new DataFileWriter(task.schema(), task.outputLevel());
      }
      end =
          start
              + (int)
                  Math.min(
                      positions.length - start,
                      Math.min(maxStepRows, rowsPerFile - writer.getRowCount()));
      writer.appendRows(pendingBatches, Arrays.copyOfRange(positions, start, end));
    }
    pendingBatches.clear();
    pendingBytes = 0;
  }
}
