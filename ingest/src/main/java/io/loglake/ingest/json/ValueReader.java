package io.loglake.ingest.json;

import io.loglake.core.type.TypeKind;
import io.loglake.format.RowTextLimit;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads one JSON value into a row of a column. */
final class ValueReader {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();
  private static final int MAX_DIGITS = 19;

  /**
   * By digit count, the number below the least one without a leading zero. No number is above it
   * for no digits or too many, and 19 digits that overflow are negative.
   */
  private static final long[] EXCLUSIVE_MINIMUMS =
      IntStream.rangeClosed(0, 3 * Long.BYTES)
          .mapToLong(
              count ->
                  count == 0 || count > MAX_DIGITS
                      ? Long.MAX_VALUE
                      : count == 1 ? -1 : POWERS_OF_TEN[count - 1] - 1)
          .toArray();

  private static final long ZERO_DIGITS = '0' * JsonScanner.LOW_BITS;
  static final int NULL_WORD = 'n' | 'u' << 8 | 'l' << 16 | 'l' << 24;
  private static final int MAX_DECIMAL_DIGITS = 18;
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final int MAX_QUOTED_VALUE_LENGTH = 80;

  /** The result of a fast path that leaves the value to the general conversion. */
  static final int NOT_HANDLED = -1;

  private final JsonScanner scanner;
  private final EpochUnit epochUnit;

  /** Whether any column's error was set since this was last reset. */
  boolean hasConversionError;

  /** The source text that columns with a PATH may still copy from the current record. */
  long remainingPathBytes = Long.MAX_VALUE;

  /** By how much the converted texts of the current record are longer than their sources. */
  long addedTextBytes;

  /** The value that {@link #scanDigits} scanned last. Negative from 2^63 up. */
  private long digitsValue;

  ValueReader(JsonScanner scanner, EpochUnit epochUnit) {
    this.scanner = scanner;
    this.epochUnit = epochUnit;
  }

  void consumePathBytes(int byteCount) {
    remainingPathBytes -= byteCount;
    if (remainingPathBytes < 0) {
      throw new InvalidRecordException(
          "Columns with overlapping PATHs would store over %d MiB of text in one row"
              .formatted(RowTextLimit.MAX_PATH_TEXT_BYTES >> 20));
    }
  }

  /** Returns the position after the value that follows any whitespace at {@code valueStart}. */
  int readValue(ColumnBuffer column, int row, byte[] bytes, int valueStart) {
    int start = scanner.skipWhitespace(valueStart);
    long word = JsonScanner.readWord(bytes, start);
    if ((int) word == NULL_WORD) {
      return start + Integer.BYTES;
    }
    if (column.maxLiteral >= 0) {
      int end = readUnsignedInteger(column, row, bytes, start, word);
      if (end != NOT_HANDLED) {
        return end;
      }
    } else if (column.isPlainText && (byte) word == '"') {
      return column.readString(row, scanner, bytes, start);
    }
    return readOtherValue(column, row, bytes, start);
  }

  /** Handles up to 19 digits within the column's literal range; {@code word} is the first eight. */
  static int readUnsignedInteger(ColumnBuffer column, int row, byte[] bytes, int start, long word) {
    long digits = word ^ ZERO_DIGITS;
    long value = 0;
    int end = start;
    if (flagNonDigits(digits) == 0) {
      value = combineDigits(digits);
      end += Long.BYTES;
      digits = JsonScanner.readWord(bytes, end) ^ ZERO_DIGITS;
      if (flagNonDigits(digits) == 0) {
        value = value * 100_000_000 + combineDigits(digits);
        end += Long.BYTES;
        digits = JsonScanner.readWord(bytes, end) ^ ZERO_DIGITS;
      }
    }
    int digitBits = Long.numberOfTrailingZeros(flagNonDigits(digits)) & -Byte.SIZE;
    value = value * POWERS_OF_TEN[digitBits >>> 3] + combineDigits(digits << (56 - digitBits) << 8);
    end += digitBits >>> 3;
    if (value <= EXCLUSIVE_MINIMUMS[end - start]
        || value < column.minLiteral
        || value > column.maxLiteral
        || continuesNumber((byte) ((digits >>> digitBits) ^ '0'))) {
      return NOT_HANDLED;
    }
    column.setNumber(row, value);
    return end;
  }

  private static long flagNonDigits(long digits) {
    return ((digits + 0x7676767676767676L) | digits) & JsonScanner.HIGH_BITS;
  }

  private int readOtherValue(ColumnBuffer column, int row, byte[] bytes, int start) {
    TypeKind kind = column.kind;
    int end;
    if (column.isPlainText) {
      return readText(column, row, bytes, start);
    } else if (kind == TypeKind.BIGINT || kind == TypeKind.INTEGER) {
      end = readInteger(column, row, bytes, start);
    } else if (kind == TypeKind.TIMESTAMP) {
      end = readTimestamp(column, row, bytes, start);
    } else if (kind == TypeKind.MAP) {
      end = bytes[start] == '{' ? readMap(column, row, bytes, start) : NOT_HANDLED;
    } else if (kind == TypeKind.DECIMAL || (kind == TypeKind.DOUBLE && !column.isReal)) {
      end = readFraction(column, row, bytes, start);
    } else {
      end = NOT_HANDLED;
    }
    if (end != NOT_HANDLED) {
      return end;
    }
    return bytes[start] == 'n' ? scanner.skipScalar(start) : readGeneralValue(column, row, start);
  }

  private int readText(ColumnBuffer column, int row, byte[] bytes, int start) {
    int end = scanner.skipValue(start);
    if (bytes[start] != 'n') {
      column.setText(row, bytes, start, end - start);
    }
    return end;
  }

  /** Handles plain integers, also in quotes. */
  private int readInteger(ColumnBuffer column, int row, byte[] bytes, int start) {
    boolean isQuoted = bytes[start] == '"';
    int signPosition = isQuoted ? start + 1 : start;
    boolean isNegative = bytes[signPosition] == '-';
    int digitsStart = isNegative ? signPosition + 1 : signPosition;
    int end = scanDigits(bytes, digitsStart);
    long value = digitsValue;
    if (!isPlainInteger(bytes, digitsStart, end)
        || value < 0
        || value > column.maxMagnitude
        || (isQuoted ? bytes[end] != '"' : continuesNumber(bytes[end]))) {
      return NOT_HANDLED;
    }
    column.setNumber(row, isNegative ? -value : value);
    return isQuoted ? end + 1 : end;
  }

  /** Handles epoch integers, and ISO 8601 strings without escapes. */
  private int readTimestamp(ColumnBuffer column, int row, byte[] bytes, int start) {
    if (bytes[start] == '"') {
      int end = JsonScanner.skipPlainText(bytes, start + 1);
      long millis =
          bytes[end] == '"'
              ? IsoTimestamps.parseMillis(bytes, start + 1, end)
              : IsoTimestamps.INVALID;
      if (millis == IsoTimestamps.INVALID) {
        return NOT_HANDLED;
      }
      column.setNumber(row, millis);
      return end + 1;
    }
    int end = scanDigits(bytes, start);
    if (!isPlainInteger(bytes, start, end) || digitsValue < 0 || continuesNumber(bytes[end])) {
      return NOT_HANDLED;
    }
    long millis = epochUnit.toMillis(digitsValue);
    if (millis < EpochUnit.MIN_MILLIS || millis > EpochUnit.MAX_MILLIS) {
      return NOT_HANDLED;
    }
    column.setNumber(row, millis);
    return end;
  }

  /** Handles numbers of up to 18 digits without an exponent, for DECIMAL and DOUBLE. */
  private int readFraction(ColumnBuffer column, int row, byte[] bytes, int start) {
    boolean isNegative = bytes[start] == '-';
    int digitsStart = isNegative ? start + 1 : start;
    int integerEnd = scanDigits(bytes, digitsStart);
    long integerPart = digitsValue;
    if (!isPlainInteger(bytes, digitsStart, integerEnd)) {
      return NOT_HANDLED;
    }
    boolean hasFraction = bytes[integerEnd] == '.';
    int end = hasFraction ? scanDigits(bytes, integerEnd + 1) : integerEnd;
    int fractionLength = hasFraction ? end - integerEnd - 1 : 0;
    int integerLength = integerEnd - digitsStart;
    if ((hasFraction && fractionLength == 0)
        || continuesNumber(bytes[end])
        || integerLength + fractionLength > MAX_DECIMAL_DIGITS) {
      return NOT_HANDLED;
    }
    long mantissa =
        hasFraction ? integerPart * POWERS_OF_TEN[fractionLength] + digitsValue : integerPart;
    if (column.kind == TypeKind.DOUBLE) {
      if (mantissa > MAX_EXACT_DOUBLE) {
        return NOT_HANDLED;
      }
      // Both operands are exact, so the quotient is correctly rounded.
      double value = (double) mantissa / (double) POWERS_OF_TEN[fractionLength];
      column.setNumber(row, Double.doubleToRawLongBits(isNegative ? -value : value));
      return end;
    }
    int scale = column.column.type().scale();
    if (fractionLength > scale || integerLength + scale > MAX_DECIMAL_DIGITS) {
      return NOT_HANDLED;
    }
    long unscaled = mantissa * POWERS_OF_TEN[scale - fractionLength];
    if (unscaled > column.maxMagnitude) {
      return NOT_HANDLED;
    }
    column.setNumber(row, isNegative ? -unscaled : unscaled);
    return end;
  }

  private int readMap(ColumnBuffer column, int row, byte[] bytes, int start) {
    MapBuffer entries = column.entries;
    entries.startRow(row);
    int position = scanner.skipWhitespace(start + 1);
    boolean hasEntry = bytes[position] != '}';
    while (hasEntry) {
      if (bytes[position] != '"') {
        throw scanner.createError(position, "expected a string");
      }
      position = entries.readKey(scanner, bytes, position);
      int valueStart = scanner.skipPunctuation(position, ':');
      if (bytes[valueStart] == '"') {
        position = entries.readValue(scanner, bytes, valueStart);
      } else {
        position = scanner.skipValue(valueStart);
        if (bytes[valueStart] == 'n') {
          entries.appendNullValue();
        } else {
          entries.appendValue(bytes, valueStart, position - valueStart);
        }
      }
      position = scanner.skipWhitespace(position);
      hasEntry = bytes[position] != '}';
      if (hasEntry) {
        position = scanner.skipPunctuation(position, ',');
      }
    }
    column.finishMap(row);
    return position + 1;
  }

  private int readGeneralValue(ColumnBuffer column, int row, int start) {
    byte first = scanner.bytes[start];
    int end = scanner.skipValue(start);
    if (column.kind == TypeKind.BOOLEAN && (first == 't' || first == 'f')) {
      column.setNumber(row, first == 't' ? 1 : 0);
      return end;
    }
    String text =
        first == '"' && (column.readsChangeEvents || !column.column.type().isJson())
            ? scanner.getString()
            : new String(scanner.bytes, start, end - start, StandardCharsets.UTF_8);
    try {
      if (column.kind == TypeKind.VARCHAR) {
        setConvertedText(column, row, text, end - start);
      } else if (column.kind == TypeKind.DATE && column.readsChangeEvents && first != '"') {
        column.setNumber(row, ScalarConversions.convertEpochDays(text));
      } else if (!text.isEmpty()) {
        column.setNumber(
            row,
            ScalarConversions.convertText(
                text.strip(), column.column.type(), epochUnit, column.roundsDecimals));
      }
    } catch (InvalidRecordException exception) {
      hasConversionError = true;
      String shownText =
          new String(
              scanner.bytes,
              start,
              Math.min(end - start, MAX_QUOTED_VALUE_LENGTH),
              StandardCharsets.UTF_8);
      column.error =
          "Column %s (%s): %s%s %s"
              .formatted(
                  column.column.name(),
                  column.column.type(),
                  shownText,
                  end - start > MAX_QUOTED_VALUE_LENGTH ? "..." : "",
                  exception.getMessage());
    }
    return end;
  }

  private void setConvertedText(ColumnBuffer column, int row, String text, int sourceLength) {
    if (addedTextBytes > RowTextLimit.MAX_TEXT_BYTES) {
      throw new InvalidRecordException("is in a record whose values are too large");
    }
    if (TextConversions.convertText(text, column, epochUnit) instanceof String converted) {
      byte[] bytes = converted.getBytes(StandardCharsets.UTF_8);
      addedTextBytes += Math.max(0, bytes.length - sourceLength);
      column.setText(
          row, Arrays.copyOf(bytes, bytes.length + JsonScanner.PADDING_BYTES), 0, bytes.length);
    }
  }

  /** Scans a run of digits, eight at a time. {@link #digitsValue} is exact for up to 19. */
  private int scanDigits(byte[] bytes, int start) {
    long value = 0;
    for (int position = start; ; position += Long.BYTES) {
      long digits = JsonScanner.readWord(bytes, position) ^ ZERO_DIGITS;
      long nonDigitFlags = flagNonDigits(digits);
      if (nonDigitFlags != 0) {
        int digitCount = Long.numberOfTrailingZeros(nonDigitFlags) >>> 3;
        // Two shifts, because one shift by 64 would not clear the word.
        digitsValue =
            value * POWERS_OF_TEN[digitCount] + combineDigits(digits << (56 - 8 * digitCount) << 8);
        return position + digitCount;
      }
      value = value * 100_000_000 + combineDigits(digits);
    }
  }

  /**
   * Returns the number whose eight decimal digits are the bytes of {@code digits}, lowest first.
   */
  private static long combineDigits(long digits) {
    long pairs = ((digits * (1 + (10L << 8))) >>> 8) & 0x00ff00ff00ff00ffL;
    long quads = ((pairs * (1 + (100L << 16))) >>> 16) & 0x0000ffff0000ffffL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }

  /** Returns whether the digits number 1 to 19 and have no leading zero. */
  private static boolean isPlainInteger(byte[] bytes, int start, int end) {
    return end > start && end - start <= MAX_DIGITS && (bytes[start] != '0' || end - start == 1);
  }

  private static boolean continuesNumber(byte next) {
    return next == '.' || (next | 0x20) == 'e';
  }
}
