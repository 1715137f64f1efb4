package io.loglake.engine.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON object as a map, whose values are the text that PostgreSQL's {@code ->>} returns.
 */
public final class JsonObjects {

  private JsonObjects() {}

  /** Parses {@code text}. Of a repeated key, the last value counts. */
  public static Map<String, @Nullable String> parseObject(String text) {
    Map<String, @Nullable String> entries = new LinkedHashMap<>();
    try (JsonParser parser = Json.MAPPER.createParser(text.toCharArray())) {
      JsonToken first = parser.nextToken();
      if (first == JsonToken.START_OBJECT) {
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          JsonText.checkCharacters(key);
          JsonToken token = parser.nextToken();
          if (token == JsonToken.VALUE_STRING) {
            entries.put(key, JsonText.checkCharacters(parser.getText()));
          } else if (token == JsonToken.VALUE_NULL) {
            entries.put(key, null);
          } else {
            entries.put(key, readOriginalText(parser, text));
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
    return entries;
  }

  private static String readOriginalText(JsonParser parser, String text) throws IOException {
    if (parser.currentToken().isScalarValue()) {
      return parser.getText();
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    return text.substring(
        start, (int) parser.skipChildren().currentTokenLocation().getCharOffset() + 1);
  }

  private static LogLakeException createSyntaxError(String text) {
    return new LogLakeException(
        ErrorCode.INVALID_TEXT_REPRESENTATION,
        "Invalid input syntax for type %s: \"%s\"".formatted(DataType.MAP, text));
  }
}
