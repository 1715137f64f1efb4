package io.loglake.server.postgres;

import io.loglake.sql.CopySource;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Finds the rows of PostgreSQL's binary COPY format. */
final class BinaryCopySplitter implements CopySplitter {
  static final String SIGNATURE = "PGCOPY\n\377\r\n\0";
  private static final int HEADER_BYTES = SIGNATURE.length() + 2 * Integer.BYTES;

  private final CopyBuffer buffer;
  private final int columnCount;
  private boolean hasHeader;
  private boolean hasTrailer;

  BinaryCopySplitter(CopySource.Target target, CopyBuffer buffer) {
    this.buffer = buffer;
    columnCount = target.columns().size();
  }

  @Override
  public void splitRows() {
    hasHeader = hasHeader || trySkipHeader(buffer.getPendingBytes());
    boolean hasAdvanced = hasHeader;
    while (hasAdvanced && buffer.getPendingLength() > 0) {
      if (hasTrailer) {
        throw buffer.createFormatError("data follows the end-of-copy marker");
      }
      hasAdvanced = tryAddRow(buffer.getPendingBytes());
    }
  }

  @Override
  public void finishRows() {
    if (!hasHeader || buffer.getPendingLength() > 0) {
      throw buffer.createFormatError("unexpected end of the binary data");
    }
  }

  private boolean trySkipHeader(ByteBuffer bytes) {
    if (bytes.limit() < HEADER_BYTES) {
      return false;
    }
    int flags = bytes.getInt(SIGNATURE.length());
    int extensionBytes = bytes.getInt(SIGNATURE.length() + Integer.BYTES);
    if (!SIGNATURE.contentEquals(
            StandardCharsets.ISO_8859_1.decode(bytes.slice(0, SIGNATURE.length())))
        || flags >>> Short.SIZE != 0
        || extensionBytes < 0) {
      throw buffer.createFormatError("the header of the binary format is not recognized");
    }
    if (bytes.limit() - HEADER_BYTES < extensionBytes) {
      return false;
    }
    buffer.skipBytes(HEADER_BYTES + extensionBytes);
    return true;
  }

  private boolean tryAddRow(ByteBuffer bytes) {
    if (bytes.limit() < Short.BYTES) {
      return false;
    }
    int fieldCount = bytes.getShort(0);
    if (fieldCount == -1) {
      hasTrailer = true;
      buffer.skipBytes(Short.BYTES);
      return true;
    }
    if (fieldCount != columnCount) {
      throw buffer.createFormatError(
          "row field count is %d, expected %d".formatted(fieldCount, columnCount));
    }
    long length = Short.BYTES;
    for (int field = 0; field < fieldCount; field++) {
      if (length + Integer.BYTES > bytes.limit()) {
        return false;
      }
      int fieldBytes = bytes.getInt((int) length);
      if (fieldBytes < -1) {
        throw buffer.createFormatError("invalid field size: " + fieldBytes);
      }
      length += Integer.BYTES + Math.max(0L, fieldBytes);
      buffer.checkRowLength(length);
    }
    if (length > bytes.limit()) {
      return false;
    }
    buffer.addRow((int) length, 1);
    return true;
  }
}
