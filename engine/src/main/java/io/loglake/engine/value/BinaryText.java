package io.loglake.engine.value;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's hex and escape text forms of {@code bytea}. */
public final class BinaryText {
  private static final Pattern ESCAPE_PATTERN =
      Pattern.compile("\\\\(?:(?<octal>[0-3][0-7]{2})|\\\\)?");

  private BinaryText() {}

  public static byte[] parse(String text) {
    return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
  }

  /** Whitespace may separate the pairs of digits. */
  public static byte[] parseHex(String text) {
    byte[] bytes = new byte[text.length() / 2];
    int length = 0;
    for (int offset = 0; offset < text.length(); offset++) {
      if (" \t\r\n".indexOf(text.charAt(offset)) >= 0) {
        continue;
      }
      if (offset + 1 == text.length()
          || !HexFormat.isHexDigit(text.charAt(offset))
          || !HexFormat.isHexDigit(text.charAt(offset + 1))) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE, "Expected two hexadecimal digits: offset=" + offset);
      }
      bytes[length++] = (byte) HexFormat.fromHexDigits(text, offset, offset + 2);
      offset++;
    }
    return Arrays.copyOf(bytes, length);
  }

  public static byte[] parseEscaped(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int copiedEnd = 0;
    for (Matcher escape = ESCAPE_PATTERN.matcher(text); escape.find(); copiedEnd = escape.end()) {
      if (escape.group().length() == 1) {
        throw new LogLakeException(
            ErrorCode.INVALID_TEXT_REPRESENTATION,
            "A backslash in bytea text must precede a backslash or three octal digits: offset="
                + escape.start());
      }
      bytes.writeBytes(text.substring(copiedEnd, escape.start()).getBytes(StandardCharsets.UTF_8));
      bytes.write(
          escape.group("octal") == null ? '\\' : Integer.parseInt(escape.group("octal"), 8));
    }
    bytes.writeBytes(text.substring(copiedEnd).getBytes(StandardCharsets.UTF_8));
    return bytes.toByteArray();
  }
}
