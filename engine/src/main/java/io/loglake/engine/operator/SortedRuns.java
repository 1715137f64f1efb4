package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.memory.SpillFile;
import io.loglake.engine.memory.SpillWriter;
import io.loglake.engine.memory.Spiller;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.sort.PositionSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The spilled runs of an external sort. */
final class SortedRuns implements AutoCloseable {
  private static final long EXTENT_BYTES = 256 << 10;
  private static final int MIN_MERGED_RUN_COUNT = 4;

  /** An extent, the rows taken from it, and their concatenation. */
  private static final long MERGE_BYTES_PER_EXTENT_BYTE = 3;

  private final PlanNode.Sort node;
  private final SpillFile file;

  /** Accounts for the current extent of each run. */
  private final MemoryAccount memory;

  private final List<Run> runs = new ArrayList<>();

  SortedRuns(PlanNode.Sort node, SpillFile file, MemoryAccount memory) {
    this.node = node;
    this.file = file;
    this.memory = memory;
  }

  /** Sorts {@code rows} in {@code sortMemory} and writes them. */
  void addRun(Batch rows, MemoryAccount sortMemory) {
    if (rows.rowCount() > 0) {
      SpillWriter writer = new SpillWriter(file, 0);
      long extentBytes = writeSortedRows(rows, writer, sortMemory);
      runs.add(new Run(SpillFile.openExtents(writer.finishExtents()), extentBytes));
    }
  }

  /** Returns the size of the largest extent. */
  private long writeSortedRows(Batch rows, SpillWriter writer, MemoryAccount sortMemory) {
    int[] positions = PositionSorter.sortPositions(rows, node.keys(), sortMemory);
    int extentRowCount =
        Math.clamp(
            EXTENT_BYTES * rows.rowCount() / rows.getSizeBytes(), 1, Batches.computeRowLimit(rows));
    long maxExtentBytes = 0;
    for (int start = 0; start < rows.rowCount(); start += extentRowCount) {
      memory.getContext().checkCanceled();
      int end = Math.min(rows.rowCount(), start + extentRowCount);
      maxExtentBytes =
          Math.max(
              maxExtentBytes,
              writeExtents(rows, Arrays.copyOfRange(positions, start, end), writer));
    }
    return maxExtentBytes;
  }

  /**
   * Writes the rows at {@code positions} as one extent, or as several if they are much wider than
   * the mean. Returns the size of the largest.
   */
  private static long writeExtents(Batch rows, int[] positions, SpillWriter writer) {
    long sizeBytes = measureExtentBytes(rows, positions);
    if (sizeBytes > EXTENT_BYTES * 3 / 2 && positions.length > 1) {
      int[] first = Arrays.copyOf(positions, positions.length / 2);
      int[] second = Arrays.copyOfRange(positions, first.length, positions.length);
      // Halves that repeat the same dictionary entries would only enlarge the file.
      if (measureExtentBytes(rows, first) + measureExtentBytes(rows, second) < sizeBytes * 3 / 2) {
        return Math.max(writeExtents(rows, first, writer), writeExtents(rows, second, writer));
      }
    }
    writer.addBatch(rows.gather(positions, positions.length));
    return sizeBytes;
  }

  /** Returns the heap that the rows at {@code positions} take when they are read from the file. */
  private static long measureExtentBytes(Batch rows, int[] positions) {
    return rows.columns().stream()
        .mapToLong(
            column ->
                switch (column) {
                  case LongVector _, DoubleVector _ -> (long) Long.BYTES * positions.length;
                  case BytesVector _ ->
                      Batches.measureCopiedBytes(column, positions, positions.length);
                  default -> measureDecodedBytes(column.gather(positions, positions.length));
                })
        .sum();
  }

  private static long measureDecodedBytes(ColumnVector vector) {
    return switch (vector) {
      case DictionaryVector(int[] codes, BytesVector dictionary, int size) ->
          (long) Integer.BYTES * size
              + Arrays.stream(codes, 0, size)
                  .filter(code -> code >= 0)
                  .distinct()
                  .mapToLong(dictionary::getLength)
                  .sum();
      case MapVector maps ->
          (long) Integer.BYTES * maps.size()
              + measureDecodedBytes(maps.keys())
              + measureDecodedBytes(maps.values());
      default -> vector.getSizeBytes();
    };
  }

  /** Merges runs until an extent of each fits in memory. Call once, after the last run is added. */
  void prepareMerge(Spiller spiller) {
    for (int count = countMergeableRuns(spiller);
        count < runs.size();
        count = countMergeableRuns(spiller)) {
      List<Run> sources = runs.subList(0, Math.min(count, runs.size() - count + 1));
      Run merged = mergeRuns(new ArrayList<>(sources));
      sources.clear();
      runs.add(merged);
    }
    runs.forEach(run -> memory.reserve(run.extentBytes));
  }

  private int countMergeableRuns(Spiller spiller) {
    long mergeBytes = 0;
    for (int count = 0; count < runs.size(); count++) {
      mergeBytes += MERGE_BYTES_PER_EXTENT_BYTE * runs.get(count).extentBytes;
      if (count >= MIN_MERGED_RUN_COUNT && spiller.shouldSpill(mergeBytes, mergeBytes)) {
        return count;
      }
    }
    return runs.size();
  }

  private Run mergeRuns(List<Run> sources) {
    sources.forEach(run -> memory.reserve(run.extentBytes));
    SpillWriter writer = new SpillWriter(file, 0);
    long extentBytes = 0;
    try (MemoryAccount sortMemory = new MemoryAccount(memory.getContext())) {
      for (Batch rows = takeLeastRows(sources, sortMemory);
          rows.rowCount() > 0;
          rows = takeLeastRows(sources, sortMemory)) {
        extentBytes = Math.max(extentBytes, writeSortedRows(rows, writer, sortMemory));
        sortMemory.releaseUsed();
      }
    }
    memory.releaseUsed();
    return new Run(SpillFile.openExtents(writer.finishExtents()), extentBytes);
  }

  /**
   * Returns, unsorted, the remaining rows up to the least end of a run's current extent. The batch
   * is empty after the last row.
   */
  Batch takeLeastRows(MemoryAccount resultMemory) {
    return takeLeastRows(runs, resultMemory);
  }

  private Batch takeLeastRows(List<Run> sources, MemoryAccount resultMemory) {
    sources.removeIf(run -> !run.loadRows());
    try (RowBuffer buffer = new RowBuffer(node.getOutputTypes(), resultMemory)) {
      sources.stream()
          .map(run -> run.batch)
          .min((first, second) -> compareWithLast(first, first.rowCount() - 1, second))
          .ifPresent(boundary -> sources.forEach(run -> buffer.addBatch(run.takeRows(boundary))));
      return buffer.drain(resultMemory);
    }
  }

  private int compareWithLast(Batch batch, int row, Batch other) {
    return PositionSorter.compareRows(node.keys(), batch, row, other, other.rowCount() - 1);
  }

  @Override
  public void close() {
    file.close();
    memory.close();
  }

  private final class Run {
    private final BatchStream extents;
    private final long extentBytes;
    private Batch batch = new Batch(List.of(), 0);
    private int nextRow;

    Run(BatchStream extents, long extentBytes) {
      this.extents = extents;
      this.extentBytes = extentBytes;
    }

    /** Returns false at the end of the run. */
    boolean loadRows() {
      Batch next = nextRow < batch.rowCount() ? null : extents.readBatch();
      if (next != null) {
        batch = next;
        nextRow = 0;
      }
      return nextRow < batch.rowCount();
    }

    Batch takeRows(Batch boundary) {
      int start = nextRow;
      while (nextRow < batch.rowCount() && compareWithLast(batch, nextRow, boundary) <= 0) {
        nextRow++;
      }
      return Batches.slice(batch, start, nextRow - start);
    }
  }
}
