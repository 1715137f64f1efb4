package io.loglake.server.postgres;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.PortalCommand;
import io.loglake.sql.parser.PortalCommand.CopyFormat;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Writes a result as the messages of COPY TO STDOUT, one CopyData message for each row. */
final class CopyEncoder {
  /** The signature, followed by the flags and the length of the header extension. */
  private static final byte[] BINARY_HEADER =
      (BinaryCopySplitter.SIGNATURE + "\0".repeat(2 * Integer.BYTES))
          .getBytes(StandardCharsets.ISO_8859_1);

  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";
  static final String ESCAPE_LETTERS = "bfnrtv\\";

  /** A line of only this value would end COPY FROM. */
  private static final byte[] END_MARKER = {'\\', '.'};

  /** The characters of numbers, booleans, dates and timestamps. */
  private static final CharMatcher NUMBER_CHARACTERS = CharMatcher.anyOf("0123456789+-.: BCtf");

  private final PortalCommand.CopyOut options;

  private final boolean isCsv;
  private final byte[] nullText;

  /** Whether a value with this byte needs escapes or quotes. */
  private final boolean[] isSyntaxByte = new boolean[256];

  /** What follows the escape character for each byte; 0 for a byte without an escape. */
  private final byte[] escapedBytes = new byte[256];

  /** Whether no value of {@link #NUMBER_CHARACTERS} needs escapes or quotes. */
  private final boolean hasPlainNumbers;

  private final List<SqlSession.ResultColumn> columns;
  private final ZoneId zone;
  private final boolean isBinary;
  private final boolean[] isAlwaysQuoted;
  private final RowEncoder binaryEncoder;
  private boolean hasWrittenBinaryHeader;

  CopyEncoder(PortalCommand.CopyOut options, List<SqlSession.ResultColumn> columns, ZoneId zone) {
    this.options = options;
    this.columns = columns;
    this.zone = zone;
    isBinary = options.format() == CopyFormat.BINARY;
    isCsv = options.format() == CopyFormat.CSV;

    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    String syntax = (isCsv ? "\r\n" + options.quote() : ESCAPED_CHARACTERS) + options.delimiter();
    syntax.chars().forEach(character -> isSyntaxByte[character] = true);
    String escaped =
        isCsv ? "" + options.quote() + options.escape() : options.delimiter() + ESCAPED_CHARACTERS;
    String letters = isCsv ? escaped : options.delimiter() + ESCAPE_LETTERS;
    for (int index = 0; index < escaped.length(); index++) {
      escapedBytes[escaped.charAt(index)] = (byte) letters.charAt(index);
    }
    hasPlainNumbers =
        NUMBER_CHARACTERS.matchesNoneOf(syntax)
            && (nullText.length == 0 || !NUMBER_CHARACTERS.matchesAllOf(options.nullText()));
    boolean[] formats = new boolean[columns.size()];
    Arrays.fill(formats, true);
    binaryEncoder = new RowEncoder(columns, formats, zone);
    isAlwaysQuoted = new boolean[columns.size()];
    Arrays.fill(isAlwaysQuoted, options.quotedColumns() == null);
    List<String> names = columns.stream().map(SqlSession.ResultColumn::name).toList();
    for (String name : Objects.requireNonNullElse(options.quotedColumns(), List.<String>of())) {
      if (!names.contains(name)) {
        throw new LogLakeException(
            ErrorCode.UNDEFINED_COLUMN, "FORCE_QUOTE column \"%s\" does not exist".formatted(name));
      }
      isAlwaysQuoted[names.indexOf(name)] = true;
    }
  }

  void writeStart(BackendWriter writer) {
    writer.writeMessage(
        'H',
        output -> {
          output.writeBoolean(isBinary).writeShort(columns.size());
          columns.forEach(_ -> output.writeShort(isBinary ? 1 : 0));
        });
    if (options.hasHeader()) {
      List<DataType> nameTypes = Collections.nCopies(columns.size(), DataType.VARCHAR);
      Batch names =
          Vectors.createBatch(
              nameTypes, List.of(Lists.transform(columns, SqlSession.ResultColumn::name)));
      writer.writeRowMessage(
          'd',
          output ->
              writeLine(
                  output,
                  ResultBatch.create(names, nameTypes, zone),
                  0,
                  new boolean[columns.size()]));
    }
  }

  void writeRow(BackendWriter writer, ResultBatch batch, int position) {
    if (isBinary) {
      writer.writeRowMessage(
          'd', output -> binaryEncoder.writeFields(writeBinaryHeaderOnce(output), batch, position));
      return;
    }
    writer.writeRowMessage('d', output -> writeLine(output, batch, position, isAlwaysQuoted));
  }

  void writeEnd(BackendWriter writer) {
    if (isBinary) {
      writer.writeMessage('d', output -> writeBinaryHeaderOnce(output).writeShort(-1));
    }
    writer.writeMessage('c');
  }

  /** Clients expect the header in the message of the first row, as PostgreSQL sends it. */
  private ByteBuf writeBinaryHeaderOnce(ByteBuf output) {
    if (!hasWrittenBinaryHeader) {
      output.writeBytes(BINARY_HEADER);
      hasWrittenBinaryHeader = true;
    }
    return output;
  }

  private void writeLine(ByteBuf output, ResultBatch batch, int position, boolean[] isQuoted) {
    byte delimiter = (byte) options.delimiter();
    int end = output.writerIndex();
    for (int index = 0; index < isQuoted.length; index++) {
      TextColumn column = batch.textColumns()[index];
      int start = end;
      if (column.isNull(position)) {
        System.arraycopy(
            nullText,
            0,
            TextColumn.reserveBytes(output, start, nullText.length + 1),
            start,
            nullText.length);
        end += nullText.length;
      } else {
        end = column.writeValue(position, output, start);
        if (isQuoted[index]
            || (!(hasPlainNumbers && column.isLongBacked())
                && hasSyntax(output.array(), start, end))) {
          end = escapeValue(output, start, end);
        }
      }
      output.array()[end++] = index == isQuoted.length - 1 ? (byte) '\n' : delimiter;
    }
    output.writerIndex(end);
  }

  private boolean hasSyntax(byte[] text, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      if (isSyntaxByte[text[offset] & 0xFF]) {
        return true;
      }
    }
    return isCsv
        && (Arrays.equals(text, start, end, nullText, 0, nullText.length)
            || (columns.size() == 1
                && Arrays.equals(text, start, end, END_MARKER, 0, END_MARKER.length)));
  }

  /**
   * Adds escapes, and in CSV quotes, to a value in place. Returns as {@link TextColumn#writeValue}
   * does.
   */
  private int escapeValue(ByteBuf output, int start, int end) {
    int addedBytes = isCsv ? 2 : 0;
    byte[] text = output.array();
    for (int offset = start; offset < end; offset++) {
      addedBytes += escapedBytes[text[offset] & 0xFF] != 0 ? 1 : 0;
    }
    text = TextColumn.reserveBytes(output, end, addedBytes + 1);
    int target = end + addedBytes;
    if (isCsv) {
      text[--target] = (byte) options.quote();
    }
    byte escape = (byte) (isCsv ? options.escape() : '\\');
    for (int offset = end - 1; offset >= start; offset--) {
      byte escaped = escapedBytes[text[offset] & 0xFF];
      if (escaped == 0) {
        text[--target] = text[offset];
      } else {
        text[--target] = escaped;
        text[--target] = escape;
      }
    }
    if (isCsv) {
      text[start] = (byte) options.quote();
    }
    return end + addedBytes;
  }
}
