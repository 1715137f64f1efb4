package io.loglake.scan.ordered;

import io.loglake.core.vector.Batch;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.KernelDeclinedException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects the pairs of row positions that satisfy the condition of a join. */
final class JoinPairs {
  /** More pairs cost less in the generic engine, which does not hold them. */
  private static final int MAX_ADDED_ROW_COUNT = 1 << 23;

  int[] leftRows = new int[0];
  int[] rightRows = new int[0];
  int count;

  /** By left row, whether it is in a tested pair. It is empty if the pairs are kept. */
  final boolean[] isLeftMatched;

  private final KeyedRows left;
  private final KeyedRows right;
  private final @Nullable Condition condition;
  private final boolean keepsPairs;
  private final MemoryAccount memory;

  /** The pairs before this index satisfy the condition. */
  private int testedCount;

  /** A predicate of the left columns followed by the right ones, and the columns that it reads. */
  record Condition(Evaluator predicate, BitSet leftColumns, BitSet rightColumns) {}

  JoinPairs(
      KeyedRows left,
      KeyedRows right,
      @Nullable Condition condition,
      boolean keepsPairs,
      MemoryAccount memory) {
    this.left = left;
    this.right = right;
    this.condition = condition;
    this.keepsPairs = keepsPairs;
    this.memory = memory;
    isLeftMatched = memory.grow(new boolean[0], keepsPairs ? 0 : left.getRowCount());
  }

  /**
   * Pairs each outer row with the rows of its group in {@code innerIndex}. A group that the index
   * lacks has no rows. Unless the pairs are kept, the outer side must be the left one.
   */
  void addGroups(int[] outerGroups, GroupIndex innerIndex, boolean isLeftOuter) {
    int[] offsets = innerIndex.offsets();
    int rowCount = (isLeftOuter ? left : right).getRowCount();
    for (int row = 0; row < rowCount; row++) {
      int group = outerGroups[row];
      if (group < 0 || group >= offsets.length - 1) {
        continue;
      }
      int end = offsets[group + 1];
      for (int start = offsets[group];
          start < end && (keepsPairs || !isLeftMatched[row]);
          start += Batches.MAX_ROW_COUNT) {
        addRange(
            row,
            innerIndex.positions(),
            start,
            Math.min(end - start, Batches.MAX_ROW_COUNT),
            isLeftOuter);
      }
    }
    testPairs();
  }

  /** Pairs each row of one side that is in no pair with the position -1. */
  void addUnmatchedRows(boolean isLeft) {
    int rowCount = (isLeft ? left : right).getRowCount();
    ensureCapacity(count + rowCount);
    int[] rows = isLeft ? leftRows : rightRows;
    // The flag of row n is at index n + 1.
    boolean[] isMatched = memory.grow(new boolean[0], rowCount + 1L);
    for (int pair = 0; pair < count; pair++) {
      isMatched[rows[pair] + 1] = true;
    }
    int firstPair = count;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += isMatched[row + 1] ? 0 : 1;
    }
    Arrays.fill(isLeft ? rightRows : leftRows, firstPair, count, -1);
  }

  private void addRange(
      int outerRow, int[] innerPositions, int start, int length, boolean isLeftOuter) {
    if (count + length > leftRows.length) {
      ensureCapacity(count + length);
    }
    int[] outerRows = isLeftOuter ? leftRows : rightRows;
    int[] innerRows = isLeftOuter ? rightRows : leftRows;
    for (int index = 0; index < length; index++) {
      outerRows[count + index] = outerRow;
      innerRows[count + index] = innerPositions[start + index];
    }
    count += length;
    if (count - testedCount >= Batches.MAX_ROW_COUNT) {
      testPairs();
    }
  }

  private void ensureCapacity(int pairCount) {
    leftRows = memory.grow(leftRows, pairCount);
    rightRows = memory.grow(rightRows, pairCount);
  }

  private void testPairs() {
    memory.getContext().checkCanceled();
    if (condition != null && count > testedCount) {
      applyCondition(condition);
    }
    if (!keepsPairs) {
      for (int pair = 0; pair < count; pair++) {
        isLeftMatched[leftRows[pair]] = true;
      }
      count = 0;
    }
    testedCount = count;
    if (count > (long) left.getRowCount() + right.getRowCount() + MAX_ADDED_ROW_COUNT) {
      throw new KernelDeclinedException(
          Counter.DECLINED_MEMORY, "a join multiplies the rows of a split: pairCount=" + count);
    }
  }

  private void applyCondition(Condition test) {
    int[] lefts = Arrays.copyOfRange(leftRows, testedCount, count);
    int[] rights = Arrays.copyOfRange(rightRows, testedCount, count);
    long initialBytes = memory.getUsedBytes();
    Batch candidates =
        Batches.appendColumns(
            left.gatherColumns(test.leftColumns, lefts, lefts.length, memory),
            right.gatherColumns(test.rightColumns, rights, rights.length, memory).columns());
    int[] matches = new int[lefts.length];
    int matchCount = test.predicate.selectRows(candidates, matches);
    memory.release(memory.getUsedBytes() - initialBytes);
    for (int index = 0; index < matchCount; index++) {
      leftRows[testedCount + index] = lefts[matches[index]];
      rightRows[testedCount + index] = rights[matches[index]];
    }
    count = testedCount + matchCount;
  }
}
