package io.loglake.engine.value;

import io.loglake.engine.memory.Cancellation;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes boxed values of one type as bytes that are equal exactly if SQL finds them not distinct.
 */
public final class ValueKeys {
  private ValueKeys() {}

  public static byte[] encodeValue(@Nullable Object value) {
    ByteWriter writer = new ByteWriter();
    writeValue(writer, value);
    return writer.toByteArray();
  }

  private static void writeValue(ByteWriter writer, @Nullable Object value) {
    writer.writeByte(value == null ? 0 : 1);
    switch (value) {
      case null -> {}
      case Long number -> writer.writeSignedVarLong(number);
      case Double number -> writer.writeLong(ValueOrder.toSortableLong(number));
      case BigDecimal number -> {
        BigDecimal stripped = number.stripTrailingZeros();
        writer.writeSignedVarLong(stripped.scale());
        writer.writeByteArray(stripped.unscaledValue().toByteArray());
      }
      case Interval interval -> {
        writer.writeSignedVarLong(interval.countWholeDays());
        writer.writeSignedVarLong(interval.getMicrosOfDay());
      }
      case String text -> writer.writeByteArray(text.getBytes(StandardCharsets.UTF_8));
      case byte[] bytes -> writer.writeByteArray(bytes);
      case Map<?, ?> entries -> writeValue(writer, ValueOrder.listEntries(entries));
      default -> {
        List<?> elements = (List<?>) value;
        Cancellation.checkStep(elements.size());
        writer.writeVarLong(elements.size());
        elements.forEach(element -> writeValue(writer, element));
      }
    }
  }
}
