package io.loglake.engine.function;

import static io.loglake.core.type.DataType.VARCHAR;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.engine.function.ScalarRegistry.Typing;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.ValueText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** String functions. Positions and lengths count code points, from 1. */
final class TextFunctions {
  private static final int SEARCH_PREFIX_LENGTH = 32;

  private TextFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.add(
        "length char_length character_length(text) integer", _ -> createLengthKernel(true));
    registry.add("octet_length(text) integer", _ -> createLengthKernel(false));
    registry.add("length octet_length(bytea) integer", _ -> createLengthKernel(false));
    registry.addRows(
        "bit_length(text) integer",
        row -> 8L * row.getText(0).getBytes(StandardCharsets.UTF_8).length);
    registry.add(
        "lower(text) text", _ -> (arguments, _) -> convertCase(arguments.getFirst(), false));
    registry.add(
        "upper(text) text", _ -> (arguments, _) -> convertCase(arguments.getFirst(), true));
    registry.addRows("initcap(text) text", row -> capitalizeWords(row.getText(0)));
    registry.addRows(
        "substring substr(text, integer, integer?) text",
        row ->
            extractSubstring(
                row.getText(0), row.getInt(1), row.size() > 2 ? row.getInt(2) : 1L << 40));
    registry.addRows(
        "left(text, integer) text",
        row ->
            row.getText(0)
                .substring(
                    0,
                    findOffset(
                        row.getText(0),
                        row.getLong(1) < 0
                            ? countCodePoints(row.getText(0)) + row.getLong(1)
                            : row.getLong(1))));
    registry.addRows(
        "right(text, integer) text",
        row ->
            row.getText(0)
                .substring(
                    findOffset(
                        row.getText(0),
                        (row.getLong(1) < 0 ? 0 : countCodePoints(row.getText(0)))
                            - row.getLong(1))));
    registry.addRows(
        "overlay(text, text, integer, integer?) text",
        row ->
            extractSubstring(row.getText(0), 1, row.getLong(2) - 1)
                + row.getText(1)
                + row.getText(0)
                    .substring(
                        findOffset(
                            row.getText(0),
                            row.getLong(2) - 1 + row.getInt(3, countCodePoints(row.getText(1))))));
    registry.addRows(
        "strpos(text, text) integer",
        row -> {
          int offset = findText(row.getText(0), row.getText(1), 0);
          return offset < 0 ? 0 : row.getText(0).codePointCount(0, offset) + 1;
        });
    registry.addRows(
        "starts_with(text, text) boolean", row -> row.getText(0).startsWith(row.getText(1)));
    registry.addRows(
        "btrim trim(text, text?) text",
        row -> trimEnd(trimStart(row.getText(0), row.getText(1, " ")), row.getText(1, " ")));
    registry.addRows(
        "ltrim(text, text?) text", row -> trimStart(row.getText(0), row.getText(1, " ")));
    registry.addRows(
        "rtrim(text, text?) text", row -> trimEnd(row.getText(0), row.getText(1, " ")));
    registerConstructors(registry);
  }

  private static void registerConstructors(ScalarRegistry registry) {
    registry.addRows(
        "lpad(text, integer, text?) text",
        row ->
            createPadding(row) + extractSubstring(row.getText(0), 1, Math.max(0, row.getInt(1))));
    registry.addRows(
        "rpad(text, integer, text?) text",
        row ->
            extractSubstring(row.getText(0), 1, Math.max(0, row.getInt(1))) + createPadding(row));
    // A cast to CHAR(n). No type here has its padding, which comparisons and most functions ignore.
    registry.addRows(
        "cast_to_char(text, integer?) text",
        row -> {
          int length = row.getInt(1, countCodePoints(row.getText(0)));
          String text = extractSubstring(row.getText(0), 1, length);
          if (countCodePoints(text) < length || text.endsWith(" ")) {
            throw Kernels.createError(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "A CHAR(%d) value that ends in spaces is not supported; use VARCHAR or rpad: \"%s\"",
                length,
                text);
          }
          return text;
        });
    registry.addRows(
        "check_char_elements(text[]) text[]",
        row -> {
          for (Object element : row.getList(0)) {
            if (element instanceof String text && text.endsWith(" ")) {
              throw Kernels.createError(
                  ErrorCode.FEATURE_NOT_SUPPORTED,
                  "Comparing a CHAR value with an element that ends in spaces is not supported; use VARCHAR: \"%s\"",
                  text);
            }
          }
          return row.getList(0);
        });
    registry.addRows(
        "repeat(text, integer) text", row -> repeatText(row.getText(0), row.getInt(1)));
    registry.addRows(
        "reverse(text) text", row -> new StringBuilder(row.getText(0)).reverse().toString());
    registry.addRows(
        "replace(text, text, text) text",
        row -> joinParts(splitText(row.getText(0), row.getText(1)), row.getText(2)));
    registry.addRows(
        "translate(text, text, text) text",
        row -> translateText(row.getText(0), row.getText(1), row.getText(2)));
    registry.add("split_part(text, text, integer) text", TextFunctions::createSplitKernel);
    registry.add(
        "string_to_array(text, text, text?) text[]",
        call -> Kernels.mapRows(call, true, TextFunctions::splitToArray));
    registry.addRows(
        "ascii(text) integer", row -> row.getText(0).isEmpty() ? 0 : row.getText(0).codePointAt(0));
    registry.addRows(
        "chr(integer) text",
        row -> {
          if (row.getInt(0) == 0
              || !Character.isValidCodePoint(row.getInt(0))
              || Character.getType(row.getInt(0)) == Character.SURROGATE) {
            throw Kernels.createArgumentError("Invalid code point: %d", row.getInt(0));
          }
          return Character.toString(row.getInt(0));
        });
    registry.addGeneric(
        "||",
        types ->
            types.size() == 2
                    && types.stream().anyMatch(type -> type == null || type.equals(VARCHAR))
                    && types.stream().allMatch(type -> type == null || type.elementType() == null)
                    && !DataType.BINARY.equals(TypeRules.findCommonType(types))
                ? new Typing(List.of(VARCHAR, VARCHAR), VARCHAR)
                : null,
        _ -> TextFunctions::concatenatePair);
    registry.addGeneric(
        "concat",
        ScalarRegistry.acceptAnyTypes(1, Integer.MAX_VALUE, VARCHAR),
        call -> Kernels.mapRows(call, true, row -> joinParts(formatArguments(call, row, 0), "")));
    registry.addGeneric(
        "concat_ws",
        ScalarRegistry.acceptAnyTypes(2, Integer.MAX_VALUE, VARCHAR),
        call ->
            Kernels.mapRows(
                call,
                true,
                row ->
                    row.getNullable(0) == null
                        ? null
                        : joinParts(
                            formatArguments(call, row, 1),
                            formatArguments(call, row, 0).getFirst())));
  }

  private static Kernel createLengthKernel(boolean countsCodePoints) {
    return (arguments, count) -> {
      BytesVector input = Kernels.flattenText(arguments.getFirst());
      byte[] bytes = input.bytes();
      int[] offsets = input.offsets();
      boolean hasMultibyte = countsCodePoints && !isAscii(input);
      long[] lengths = new long[count];
      for (int row = 0; row < count; row++) {
        lengths[row] = input.getLength(row);
        for (int offset = offsets[row]; hasMultibyte && offset < offsets[row + 1]; offset++) {
          lengths[row] -= isContinuationByte(bytes[offset]) ? 1 : 0;
        }
      }
      return new LongVector(lengths, input.nulls(), count);
    };
  }

  static boolean isContinuationByte(byte value) {
    return (value & 0xC0) == 0x80;
  }

  private static boolean isAscii(BytesVector vector) {
    return ByteSearch.isAscii(vector.bytes(), vector.offsets()[0], vector.offsets()[vector.size()]);
  }

  /** Maps each code point by itself, so the result does not depend on a locale. */
  static BytesVector convertCase(ColumnVector vector, boolean isUpper) {
    BytesVector input = Kernels.flattenText(vector);
    if (isAscii(input)) {
      byte[] bytes = Arrays.copyOf(input.bytes(), input.offsets()[input.size()]);
      ByteSearch.flipCase(bytes, isUpper ? (byte) 'a' : (byte) 'A');
      return new BytesVector(bytes, input.offsets(), input.nulls(), input.size());
    }
    VectorBuilder results = new VectorBuilder(VARCHAR);
    for (int row = 0; row < input.size(); row++) {
      results.appendValue(
          input.isNull(row)
              ? null
              : mapCodePoints(
                  input.getString(row), isUpper ? Character::toUpperCase : Character::toLowerCase));
    }
    return (BytesVector) results.build();
  }

  /** Replaces each code point, and drops those that {@code mapping} makes negative. */
  static String mapCodePoints(String text, IntUnaryOperator mapping) {
    StringBuilder result = new StringBuilder(text.length());
    for (int offset = 0; offset < text.length(); offset = text.offsetByCodePoints(offset, 1)) {
      int codePoint = mapping.applyAsInt(text.codePointAt(offset));
      if (codePoint >= 0) {
        result.appendCodePoint(codePoint);
      }
    }
    return result.toString();
  }

  private static ColumnVector concatenatePair(List<ColumnVector> arguments, int count) {
    BytesVector left = Kernels.flattenText(arguments.get(0));
    BytesVector right = Kernels.flattenText(arguments.get(1));
    int[] offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      Kernels.checkValueLength((long) left.getLength(row) + right.getLength(row));
      offsets[row + 1] = offsets[row] + left.getLength(row) + right.getLength(row);
      BatchTooLargeException.checkSize(offsets[row + 1]);
    }
    byte[] bytes = new byte[offsets[count]];
    for (int row = 0; row < count; row++) {
      System.arraycopy(left.bytes(), left.offsets()[row], bytes, offsets[row], left.getLength(row));
      System.arraycopy(
          right.bytes(),
          right.offsets()[row],
          bytes,
          offsets[row] + left.getLength(row),
          right.getLength(row));
    }
    return new BytesVector(
        bytes, offsets, Batches.combineNulls(List.of(left, right), count), count);
  }

  private static List<String> formatArguments(Call call, Arguments row, int firstIndex) {
    return IntStream.range(firstIndex, row.size())
        .filter(index -> row.getNullable(index) != null)
        .mapToObj(
            index -> ValueText.format(row.getValue(index), Kernels.getArgumentType(call, index)))
        .toList();
  }

  static String joinParts(List<String> parts, String separator) {
    long length = 0;
    for (String part : parts) {
      length += (long) part.length() + separator.length();
    }
    Kernels.checkValueLength(length - separator.length());
    return String.join(separator, parts);
  }

  private static List<String> splitText(String text, String delimiter) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = delimiter.isEmpty() ? -1 : findText(text, delimiter, 0);
        end >= 0;
        end = findText(text, delimiter, start)) {
      BatchTooLargeException.checkElementCount(parts.size());
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  /**
   * A cancelable {@link String#indexOf(String, int)}, whose time is the product of both lengths.
   */
  private static int findText(String text, String needle, int start) {
    if (needle.length() <= SEARCH_PREFIX_LENGTH) {
      return text.indexOf(needle, start);
    }
    String prefix = needle.substring(0, SEARCH_PREFIX_LENGTH);
    int offset = text.indexOf(prefix, start);
    while (offset >= 0 && !text.startsWith(needle, offset)) {
      Cancellation.checkQuery();
      offset = text.indexOf(prefix, offset + 1);
    }
    return offset;
  }

  private static int findCodePoint(String characters, int codePoint) {
    Cancellation.checkStep(characters.length());
    return characters.indexOf(codePoint);
  }

  /** A NULL delimiter separates all characters. Parts that equal the third argument become NULL. */
  private static @Nullable List<@Nullable String> splitToArray(Arguments row) {
    if (!(row.getNullable(0) instanceof String text)) {
      return null;
    }
    List<String> parts =
        !text.isEmpty() && row.getNullable(1) instanceof String delimiter
            ? splitText(text, delimiter)
            : splitCodePoints(text);
    List<@Nullable String> elements = new ArrayList<>(parts);
    if (row.size() > 2) {
      elements.replaceAll(part -> Objects.equals(part, row.getNullable(2)) ? null : part);
    }
    return elements;
  }

  private static List<String> splitCodePoints(String text) {
    BatchTooLargeException.checkElementCount(text.length());
    return text.codePoints().mapToObj(Character::toString).toList();
  }

  /**
   * With a constant delimiter and field number, it searches the UTF-8 bytes without decoding them.
   */
  private static Kernel createSplitKernel(Call call) {
    if (call.arguments().get(1) instanceof Literal(String delimiter, _)
        && !delimiter.isEmpty()
        && call.arguments().get(2) instanceof Literal(Long fieldNumber, _)
        && fieldNumber > 0) {
      byte[] needle = delimiter.getBytes(StandardCharsets.UTF_8);
      return (arguments, _) ->
          extractParts(Kernels.flattenText(arguments.getFirst()), needle, fieldNumber);
    }
    return Kernels.mapRows(
        call, false, row -> extractPart(row.getText(0), row.getText(1), row.getInt(2)));
  }

  private static BytesVector extractParts(BytesVector input, byte[] delimiter, long fieldNumber) {
    byte[] bytes = input.bytes();
    int inputEnd = input.offsets()[input.size()];
    int[] starts = new int[input.size()];
    int[] offsets = new int[input.size() + 1];
    // A search runs past the end of a value, so that it uses whole vectors and serves later values
    // too.
    int match = -1;
    for (int row = 0; row < input.size(); row++) {
      int valueEnd = input.offsets()[row + 1];
      int start = input.offsets()[row];
      int end = start;
      for (long field = 1; field <= fieldNumber && start <= valueEnd; field++) {
        if (match < start) {
          match = ByteSearch.indexOf(bytes, start, inputEnd, delimiter);
          match = match < 0 ? inputEnd : match;
        }
        end = match + delimiter.length <= valueEnd ? match : valueEnd;
        start = field < fieldNumber ? end + delimiter.length : start;
      }
      starts[row] = Math.min(start, end);
      offsets[row + 1] = offsets[row] + end - starts[row];
    }
    byte[] parts = new byte[offsets[input.size()]];
    for (int row = 0; row < input.size(); row++) {
      System.arraycopy(bytes, starts[row], parts, offsets[row], offsets[row + 1] - offsets[row]);
    }
    return new BytesVector(parts, offsets, input.nulls(), input.size());
  }

  private static String extractPart(String text, String delimiter, int fieldNumber) {
    if (fieldNumber == 0) {
      throw Kernels.createArgumentError("The field number of split_part must not be 0");
    }
    if (fieldNumber < 0 || delimiter.isEmpty()) {
      List<String> parts = splitText(text, delimiter);
      int index = fieldNumber < 0 ? parts.size() + fieldNumber : fieldNumber - 1;
      return index >= 0 && index < parts.size() ? parts.get(index) : "";
    }
    int start = 0;
    int end = findText(text, delimiter, 0);
    for (int field = 1; field < fieldNumber; field++) {
      if (end < 0) {
        return "";
      }
      start = end + delimiter.length();
      end = findText(text, delimiter, start);
    }
    return text.substring(start, end < 0 ? text.length() : end);
  }

  static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the char offset after {@code codePointCount} code points, clamped to the text. */
  static int findOffset(String text, long codePointCount) {
    int length = countCodePoints(text);
    int clamped = Math.clamp(codePointCount, 0, length);
    return length == text.length() ? clamped : text.offsetByCodePoints(0, clamped);
  }

  private static String extractSubstring(String text, long start, long length) {
    if (length < 0) {
      throw Kernels.createError(
          ErrorCode.SUBSTRING_ERROR, "Substring length must not be negative: length=%d", length);
    }
    return text.substring(findOffset(text, start - 1), findOffset(text, start - 1 + length));
  }

  private static String trimStart(String text, String characters) {
    int start = 0;
    while (start < text.length() && findCodePoint(characters, text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  private static String trimEnd(String text, String characters) {
    int end = text.length();
    while (end > 0 && findCodePoint(characters, text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  private static String repeatText(String text, long count) {
    Kernels.checkValueLength(text.length() * count);
    return text.repeat((int) Math.max(0, count));
  }

  private static String createPadding(Arguments row) {
    String fill = row.getText(2, " ");
    long missingCount = row.getLong(1) - countCodePoints(row.getText(0));
    return missingCount <= 0 || fill.isEmpty()
        ? ""
        : extractSubstring(
            repeatText(fill, Math.ceilDiv(missingCount, countCodePoints(fill))), 1, missingCount);
  }

  private static String translateText(String text, String sources, String targets) {
    int[] targetCodePoints = targets.codePoints().toArray();
    return mapCodePoints(
        text,
        codePoint -> {
          int offset = findCodePoint(sources, codePoint);
          int index = offset < 0 ? -1 : sources.codePointCount(0, offset);
          return index < 0
              ? codePoint
              : index < targetCodePoints.length ? targetCodePoints[index] : -1;
        });
  }

  private static String capitalizeWords(String text) {
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint ->
                result.appendCodePoint(
                    !result.isEmpty()
                            && Character.isLetterOrDigit(result.codePointBefore(result.length()))
                        ? Character.toLowerCase(codePoint)
                        : Character.toUpperCase(codePoint)));
    return result.toString();
  }
}
