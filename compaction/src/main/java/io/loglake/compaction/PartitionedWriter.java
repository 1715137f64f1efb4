package io.loglake.compaction;

import com.google.common.primitives.Longs;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DayPartitioner;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Writes the rows of each time partition of a task to separate files. All partitions together have
 * the memory limits of one {@link RollingWriter}.
 */
final class PartitionedWriter {
  private final MergeTask task;
  private final long[] boundaries;
  private final long chunkBytes;
  private final List<RollingWriter> writers;

  PartitionedWriter(
      MergeTask task, long maxRowCount, long chunkBytes, Consumer<DataFileWriter> fileConsumer) {
    this.task = task;
    this.chunkBytes = chunkBytes;
    boundaries = Longs.toArray(task.timeBoundaries());
    writers =
        Stream.generate(
                () ->
                    new RollingWriter(
                        task, task.mainTimes(), maxRowCount, chunkBytes, fileConsumer))
            .limit(boundaries.length + 1L)
            .toList();
  }

  /** Adds rows that all follow the rows of earlier calls in sort order. */
  void addChunk(List<Batch> batches) {
    if (boundaries.length == 0) {
      writers.getFirst().addChunk(batches);
      return;
    }
    List<List<Batch>> partitions = DayPartitioner.partitionRows(task.schema(), batches, boundaries);
    for (int index = 0; index < writers.size(); index++) {
      writers.get(index).addChunk(partitions.get(index));
      enforceLimit(
          RollingWriter::estimatePendingHeapBytes,
          RollingWriter.computeMaxPendingHeapBytes(chunkBytes),
          this::writePendingRows);
      enforceFileHeapLimit();
    }
    enforceLimit(RollingWriter::getPendingBytes, chunkBytes, this::writePendingRows);
    enforceLimit(
        RollingWriter::getEncodedBytes,
        (long) (RollingWriter.MAX_FILL * task.targetFileBytes()),
        RollingWriter::closeFile);
  }

  private void writePendingRows(RollingWriter writer) {
    writer.writePendingRows();
    enforceFileHeapLimit();
  }

  /** Each open file has a state for each column, so this follows every write that may open one. */
  private void enforceFileHeapLimit() {
    enforceLimit(
        RollingWriter::estimateFileHeapBytes,
        RollingWriter.computeMaxHeapBytes(task.targetFileBytes()),
        RollingWriter::closeFile);
  }

  void finish() {
    for (RollingWriter writer : writers) {
      writer.writePendingRows();
      writer.closeFile();
    }
  }

  /** Applies {@code flush} to the largest writer until all have {@code maxBytes} at most. */
  private void enforceLimit(
      ToLongFunction<RollingWriter> getBytes, long maxBytes, Consumer<RollingWriter> flush) {
    while (writers.stream().mapToLong(getBytes).sum() > maxBytes) {
      flush.accept(Collections.max(writers, Comparator.comparingLong(getBytes)));
    }
  }
}
