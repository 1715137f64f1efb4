package io.loglake.server.postgres;

import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.RowTextLimit;
import io.loglake.sql.CopySource;
import io.loglake.sql.parser.PortalCommand;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts chunks of COPY data to batches. Its errors name the line and the column. Thread-safe.
 */
final class CopyDecoder {
  /** The chunk, growing text buffers, and the objects of map entries. */
  private static final int HEAP_BYTES_PER_BYTE = 6;

  private static final int HEAP_BYTES_PER_FIELD = 32;
  private static final int MAX_UTF8_BYTES_PER_BYTE = 3;

  private final PortalCommand.CopyIn options;
  private final CopySource.Target target;
  private final List<Column> columns;
  private final CopyValueParser parser;
  private final BitSet notNullColumns;
  private final BitSet nullColumns;

  CopyDecoder(PortalCommand.CopyIn options, CopySource.Target target, ZoneId zone) {
    this.options = options;
    this.target = target;
    columns = target.columns();
    parser = new CopyValueParser(options, target.roundsDecimals(), zone);
    notNullColumns = findColumns("FORCE_NOT_NULL", options.notNullColumns(), columns);
    nullColumns = findColumns("FORCE_NULL", options.nullColumns(), columns);
  }

  private static BitSet findColumns(
      String optionName, @Nullable List<String> names, List<Column> columns) {
    List<String> allNames = Lists.transform(columns, Column::name);
    BitSet indexes = new BitSet();
    for (String name : Objects.requireNonNullElse(names, allNames)) {
      if (!allNames.contains(name)) {
        throw new LogLakeException(
            ErrorCode.INVALID_COLUMN_REFERENCE,
            "%s column \"%s\" not referenced by COPY".formatted(optionName, name));
      }
      indexes.set(allNames.indexOf(name));
    }
    return indexes;
  }

  long estimateHeapBytes(CopyBuffer.Chunk chunk) {
    return (long) HEAP_BYTES_PER_BYTE
            * (needsTranscoding() ? MAX_UTF8_BYTES_PER_BYTE : 1)
            * chunk.bytes().length
        + (long) HEAP_BYTES_PER_FIELD * chunk.rows().size() * (columns.size() + 1);
  }

  private boolean needsTranscoding() {
    return options.format() != PortalCommand.CopyFormat.BINARY
        && !options.charset().equals(StandardCharsets.UTF_8);
  }

  /** As in PostgreSQL, this precedes the byte escapes, which are UTF-8 in every encoding. */
  private CopyBuffer.Chunk transcodeChunk(CopyBuffer.Chunk chunk) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(chunk.bytes().length);
    List<CopyBuffer.Row> rows = new ArrayList<>();
    CharsetDecoder decoder = options.charset().newDecoder();
    for (CopyBuffer.Row row : chunk.rows()) {
      int start = output.size();
      try {
        output.writeBytes(
            decoder
                .decode(ByteBuffer.wrap(chunk.bytes(), row.start(), row.end() - row.start()))
                .toString()
                .getBytes(StandardCharsets.UTF_8));
      } catch (CharacterCodingException _) {
        throw createError(
            ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
            row,
            null,
            "invalid byte sequence for encoding " + options.charset());
      }
      rows.add(new CopyBuffer.Row(start, output.size(), row.lineNumber()));
    }
    return new CopyBuffer.Chunk(output.toByteArray(), rows);
  }

  Batch decodeChunk(CopyBuffer.Chunk source) {
    CopyBuffer.Chunk chunk = needsTranscoding() ? transcodeChunk(source) : source;
    CopyFieldScanner scanner = new CopyFieldScanner(options, chunk.bytes());
    VectorBuilder[] builders =
        columns.stream()
            .map(column -> new VectorBuilder(column.type()))
            .toArray(VectorBuilder[]::new);
    List<CopyBuffer.Row> rows = chunk.rows();
    if (options.hasHeader() && rows.getFirst().lineNumber() == 1) {
      if (options.matchesHeader()) {
        checkHeader(scanner, chunk);
      }
      rows = rows.subList(1, rows.size());
    }
    for (CopyBuffer.Row row : rows) {
      decodeRow(scanner, chunk.bytes(), row, builders);
    }
    Batch batch =
        new Batch(Arrays.stream(builders).map(VectorBuilder::build).toList(), rows.size());
    long[] textBytes = RowTextLimit.measureRows(batch);
    for (int index = 0; index < textBytes.length; index++) {
      if (textBytes[index] > RowTextLimit.MAX_TEXT_BYTES) {
        throw createError(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            rows.get(index),
            null,
            RowTextLimit.describeViolation(textBytes[index]));
      }
    }
    return batch;
  }

  private void checkHeader(CopyFieldScanner scanner, CopyBuffer.Chunk chunk) {
    List<String> names = new ArrayList<>();
    scanner.startRow(chunk.rows().getFirst());
    while (scanner.hasField() && names.size() <= columns.size()) {
      scanner.scanField();
      names.add(
          new String(
              chunk.bytes(),
              scanner.getValueStart(),
              scanner.getValueEnd() - scanner.getValueStart(),
              StandardCharsets.UTF_8));
    }
    List<String> expectedNames = Lists.transform(columns, Column::name);
    if (!names.equals(expectedNames)) {
      throw createError(
          ErrorCode.BAD_COPY_FILE_FORMAT,
          chunk.rows().getFirst(),
          null,
          "the header has the columns %s, expected %s".formatted(names, expectedNames));
    }
  }

  private void decodeRow(
      CopyFieldScanner scanner, byte[] bytes, CopyBuffer.Row row, VectorBuilder[] builders) {
    scanner.startRow(row);
    for (int index = 0; index < builders.length; index++) {
      try {
        decodeField(scanner, bytes, index, builders[index]);
      } catch (LogLakeException failure) {
        throw createError(failure.getErrorCode(), row, columns.get(index), failure.getMessage());
      }
    }
    if (scanner.hasField()) {
      throw createError(
          ErrorCode.BAD_COPY_FILE_FORMAT, row, null, "extra data after last expected column");
    }
  }

  private void decodeField(
      CopyFieldScanner scanner, byte[] bytes, int index, VectorBuilder builder) {
    if (!scanner.hasField()) {
      throw new LogLakeException(ErrorCode.BAD_COPY_FILE_FORMAT, "missing data");
    }
    boolean isNull =
        switch (scanner.scanField()) {
          case VALUE -> false;
          case NULL_TEXT -> !notNullColumns.get(index);
          case QUOTED_NULL_TEXT -> nullColumns.get(index);
          case ABSENT -> true;
        };
    Column column = columns.get(index);
    if (!isNull) {
      parser.appendValue(
          builder, column.type(), bytes, scanner.getValueStart(), scanner.getValueEnd());
    } else if (column.nullable()) {
      builder.appendNull();
    } else {
      throw new LogLakeException(
          ErrorCode.NOT_NULL_VIOLATION, "null value violates not-null constraint");
    }
  }

  private LogLakeException createError(
      ErrorCode code, CopyBuffer.Row row, @Nullable Column column, @Nullable String problem) {
    return CopyBuffer.createError(code, target.tableName(), row.lineNumber(), column, problem);
  }
}
