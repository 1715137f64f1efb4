package io.loglake.engine.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.BinaryText;
import io.loglake.engine.value.ValueText;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Digests, binary encodings, quoting and formatting. */
final class EncodingFunctions {
  private static final Pattern SPECIFIER_PATTERN =
      Pattern.compile("%(?:(\\d{1,4})\\$)?(-?)(\\d{1,4})?(.?)", Pattern.DOTALL);
  private static final Pattern IDENTIFIER_PATTERN = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final int BASE64_LINE_LENGTH = 76;

  /** The words that PostgreSQL does not accept as an identifier everywhere. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization between bigint binary
          bit boolean both case cast char character check coalesce collate collation column
          concurrently constraint create cross current_catalog current_date current_role
          current_schema current_time current_timestamp current_user dec decimal default
          deferrable desc distinct do else end except exists extract false fetch float for foreign
          freeze from full grant greatest group grouping having ilike in initially inner inout int
          integer intersect interval into is isnull join lateral leading least left like limit
          localtime localtimestamp national natural nchar none normalize not notnull null nullif
          numeric offset on only or order out outer overlaps overlay placing position precision
          primary real references returning right row select session_user setof similar smallint
          some substring symmetric table tablesample then time timestamp to trailing treat trim
          true union unique user using values varchar variadic verbose when where window with
          xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
          xmlroot xmlserialize xmltable"""
              .split("\\s"));

  private EncodingFunctions() {}

  @SuppressWarnings("deprecation") // MD5 is the SQL function's algorithm.
  static void register(ScalarRegistry registry) {
    HashFunction md5 = Hashing.md5();
    registry.addRows(
        "md5(text) text", row -> md5.hashString(row.getText(0), StandardCharsets.UTF_8).toString());
    registry.addRows("md5(bytea) text", row -> md5.hashBytes(row.getBytes(0)).toString());
    registry.addRows(
        "sha256(bytea) bytea", row -> Hashing.sha256().hashBytes(row.getBytes(0)).asBytes());
    registry.addRows(
        "sha512(bytea) bytea", row -> Hashing.sha512().hashBytes(row.getBytes(0)).asBytes());
    registry.addRows(
        "||(bytea, bytea) bytea",
        row -> {
          Kernels.checkValueLength((long) row.getBytes(0).length + row.getBytes(1).length);
          return Bytes.concat(row.getBytes(0), row.getBytes(1));
        });
    registry.addRows("gen_random_uuid() text", _ -> UUID.randomUUID().toString());
    registry.addRows("to_hex(integer) text", row -> Integer.toHexString(row.getInt(0)));
    registry.addRows("to_hex(bigint) text", row -> Long.toHexString(row.getLong(0)));
    registry.addRows(
        "encode(bytea, text) text", row -> encodeBytes(row.getBytes(0), row.getText(1)));
    registry.addRows("decode(text, text) bytea", row -> decodeText(row.getText(0), row.getText(1)));
    registry.addRows(
        "convert_to(text, text) bytea",
        row -> encodeCharacters(row.getText(0), parseCharset(row.getText(1))));
    registry.addRows(
        "convert_from(bytea, text) text",
        row -> decodeCharacters(row.getBytes(0), parseCharset(row.getText(1))));
    registry.addRows("quote_ident(text) text", row -> quoteIdentifier(row.getText(0)));
    registry.addRows("quote_literal(text) text", row -> quoteLiteral(row.getText(0)));
    registry.addGeneric(
        "format",
        ScalarRegistry.acceptAnyTypes(1, Integer.MAX_VALUE, DataType.VARCHAR),
        call ->
            Kernels.mapRows(
                call, true, row -> row.getNullable(0) == null ? null : formatText(call, row)));
    registry.addRows(
        "to_char(numeric, text) text",
        row -> NumberFormats.format(row.getNumeric(0), row.getText(1)));
    registry.addRows(
        "to_char(bigint, text) text",
        row -> NumberFormats.format(BigDecimal.valueOf(row.getLong(0)), row.getText(1)));
    registry.addRows(
        "to_char(double, text) text",
        row -> NumberFormats.format(row.getDouble(0), row.getText(1)));
  }

  private static Charset parseCharset(String name) {
    return switch (name.toUpperCase(Locale.ROOT)) {
      case "UTF8", "UTF-8" -> StandardCharsets.UTF_8;
      case "LATIN1" -> StandardCharsets.ISO_8859_1;
      default -> throw Kernels.createArgumentError("Encoding must be UTF8 or LATIN1: \"%s\"", name);
    };
  }

  private static String encodeBytes(byte[] bytes, String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? "\n" : "");
      case "escape" -> {
        StringBuilder text = new StringBuilder();
        for (byte value : bytes) {
          text.append(
              value <= 0
                  ? "\\%03o".formatted(value & 0xFF)
                  : value == '\\' ? "\\\\" : Character.toString(value));
        }
        yield text.toString();
      }
      default -> throw createEncodingError(encoding);
    };
  }

  private static byte[] decodeText(String text, String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> BinaryText.parseHex(text);
      case "base64" -> decodeBase64(text);
      case "escape" -> BinaryText.parseEscaped(text);
      default -> throw createEncodingError(encoding);
    };
  }

  private static LogLakeException createEncodingError(String encoding) {
    return Kernels.createArgumentError("Encoding must be hex, base64 or escape: \"%s\"", encoding);
  }

  private static byte[] decodeBase64(String text) {
    String digits = CharMatcher.anyOf(" \t\r\n").removeFrom(text);
    try {
      Preconditions.checkArgument(
          digits.length() % 4 == 0, "length=%s is not a multiple of 4", digits.length());
      return Base64.getDecoder().decode(digits);
    } catch (IllegalArgumentException exception) {
      throw Kernels.createArgumentError(
          "Invalid base64 data: %s", String.valueOf(exception.getMessage()));
    }
  }

  private static byte[] encodeCharacters(String text, Charset charset) {
    if (!charset.newEncoder().canEncode(text)) {
      throw Kernels.createError(
          ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
          "The text has a character that encoding %s lacks",
          charset);
    }
    return text.getBytes(charset);
  }

  private static String decodeCharacters(byte[] bytes, Charset charset) {
    String text = new String(bytes, charset);
    if (text.indexOf(0) >= 0 || !Arrays.equals(text.getBytes(charset), bytes)) {
      throw Kernels.createError(
          ErrorCode.CHARACTER_NOT_IN_REPERTOIRE, "Invalid byte sequence for encoding %s", charset);
    }
    return text;
  }

  private static String quoteIdentifier(String name) {
    return IDENTIFIER_PATTERN.matcher(name).matches() && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static String formatText(Call call, Arguments row) {
    Matcher specifier =
        SPECIFIER_PATTERN.matcher(
            ValueText.format(row.getValue(0), Kernels.getArgumentType(call, 0)));
    StringBuilder result = new StringBuilder();
    int index = 0;
    while (specifier.find()) {
      if (specifier.group().equals("%%")) {
        specifier.appendReplacement(result, "%");
        continue;
      }
      index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
      if (index == 0 || index >= row.size()) {
        throw Kernels.createArgumentError("format() has no argument number %d", index);
      }
      String text =
          row.getNullable(index) == null
              ? null
              : ValueText.format(row.getValue(index), Kernels.getArgumentType(call, index));
      String formatted =
          switch (specifier.group(4)) {
            case "s" -> Objects.requireNonNullElse(text, "");
            case "L" -> text == null ? "NULL" : quoteLiteral(text);
            case "I" -> {
              if (text == null) {
                throw Kernels.createArgumentError(
                    "format() cannot quote NULL as an identifier: argument number %d", index);
              }
              yield quoteIdentifier(text);
            }
            default ->
                throw Kernels.createArgumentError(
                    "Unknown format() specifier: \"%s\"", specifier.group());
          };
      String padding =
          " "
              .repeat(
                  specifier.group(3) == null
                      ? 0
                      : Math.max(
                          0,
                          Integer.parseInt(specifier.group(3))
                              - formatted.codePointCount(0, formatted.length())));
      specifier.appendReplacement(
          result,
          Matcher.quoteReplacement(
              specifier.group(2).isEmpty() ? padding + formatted : formatted + padding));
      Kernels.checkValueLength(result.length());
    }
    return specifier.appendTail(result).toString();
  }
}
