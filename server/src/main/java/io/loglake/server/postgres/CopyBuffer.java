package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.engine.memory.QueryContext;
import io.loglake.format.RowTextLimit;
import io.loglake.sql.CopySource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the data of COPY FROM, and passes it on in chunks of whole rows. */
final class CopyBuffer {
  /** Escapes can make a row four times as long as its text. */
  static final int MAX_ROW_BYTES = 5 * RowTextLimit.MAX_TEXT_BYTES;

  private static final int CHUNK_BYTES = 512 << 10;
  private static final int MAX_CHUNK_FIELDS = 1 << 16;

  private final String tableName;
  private final QueryContext context;
  private final Consumer<Chunk> chunkConsumer;
  private final int maxChunkRows;
  private final List<Row> rows = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int chunkStart;

  /** The start of the pending bytes, which belong to no row yet. */
  private int rowStart;

  private int end;
  private long lineNumber = 1;

  /** A range of a chunk's bytes. In binary data, {@code lineNumber} counts rows. */
  record Row(int start, int end, long lineNumber) {}

  /** Its decoder may overwrite {@code bytes}. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  record Chunk(byte[] bytes, List<Row> rows) {}

  /** The buffer stays reserved in {@code context} until the statement ends. */
  CopyBuffer(CopySource.Target target, QueryContext context, Consumer<Chunk> chunkConsumer) {
    tableName = target.tableName();
    this.context = context;
    this.chunkConsumer = chunkConsumer;
    maxChunkRows = Math.ceilDiv(MAX_CHUNK_FIELDS, target.columns().size() + 1);
  }

  static LogLakeException createError(
      ErrorCode code,
      String tableName,
      long lineNumber,
      @Nullable Column column,
      @Nullable String problem) {
    return new LogLakeException(
        code,
        "COPY %s, line %d%s: %s"
            .formatted(
                tableName, lineNumber, column == null ? "" : ", column " + column.name(), problem));
  }

  /** Returns an error about the pending row. */
  LogLakeException createFormatError(String problem) {
    return createError(ErrorCode.BAD_COPY_FILE_FORMAT, tableName, lineNumber, null, problem);
  }

  /** Throws if the pending row, which has at least {@code rowBytes}, is too long. */
  void checkRowLength(long rowBytes) {
    if (rowBytes > MAX_ROW_BYTES) {
      throw createError(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          tableName,
          lineNumber,
          null,
          "the row does not end within %d MiB".formatted(MAX_ROW_BYTES >> 20));
    }
  }

  void appendBytes(byte[] data) {
    checkRowLength(getPendingLength());
    if (end + data.length > bytes.length) {
      int keptLength = end - chunkStart;
      int capacity = Math.max(bytes.length, 2 * keptLength + data.length);
      context.reserveMemory(capacity - bytes.length);
      byte[] target = capacity == bytes.length ? bytes : new byte[capacity];
      System.arraycopy(bytes, chunkStart, target, 0, keptLength);
      bytes = target;
      rowStart -= chunkStart;
      end = keptLength;
      chunkStart = 0;
    }
    System.arraycopy(data, 0, bytes, end, data.length);
    end += data.length;
  }

  int getPendingLength() {
    return end - rowStart;
  }

  /** Returns a view of the pending bytes, which is valid until the next {@link #appendBytes}. */
  ByteBuffer getPendingBytes() {
    return ByteBuffer.wrap(bytes).slice(rowStart, getPendingLength());
  }

  void skipBytes(int length) {
    rowStart += length;
    if (rows.isEmpty()) {
      chunkStart = rowStart;
    }
  }

  /** Makes a row of the first {@code length} pending bytes, which span {@code lineCount} lines. */
  void addRow(int length, int lineCount) {
    rows.add(new Row(rowStart - chunkStart, rowStart - chunkStart + length, lineNumber));
    rowStart += length;
    lineNumber += lineCount;
    if (rowStart - chunkStart >= CHUNK_BYTES || rows.size() == maxChunkRows) {
      emitChunk();
    }
  }

  void emitChunk() {
    if (!rows.isEmpty()) {
      chunkConsumer.accept(
          new Chunk(Arrays.copyOfRange(bytes, chunkStart, rowStart), List.copyOf(rows)));
      rows.clear();
      chunkStart = rowStart;
    }
  }
}
