package io.loglake.scan.group;

import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Any expression. Small integers are their own ids, and other values are hashed. */
final class ValueDimension extends GroupDimension {
  /**
   * With {@link #usesIntegers}, hashed values get the ids from here on. Below, 0 is NULL and any
   * other id its value plus 1.
   */
  private static final int FIRST_HASHED_ID = 1 << 30;

  final HashedValues values;
  private boolean usesIntegers;
  private boolean isBound;

  /** The bound column, if all its values are small integers without codes. */
  private @Nullable FixedColumn smallIntegers;

  ValueDimension(ExpressionReader expression, MemoryAccount memory) {
    super(expression, memory);
    values = new HashedValues(List.of(expression.getType()), memory);
  }

  @Override
  void bind(KeyOrdinals ordinals, SegmentReader reader) {
    super.bind(ordinals, reader);
    DataType type = expression.getType();
    FixedColumn numbers =
        type.isLongBacked()
                && expression.isColumn()
                && expression.getFirstInput().getFixedColumn() instanceof FixedColumn fixed
                && !fixed.isCoded()
            ? fixed
            : null;
    int bits = numbers == null ? 0 : Math.min(Integer.SIZE, numbers.getEntries().bits());
    smallIntegers =
        numbers != null
                && numbers.getBase() >= -1
                && numbers.getBase() < FIRST_HASHED_ID - (1L << bits)
            ? numbers
            : null;
    if (!isBound) {
      isBound = true;
      usesIntegers =
          type.isLongBacked()
              && type.kind() != TypeKind.TIMESTAMP
              && (numbers == null || smallIntegers != null);
    }
  }

  @Override
  int getIdLimit() {
    return usesIntegers ? NOT_DENSE : values.getCount();
  }

  @Override
  void findIds(RangeBatch batch, int[] target) {
    if (!usesIntegers) {
      System.arraycopy(
          values.insertRows(List.of(expression.readValues(batch)), batch.count),
          0,
          target,
          0,
          batch.count);
    } else if (smallIntegers != null) {
      expression.getFirstInput().readStored(batch, target);
      addBase(target, batch.count, (int) smallIntegers.getBase() + 1);
    } else {
      findIntegerIds((LongVector) expression.readValues(batch), batch.count, target);
    }
  }

  /** Adds {@code base} to each stored integer but 0. */
  private static void addBase(int[] stored, int count, int base) {
    for (int index = 0; index < count; index++) {
      stored[index] += base & -stored[index] >> 31;
    }
  }

  private void findIntegerIds(LongVector column, int count, int[] target) {
    int[] hashedIndexes = new int[count];
    int hashedCount = 0;
    for (int index = 0; index < count; index++) {
      long value = column.values()[index];
      target[index] = column.isNull(index) ? 0 : (int) value + 1;
      if (Long.compareUnsigned(value, FIRST_HASHED_ID - 1) >= 0 && !column.isNull(index)) {
        hashedIndexes[hashedCount++] = index;
      }
    }
    if (hashedCount > 0) {
      int[] ids =
          values.insertRows(List.of(column.gather(hashedIndexes, hashedCount)), hashedCount);
      for (int index = 0; index < hashedCount; index++) {
        target[hashedIndexes[index]] = Math.addExact(FIRST_HASHED_ID, ids[index]);
      }
    }
  }

  @Override
  ColumnVector decodeIds(int[] valueIds) {
    if (!usesIntegers) {
      return values.getRows(valueIds).getFirst();
    }
    long[] hashed =
        values.getCount() == 0
            ? new long[0]
            : ((LongVector)
                    values
                        .getRows(
                            Arrays.stream(valueIds)
                                .map(id -> Math.max(0, id - FIRST_HASHED_ID))
                                .toArray())
                        .getFirst())
                .values();
    long[] integers = new long[valueIds.length];
    boolean[] nulls = new boolean[valueIds.length];
    boolean hasNull = false;
    for (int index = 0; index < integers.length; index++) {
      integers[index] = valueIds[index] >= FIRST_HASHED_ID ? hashed[index] : valueIds[index] - 1;
      nulls[index] = valueIds[index] == 0;
      hasNull |= nulls[index];
    }
    return new LongVector(integers, hasNull ? nulls : null, integers.length);
  }
}
