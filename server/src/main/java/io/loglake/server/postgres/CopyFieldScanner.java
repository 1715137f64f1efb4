package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.sql.parser.PortalCommand;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over the fields of COPY rows in UTF-8. It removes quotes and escapes in place. */
final class CopyFieldScanner {
  private final PortalCommand.CopyIn options;
  private final byte[] bytes;
  private final byte delimiter;
  private final byte[] nullText;
  private final byte @Nullable [] defaultText;
  private int position;
  private int rowEnd;
  private int valueStart;
  private int valueEnd;

  /** How a field is written. */
  enum Spelling {
    VALUE,
    NULL_TEXT,
    QUOTED_NULL_TEXT,
    /** The text of the option DEFAULT, or a binary NULL. */
    ABSENT
  }

  CopyFieldScanner(PortalCommand.CopyIn options, byte[] bytes) {
    this.options = options;
    this.bytes = bytes;
    delimiter = (byte) options.delimiter();
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    defaultText =
        options.defaultText() instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : null;
  }

  void startRow(CopyBuffer.Row row) {
    position = row.start() + (isBinary() ? Short.BYTES : 0);
    rowEnd = row.end();
  }

  boolean hasField() {
    return isBinary() ? position < rowEnd : position <= rowEnd;
  }

  int getValueStart() {
    return valueStart;
  }

  int getValueEnd() {
    return valueEnd;
  }

  Spelling scanField() {
    if (isBinary()) {
      int length = ByteBuffer.wrap(bytes).getInt(position);
      valueStart = position + Integer.BYTES;
      valueEnd = valueStart + Math.max(0, length);
      position = valueEnd;
      return length < 0 ? Spelling.ABSENT : Spelling.VALUE;
    }
    boolean isCsv = options.format() == PortalCommand.CopyFormat.CSV;
    int syntaxByte = isCsv ? options.quote() : '\\';
    int plainEnd = position;
    while (plainEnd < rowEnd && bytes[plainEnd] != delimiter && bytes[plainEnd] != syntaxByte) {
      plainEnd++;
    }
    valueStart = position;
    valueEnd = plainEnd;
    position = plainEnd;
    Spelling spelling =
        plainEnd == rowEnd || bytes[plainEnd] == delimiter
            ? classifyText(plainEnd)
            : isCsv ? scanQuotedValue() : scanEscapedValue();
    position++;
    return spelling;
  }

  private boolean isBinary() {
    return options.format() == PortalCommand.CopyFormat.BINARY;
  }

  private Spelling classifyText(int end) {
    if (Arrays.equals(bytes, valueStart, end, nullText, 0, nullText.length)) {
      return Spelling.NULL_TEXT;
    }
    return defaultText != null
            && Arrays.equals(bytes, valueStart, end, defaultText, 0, defaultText.length)
        ? Spelling.ABSENT
        : Spelling.VALUE;
  }

  private Spelling scanQuotedValue() {
    boolean isInQuotes = false;
    while (position < rowEnd && (isInQuotes || bytes[position] != delimiter)) {
      byte value = bytes[position++];
      if (isInQuotes
          && value == options.escape()
          && position < rowEnd
          && (bytes[position] == options.quote() || bytes[position] == options.escape())) {
        bytes[valueEnd++] = bytes[position++];
      } else if (value == options.quote()) {
        isInQuotes = !isInQuotes;
      } else {
        bytes[valueEnd++] = value;
      }
    }
    return classifyText(valueEnd) == Spelling.NULL_TEXT
        ? Spelling.QUOTED_NULL_TEXT
        : Spelling.VALUE;
  }

  private Spelling scanEscapedValue() {
    int end = position;
    while (end < rowEnd && bytes[end] != delimiter) {
      end += bytes[end] == '\\' ? 2 : 1;
    }
    if (end > rowEnd) {
      throw new LogLakeException(ErrorCode.BAD_COPY_FILE_FORMAT, "the data ends with a backslash");
    }
    Spelling spelling = classifyText(end);
    while (position < end) {
      byte value = bytes[position++];
      bytes[valueEnd++] = value == '\\' ? scanEscape(end) : value;
    }
    return spelling;
  }

  private byte scanEscape(int end) {
    if (Character.digit(bytes[position], 8) >= 0) {
      return scanDigits(8, Math.min(end, position + 3));
    }
    byte letter = bytes[position++];
    if (letter == '.') {
      throw new LogLakeException(
          ErrorCode.BAD_COPY_FILE_FORMAT, "the end-of-copy marker \\. is not alone on its line");
    }
    if (letter == 'x' && position < end && Character.digit(bytes[position], 16) >= 0) {
      return scanDigits(16, Math.min(end, position + 2));
    }
    int index = CopyEncoder.ESCAPE_LETTERS.indexOf(letter & 0xFF);
    return index < 0 ? letter : (byte) CopyEncoder.ESCAPED_CHARACTERS.charAt(index);
  }

  private byte scanDigits(int radix, int end) {
    int value = 0;
    while (position < end && Character.digit(bytes[position], radix) >= 0) {
      value = value * radix + Character.digit(bytes[position++], radix);
    }
    return (byte) value;
  }
}
