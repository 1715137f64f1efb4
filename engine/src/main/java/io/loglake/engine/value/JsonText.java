package io.loglake.engine.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.Utf8;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.memory.BatchTooLargeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON values, which are held as text. A part of a value is a substring, so it keeps the form
 * of the whole.
 */
public final class JsonText {
  private static final int MAX_DEPTH = 200;
  private static final int MAX_TOKEN_COUNT = 500_000;
  private static final int MAX_LENGTH = 16 << 20;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxTokenCount(MAX_TOKEN_COUNT)
                  .build())
          .build();
  private static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(ValueOrder::compareBoxed);

  private JsonText() {}

  @FunctionalInterface
  private interface TokenReader<T> {
    T readTokens(JsonParser parser) throws IOException;
  }

  /**
   * Validates {@code text}. Returns it unchanged, or as {@code jsonb} prints it if {@code
   * normalizes}.
   */
  public static String parseValue(String text, boolean normalizes) {
    return readText(
        text,
        parser -> {
          String value = text;
          if (normalizes) {
            value = normalizeValue(parser, false, 0);
          } else {
            parser.skipChildren().finishToken();
          }
          if (parser.nextToken() != null) {
            throw createSyntaxError("text follows the value");
          }
          return value;
        });
  }

  /** Returns text that is equal for equal values, such as {@code 1.0} and {@code 1}. */
  public static String createEqualityKey(String json) {
    return readText(json, parser -> normalizeValue(parser, true, 0));
  }

  /** Returns the result of {@code json_typeof}. */
  public static String getTypeName(String json) {
    return switch (json.stripLeading().charAt(0)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /** Returns a string's content, null for JSON null, and the text of any other value. */
  public static @Nullable String unquoteValue(@Nullable String json) {
    return json == null
        ? null
        : switch (getTypeName(json)) {
          case "null" -> null;
          case "string" -> checkCharacters(readText(json, JsonParser::getText));
          default -> json.strip();
        };
  }

  /**
   * Returns the text of a value of the given type. A string also passes, because a map holds
   * numbers as strings.
   */
  public static String requireScalar(String json, String typeName) {
    String actualName = getTypeName(json);
    if (!actualName.equals(typeName) && !actualName.equals("string")) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Cannot cast a JSON %s to a %s".formatted(actualName, typeName));
    }
    return Objects.requireNonNull(unquoteValue(json));
  }

  /**
   * Returns the fields of an object, the elements of an array with empty keys, or nothing for a
   * scalar.
   */
  public static List<Map.Entry<String, String>> listChildren(String json) {
    return readText(
        json,
        parser -> {
          List<Map.Entry<String, String>> children = new ArrayList<>();
          boolean isContainer = parser.currentToken().isStructStart();
          String key = "";
          while (isContainer && !parser.nextToken().isStructEnd()) {
            if (parser.currentToken() == JsonToken.FIELD_NAME) {
              key = checkCharacters(parser.currentName());
            } else {
              int start = (int) parser.currentTokenLocation().getCharOffset();
              children.add(
                  Map.entry(
                      key,
                      parser.currentToken().isStructStart()
                              || parser.currentToken() == JsonToken.VALUE_STRING
                          ? json.substring(start, skipValue(parser))
                          : parser.getText()));
            }
          }
          return children;
        });
  }

  /** Returns a map's value as {@code jsonb}. Ingest stores a nested object or array as its text. */
  public static String convertMapValue(String text) {
    if (text.startsWith("{") || text.startsWith("[")) {
      try {
        return parseValue(text, true);
      } catch (LogLakeException exception) {
        if (exception.getErrorCode() != ErrorCode.INVALID_TEXT_REPRESENTATION) {
          throw exception;
        }
      }
    }
    return quoteText(text);
  }

  public static String convertMap(Map<?, ?> entries) {
    Map<String, String> fields = new TreeMap<>(KEY_ORDER);
    entries.forEach(
        (key, value) ->
            fields.put((String) key, value == null ? "null" : convertMapValue((String) value)));
    return formatObject(fields);
  }

  /** Returns the index after the current container or string. */
  private static int skipValue(JsonParser parser) throws IOException {
    parser.skipChildren().finishToken();
    return (int) parser.currentLocation().getCharOffset();
  }

  /** {@code precedingLength} is the length of the earlier values of all enclosing containers. */
  private static String normalizeValue(JsonParser parser, boolean stripsZeros, long precedingLength)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isNumeric()) {
      BigDecimal number = Numbers.checkNumeric(parser.getDecimalValue());
      String digits = (stripsZeros ? number.stripTrailingZeros() : number).toPlainString();
      // An exponent expands to many digits.
      BatchTooLargeException.checkSize(precedingLength + digits.length());
      return digits;
    }
    if (!token.isStructStart()) {
      return token == JsonToken.VALUE_STRING
          ? quoteText(checkCharacters(parser.getText()))
          : parser.getText();
    }
    Map<String, String> fields = new TreeMap<>(KEY_ORDER);
    StringJoiner elements = new StringJoiner(", ", "[", "]");
    long length = precedingLength;
    while (!parser.nextValue().isStructEnd()) {
      String key = token == JsonToken.START_OBJECT ? checkCharacters(parser.currentName()) : null;
      String value = normalizeValue(parser, stripsZeros, length);
      length += value.length();
      if (length > MAX_LENGTH) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED, "JSON value is too long: maxLength=" + MAX_LENGTH);
      }
      if (key == null) {
        elements.add(value);
      } else {
        fields.put(key, value);
      }
    }
    return token == JsonToken.START_OBJECT ? formatObject(fields) : elements.toString();
  }

  private static String formatObject(Map<String, String> fields) {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    fields.forEach((key, value) -> text.add(quoteText(key) + ": " + value));
    return text.toString();
  }

  /** Throws for an unpaired surrogate, which UTF-8 would hold as a question mark. */
  public static String checkCharacters(String text) {
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw createSyntaxError("a string has an unpaired surrogate");
    }
    return text;
  }

  /** Jackson's encoder writes hexadecimal digits in upper case, and PostgreSQL in lower case. */
  private static String quoteText(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= ' ' && character != '"' && character != '\\') {
        quoted.append(character);
      } else {
        int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
        quoted
            .append('\\')
            .append(
                escapeIndex < 0
                    ? "u" + HexFormat.of().toHexDigits(character)
                    : "\"\\bfnrt".substring(escapeIndex, escapeIndex + 1));
      }
    }
    return quoted.append('"').toString();
  }

  /** Calls {@code reader} with a parser at the first token of {@code text}. */
  private static <T> T readText(String text, TokenReader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(text.toCharArray())) {
      if (parser.nextToken() == null) {
        throw createSyntaxError("the text is empty");
      }
      return reader.readTokens(parser);
    } catch (StreamConstraintsException exception) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "JSON value is too large: " + exception.getOriginalMessage(),
          exception);
    } catch (JsonProcessingException exception) {
      throw createSyntaxError(
          "unexpected text or end near character " + (exception.getLocation().getCharOffset() + 1));
    } catch (NumberFormatException _) {
      throw Numbers.createOverflowError(DataType.NUMERIC);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static LogLakeException createSyntaxError(String reason) {
    return new LogLakeException(
        ErrorCode.INVALID_TEXT_REPRESENTATION,
        "Invalid input syntax for type JSON: "
            + reason
            + "; try_cast(value AS json) gives NULL instead");
  }
}
