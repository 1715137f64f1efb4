package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.ValueText;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.PortalCommand;
import io.loglake.sql.parser.PortalCommand.CopyFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes a result as the messages of COPY TO STDOUT, one CopyData message for each row. */
final class CopyEncoder {
  /** The signature, followed by the flags and the length of the header extension. */
  private static final byte[] BINARY_HEADER =
      (BinaryCopySplitter.SIGNATURE + "\0".repeat(2 * Integer.BYTES))
          .getBytes(StandardCharsets.ISO_8859_1);

  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";
  static final String ESCAPE_LETTERS = "bfnrtv\\";

  private final PortalCommand.CopyOut options;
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
      writeLine(writer, index -> columns.get(index).name(), new boolean[columns.size()]);
    }
  }

  void writeRow(BackendWriter writer, Batch batch, int position) {
    if (isBinary) {
      writer.writeRowMessage(
          'd', output -> binaryEncoder.writeFields(writeBinaryHeaderOnce(output), batch, position));
      return;
    }
    writeLine(
        writer,
        index -> {
          DataType type = columns.get(index).type();
          Object value = Vectors.getValue(batch.getColumn(index), type, position);
          return value == null ? null : ValueText.format(value, type, zone);
        },
        isAlwaysQuoted);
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

  private void writeLine(
      BackendWriter writer, IntFunction<@Nullable String> values, boolean[] isQuoted) {
    writer.writeRowMessage(
        'd',
        output -> {
          for (int index = 0; index < columns.size(); index++) {
            String text = values.apply(index);
            if (text == null) {
              ByteBufUtil.writeUtf8(output, options.nullText());
            } else if (options.format() == CopyFormat.CSV) {
              writeCsvValue(output, text, isQuoted[index]);
            } else {
              writeTextValue(output, text);
            }
            output.writeByte(index == columns.size() - 1 ? '\n' : options.delimiter());
          }
        });
  }

  private void writeTextValue(ByteBuf output, String text) {
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      int escapeIndex =
          value > '\r' && value != '\\' ? -1 : ESCAPED_CHARACTERS.indexOf(value & 0xFF);
      if (escapeIndex >= 0 || value == options.delimiter()) {
        output.writeByte('\\');
      }
      output.writeByte(escapeIndex >= 0 ? ESCAPE_LETTERS.charAt(escapeIndex) : value);
    }
  }

  private void writeCsvValue(ByteBuf output, String text, boolean isQuoted) {
    // A line of only a backslash and a period would end COPY FROM.
    if (!isQuoted
        && !text.equals(options.nullText())
        && !(columns.size() == 1 && text.equals("\\."))
        && !hasCsvSyntax(text)) {
      ByteBufUtil.writeUtf8(output, text);
      return;
    }
    output.writeByte(options.quote());
    for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
      if (value == options.quote() || value == options.escape()) {
        output.writeByte(options.escape());
      }
      output.writeByte(value);
    }
    output.writeByte(options.quote());
  }

  private boolean hasCsvSyntax(String text) {
    return text.indexOf(options.delimiter()) >= 0
        || text.indexOf(options.quote()) >= 0
        || text.indexOf('\n') >= 0
        || text.indexOf('\r') >= 0;
  }
}
