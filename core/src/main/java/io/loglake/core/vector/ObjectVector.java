package io.loglake.core.vector;

import io.loglake.core.type.DataType;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** NUMERIC, INTERVAL or ARRAY values as objects. A null element is NULL. */
public record ObjectVector(@Nullable Object[] values, int size) implements ColumnVector {
  /** Measuring a collection with fewer bytes again costs less than remembering its size. */
  private static final long MIN_REMEMBERED_BYTES = 2048;

  /** Nested references multiply a size. This limit leaves callers room to add and scale sizes. */
  private static final long MAX_SIZE_BYTES = 1L << 48;

  /**
   * Estimates the heap size of a boxed value. A collection counts once for each reference, as in a
   * serialized copy, but a large one is visited only once.
   */
  public static long estimateBytes(@Nullable Object value) {
    return new SizeEstimator().estimateBytes(value);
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
    SizeEstimator estimator = new SizeEstimator();
    for (Object value : values) {
      sizeBytes = addSizes(sizeBytes, estimator.estimateBytes(value));
    }
    return sizeBytes;
  }

  private static long addSizes(long leftBytes, long rightBytes) {
    return Math.min(MAX_SIZE_BYTES, leftBytes + rightBytes);
  }

  /** Many rows may refer to one array, such as the result of a window or a join. */
  private static final class SizeEstimator {
    private @Nullable IdentityHashMap<Object, Long> bytesByCollection;

    long estimateBytes(@Nullable Object value) {
      return switch (value) {
        case null -> 0;
        case String text -> 48 + 2L * text.length();
        case byte[] bytes -> 16L + bytes.length;
        case BigDecimal number -> estimateNumericBytes(number);
        case Collection<?> elements -> estimateCollectionBytes(elements);
        case Map<?, ?> entries ->
            40L * entries.size()
                + estimateBytes(entries.keySet())
                + estimateBytes(entries.values());
        default -> 24;
      };
    }

    private long estimateCollectionBytes(Collection<?> elements) {
      if (bytesByCollection != null && bytesByCollection.get(elements) instanceof Long knownBytes) {
        return knownBytes;
      }
      long sizeBytes = 48;
      for (Object element : elements) {
        sizeBytes = addSizes(sizeBytes, 8 + estimateBytes(element));
      }
      if (sizeBytes >= MIN_REMEMBERED_BYTES) {
        if (bytesByCollection == null) {
          bytesByCollection = new IdentityHashMap<>();
        }
        bytesByCollection.put(elements, sizeBytes);
      }
      return sizeBytes;
    }
  }
}
