package io.loglake.engine.aggregate;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.Numbers;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of long-backed or NUMERIC values. Each group has a 64-bit sum at one common scale;
 * what overflows it, or has another scale, goes to a BigDecimal remainder.
 */
final class ExactSumAccumulator implements Accumulator {
  private static final int REMAINDER_BYTES = 112;
  private final DataType resultType;
  private final MemoryAccount memory;

  /** The scale of {@code sums}; -1 until the first NUMERIC value decides it. */
  private int scale;

  private long[] sums = new long[0];
  private boolean[] hasSums = new boolean[0];
  private @Nullable Object[] remainders = new Object[0];

  ExactSumAccumulator(DataType inputType, DataType resultType, MemoryAccount memory) {
    this.resultType = resultType;
    this.memory = memory;
    scale = inputType.isLongBacked() ? inputType.scale() : -1;
  }

  @Override
  public void ensureGroups(int groupCount) {
    sums = memory.grow(sums, groupCount);
    hasSums = memory.grow(hasSums, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    int rowCount = arguments.rowCount();
    if (arguments.getColumn(0) instanceof LongVector(long[] values, boolean[] nulls, _)) {
      if (nulls == null) {
        for (int row = 0; row < rowCount; row++) {
          addLong(groups[row], values[row]);
          hasSums[groups[row]] = true;
        }
      } else {
        // Listing the values first avoids both a branch and a store for each NULL.
        int[] rows = new int[rowCount + 1];
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
          rows[count] = row;
          count += nulls[row] ? 0 : 1;
        }
        for (int index = 0; index < count; index++) {
          int group = groups[rows[index]];
          addLong(group, values[rows[index]]);
          hasSums[group] = true;
        }
      }
      return;
    }
    @Nullable Object[] values = ((ObjectVector) arguments.getColumn(0)).values();
    for (int row = 0; row < rowCount; row++) {
      if (values[row] instanceof BigDecimal value) {
        scale = scale < 0 ? value.scale() : scale;
        if (value.scale() == scale && Numbers.isCompact(value)) {
          addLong(groups[row], Numbers.getUnscaledLong(value));
          hasSums[groups[row]] = true;
        } else {
          addRemainder(groups[row], value);
        }
      }
    }
  }

  private void addLong(int group, long value) {
    long previous = sums[group];
    long sum = previous + value;
    if (((previous ^ sum) & (value ^ sum)) < 0) {
      addRemainder(group, BigDecimal.valueOf(previous, scale));
      sum = value;
    }
    sums[group] = sum;
  }

  private void addRemainder(int group, BigDecimal value) {
    remainders = memory.grow(remainders, sums.length);
    if (remainders[group] instanceof BigDecimal remainder) {
      remainders[group] = remainder.add(value);
    } else {
      memory.reserve(REMAINDER_BYTES + ObjectVector.estimateBytes(value));
      remainders[group] = value;
    }
  }

  private @Nullable BigDecimal computeSum(int group) {
    BigDecimal remainder = group < remainders.length ? (BigDecimal) remainders[group] : null;
    if (!hasSums[group]) {
      return remainder;
    }
    BigDecimal sum = BigDecimal.valueOf(sums[group], scale);
    return remainder == null ? sum : sum.add(remainder);
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    if (!resultType.isLongBacked()) {
      @Nullable Object[] results = new Object[count];
      for (int index = 0; index < count; index++) {
        results[index] = computeSum(start + index);
      }
      return new ObjectVector(results, count);
    }
    long[] results = Arrays.copyOfRange(sums, start, start + count);
    boolean[] nulls = null;
    for (int index = 0; index < count; index++) {
      if (!hasSums[start + index]) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[index] = true;
      } else if (remainders.length > 0) {
        results[index] =
            Numbers.toStoredValue(requireNonNull(computeSum(start + index)), resultType);
      }
    }
    return new LongVector(results, nulls, count);
  }
}
