package io.loglake.engine.value;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Cancellation;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * SQL ordering and equality of values: text by code point, NaN above every number, -0 equal to 0.
 */
public final class ValueOrder {
  private ValueOrder() {}

  /** Maps doubles to longs that have the same order and equality. */
  public static long toSortableLong(double value) {
    return toTotalOrderLong(value + 0.0);
  }

  /** Like {@link #toSortableLong}, but -0 is -1, immediately before 0. */
  public static long toTotalOrderLong(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits ^ ((bits >> 63) >>> 1);
  }

  public static double fromSortableLong(long sortable) {
    return Double.longBitsToDouble(sortable ^ ((sortable >> 63) >>> 1));
  }

  /** Compares two non-NULL values of one type. */
  public static int compare(
      ColumnVector left, int leftPosition, ColumnVector right, int rightPosition) {
    if (right instanceof DictionaryVector encoded) {
      return compare(left, leftPosition, encoded.dictionary(), encoded.codes()[rightPosition]);
    }
    return switch (left) {
      case LongVector longs ->
          Long.compare(longs.values()[leftPosition], ((LongVector) right).values()[rightPosition]);
      case DoubleVector doubles ->
          Long.compare(
              toSortableLong(doubles.values()[leftPosition]),
              toSortableLong(((DoubleVector) right).values()[rightPosition]));
      case DictionaryVector encoded ->
          compare(encoded.dictionary(), encoded.codes()[leftPosition], right, rightPosition);
      case BytesVector bytes -> {
        BytesVector other = (BytesVector) right;
        yield Arrays.compareUnsigned(
            bytes.bytes(),
            bytes.offsets()[leftPosition],
            bytes.offsets()[leftPosition + 1],
            other.bytes(),
            other.offsets()[rightPosition],
            other.offsets()[rightPosition + 1]);
      }
      case ObjectVector objects ->
          compareBoxed(
              objects.values()[leftPosition], ((ObjectVector) right).values()[rightPosition]);
      case MapVector _ ->
          compareBoxed(
              Vectors.getValue(left, DataType.MAP, leftPosition),
              Vectors.getValue(right, DataType.MAP, rightPosition));
    };
  }

  /** Compares two boxed values of one type; null is the greatest. */
  public static int compareBoxed(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case Double number -> Long.compare(toSortableLong(number), toSortableLong((Double) right));
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case Interval interval -> interval.compareLength((Interval) right);
      case String text ->
          Arrays.compareUnsigned(
              text.getBytes(StandardCharsets.UTF_8),
              ((String) right).getBytes(StandardCharsets.UTF_8));
      case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
      case Map<?, ?> entries -> compareBoxed(listEntries(entries), listEntries((Map<?, ?>) right));
      default -> {
        Cancellation.checkStep(Math.max(((List<?>) left).size(), ((List<?>) right).size()));
        yield Arrays.compare(
            ((List<?>) left).toArray(), ((List<?>) right).toArray(), ValueOrder::compareBoxed);
      }
    };
  }

  /**
   * Returns an object whose {@code equals} follows SQL equality and whose hash code is the same on
   * every node.
   */
  public static @Nullable Object normalize(@Nullable Object value) {
    return switch (value) {
      case Double number -> number + 0.0;
      case BigDecimal number -> number.stripTrailingZeros();
      case Interval interval -> List.of(interval.countWholeDays(), interval.getMicrosOfDay());
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case List<?> elements -> {
        Cancellation.checkStep(elements.size());
        yield elements.stream().map(ValueOrder::normalize).toList();
      }
      case null, default -> value;
    };
  }

  /** Returns whether equal objects of {@code type} can differ, as 1 month and 30 days do. */
  public static boolean hasEqualVariants(DataType type) {
    DataType elementType = type.elementType();
    return elementType == null
        ? type.equals(DataType.INTERVAL)
            || type.equals(DataType.NUMERIC)
            || type.equals(DataType.DOUBLE)
        : hasEqualVariants(elementType);
  }

  static List<List<?>> listEntries(Map<?, ?> entries) {
    return entries.entrySet().stream()
        .<List<?>>map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
        .sorted(ValueOrder::compareBoxed)
        .toList();
  }
}
