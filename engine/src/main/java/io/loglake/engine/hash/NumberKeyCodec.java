package io.loglake.engine.hash;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Uses a number as its own code. The 2^32 codes from {@code NULL_CODE} upward are reserved: the
 * first for NULL, the last for unknown values, the others for the rare numbers in that range.
 */
final class NumberKeyCodec implements KeyCodec {
  private static final long UNKNOWN_CODE = NULL_CODE | 0xFFFF_FFFFL;
  private final boolean isDouble;
  private final Map<Long, Long> codeByEscapedValue = new HashMap<>();
  private final List<Long> escapedValues = new ArrayList<>();

  NumberKeyCodec(DataType type) {
    isDouble = type.kind() == TypeKind.DOUBLE;
  }

  @Override
  public int getDenseCodeCount() {
    return -1;
  }

  @Override
  public Encoder createEncoder(boolean insertsAbsent) {
    return (vector, count, buffer) -> encode(vector, count, buffer, insertsAbsent);
  }

  private long[] encode(ColumnVector vector, int count, long[] buffer, boolean insertsAbsent) {
    long[] values = buffer;
    if (vector instanceof DoubleVector doubles) {
      for (int row = 0; row < count; row++) {
        buffer[row] = ValueOrder.toSortableLong(doubles.values()[row]);
      }
    } else {
      values = ((LongVector) vector).values();
    }
    boolean[] nulls = Batches.getNulls(vector);
    long reservedSignBits = 0;
    for (int row = 0; row < count; row++) {
      reservedSignBits |= ((values[row] ^ NULL_CODE) >>> 32) - 1;
    }
    if (reservedSignBits < 0) {
      for (int row = 0; row < count; row++) {
        buffer[row] =
            isReserved(values[row]) && !vector.isNull(row)
                ? escapeValue(values[row], insertsAbsent)
                : values[row];
      }
      values = buffer;
    }
    if (nulls == null) {
      return values;
    }
    for (int row = 0; row < count; row++) {
      buffer[row] = values[row] ^ ((values[row] ^ NULL_CODE) & -(nulls[row] ? 1 : 0));
    }
    return buffer;
  }

  private static boolean isReserved(long value) {
    return (value ^ NULL_CODE) >>> 32 == 0;
  }

  private long escapeValue(long value, boolean insertsAbsent) {
    if (insertsAbsent && !codeByEscapedValue.containsKey(value)) {
      escapedValues.add(value);
      codeByEscapedValue.put(value, NULL_CODE + escapedValues.size());
    }
    return codeByEscapedValue.getOrDefault(value, UNKNOWN_CODE);
  }

  @Override
  public ColumnVector decode(long[] codes, int count) {
    boolean[] nulls = null;
    for (int row = 0; row < count; row++) {
      if (codes[row] == NULL_CODE) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[row] = true;
        codes[row] = 0;
      } else if (isReserved(codes[row])) {
        codes[row] = escapedValues.get((int) codes[row] - 1);
      }
    }
    return isDouble
        ? new DoubleVector(
            Arrays.stream(codes).mapToDouble(ValueOrder::fromSortableLong).toArray(), nulls, count)
        : new LongVector(codes, nulls, count);
  }
}
