package io.loglake.engine.function;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.ValueOrder;
import io.loglake.engine.value.ValueText;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Packs a value behind a key into bytes that sort by the key. The binder computes {@code
 * max_by(value, key)} as {@code unpack_value(max(pack_value(value, key)))}, which distributes,
 * spills and slides over a window as {@code max} does.
 */
final class KeyedValues {
  private KeyedValues() {}

  static void register(ScalarRegistry registry) {
    registry.addGeneric(
        "pack_value",
        ScalarRegistry.acceptAnyTypes(2, 2, DataType.BINARY),
        call -> {
          DataType valueType = Kernels.getArgumentType(call, 0);
          return Kernels.mapRows(
              call,
              true,
              row ->
                  row.getNullable(1) == null
                      ? null
                      : packValue(row.getNullable(0), valueType, row.getValue(1)));
        });
    // The second argument is a NULL of the value's type.
    registry.addGeneric(
        "unpack_value",
        types ->
            types.size() == 2 && types.getLast() instanceof DataType type
                ? new ScalarRegistry.Typing(List.of(DataType.BINARY, type), type)
                : null,
        call ->
            Kernels.mapRows(
                call,
                true,
                row ->
                    row.getNullable(0) == null ? null : unpackValue(row.getBytes(0), call.type())));
  }

  /**
   * The layout is the key, the value, and the value's length or -1 for NULL. No key is a prefix of
   * another.
   */
  private static byte[] packValue(@Nullable Object value, DataType type, Object key) {
    byte[] valueBytes =
        value == null
            ? new byte[0]
            : value instanceof Long number
                ? Longs.toByteArray(number)
                : ValueText.format(value, type).getBytes(StandardCharsets.UTF_8);
    return Bytes.concat(
        encodeKey(key), valueBytes, Ints.toByteArray(value == null ? -1 : valueBytes.length));
  }

  private static @Nullable Object unpackValue(byte[] bytes, DataType type) {
    int end = bytes.length - Integer.BYTES;
    int length = ByteBuffer.wrap(bytes).getInt(end);
    return length < 0
        ? null
        : type.isLongBacked()
            ? (Object) ByteBuffer.wrap(bytes).getLong(end - length)
            : ValueText.parse(
                new String(bytes, end - length, length, StandardCharsets.UTF_8), type);
  }

  private static byte[] encodeKey(Object key) {
    return switch (key) {
      case Long number -> Longs.toByteArray(number ^ Long.MIN_VALUE);
      case Double number -> encodeKey(ValueOrder.toSortableLong(number));
      case BigDecimal number -> encodeNumeric(number);
      case Interval interval ->
          encodeNumeric(
              BigDecimal.valueOf(30L * interval.months() + interval.days())
                  .multiply(BigDecimal.valueOf(TimeUnit.DAYS.toMicros(1)))
                  .add(BigDecimal.valueOf(interval.micros())));
      case String text -> encodeText(text);
      default ->
          throw new LogLakeException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "The key of max_by and min_by must be a number, time, boolean or text");
    };
  }

  /** UTF-8 has no byte 0xFF, so adding one frees 0 for the terminator. */
  private static byte[] encodeText(String text) {
    byte[] bytes = (text + '\0').getBytes(StandardCharsets.UTF_8);
    for (int index = 0; index < bytes.length - 1; index++) {
      bytes[index]++;
    }
    return bytes;
  }

  /**
   * Writes the sign, then the exponent and the digits, which are inverted for a negative number.
   */
  private static byte[] encodeNumeric(BigDecimal number) {
    BigDecimal magnitude = number.abs().stripTrailingZeros();
    byte[] bytes =
        Bytes.concat(
            new byte[] {(byte) (number.signum() + 1)},
            encodeKey((long) magnitude.precision() - magnitude.scale()),
            encodeText(magnitude.unscaledValue().toString()));
    for (int index = 1; number.signum() < 0 && index < bytes.length; index++) {
      bytes[index] = (byte) ~bytes[index];
    }
    return bytes;
  }
}
