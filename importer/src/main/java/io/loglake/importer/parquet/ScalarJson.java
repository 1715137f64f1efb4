package io.loglake.importer.parquet;

import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.json.JsonNumbers;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.UUID;

/**
 * Writes Parquet scalars as the JSON values that a producer would send. It throws {@link
 * JsonGenerationException} for a value that has no such form.
 */
final class ScalarJson {
  private ScalarJson() {}

  /** See {@link FieldValues#writeRow} for {@code parsesText}. */
  static void writeValue(JsonGenerator json, LeafValues leaf, int slot, boolean parsesText)
      throws IOException {
    if (leaf.values().isNull(slot)) {
      json.writeNull();
      return;
    }
    String text = formatValue(leaf, slot);
    boolean isJson =
        switch (leaf.type().kind()) {
          case BOOLEAN, SIGNED, UNSIGNED, DECIMAL -> true;
          // NaN and the infinities are no JSON numbers.
          case FLOAT, DOUBLE, FLOAT16 -> Character.isDigit(text.charAt(text.length() - 1));
          case JSON -> JsonText.isObjectOrArray(text);
          case TEXT -> parsesText && JsonText.isObjectOrArray(text);
          case DATE, TIME, TIMESTAMP, INT96, UUID, INTERVAL -> false;
        };
    if (isJson) {
      json.writeRawValue(text);
    } else {
      json.writeString(text);
    }
  }

  static String formatKey(LeafValues leaf, int slot) throws IOException {
    if (leaf.values().isNull(slot)) {
      throw createError("a map key is NULL");
    }
    return formatValue(leaf, slot);
  }

  static String formatValue(LeafValues leaf, int slot) throws JsonGenerationException {
    return switch (leaf.type().kind()) {
      case BOOLEAN -> Boolean.toString(leaf.getLong(slot) != 0);
      case SIGNED -> Long.toString(leaf.getLong(slot));
      case UNSIGNED -> Long.toUnsignedString(leaf.getLong(slot));
      case DECIMAL -> readDecimal(leaf, slot).toPlainString();
      case DATE -> LocalDate.ofEpochDay(Ints.saturatedCast(leaf.getLong(slot))).toString();
      case TIME -> formatTime(leaf.getInstant(slot));
      case TIMESTAMP, INT96 -> leaf.getInstant(slot).toString();
      case FLOAT, DOUBLE ->
          JsonNumbers.formatFloat(
              ((DoubleVector) leaf.values()).values()[slot],
              leaf.type().kind() == ScalarType.Kind.FLOAT);
      case FLOAT16 -> JsonNumbers.formatFloat(leaf.getFloat16(slot), false);
      case UUID -> {
        ByteBuffer bytes = leaf.getBytes(slot);
        yield new UUID(bytes.getLong(), bytes.getLong()).toString();
      }
      case INTERVAL -> {
        ByteBuffer bytes = leaf.getBytes(slot).order(ByteOrder.LITTLE_ENDIAN);
        yield "P%sM%sDT%sS"
            .formatted(
                Integer.toUnsignedString(bytes.getInt()),
                Integer.toUnsignedString(bytes.getInt()),
                BigDecimal.valueOf(Integer.toUnsignedLong(bytes.getInt()), 3));
      }
      case JSON, TEXT -> decodeText(leaf.getBytes(slot));
    };
  }

  /** The hour is not reduced to a day, because 24:00:00 is a valid time. */
  private static String formatTime(Instant time) {
    return String.format(Locale.ROOT, "%02d", Math.floorDiv(time.getEpochSecond(), 3600))
        + DateTimeFormatter.ISO_LOCAL_TIME.format(time.atOffset(ZoneOffset.UTC)).substring(2);
  }

  private static BigDecimal readDecimal(LeafValues leaf, int slot) throws JsonGenerationException {
    if (leaf.values() instanceof LongVector) {
      return BigDecimal.valueOf(leaf.getLong(slot), leaf.type().scale());
    }
    ByteBuffer bytes = leaf.getBytes(slot);
    if (!bytes.hasRemaining() || bytes.remaining() > ScalarType.MAX_DECIMAL_DIGITS) {
      throw createError("a decimal has an invalid length: lengthBytes=" + bytes.remaining());
    }
    return new BigDecimal(
        new BigInteger(bytes.array(), bytes.position(), bytes.remaining()), leaf.type().scale());
  }

  private static String decodeText(ByteBuffer bytes) throws JsonGenerationException {
    if (!Utf8.isWellFormed(bytes.array(), bytes.position(), bytes.remaining())) {
      throw createError("the value is not valid UTF-8");
    }
    return new String(bytes.array(), bytes.position(), bytes.remaining(), StandardCharsets.UTF_8);
  }

  static JsonGenerationException createError(String problem) {
    return new JsonGenerationException(problem, (JsonGenerator) null);
  }
}
