package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.memory.SpillFile;
import io.loglake.engine.memory.SpillWriter;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.sort.PositionSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The spilled runs of an external sort. */
final class SortedRuns implements AutoCloseable {
  private static final long EXTENT_BYTES = 256 << 10;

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
    if (rows.rowCount() == 0) {
      return;
    }
    int[] positions = PositionSorter.sortPositions(rows, node.keys(), sortMemory);
    int extentRowCount =
        Math.clamp(
            EXTENT_BYTES * rows.rowCount() / rows.getSizeBytes(), 1, Batches.computeRowLimit(rows));
    SpillWriter writer = new SpillWriter(file, 0);
    for (int start = 0; start < rows.rowCount(); start += extentRowCount) {
      memory.getContext().checkCanceled();
      int end = Math.min(rows.rowCount(), start + extentRowCount);
      writer.addBatch(rows.gather(Arrays.copyOfRange(positions, start, end), end - start));
    }
    runs.add(new Run(SpillFile.openExtents(writer.finishExtents())));
    memory.reserve(rows.getSizeBytes() / rows.rowCount() * extentRowCount);
  }

  /**
   * Returns, unsorted, the remaining rows up to the least end of a run's current extent. The batch
   * is empty after the last row.
   */
  Batch takeLeastRows(MemoryAccount resultMemory) {
    runs.removeIf(run -> !run.loadRows());
    try (RowBuffer buffer = new RowBuffer(node.getOutputTypes(), resultMemory)) {
      runs.stream()
          .map(run -> run.batch)
          .min((first, second) -> compareWithLast(first, first.rowCount() - 1, second))
          .ifPresent(boundary -> runs.forEach(run -> buffer.addBatch(run.takeRows(boundary))));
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
    private Batch batch = new Batch(List.of(), 0);
    private int nextRow;

    Run(BatchStream extents) {
      this.extents = extents;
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
