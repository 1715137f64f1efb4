package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.PlanNode.JoinType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A join on the key. It reads one side first, and then only those keys of the other side. */
final class KeyedJoin extends KeyedOperator {
  /** With more pairs of equal keys, hashing the other join keys costs less than comparing them. */
  private static final long MAX_TESTED_PAIRS_PER_ROW = 6;

  private final JoinType type;
  private final Side leftSide;
  private final Side rightSide;
  private final JoinPairs.@Nullable Condition condition;
  private final boolean keepsLeftRows;
  private final boolean keepsRightRows;
  private final boolean outputsPairs;

  /**
   * An input of the join.
   *
   * @param input outputs columns of {@code types}, followed by operands of the condition
   * @param otherKeys the join keys besides the bucket key, which the condition also compares
   * @param outputColumns the columns that the join's consumer reads
   */
  record Side(
      KeyedOperator input, List<DataType> types, List<Integer> otherKeys, BitSet outputColumns) {
    private Batch removeOperands(Batch batch) {
      return new Batch(batch.columns().subList(0, types.size()), batch.rowCount());
    }
  }

  KeyedJoin(JoinType type, Side leftSide, Side rightSide, JoinPairs.@Nullable Condition condition) {
    this.type = type;
    this.leftSide = leftSide;
    this.rightSide = rightSide;
    this.condition = condition;
    keepsLeftRows = type == JoinType.LEFT || type == JoinType.FULL || type == JoinType.ANTI;
    keepsRightRows = type == JoinType.RIGHT || type == JoinType.FULL;
    outputsPairs = type != JoinType.SEMI && type != JoinType.ANTI;
  }

  @Override
  long estimateRowCount(KeyedSplit split) {
    long leftCount = leftSide.input.estimateRowCount(split);
    long rightCount = rightSide.input.estimateRowCount(split);
    return keepsLeftRows
        ? leftCount
        : keepsRightRows ? rightCount : Math.min(leftCount, rightCount);
  }

  private boolean readsLeftFirst(KeyedSplit split) {
    return keepsLeftRows
        || (!keepsRightRows
            && leftSide.input.estimateRowCount(split) < rightSide.input.estimateRowCount(split));
  }

  @Override
  KeyedRows computeRows(KeyedSplit split, @Nullable KeySet requiredKeys, MemoryAccount memory) {
    boolean isLeftFirst = readsLeftFirst(split);
    KeyedRows first =
        (isLeftFirst ? leftSide : rightSide).input.readRows(split, requiredKeys, memory);
    if (first.getRowCount() == 0 && type != JoinType.FULL) {
      return KeyedRows.EMPTY;
    }
    KeyedRows second =
        (isLeftFirst ? rightSide : leftSide)
            .input.readRows(
                split, type == JoinType.FULL ? requiredKeys : new KeySet(first), memory);
    KeyedRows left = isLeftFirst ? first : second;
    KeyedRows right = isLeftFirst ? second : first;
    return outputsPairs
        ? joinRows(left, right, isLeftFirst, memory)
        : filterLeftRows(left, right, memory);
  }

  private KeyedRows joinRows(
      KeyedRows left, KeyedRows right, boolean isLeftOuter, MemoryAccount memory) {
    JoinPairs pairs = findPairs(left, right, isLeftOuter, memory);
    if (keepsLeftRows) {
      pairs.addUnmatchedRows(true);
    }
    if (keepsRightRows) {
      pairs.addUnmatchedRows(false);
    }
    int[] keyIds = memory.grow(new int[0], pairs.count);
    for (int pair = 0; pair < keyIds.length; pair++) {
      int leftRow = pairs.leftRows[pair];
      keyIds[pair] = leftRow >= 0 ? left.keyIds()[leftRow] : right.keyIds()[pairs.rightRows[pair]];
    }
    return KeyedRows.groupByKey(
        Batches.appendColumns(
            gatherOutput(leftSide, left, pairs.leftRows, pairs.count, memory),
            gatherOutput(rightSide, right, pairs.rightRows, pairs.count, memory).columns()),
        keyIds,
        memory);
  }

  private static Batch gatherOutput(
      Side side, KeyedRows rows, int[] positions, int count, MemoryAccount memory) {
    KeyedRows typedRows =
        rows.getRowCount() > 0
            ? rows
            : new KeyedRows(Vectors.createBatch(side.types, List.of()), rows.keyIds());
    return side.removeOperands(
        typedRows.gatherColumns(side.outputColumns, positions, count, memory));
  }

  private KeyedRows filterLeftRows(KeyedRows left, KeyedRows right, MemoryAccount memory) {
    if (left.getRowCount() == 0) {
      return KeyedRows.EMPTY;
    }
    int[] positions = memory.grow(new int[0], left.getRowCount());
    int count = 0;
    int inversion = type == JoinType.ANTI ? 1 : 0;
    if (condition == null && leftSide.otherKeys.isEmpty()) {
      KeySet rightKeys = new KeySet(right);
      for (int row = 0; row < positions.length; row++) {
        positions[count] = row;
        count += rightKeys.countKey(left.keyIds()[row]) ^ inversion;
      }
    } else {
      boolean[] isMatched = findPairs(left, right, true, memory).isLeftMatched;
      for (int row = 0; row < positions.length; row++) {
        positions[count] = row;
        count += (isMatched[row] ? 1 : 0) ^ inversion;
      }
    }
    KeyedRows rows =
        count == positions.length
            ? left
            : left.gather(leftSide.outputColumns, positions, count, memory);
    return new KeyedRows(leftSide.removeOperands(rows.batch()), rows.keyIds());
  }

  private JoinPairs findPairs(
      KeyedRows left, KeyedRows right, boolean isLeftOuter, MemoryAccount memory) {
    JoinPairs pairs = new JoinPairs(left, right, condition, outputsPairs, memory);
    if (left.getRowCount() == 0 || right.getRowCount() == 0) {
      return pairs;
    }
    KeyedRows outer = isLeftOuter ? left : right;
    KeyedRows inner = isLeftOuter ? right : left;
    Side innerSide = isLeftOuter ? rightSide : leftSide;
    List<Integer> outerKeys = (isLeftOuter ? leftSide : rightSide).otherKeys;
    int[] outerGroups = outer.keyIds();
    int[] innerGroups = inner.keyIds();
    int groupCount = inner.getKeyIdLimit();
    if (!outerKeys.isEmpty()
        && countKeyPairs(outer, inner)
            > MAX_TESTED_PAIRS_PER_ROW * outer.getRowCount() + inner.getRowCount()) {
      GroupTable table = RowGroups.createTable(innerSide.otherKeys, innerSide.types, memory);
      innerGroups =
          table.insertAllRows(RowGroups.selectTuples(inner, innerSide.otherKeys, memory), memory);
      groupCount = table.getGroupCount();
      outerGroups = table.insertAllRows(RowGroups.selectTuples(outer, outerKeys, memory), memory);
    }
    memory.reserve(Integer.BYTES * ((long) inner.getRowCount() + groupCount));
    pairs.addGroups(
        excludeNullKeys(outerGroups, outer, outerKeys, memory),
        GroupIndex.create(innerGroups, inner.getRowCount(), groupCount),
        isLeftOuter);
    return pairs;
  }

  private static long countKeyPairs(KeyedRows outer, KeyedRows inner) {
    int[] innerCounts = new int[Math.max(outer.getKeyIdLimit(), inner.getKeyIdLimit())];
    for (int row = 0; row < inner.getRowCount(); row++) {
      innerCounts[inner.keyIds()[row]]++;
    }
    long pairCount = 0;
    for (int row = 0; row < outer.getRowCount(); row++) {
      pairCount += innerCounts[outer.keyIds()[row]];
    }
    return pairCount;
  }

  /** Returns {@code groups} with -1 for each of {@code rows} that has a NULL join key. */
  private static int[] excludeNullKeys(
      int[] groups, KeyedRows rows, List<Integer> otherKeys, MemoryAccount memory) {
    int[] result = memory.grow(new int[0], rows.getRowCount());
    boolean[] nulls =
        Batches.combineNulls(
            Batches.selectColumns(rows.batch(), otherKeys).columns(), result.length);
    for (int row = 0; row < result.length; row++) {
      result[row] =
          rows.keyIds()[row] == KeyedSplit.NULL_KEY_ID || (nulls != null && nulls[row])
              ? -1
              : groups[row];
    }
    return result;
  }
}
