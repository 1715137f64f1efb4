package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.JoinType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A hash join that streams its left input. Without keys, all right rows are candidates for each
 * left row.
 */
final class JoinOperator extends Operator {
  private final PlanNode.Join node;
  private final Function<MemoryAccount, JoinTable> tableFactory;
  private final BitSet usedColumns;
  private final @Nullable Evaluator condition;
  private final BitSet conditionColumns;
  private final boolean outputsPairs;
  private @Nullable Prober prober;

  /** The columns outside {@code usedColumns} are empty placeholders in the output. */
  JoinOperator(
      BatchStream left,
      Function<MemoryAccount, JoinTable> tableFactory,
      PlanNode.Join node,
      BitSet usedColumns,
      QueryContext context) {
    super(left, context);
    this.node = node;
    this.tableFactory = tableFactory;
    this.usedColumns = usedColumns;
    condition = node.condition() == null ? null : ExpressionCompiler.compile(node.condition());
    conditionColumns =
        node.condition() == null ? new BitSet() : Expressions.findColumns(node.condition());
    outputsPairs = node.type() != JoinType.SEMI && node.type() != JoinType.ANTI;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (prober == null) {
      prober = new Prober(tableFactory.apply(memory));
    }
    return prober.computeBatch();
  }

  @Override
  void clearState() {
    prober = null;
  }

  /** The position of the join within the current left batch. */
  private final class Prober {
    private final JoinTable table;
    private final GroupTable.Finder finder;
    private final boolean keepsLeftRows =
        node.type() == JoinType.LEFT
            || node.type() == JoinType.FULL
            || node.type() == JoinType.ANTI;
    private final boolean keepsRightRows =
        node.type() == JoinType.RIGHT || node.type() == JoinType.FULL;
    private final boolean[] rightMatches;
    private int[] leftPositions = new int[0];
    private int[] rightPositions = new int[0];
    private boolean[] leftMatches = new boolean[0];
    private int[] groups = new int[0];
    private @Nullable Batch left;
    private int pairLimit;
    private int leftRow;

    /** The number of candidates of {@code leftRow} that earlier batches covered. */
    private int candidateOffset;

    private int rightRow;
    private boolean isLeftExhausted;

    Prober(JoinTable table) {
      this.table = table;
      finder = table.keys.createFinder();
      rightMatches = memory.grow(new boolean[0], keepsRightRows ? table.rows.rowCount() : 0);
      isLeftExhausted = table.rows.rowCount() == 0 && !keepsLeftRows;
    }

    @Nullable Batch computeBatch() {
      if (left == null && !isLeftExhausted) {
        readLeft();
      }
      Batch batch = left;
      if (batch == null) {
        return keepsRightRows ? selectUnmatchedRight() : null;
      }
      if (leftRow < batch.rowCount()) {
        int count = filterPairs(batch, collectPairs(batch.rowCount()));
        for (int pair = 0; pair < count; pair++) {
          leftMatches[leftPositions[pair]] = true;
        }
        for (int pair = 0; keepsRightRows && pair < count; pair++) {
          rightMatches[rightPositions[pair]] = true;
        }
        return gatherPairs(batch, usedColumns, outputsPairs ? count : 0);
      }
      left = null;
      int count = 0;
      for (int row = 0; (keepsLeftRows || !outputsPairs) && row < batch.rowCount(); row++) {
        leftPositions[count] = row;
        count += leftMatches[row] == keepsLeftRows ? 0 : 1;
      }
      Arrays.fill(rightPositions, 0, count, -1);
      return outputsPairs
          ? gatherPairs(batch, usedColumns, count)
          : Batches.gatherColumns(batch, usedColumns, leftPositions, count);
    }

    private void readLeft() {
      Batch batch = input.readBatch();
      left = batch;
      isLeftExhausted = batch == null;
      if (batch != null) {
        groups = finder.findGroups(Batches.selectColumns(batch, node.leftKeys()));
        leftMatches = new boolean[batch.rowCount()];
        leftRow = 0;

        pairLimit =
            Math.min(
                table.outputRowLimit,
                table.hasUniqueKeys ? Batches.MAX_ROW_COUNT : Batches.computeRowLimit(batch));
        leftPositions = memory.grow(leftPositions, Math.max(pairLimit, batch.rowCount()));
        rightPositions = memory.grow(rightPositions, leftPositions.length);
      }
    }

    /** Collects at most one pair per row, without a branch. */
    private int collectUniquePairs(int leftRowCount) {
      int end = Math.min(leftRowCount, leftRow + pairLimit);
      int[] rowByGroup = table.uniqueRows;
      int count = 0;
      for (int row = leftRow; row < end; row++) {
        int match = rowByGroup[groups[row] + 1];
        leftPositions[count] = row;
        rightPositions[count] = match;
        count += ~match >>> 31;
      }
      leftRow = end;
      return count;
    }

    private int collectPairs(int leftRowCount) {
      if (table.hasUniqueKeys) {
        return collectUniquePairs(leftRowCount);
      }
      int[] offsets = table.index.offsets();
      int[] candidates = table.index.positions();
      int count = 0;
      int row = leftRow;
      for (; row < leftRowCount && count < pairLimit; row++) {
        int group = groups[row];
        if (group >= 0 && (outputsPairs || !leftMatches[row])) {
          int start = offsets[group] + candidateOffset;
          int end =
              outputsPairs || condition != null
                  ? offsets[group + 1]
                  : Math.min(offsets[group + 1], start + 1);
          int takenCount = Math.min(end - start, pairLimit - count);
          for (int candidate = start; candidate < start + takenCount; candidate++) {
            leftPositions[count] = row;
            rightPositions[count++] = candidates[candidate];
          }
          if (start + takenCount < end) {
            candidateOffset += takenCount;
            break;
          }
        }
        candidateOffset = 0;
      }
      leftRow = row;
      return count;
    }

    private int filterPairs(Batch batch, int count) {
      if (condition == null || count == 0) {
        return count;
      }
      int[] kept = new int[count];
      int keptCount = condition.selectRows(gatherPairs(batch, conditionColumns, count), kept);
      for (int index = 0; index < keptCount; index++) {
        leftPositions[index] = leftPositions[kept[index]];
        rightPositions[index] = rightPositions[kept[index]];
      }
      return keptCount;
    }

    private Batch gatherPairs(Batch batch, BitSet columns, int count) {
      int leftWidth = batch.columns().size();
      boolean isIdentity = count == batch.rowCount();
      for (int pair = 0; isIdentity && pair < count; pair++) {
        isIdentity = leftPositions[pair] == pair;
      }
      BitSet rightColumns = columns.get(leftWidth, leftWidth + table.rows.columns().size());
      outputMemory.setSize(
          (isIdentity ? 0 : Batches.measureCopiedBytes(batch, columns, leftPositions, count))
              + Batches.measureCopiedBytes(table.rows, rightColumns, rightPositions, count));
      return Batches.appendColumns(
          isIdentity ? batch : Batches.gatherColumns(batch, columns, leftPositions, count),
          Batches.gatherColumns(table.rows, rightColumns, rightPositions, count).columns());
    }

    private @Nullable Batch selectUnmatchedRight() {
      int[] positions = new int[table.outputRowLimit];
      int count = 0;
      for (; rightRow < rightMatches.length && count < positions.length; rightRow++) {
        positions[count] = rightRow;
        count += rightMatches[rightRow] ? 0 : 1;
      }
      if (count == 0) {
        return null;
      }
      List<@Nullable Object> nulls = Collections.nCopies(count, null);
      return Batches.appendColumns(
          new Batch(
              node.left().getOutputTypes().stream()
                  .map(type -> Vectors.createVector(type, nulls))
                  .toList(),
              count),
          table.rows.gather(positions, count).columns());
    }
  }
}
