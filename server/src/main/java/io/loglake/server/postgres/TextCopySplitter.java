package io.loglake.server.postgres;

import io.loglake.sql.parser.PortalCommand;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the rows of text and CSV data. As in PostgreSQL, all lines must end as the first does. */
final class TextCopySplitter implements CopySplitter {
  private final CopyBuffer buffer;
  private final boolean isCsv;
  private final byte quote;
  private final byte escape;
  private final boolean[] isSyntaxByte = new boolean[256];
  private @Nullable String lineEnding;
  private boolean hasEndMarker;

  /** How many bytes of the pending row are scanned. */
  private int scannedLength;

  private int quotedLineCount;
  private boolean isInQuotes;

  TextCopySplitter(PortalCommand.CopyIn options, CopyBuffer buffer) {
    this.buffer = buffer;
    isCsv = options.format() == PortalCommand.CopyFormat.CSV;
    quote = (byte) options.quote();
    escape = (byte) (isCsv ? options.escape() : '\\');
    isSyntaxByte[quote] = isCsv;
    isSyntaxByte[escape] = true;
    isSyntaxByte['\n'] = true;
    isSyntaxByte['\r'] = true;
  }

  @Override
  public void splitRows() {
    addCompleteRows(false);
  }

  @Override
  public void finishRows() {
    addCompleteRows(true);
    if (isInQuotes) {
      throw buffer.createFormatError("unterminated CSV quoted field");
    }
    if (buffer.getPendingLength() > 0) {
      // In CSV, only a complete line is an end marker.
      addRow(!isCsv);
    }
  }

  private void addCompleteRows(boolean isDataComplete) {
    while (buffer.getPendingLength() > 0) {
      if (hasEndMarker) {
        throw buffer.createFormatError("data follows the end-of-copy marker");
      }
      String ending = scanRow(isDataComplete);
      if (ending == null) {
        return;
      }
      if (lineEnding != null && !lineEnding.equals(ending)) {
        throw buffer.createFormatError(
            "%s %s found in data"
                .formatted(
                    isCsv ? "unquoted" : "literal",
                    ending.equals("\n") ? "newline" : "carriage return"));
      }
      lineEnding = ending;
      addRow(true);
      buffer.skipBytes(ending.length());
    }
  }

  /** Advances to the end of the pending row and returns its line ending, or null without one. */
  private @Nullable String scanRow(boolean isDataComplete) {
    ByteBuffer bytes = buffer.getPendingBytes();
    while ((scannedLength = findSyntaxByte(bytes, scannedLength)) < bytes.limit()) {
      byte value = bytes.get(scannedLength);
      boolean isLast = scannedLength + 1 == bytes.limit();
      if (isLast && value != '\n' && !isDataComplete) {
        return null;
      }
      int next = isLast ? -1 : bytes.get(scannedLength + 1);
      if (value == escape
          && !isLast
          && (!isCsv || (isInQuotes && (next == quote || next == escape)))) {
        scannedLength++;
      } else if (value == quote) {
        isInQuotes = !isInQuotes;
      } else if (isInQuotes) {
        quotedLineCount += value == '\n' ? 1 : 0;
      } else if (value != escape) {
        return value == '\n' ? "\n" : next == '\n' ? "\r\n" : "\r";
      }
      scannedLength++;
    }
    return null;
  }

  private int findSyntaxByte(ByteBuffer bytes, int start) {
    byte[] array = bytes.array();
    int position = bytes.arrayOffset() + start;
    int end = bytes.arrayOffset() + bytes.limit();
    while (position < end && !isSyntaxByte[array[position] & 0xFF]) {
      position++;
    }
    return position - bytes.arrayOffset();
  }

  private void addRow(boolean mayBeEndMarker) {
    if (mayBeEndMarker
        && scannedLength == 2
        && buffer.getPendingBytes().getShort() == ('\\' << 8 | '.')) {
      hasEndMarker = true;
      buffer.skipBytes(scannedLength);
    } else {
      buffer.addRow(scannedLength, 1 + quotedLineCount);
    }
    scannedLength = 0;
    quotedLineCount = 0;
  }
}
