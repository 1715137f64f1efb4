package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** Folds long-backed values with an associative operator: min, max, AND, OR, XOR or "first". */
final class LongFoldAccumulator implements Accumulator {
  enum Operator {
    MIN,
    MAX,
    AND,
    OR,
    XOR,
    FIRST
  }

  private final Operator operator;
  private final MemoryAccount memory;
  private long[] results = new long[0];
  private boolean[] hasResults = new boolean[0];

  LongFoldAccumulator(Operator operator, MemoryAccount memory) {
    this.operator = operator;
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    results = memory.grow(results, groupCount);
    hasResults = memory.grow(hasResults, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    LongVector input = (LongVector) arguments.getColumn(0);
    long[] values = input.values();
    for (int row = 0; row < arguments.rowCount(); row++) {
      if (!input.isNull(row)) {
        int group = groups[row];
        results[group] = hasResults[group] ? combine(results[group], values[row]) : values[row];
        hasResults[group] = true;
      }
    }
  }

  private long combine(long left, long right) {
    return switch (operator) {
      case MIN -> Math.min(left, right);
      case MAX -> Math.max(left, right);
      case AND -> left & right;
      case OR -> left | right;
      case XOR -> left ^ right;
      case FIRST -> left;
    };
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new LongVector(
        Arrays.copyOfRange(results, start, start + count),
        negateFlags(hasResults, start, count),
        count);
  }

  static boolean[] negateFlags(boolean[] flags, int start, int count) {
    boolean[] negated = new boolean[count];
    for (int index = 0; index < count; index++) {
      negated[index] = !flags[start + index];
    }
    return negated;
  }
}
