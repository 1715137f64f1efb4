package io.loglake.engine.expression;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.VectorConcatenation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE or COALESCE. Each operand sees only the rows that reach it. */
final class ConditionalNode implements ExpressionNode {
  private final List<ExpressionNode> operands;
  private final DataType type;
  private final boolean isCoalesce;

  ConditionalNode(List<ExpressionNode> operands, DataType type, boolean isCoalesce) {
    this.operands = operands;
    this.type = type;
    this.isCoalesce = isCoalesce;
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    // The result is the concatenation of all branch results, gathered through sourcePositions.
    List<ColumnVector> branches = new ArrayList<>();
    int[] sourcePositions = new int[rows.count()];
    int[] remaining = Batches.createRange(0, rows.count());
    int remainingCount = rows.count();
    int[] matches = new int[rows.count()];
    int branchOffset = 0;
    for (int operandIndex = 0; remainingCount > 0; operandIndex += isCoalesce ? 1 : 2) {
      SelectionVector candidates = rows.narrow(remaining, remainingCount);
      ExpressionNode operand = operands.get(operandIndex);
      boolean isLast = operandIndex == operands.size() - 1;
      boolean isValue = isCoalesce || isLast;
      int matchCount = isValue ? 0 : operand.selectTrue(candidates, matches);
      if (!isValue && matchCount == 0) {
        continue;
      }
      ColumnVector branch =
          isValue
              ? operand.evaluateRows(candidates)
              : operands.get(operandIndex + 1).evaluateRows(candidates.narrow(matches, matchCount));
      if (isValue) {
        matchCount =
            selectPresent(isLast ? null : Batches.getNulls(branch), remainingCount, matches);
      }
      if (matchCount == rows.count()) {
        return branch;
      }
      for (int index = 0; index < matchCount; index++) {
        sourcePositions[remaining[matches[index]]] =
            branchOffset + (isValue ? matches[index] : index);
        remaining[matches[index]] = -1;
      }
      branches.add(branch);
      branchOffset += branch.size();
      remainingCount = removeNegative(remaining, remainingCount);
    }
    if (type.kind() == TypeKind.VARCHAR) {
      BatchTooLargeException.checkSize(
          branches.stream().mapToLong(VectorConcatenation::countBytes).sum());
    }
    return VectorConcatenation.concatenate(type, branches, MemoryAccount.createUnlimited())
        .gather(sourcePositions, rows.count());
  }

  private static int selectPresent(boolean @Nullable [] nulls, int count, int[] indexes) {
    int presentCount = 0;
    for (int index = 0; index < count; index++) {
      indexes[presentCount] = index;
      presentCount += nulls != null && nulls[index] ? 0 : 1;
    }
    return presentCount;
  }

  private static int removeNegative(int[] values, int count) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int value = values[index];
      values[keptCount] = value;
      keptCount += ~value >>> 31;
    }
    return keptCount;
  }
}
