package io.loglake.ingest.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The record rules implemented with Jackson, BigDecimal and java.time, as an oracle. */
final class JacksonReference {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final CharMatcher WORD_SEPARATORS = CharMatcher.anyOf("_-# \t\r\n\f");
  private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9.]+([eE][+-]?[0-9]{1,9})?");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "((?!0000)\\d{4}-\\d\\d-\\d\\d)(?:(?:[Tt:]|,? )([01]?\\d:\\d\\d|2[0-3]:\\d\\d)(?:(:\\d\\d)(?:[.,](\\d+))?)?(?: ?([Zz]|UTC|[+-]\\d\\d(?::?\\d\\d)?))?)?");

  private JacksonReference() {}

  /** {@code text} is a string's content or any other value's source, and null for JSON null. */
  private record Value(JsonToken token, String text) {}

  /** Returns the values of the user columns, or null if the record must be rejected. */
  static List<Object> convertRecord(TableSchema schema, byte[] bytes) {
    try {
      String text =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes))
              .toString()
              .replaceFirst("^\uFEFF", "");
      List<Map.Entry<String, Value>> fields = parseObject(text);
      List<Object> row = new ArrayList<>();
      boolean hasMatchedField = false;
      for (Column column :
          schema.columns().stream().filter(candidate -> !candidate.isHidden()).toList()) {
        Value value =
            Stream.concat(
                    fields.reversed().stream()
                        .filter(field -> field.getKey().equals(column.name())),
                    fields.reversed().stream()
                        .filter(
                            field ->
                                normalizeName(field.getKey()).equals(normalizeName(column.name()))))
                .findFirst()
                .map(Map.Entry::getValue)
                .orElse(null);
        hasMatchedField |= value != null;
        row.add(value == null || value.text() == null ? null : convertValue(column.type(), value));
      }
      require(hasMatchedField || fields.isEmpty());
      return row;
    } catch (IOException | ArithmeticException | IllegalArgumentException | DateTimeException _) {
      return null;
    }
  }

  private static String normalizeName(String name) {
    return (name.startsWith("_") ? "_" : "")
        + WORD_SEPARATORS.removeFrom(name.toUpperCase(Locale.ROOT));
  }

  private static List<Map.Entry<String, Value>> parseObject(String text) throws IOException {
    List<Map.Entry<String, Value>> fields = new ArrayList<>();
    try (JsonParser parser = FACTORY.createParser(text.toCharArray())) {
      require(parser.nextToken() == JsonToken.START_OBJECT);
      while (readToken(parser) == JsonToken.FIELD_NAME) {
        String name = parser.getText();
        JsonToken token = readToken(parser);
        int start = (int) parser.currentTokenLocation().getCharOffset();
        String valueText = token == JsonToken.VALUE_NULL ? null : parser.getText();
        if (token.isStructStart()) {
          for (int depth = 1; depth > 0; ) {
            JsonToken inner = readToken(parser);
            depth += inner.isStructStart() ? 1 : inner.isStructEnd() ? -1 : 0;
          }
          valueText = text.substring(start, (int) parser.currentLocation().getCharOffset());
        }
        fields.add(Map.entry(name, new Value(token, valueText)));
      }
      require(parser.nextToken() == null);
    }
    return fields;
  }

  private static JsonToken readToken(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    require(token != null && StandardCharsets.UTF_8.newEncoder().canEncode(parser.getText()));
    return token;
  }

  private static Object convertValue(DataType type, Value value) throws IOException {
    if (type.kind() == TypeKind.VARCHAR) {
      return value.text();
    }
    if (value.text().isEmpty()) {
      return null;
    }
    String text = value.text().strip();
    return switch (type.kind()) {
      case BOOLEAN -> {
        require(text.matches("(?i)true|false"));
        yield Boolean.parseBoolean(text) ? 1L : 0L;
      }
      case INTEGER -> (long) parseNumber(text).intValueExact();
      case BIGINT -> parseNumber(text).longValueExact();
      case DECIMAL -> {
        long unscaled = parseNumber(text).scaleByPowerOfTen(type.scale()).longValueExact();
        require(BigDecimal.valueOf(unscaled).precision() <= type.precision());
        yield unscaled;
      }
      case DOUBLE -> {
        boolean isZero = parseNumber(text).signum() == 0;
        double number = Double.parseDouble(text);
        require(Double.isFinite(number) && isZero == (number == 0));
        yield number;
      }
      case DATE -> {
        long millis = parseTimestamp(text);
        require(millis % 86_400_000 == 0);
        yield millis / 86_400_000;
      }
      case TIMESTAMP -> {
        if (!NUMBER.matcher(text).matches()) {
          yield parseTimestamp(text);
        }
        BigDecimal millis = parseNumber(text);
        require(
            millis.compareTo(
                        BigDecimal.valueOf(Instant.parse("1980-01-01T00:00:00Z").toEpochMilli()))
                    >= 0
                && millis.compareTo(
                        BigDecimal.valueOf(Instant.parse("2201-01-01T00:00:00Z").toEpochMilli()))
                    < 0);
        yield millis.setScale(0, RoundingMode.FLOOR).longValueExact();
      }
      default -> {
        require(value.token() == JsonToken.START_OBJECT);
        Map<String, String> entries = new HashMap<>();
        parseObject(text).forEach(entry -> entries.put(entry.getKey(), entry.getValue().text()));
        yield entries;
      }
    };
  }

  private static BigDecimal parseNumber(String text) {
    require(NUMBER.matcher(text).matches());
    return new BigDecimal(text);
  }

  private static long parseTimestamp(String text) {
    Matcher matcher = TIMESTAMP.matcher(text);
    require(matcher.matches());
    LocalTime time =
        matcher.group(2) == null
            ? LocalTime.MIDNIGHT
            : LocalTime.parse(
                matcher.group(2).replaceFirst("^\\d:", "0$0")
                    + Objects.toString(matcher.group(3), ""));
    String offset = Objects.toString(matcher.group(5), "Z");
    long fractionMillis =
        Long.parseLong((Objects.toString(matcher.group(4), "") + "000").substring(0, 3));
    return LocalDate.parse(matcher.group(1))
            .atTime(time)
            .toInstant(offset.matches("[A-Za-z]+") ? ZoneOffset.UTC : ZoneOffset.of(offset))
            .toEpochMilli()
        + fractionMillis;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException();
    }
  }
}
