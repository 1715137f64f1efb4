package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.ValueOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum ({@code sign} -1), maximum (1) or first (0) non-NULL value of any type. */
final class ExtremumAccumulator implements Accumulator {
  private final DataType type;
  private final int sign;
  private final MemoryAccount memory;

  /** Boxed values, with text as UTF-8 bytes. */
  private @Nullable Object[] results = new Object[0];

  ExtremumAccumulator(DataType type, int sign, MemoryAccount memory) {
    this.type = type;
    this.sign = sign;
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    results = memory.grow(results, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    ColumnVector input = arguments.getColumn(0);
    DataType storedType = type.kind() == TypeKind.VARCHAR ? DataType.BINARY : type;
    for (int row = 0; row < arguments.rowCount(); row++) {
      Object current = results[groups[row]];
      if (!input.isNull(row)
          && (current == null || (sign != 0 && sign * compareTo(input, row, current) > 0))) {
        Object value = Vectors.getValue(input, storedType, row);
        memory.reserve(ObjectVector.estimateBytes(value) - ObjectVector.estimateBytes(current));
        results[groups[row]] = value;
      }
    }
  }

  private int compareTo(ColumnVector input, int row, Object current) {
    return switch (input) {
      case DictionaryVector encoded ->
          compareTo(encoded.dictionary(), encoded.codes()[row], current);
      case BytesVector(byte[] bytes, int[] offsets, _, _) ->
          Arrays.compareUnsigned(
              bytes,
              offsets[row],
              offsets[row + 1],
              (byte[]) current,
              0,
              ((byte[]) current).length);
      default -> ValueOrder.compareBoxed(Vectors.getValue(input, type, row), current);
    };
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return Vectors.createVector(type, Arrays.asList(results).subList(start, start + count));
  }
}
