package io.loglake.engine.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.TextNode;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.BatchTooLargeException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON object as a map, whose values are the text that PostgreSQL's {@code ->>} returns.
 */
public final class JsonObjects {
  private static final Comparator<String> JSONB_KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
          .thenComparing(ValueOrder::compareBoxed);

  private long digitCount;

  private JsonObjects() {}

  /**
   * Parses {@code text}.
   *
   * @param isBinary selects the key order and the spelling of {@code jsonb}, not those of {@code
   *     text}
   * @param requiresStrings refuses a value that the map would show as a string although it is none
   * @param requiresUniqueKeys refuses a repeated key, of which the map would keep the last value
   */
  public static Map<String, @Nullable String> parseObject(
      String text, boolean isBinary, boolean requiresStrings, boolean requiresUniqueKeys) {
    Map<String, @Nullable String> entries =
        isBinary ? new TreeMap<>(JSONB_KEY_ORDER) : new LinkedHashMap<>();
    JsonObjects reader = new JsonObjects();
    try (JsonParser parser = Json.MAPPER.createParser(text.toCharArray())) {
      JsonToken first = parser.nextToken();
      if (first == JsonToken.START_OBJECT) {
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          if (requiresUniqueKeys && entries.containsKey(key)) {
            throw new LogLakeException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "A json object with a repeated key is not supported here: key=\"%s\". Cast it to jsonb"
                    .formatted(key));
          }
          JsonToken token = parser.nextToken();
          if (token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NULL) {
            entries.put(key, parser.getValueAsString());
          } else if (requiresStrings) {
            throw new LogLakeException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "A JSON object with values other than strings is supported only directly under ->>: key=\"%s\". Or cast it to MAP<VARCHAR, VARCHAR>"
                    .formatted(key));
          } else {
            entries.put(
                key, isBinary ? reader.readCanonicalText(parser) : readOriginalText(parser, text));
          }
        }
      } else {
        parser.skipChildren();
      }
      if (first == null || parser.nextToken() != null) {
        throw createSyntaxError(text);
      }
      if (first != JsonToken.START_OBJECT) {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED, "A JSON value other than an object is not supported");
      }
    } catch (IOException _) {
      throw createSyntaxError(text);
    }
    return new LinkedHashMap<>(entries);
  }

  private static String readOriginalText(JsonParser parser, String text) throws IOException {
    if (parser.currentToken().isScalarValue()) {
      return parser.getText();
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    return text.substring(
        start, (int) parser.skipChildren().currentTokenLocation().getCharOffset() + 1);
  }

  private String readCanonicalText(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, String> fields = new TreeMap<>(JSONB_KEY_ORDER);
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          fields.put(key, TextNode.valueOf(key) + ": " + readCanonicalText(parser));
        }
        yield "{" + String.join(", ", fields.values()) + "}";
      }
      case START_ARRAY -> {
        StringJoiner elements = new StringJoiner(", ", "[", "]");
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readCanonicalText(parser));
        }
        yield elements.toString();
      }
      case VALUE_STRING -> TextNode.valueOf(parser.getText()).toString();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        String digits = Numbers.checkNumeric(parser.getDecimalValue()).toPlainString();
        // An exponent expands to many digits.
        digitCount += digits.length();
        BatchTooLargeException.checkSize(digitCount);
        yield digits;
      }
      default -> parser.getText();
    };
  }

  private static LogLakeException createSyntaxError(String text) {
    return new LogLakeException(
        ErrorCode.INVALID_TEXT_REPRESENTATION,
        "Invalid input syntax for type %s: \"%s\"".formatted(DataType.MAP, text));
  }
}
