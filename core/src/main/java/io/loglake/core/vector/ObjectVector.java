package io.loglake.core.vector;

import io.loglake.core.type.DataType;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** NUMERIC, INTERVAL or ARRAY values as objects. A null element is NULL. */
public record ObjectVector(@Nullable Object[] values, int size) implements ColumnVector {
  /** Estimates the heap size of a boxed value. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> 48 + 2L * text.length();
      case byte[] bytes -> 16L + bytes.length;
      case BigDecimal number -> estimateNumericBytes(number);
      case Collection<?> elements ->
          48 + elements.stream().mapToLong(element -> 8 + estimateBytes(element)).sum();
      case Map<?, ?> entries ->
          40L * entries.size() + estimateBytes(entries.keySet()) + estimateBytes(entries.values());
      default -> 24;
    };
  }

  private static long estimateNumericBytes(BigDecimal number) {
    return number.precision() <= DataType.MAX_DECIMAL_PRECISION ? 40 : 96 + number.precision() / 2;
  }

  @Override
  public boolean isNull(int position) {
    return values[position] == null;
  }

  @Override
  public ObjectVector gather(int[] positions, int count) {
    @Nullable Object[] result = new Object[count];
    for (int index = 0; index < count; index++) {
      result[index] = positions[index] < 0 ? null : values[positions[index]];
    }
    return new ObjectVector(result, count);
  }

  @Override
  public long getSizeBytes() {
    long sizeBytes = 48 + 8L * values.length;
    for (Object value : values) {
      sizeBytes +=
          value instanceof BigDecimal number ? estimateNumericBytes(number) : estimateBytes(value);
    }
    return sizeBytes;
  }
}
