package io.loglake.ingest.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * Validating scans of one JSON text (RFC 8259, strict UTF-8). Each takes a position and returns the
 * position after what it scanned, or throws {@link InvalidRecordException}.
 *
 * <p>The text is copied to a buffer and followed by zero bytes. Zero is invalid everywhere in JSON,
 * so scans read eight bytes at a time and need no check for the end.
 */
final class JsonScanner {
  /** How far a scan may read, or a copy may write, past the end of a value. */
  static final int PADDING_BYTES = 32;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = 0x8080808080808080L;
  private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};

  /** The current text, starting at index 0. */
  byte[] bytes = new byte[1024];

  /** The content of the string that {@link #scanString} scanned last, with escapes resolved. */
  byte[] stringBytes = bytes;

  int stringStart;
  int stringLength;

  private byte[] unescaped = new byte[0];
  private int textLength;
  private final BitSet isObjectByDepth = new BitSet();

  void loadText(byte[] source, int offset, int length) {
    if (length + PADDING_BYTES > bytes.length) {
      bytes = new byte[2 * length + PADDING_BYTES];
    }
    System.arraycopy(source, offset, bytes, 0, length);
    WORDS.set(bytes, length, 0L);
    textLength = length;
  }

  static long readWord(byte[] bytes, int position) {
    return (long) WORDS.get(bytes, position);
  }

  /** Returns the position of the next quote, backslash, control character or non-ASCII byte. */
  static int skipPlainText(byte[] bytes, int start) {
    // Two words a step, joined without a branch, because the lengths of short values are random.
    for (int position = start; ; position += 2 * Long.BYTES) {
      int firstBits = countPlainBits(readWord(bytes, position));
      int secondBits = countPlainBits(readWord(bytes, position + Long.BYTES));
      int bitCount = firstBits + (secondBits & -(firstBits >>> 6));
      if (bitCount < 2 * Long.SIZE) {
        return position + (bitCount >>> 3);
      }
    }
  }

  /** Returns the index of the high bit of the first special byte, or 64. */
  private static int countPlainBits(long word) {
    // A subtraction borrows only from bytes above a match, so the lowest flag is exact. Flipping
    // bit 1 turns a quote into a space, so one subtraction finds quotes and control characters.
    return Long.numberOfTrailingZeros(
        (((word ^ (2 * LOW_BITS)) - '!' * LOW_BITS)
                | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS)
                | word)
            & HIGH_BITS);
  }

  int skipWhitespace(int start) {
    return bytes[start] > ' ' ? start : scanWhitespace(start);
  }

  private int scanWhitespace(int start) {
    int position = start;
    for (byte next = bytes[position];
        next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t');
        next = bytes[position]) {
      position++;
    }
    return position;
  }

  /** Skips whitespace, {@code expected} and more whitespace. */
  int skipPunctuation(int start, char expected) {
    int position = skipWhitespace(start);
    if (bytes[position] != expected) {
      throw createError(position, "expected '" + expected + "'");
    }
    return skipWhitespace(position + 1);
  }

  /** Scans a string from its opening quote and sets the string fields. */
  int scanString(int start) {
    if (bytes[start] != '"') {
      throw createError(start, "expected a string");
    }
    int position = skipUnescapedText(start + 1);
    if (bytes[position] != '"') {
      return scanEscapedString(start + 1, position);
    }
    stringBytes = bytes;
    stringStart = start + 1;
    stringLength = position - stringStart;
    return position + 1;
  }

  String getString() {
    return new String(stringBytes, stringStart, stringLength, StandardCharsets.UTF_8);
  }

  /** Returns whether the text continues with {@code expected} at {@code start}. */
  boolean hasText(int start, byte[] expected) {
    int end = start + expected.length;
    return end <= textLength && Arrays.equals(bytes, start, end, expected, 0, expected.length);
  }

  /**
   * Scans an object. {@code valueReader} scans each value, and finds its name in the string fields.
   */
  int scanObject(int start, IntUnaryOperator valueReader) {
    int position = skipPunctuation(start, '{');
    for (boolean isFirst = true; bytes[position] != '}'; isFirst = false) {
      int nameEnd = scanString(isFirst ? position : skipPunctuation(position, ','));
      position = skipWhitespace(valueReader.applyAsInt(skipPunctuation(nameEnd, ':')));
    }
    return position + 1;
  }

  /** Validates any value. Nesting depth is limited only by the length of the text. */
  int skipValue(int start) {
    int position = start;
    int depth = 0;
    while (true) {
      byte first = bytes[position];
      if (first == '{' || first == '[') {
        position = skipWhitespace(position + 1);
        if (bytes[position] != (first == '{' ? '}' : ']')) {
          isObjectByDepth.set(depth++, first == '{');
          position = first == '{' ? skipPunctuation(scanString(position), ':') : position;
          continue;
        }
        position++;
      } else {
        position = skipScalar(position);
      }
      while (true) {
        if (depth == 0) {
          return position;
        }
        position = skipWhitespace(position);
        boolean isObject = isObjectByDepth.get(depth - 1);
        if (bytes[position] != (isObject ? '}' : ']')) {
          position = skipPunctuation(position, ',');
          position = isObject ? skipPunctuation(scanString(position), ':') : position;
          break;
        }
        position++;
        depth--;
      }
    }
  }

  int skipScalar(int position) {
    return switch (bytes[position]) {
      case '"' -> scanString(position);
      case 't' -> skipLiteral(position, TRUE);
      case 'f' -> skipLiteral(position, FALSE);
      case 'n' -> skipLiteral(position, NULL);
      default -> skipNumber(position);
    };
  }

  InvalidRecordException createError(int position, String problem) {
    return new InvalidRecordException(
        "Invalid JSON at byte %d: %s"
            .formatted(
                position, position >= textLength ? "unexpected end of the record" : problem));
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private int skipLiteral(int position, byte[] literal) {
    for (int index = 1; index < literal.length; index++) {
      if (bytes[position + index] != literal[index]) {
        throw createError(position, "expected a value");
      }
    }
    return position + literal.length;
  }

  private int skipNumber(int start) {
    int position = bytes[start] == '-' ? start + 1 : start;
    if (!isDigit(bytes[position])) {
      throw createError(position, "expected a value");
    }
    position = bytes[position] == '0' ? position + 1 : skipDigits(position);
    if (bytes[position] == '.') {
      position = skipDigits(position + 1);
    }
    if (bytes[position] == 'e' || bytes[position] == 'E') {
      position++;
      position =
          skipDigits(bytes[position] == '+' || bytes[position] == '-' ? position + 1 : position);
    }
    return position;
  }

  private int skipDigits(int start) {
    int position = start;
    while (isDigit(bytes[position])) {
      position++;
    }
    if (position == start) {
      throw createError(position, "expected a digit");
    }
    return position;
  }

  /** Returns the position of the next quote, backslash or control character. */
  private int skipUnescapedText(int start) {
    int position = skipPlainText(bytes, start);
    while (bytes[position] < 0) {
      position = skipPlainText(bytes, skipMultibyteCharacter(position));
    }
    return position;
  }

  private int skipMultibyteCharacter(int position) {
    int first = bytes[position] & 0xff;
    int second = bytes[position + 1] & 0xff;
    int length = first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4;
    // The range of the second byte excludes overlong forms, surrogates and values over U+10FFFF.
    boolean isValid =
        first >= 0xc2
            && first <= 0xf4
            && second >= (first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80)
            && second <= (first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf);
    for (int index = 2; index < length; index++) {
      isValid &= (bytes[position + index] & 0xc0) == 0x80;
    }
    if (!isValid) {
      throw new InvalidRecordException("Invalid UTF-8 at byte " + position);
    }
    return position + length;
  }

  private int scanEscapedString(int contentStart, int firstEscape) {
    if (unescaped.length < bytes.length) {
      unescaped = new byte[bytes.length];
    }
    stringLength = 0;
    int runStart = contentStart;
    int position = firstEscape;
    while (true) {
      System.arraycopy(bytes, runStart, unescaped, stringLength, position - runStart);
      stringLength += position - runStart;
      if (bytes[position] == '"') {
        break;
      }
      if (bytes[position] != '\\') {
        throw createError(position, "control character in a string");
      }
      runStart = appendEscape(position);
      position = skipUnescapedText(runStart);
    }
    stringBytes = unescaped;
    stringStart = 0;
    return position + 1;
  }

  private int appendEscape(int position) {
    if (bytes[position + 1] != 'u') {
      int index = "\"\\/bfnrt".indexOf(bytes[position + 1]);
      if (index < 0) {
        throw createError(position, "invalid escape");
      }
      unescaped[stringLength++] = (byte) "\"\\/\b\f\n\r\t".charAt(index);
      return position + 2;
    }
    char unit = parseCodeUnit(position);
    int codePoint = unit;
    int end = position + 6;
    if (Character.isSurrogate(unit)) {
      char lowUnit = bytes[end] == '\\' && bytes[end + 1] == 'u' ? parseCodeUnit(end) : 0;
      if (!Character.isSurrogatePair(unit, lowUnit)) {
        throw createError(position, "unpaired surrogate escape");
      }
      codePoint = Character.toCodePoint(unit, lowUnit);
      end += 6;
    }
    int continuationCount =
        codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    int prefix = continuationCount == 0 ? 0 : 0xff80 >> continuationCount;
    unescaped[stringLength++] = (byte) (prefix | (codePoint >> (6 * continuationCount)));
    for (int index = continuationCount - 1; index >= 0; index--) {
      unescaped[stringLength++] = (byte) (0x80 | ((codePoint >> (6 * index)) & 0x3f));
    }
    return end;
  }

  private char parseCodeUnit(int escapeStart) {
    int unit = 0;
    for (int position = escapeStart + 2; position < escapeStart + 6; position++) {
      int digit = Character.digit(bytes[position], 16);
      if (digit < 0) {
        throw createError(escapeStart, "invalid Unicode escape");
      }
      unit = unit * 16 + digit;
    }
    return (char) unit;
  }
}
