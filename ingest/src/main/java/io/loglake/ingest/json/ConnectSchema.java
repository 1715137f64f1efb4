package io.loglake.ingest.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.loglake.core.Json;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a change event's row whose JSON values mean something only with Kafka Connect's
 * schema: decimals in Base64, and timestamps in a unit of their own.
 *
 * @param convertersByName functions from the JSON text of a value to one that columns accept
 */
record ConnectSchema(Map<String, UnaryOperator<String>> convertersByName) {
  static final ConnectSchema EMPTY = new ConnectSchema(Map.of());

  /** Bounds the cost of formatting a decimal. The largest column has 1,000 digits. */
  private static final int MAX_DECIMAL_LENGTH = 1000;

  private static final long MICROS_PER_MILLI = 1000;
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** {@code text} is the valid JSON of the field {@code schema}. */
  static ConnectSchema parseEnvelope(byte[] text, TableSchema table) {
    Map<String, UnaryOperator<String>> convertersByName = new HashMap<>();
    for (JsonNode part : parseJson(text).path("fields")) {
      String partName = part.path("field").asText();
      if (partName.equals("before") || partName.equals("after")) {
        for (JsonNode field : part.path("fields")) {
          convertersByName.compute(
              field.path("field").asText(), (name, _) -> createConverter(name, field, table));
        }
      }
    }
    return new ConnectSchema(convertersByName);
  }

  private static @Nullable UnaryOperator<String> createConverter(
      String name, JsonNode field, TableSchema table) {
    String scale = field.path("parameters").path("scale").asText();
    return switch (field.path("name").asText()) {
      case "org.apache.kafka.connect.data.Decimal" ->
          value -> value.startsWith("\"") ? decodeDecimal(name, parseJson(value), scale) : value;
      case "io.debezium.data.VariableScaleDecimal" ->
          value -> value.startsWith("{") ? decodeScaledDecimal(name, parseJson(value)) : value;
      case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
          createTimestampConverter(name, 1, table);
      case "io.debezium.time.MicroTimestamp" ->
          createTimestampConverter(name, MICROS_PER_MILLI, table);
      case "io.debezium.time.NanoTimestamp" ->
          createTimestampConverter(name, NANOS_PER_MILLI, table);
      default -> null;
    };
  }

  /** Returns null for a BIGINT column, which stores the number. */
  private static @Nullable UnaryOperator<String> createTimestampConverter(
      String name, long unitsPerMilli, TableSchema table) {
    return table.columns().stream()
            .anyMatch(
                column ->
                    column.name().equalsIgnoreCase(name) && column.type().kind() == TypeKind.BIGINT)
        ? null
        : value ->
            Longs.tryParse(value) instanceof Long count
                ? "\"" + Instant.ofEpochMilli(Math.floorDiv(count, unitsPerMilli)) + "\""
                : value;
  }

  private static String decodeScaledDecimal(String name, JsonNode value) {
    return decodeDecimal(name, value.path("value"), value.path("scale").asText());
  }

  private static String decodeDecimal(String name, JsonNode base64, String scaleText) {
    if (!(Ints.tryParse(scaleText) instanceof Integer scale)
        || Math.abs((long) scale) > MAX_DECIMAL_LENGTH
        || base64.asText().length() > MAX_DECIMAL_LENGTH) {
      throw createDecimalError(name);
    }
    try {
      return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64.asText())), scale)
          .toPlainString();
    } catch (IllegalArgumentException _) {
      throw createDecimalError(name);
    }
  }

  private static InvalidRecordException createDecimalError(String name) {
    return new InvalidRecordException(
        "Field %s is not a decimal in Base64 with a scale, as its schema says".formatted(name));
  }

  private static JsonNode parseJson(String text) {
    return parseJson(text.getBytes(StandardCharsets.UTF_8));
  }

  private static JsonNode parseJson(byte[] text) {
    try {
      return Json.decode(text, JsonNode.class);
    } catch (UncheckedIOException | NumberFormatException _) {
      throw new InvalidRecordException(
          "The schema or a decimal of the change event is too deeply nested or has too long a value");
    }
  }

  boolean hasEncodedFields() {
    return !convertersByName.isEmpty();
  }

  /** Returns the valid object at {@code start} of {@code scanner} with its values converted. */
  byte[] convertRow(JsonScanner scanner, int start) {
    var output = new ByteArrayOutputStream();
    int[] copiedEnd = {start};
    int end =
        scanner.scanObject(
            start,
            valueStart -> {
              UnaryOperator<String> converter = convertersByName.get(scanner.getString());
              int valueEnd = scanner.skipValue(valueStart);
              if (converter != null) {
                String value =
                    new String(
                        scanner.bytes, valueStart, valueEnd - valueStart, StandardCharsets.UTF_8);
                output.write(scanner.bytes, copiedEnd[0], valueStart - copiedEnd[0]);
                output.writeBytes(converter.apply(value).getBytes(StandardCharsets.UTF_8));
                copiedEnd[0] = valueEnd;
                checkSize(output.size());
              }
              return valueEnd;
            });
    output.write(scanner.bytes, copiedEnd[0], end - copiedEnd[0]);
    checkSize(output.size());
    return output.toByteArray();
  }

  private static void checkSize(int byteCount) {
    if (byteCount > RecordConverter.MAX_RECORD_BYTES) {
      throw new InvalidRecordException("Record is over 1 MiB with its decimals and timestamps");
    }
  }
}
