package io.loglake.ingest.json;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts JSON records to column batches of a table, and the records that cannot become a row to
 * batches of {@link TableSchema#REJECTED_RECORDS}. Not thread-safe.
 */
public final class RecordConverter {
  public static final int MAX_RECORD_BYTES = 1 << 20;

  private static final int MAX_BATCH_INPUT_BYTES = 4 << 20;
  private static final int MAX_BATCH_ROWS = 4096;
  private static final int MAX_BATCH_VALUES = 1 << 18;
  private static final int BYTE_ORDER_MARK = 0xbfbbef;

  private final JsonScanner scanner = new JsonScanner();
  private final ValueReader valueReader;
  private final FieldNames fieldNames;
  private final int rowCapacity;
  private final List<ColumnBuffer> columns;
  private final ColumnBuffer[] requiredColumns;
  private final ColumnBuffer partitionColumn;
  private final ColumnBuffer offsetColumn;
  private final ColumnBuffer arrivalColumn;
  private final List<List<@Nullable Object>> rejectedRows = new ArrayList<>();
  private int rowCount;
  private long inputBytes;
  private long recordNumber;

  /** The result of the records added since the previous call of {@link #takeBatches}. */
  public record Batches(Batch rows, Batch rejectedRows) {
    public long getSizeBytes() {
      return rows.getSizeBytes() + rejectedRows.getSizeBytes();
    }
  }

  public RecordConverter(TableSchema schema, EpochUnit epochUnit) {
    rowCapacity = Math.clamp(MAX_BATCH_VALUES / schema.columns().size(), 1, MAX_BATCH_ROWS);
    columns =
        schema.columns().stream().map(column -> new ColumnBuffer(column, rowCapacity)).toList();
    List<ColumnBuffer> userColumns =
        columns.stream().filter(buffer -> !buffer.column.isHidden()).toList();
    requiredColumns =
        userColumns.stream()
            .filter(buffer -> !buffer.column.nullable())
            .toArray(ColumnBuffer[]::new);
    partitionColumn = columns.get(schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()));
    offsetColumn = columns.get(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()));
    arrivalColumn = columns.get(schema.getColumnIndex(Column.ARRIVAL_TIME.fieldId()));
    fieldNames = new FieldNames(userColumns);
    valueReader = new ValueReader(scanner, epochUnit);
  }

  /** Returns whether {@link #takeBatches} must be called before the next record is added. */
  public boolean isFull() {
    return rowCount + rejectedRows.size() >= rowCapacity || inputBytes >= MAX_BATCH_INPUT_BYTES;
  }

  /** Adds the record whose value is {@code bytes[start..start + length)}, or null. */
  public void addRecord(
      byte @Nullable [] bytes,
      int start,
      int length,
      int partition,
      long offset,
      long arrivalMillis) {
    inputBytes += length;
    try {
      if (bytes == null || length == 0) {
        throw new InvalidRecordException(
            bytes == null ? "Record value is null" : "Record value is empty");
      }
      if (length > MAX_RECORD_BYTES) {
        throw new InvalidRecordException("Record is over 1 MiB: " + length + " bytes");
      }
      scanner.loadText(bytes, start, length);
      parseRecord(length);
      checkValues();
    } catch (InvalidRecordException exception) {
      columns.forEach(column -> column.clearRow(rowCount));
      rejectedRows.add(
          Arrays.asList(
              exception.getMessage(),
              bytes == null ? null : Arrays.copyOfRange(bytes, start, start + length),
              (long) partition,
              offset,
              arrivalMillis));
      return;
    }
    partitionColumn.setNumber(rowCount, partition);
    offsetColumn.setNumber(rowCount, offset);
    arrivalColumn.setNumber(rowCount, arrivalMillis);
    rowCount++;
  }

  public Batches takeBatches() {
    Batches batches =
        new Batches(
            new Batch(
                columns.stream().map(column -> column.takeVector(rowCount)).toList(), rowCount),
            Vectors.createBatch(
                TableSchema.REJECTED_RECORDS.columns().stream().map(Column::type).toList(),
                rejectedRows));
    rejectedRows.clear();
    rowCount = 0;
    inputBytes = 0;
    return batches;
  }

  private void parseRecord(int length) {
    byte[] bytes = scanner.bytes;
    long record = ++recordNumber;
    int position = bytes[0] == '{' ? 0 : findObjectStart();
    FieldNames.Field previous = fieldNames.recordStart;
    while (true) {
      // The text of a first field starts with the brace, and that of any other with the comma.
      FieldNames.Field field = previous.next;
      if (field == null || !field.matches(bytes, position)) {
        field = previous.alternateNext;
        if (field == null || !field.matches(bytes, position)) {
          boolean isFirst = previous == fieldNames.recordStart;
          int closePosition = scanner.skipWhitespace(isFirst ? position + 1 : position);
          if (bytes[closePosition] == '}') {
            position = scanner.skipWhitespace(closePosition + 1);
            break;
          }
          field = scanField(previous, position, isFirst ? '{' : ',');
        }
      }
      position = readField(field, record, scanner.skipWhitespace(position + field.length));
      previous = field;
    }
    if (position != length) {
      throw scanner.createError(position, "text after the object");
    }
  }

  private int findObjectStart() {
    boolean hasByteOrderMark =
        (JsonScanner.readWord(scanner.bytes, 0) & 0xffffff) == BYTE_ORDER_MARK;
    int position = scanner.skipWhitespace(hasByteOrderMark ? 3 : 0);
    if (scanner.bytes[position] != '{') {
      throw scanner.createError(position, "expected an object");
    }
    return position;
  }

  private FieldNames.Field scanField(FieldNames.Field previous, int start, char punctuation) {
    int colonPosition =
        scanner.skipWhitespace(scanner.scanString(scanner.skipPunctuation(start, punctuation)));
    if (scanner.bytes[colonPosition] != ':') {
      throw scanner.createError(colonPosition, "expected ':'");
    }
    return fieldNames.resolveField(previous, scanner, start, colonPosition + 1);
  }

  private int readField(FieldNames.Field field, long record, int position) {
    ColumnBuffer column = field.column;
    if (column == null) {
      return scanner.skipValue(position);
    }
    if (column.lastRecord == record || !field.isExactName) {
      boolean hasExactValue = column.lastRecord == record && column.lastInexactRecord != record;
      if (hasExactValue && !field.isExactName) {
        return scanner.skipValue(position);
      }
      column.lastInexactRecord = field.isExactName ? -1 : record;
      column.clearRow(rowCount);
    }
    column.lastRecord = record;
    return valueReader.readValue(column, rowCount, position);
  }

  private void checkValues() {
    if (valueReader.hasConversionError) {
      valueReader.hasConversionError = false;
      for (ColumnBuffer column : columns) {
        if (column.error != null) {
          throw new InvalidRecordException(column.error);
        }
      }
    }
    for (ColumnBuffer column : requiredColumns) {
      if (column.isNull(rowCount)) {
        throw new InvalidRecordException(
            "Column %s is NOT NULL, but its field is missing or null"
                .formatted(column.column.name()));
      }
    }
  }
}
