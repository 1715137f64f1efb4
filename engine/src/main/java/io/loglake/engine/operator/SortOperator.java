package io.loglake.engine.operator;

import com.google.common.math.LongMath;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.memory.Spiller;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.sort.PositionSorter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input. With a limit it keeps only the best rows and discards rows beyond the last of
 * them early. Rows that exceed the memory are merged from {@link SortedRuns}.
 */
final class SortOperator extends Operator {
  private static final Batch NO_ROWS = new Batch(List.of(), 0);
  private static final long SORT_BYTES_PER_ROW = 24;

  private final PlanNode.Sort node;

  /** The end of the output, counted like {@code nextIndex} from the first of {@code rows}. */
  private long keptRowCount;

  private @Nullable SortedRuns runs;
  private Batch rows = NO_ROWS;
  private int @Nullable [] positions;
  private long nextIndex;
  private int outputRowLimit;

  SortOperator(BatchStream input, PlanNode.Sort node, QueryContext context) {
    super(input, context);
    this.node = node;
    keptRowCount =
        node.limit() < 0 ? Long.MAX_VALUE : LongMath.saturatedAdd(node.offset(), node.limit());
    nextIndex = node.offset();
  }

  @Override
  @Nullable Batch computeBatch() {
    if (node.limit() == 0) {
      return null;
    }
    if (positions == null || (nextIndex >= positions.length && runs != null)) {
      if (positions == null) {
        rows = collectRows();
      } else {
        nextIndex -= positions.length;
        keptRowCount -= positions.length;
      }
      if (runs != null) {
        memory.releaseUsed();
        rows = runs.takeLeastRows(memory);
      }
      positions = PositionSorter.sortPositions(rows, node.keys(), memory);
      outputRowLimit = Batches.computeRowLimit(rows);
    }
    long count = Math.min(outputRowLimit, Math.min(keptRowCount, positions.length) - nextIndex);
    if (count <= 0) {
      return runs != null && rows.rowCount() > 0 && nextIndex < keptRowCount ? NO_ROWS : null;
    }
    int[] batchPositions =
        Arrays.copyOfRange(positions, (int) nextIndex, (int) (nextIndex + count));
    nextIndex += count;
    return rows.gather(batchPositions, batchPositions.length);
  }

  private Batch collectRows() {
    try (RowBuffer buffer = new RowBuffer(node.getOutputTypes(), memory);
        MemoryAccount headroom = new MemoryAccount(memory.getContext())) {
      Spiller spiller = memory.getContext().getSpiller();
      Batch boundary = null;
      for (Batch batch = readInput(); batch != null; batch = readInput()) {
        buffer.addBatch(boundary == null ? batch : selectRowsBefore(batch, boundary));
        if (buffer.getRowCount() / 2 > keptRowCount
            && buffer.getRowCount() >= Batches.MAX_ROW_COUNT / 4) {
          headroom.releaseUsed();
          boundary = discardExcessRows(buffer);
        }
        if (spiller != null) {
          reserveHeadroomOrSpill(buffer, headroom, spiller);
        }
      }
      headroom.releaseUsed();
      input.close();
      if (spiller != null && runs != null) {
        spillRun(buffer, spiller);
        runs.prepareMerge(spiller);
      }
      return buffer.drain(memory);
    }
  }

  /**
   * Reserves in advance the copy and the positions that sorting {@code buffer} takes, because all
   * sorts of a query spill together when its memory becomes scarce.
   */
  private void reserveHeadroomOrSpill(RowBuffer buffer, MemoryAccount headroom, Spiller spiller) {
    long sortBytes = memory.getUsedBytes() + SORT_BYTES_PER_ROW * buffer.getRowCount();
    if (spiller.shouldSpill(
        memory.getUsedBytes() + sortBytes, sortBytes - headroom.getUsedBytes())) {
      headroom.releaseUsed();
      spillRun(buffer, spiller);
    } else {
      headroom.updateUsage(sortBytes);
    }
  }

  private void spillRun(RowBuffer buffer, Spiller spiller) {
    if (runs == null) {
      runs =
          new SortedRuns(node, spiller.createSpillFile(), new MemoryAccount(memory.getContext()));
    }
    try (MemoryAccount sortMemory = new MemoryAccount(memory.getContext())) {
      runs.addRun(buffer.drain(sortMemory), sortMemory);
    }
  }

  /** Keeps the first rows in sort order and returns the last of them. */
  private Batch discardExcessRows(RowBuffer buffer) {
    try (MemoryAccount sortMemory = new MemoryAccount(memory.getContext())) {
      Batch candidates = buffer.drain(sortMemory);
      Batch kept =
          candidates.gather(
              PositionSorter.sortPositions(candidates, node.keys(), sortMemory),
              (int) keptRowCount);
      buffer.addBatch(kept);
      return Batches.slice(kept, kept.rowCount() - 1, 1);
    }
  }

  private Batch selectRowsBefore(Batch batch, Batch boundary) {
    SortKey firstKey = node.keys().getFirst();
    int[] selected = new int[batch.rowCount()];
    int candidateCount = 0;
    if (batch.getColumn(firstKey.column()) instanceof LongVector(long[] values, boolean[] nulls, _)
        && boundary.getColumn(firstKey.column()) instanceof LongVector bound
        && !bound.isNull(0)) {
      long inversion = firstKey.descending() ? -1 : 0;
      long limit = bound.values()[0] ^ inversion;
      for (int row = 0; row < selected.length; row++) {
        if (nulls != null && nulls[row]
            ? firstKey.nullsFirst()
            : (values[row] ^ inversion) <= limit) {
          selected[candidateCount++] = row;
        }
      }
      candidateCount = dropLaterTexts(batch, boundary, selected, candidateCount);
    } else {
      Arrays.setAll(selected, row -> row);
      candidateCount = selected.length;
    }
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      if (PositionSorter.compareRows(node.keys(), batch, selected[index], boundary, 0) < 0) {
        selected[count++] = selected[index];
      }
    }
    return count == 0 ? NO_ROWS : batch.gather(selected, count);
  }

  /**
   * Drops the candidates that tie with {@code boundary} in an integer first key and follow it in a
   * text second key, as most do in a top-N by a count. Returns the number that remain.
   */
  private int dropLaterTexts(Batch batch, Batch boundary, int[] candidates, int candidateCount) {
    if (node.keys().size() < 2) {
      return candidateCount;
    }
    int firstColumn = node.keys().getFirst().column();
    SortKey key = node.keys().get(1);
    if (!(batch.getColumn(key.column()) instanceof BytesVector texts)
        || boundary.getColumn(key.column()).isNull(0)) {
      return candidateCount;
    }
    LongVector numbers = (LongVector) batch.getColumn(firstColumn);
    long boundNumber = ((LongVector) boundary.getColumn(firstColumn)).values()[0];
    BytesVector bound = Vectors.flatten(boundary.getColumn(key.column()));
    int direction = key.descending() ? -1 : 1;
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      int row = candidates[index];
      if (numbers.values()[row] != boundNumber
          || numbers.isNull(row)
          || texts.isNull(row)
          || direction
                  * Arrays.compareUnsigned(
                      texts.bytes(),
                      texts.offsets()[row],
                      texts.offsets()[row + 1],
                      bound.bytes(),
                      bound.offsets()[0],
                      bound.offsets()[1])
              <= 0) {
        candidates[count++] = row;
      }
    }
    return count;
  }

  @Override
  void clearState() {
    if (runs != null) {
      runs.close();
    }
    runs = null;
    rows = NO_ROWS;
    positions = null;
  }
}
