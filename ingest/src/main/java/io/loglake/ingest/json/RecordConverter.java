package io.loglake.ingest.json;

import io.loglake.catalog.RecordFormat;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.RowTextLimit;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts the records of a {@link RecordDecoder} to column batches of a table, and the records
 * that cannot become a row to batches of {@link TableSchema#REJECTED_RECORDS}. Not thread-safe.
 */
public final class RecordConverter {
  public static final int MAX_RECORD_BYTES = 1 << 20;

  private static final int MAX_BATCH_INPUT_BYTES = 4 << 20;
  private static final int MAX_BATCH_TEXT_BYTES = 8 << 20;

  /** The limit on the arrays and dictionaries that all columns keep for the next batch. */
  private static final int MAX_RETAINED_BYTES = 32 << 20;

  private static final int MAX_BATCH_VALUES = 1 << 18;
  private static final int BACKOFF_RECORD_COUNT = 256;
  private static final int MAX_LISTED_COLUMNS = 3;
  private static final int BYTE_ORDER_MARK = 0xbfbbef;

  private final JsonScanner scanner = new JsonScanner();
  private final ValueReader valueReader;
  private final FieldNames fieldNames;
  private final String unmatchedRecordReason;
  private final int rowCapacity;
  private final int maxInputBytes;
  private final int maxRowTextBytes;

  /**
   * A group counts neither path text nor converted text, so it takes only records that cannot pass
   * the limits.
   */
  private final int maxGroupRecordBytes;

  private final List<ColumnBuffer> columns;
  private final List<ColumnBuffer> userColumns;
  private final ColumnBuffer[] requiredColumns;
  private final List<Column> keyColumns;

  /** Null unless the records are change events. */
  private final @Nullable TombstoneBuffer tombstones;

  private final ColumnBuffer partitionColumn;
  private final ColumnBuffer offsetColumn;
  private final ColumnBuffer arrivalColumn;
  private final List<List<@Nullable Object>> rejectedRows = new ArrayList<>();
  private final Map<ColumnBuffer, byte[]> defaultValuesByBuffer = new HashMap<>();
  private final FieldOrder fieldOrder = new FieldOrder();
  private final List<FieldNames.Field> recordFields = new ArrayList<>();
  private final RecordDecoder decoder;
  private final RecordPayload payload = new RecordPayload();
  private final RowSink rowSink;
  private final RecordGroup group;
  private final long[] groupPartitions = new long[RecordGroup.MAX_RECORD_COUNT];
  private final long[] groupOffsets = new long[RecordGroup.MAX_RECORD_COUNT];
  private final long[] groupArrivals = new long[RecordGroup.MAX_RECORD_COUNT];

  /** The records to parse together. It halves when one fails, which wastes the work on the rest. */
  private int attemptSize = 1;

  /** The records to parse alone before the next attempt, after attempts of one record failed. */
  private int backoffCount;

  private int rowCount;
  private long inputBytes;
  private long recordNumber;
  private boolean hasMatchedField;
  private @Nullable String forcedRejectionReason;

  /**
   * The result of the records added since the previous call of {@link #takeBatches}.
   *
   * @param tombstones the records that delete a key, with the columns of {@link
   *     PrimaryKey#createTombstoneSchema}, or none
   */
  public record Batches(Batch rows, Batch rejectedRows, Batch tombstones) {
    public Batches(Batch rows, Batch rejectedRows) {
      this(rows, rejectedRows, new Batch(List.of(), 0));
    }

    public int countRecords() {
      return rows.rowCount() + rejectedRows.rowCount() + tombstones.rowCount();
    }

    public long getSizeBytes() {
      return rows.getSizeBytes() + rejectedRows.getSizeBytes() + tombstones.getSizeBytes();
    }
  }

  public RecordConverter(TableDefinition table) {
    this(table, Map.of());
  }

  /** {@code defaultValues} has the JSON value of a column for the records that lack its field. */
  public RecordConverter(TableDefinition table, Map<Column, String> defaultValues) {
    this(table, defaultValues, RecordDecoder.PLAIN_JSON, false);
  }

  /** The other constructors read plain JSON, whatever the table's format. */
  public RecordConverter(TableDefinition table, RecordDecoder decoder) {
    this(
        table, Map.of(), decoder, TableOptions.parse(table).format() == RecordFormat.DEBEZIUM_JSON);
  }

  private RecordConverter(
      TableDefinition table,
      Map<Column, String> defaultValues,
      RecordDecoder decoder,
      boolean readsChangeEvents) {
    this(
        table.schema(),
        EpochUnit.getTableUnit(table),
        TableOptions.parse(table).roundsDecimals(),
        defaultValues,
        readsChangeEvents ? new DebeziumDecoder(decoder, table.schema()) : decoder,
        PrimaryKey.findKey(table).orElse(null));
  }

  public RecordConverter(TableSchema schema, EpochUnit epochUnit) {
    this(schema, epochUnit, false, Map.of(), RecordDecoder.PLAIN_JSON, null);
  }

  private RecordConverter(
      TableSchema schema,
      EpochUnit epochUnit,
      boolean roundsDecimals,
      Map<Column, String> defaultValues,
      RecordDecoder decoder,
      @Nullable PrimaryKey key) {
    boolean readsChangeEvents = decoder instanceof DebeziumDecoder;
    keyColumns = key == null ? List.of() : key.columns();
    rowCapacity =
        Math.clamp(MAX_BATCH_VALUES / schema.columns().size(), 1, ColumnBuffer.MAX_ROW_CAPACITY);
    int copyCount = RowTextLimit.computeMaxCopyCount(schema);
    maxInputBytes = Math.min(MAX_BATCH_INPUT_BYTES, MAX_BATCH_TEXT_BYTES / copyCount);
    maxRowTextBytes = RowTextLimit.computeMaxTextBytes(schema);
    boolean convertsText =
        schema.columns().stream()
            .anyMatch(
                column ->
                    !column.isDropped()
                        && (column.type().valueType() != null || column.type().isJson()));
    maxGroupRecordBytes =
        convertsText || readsChangeEvents ? 0 : RowTextLimit.MAX_PATH_TEXT_BYTES / copyCount;
    columns =
        schema.columns().stream()
            .map(
                column ->
                    new ColumnBuffer(
                        column, rowCapacity, epochUnit, roundsDecimals, readsChangeEvents))
            .toList();
    tombstones =
        readsChangeEvents
            ? new TombstoneBuffer(Objects.requireNonNull(key), schema, columns, rowCapacity)
            : null;
    userColumns = columns.stream().filter(buffer -> !buffer.column.isHidden()).toList();
    requiredColumns =
        userColumns.stream()
            .filter(buffer -> !buffer.column.nullable())
            .toArray(ColumnBuffer[]::new);
    partitionColumn = columns.get(schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()));
    offsetColumn = columns.get(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()));
    arrivalColumn = columns.get(schema.getColumnIndex(Column.ARRIVAL_TIME.fieldId()));
    fieldNames =
        new FieldNames(
            userColumns,
            ColumnMatcher.createForFields(schema.columns()),
            PathTree.buildTrees(userColumns));
    unmatchedRecordReason =
        userColumns.stream()
            .limit(MAX_LISTED_COLUMNS)
            .map(buffer -> buffer.column.name())
            .collect(Collectors.joining(", ", "No field matches a column, such as ", ""));
    for (ColumnBuffer buffer : userColumns) {
      if (defaultValues.get(buffer.column) instanceof String value) {
        defaultValuesByBuffer.put(buffer, value.getBytes(StandardCharsets.UTF_8));
      }
    }
    group = new RecordGroup(epochUnit);
    valueReader = new ValueReader(scanner, epochUnit);
    this.decoder = decoder;
    rowSink =
        new RowSink(
            new SinkContext(scanner, valueReader, epochUnit), fieldNames, unmatchedRecordReason);
  }

  /** Returns whether {@link #takeBatches} must be called before the next record is added. */
  public boolean isFull() {
    return rowCount
                + group.size()
                + rejectedRows.size()
                + (tombstones == null ? 0 : tombstones.size())
            >= rowCapacity
        || inputBytes >= maxInputBytes;
  }

  /** Adds the record whose value is {@code bytes[start..start + length)}, or null. */
  public void addRecord(
      byte @Nullable [] bytes,
      int start,
      int length,
      int partition,
      long offset,
      long arrivalMillis) {
    if (!group.hasCapacity(length)) {
      convertGroup();
    }
    String reason = decodeRecord(bytes, start, length);
    inputBytes += length;
    // A group does not tell an absent field from null, which default values need.
    if (backoffCount == 0
        && defaultValuesByBuffer.isEmpty()
        && bytes != null
        && reason == null
        && payload.reader == null
        && payload.end == start + length
        && length <= maxGroupRecordBytes
        && bytes[payload.start] == '{'
        && group.hasCapacity(length)) {
      groupPartitions[group.size()] = partition;
      groupOffsets[group.size()] = offset;
      groupArrivals[group.size()] = arrivalMillis;
      group.appendRecord(bytes, start, length, payload.start - start);
      return;
    }
    if (group.size() > 0) {
      convertGroup();
      // The group's records may have replaced the payload.
      reason = decodeRecord(bytes, start, length);
    }
    backoffCount = Math.max(0, backoffCount - 1);
    convertPayload(bytes, start, length, partition, offset, arrivalMillis, reason);
  }

  /** Like {@link #addRecord}, but a valid record is rejected too, with {@code reasonIfValid}. */
  public void rejectRecord(
      byte @Nullable [] bytes,
      int start,
      int length,
      int partition,
      long offset,
      long arrivalMillis,
      String reasonIfValid) {
    inputBytes += length;
    convertGroup();
    forcedRejectionReason = reasonIfValid;
    try {
      convertRecord(bytes, start, length, partition, offset, arrivalMillis);
    } finally {
      forcedRejectionReason = null;
    }
  }

  /** Converts the records of the group in order; one that fails there is converted alone. */
  private void convertGroup() {
    for (int start = 0; start < group.size(); ) {
      int end = Math.min(group.size(), start + attemptSize);
      int validEnd = backoffCount > 0 ? start : convertTogether(start, end);
      if (validEnd == end) {
        attemptSize = Math.min(2 * attemptSize, RecordGroup.MAX_RECORD_COUNT);
        start = end;
        continue;
      }
      byte[] record = group.copyRecord(validEnd);
      boolean isRow =
          convertRecord(
              record,
              0,
              record.length,
              (int) groupPartitions[validEnd],
              groupOffsets[validEnd],
              groupArrivals[validEnd]);
      if (backoffCount == 0) {
        if (isRow && !recordFields.isEmpty()) {
          recordFields.set(0, recordFields.getFirst().replaceBraceWithComma());
          fieldOrder.addRecord(recordFields);
        }
        backoffCount = attemptSize == 1 ? BACKOFF_RECORD_COUNT : 0;
        attemptSize = Math.max(1, attemptSize / 2);
      }
      start = validEnd + 1;
    }
    group.clear();
  }

  /** Returns the index in the group of the first record that did not become a row. */
  private int convertTogether(int start, int end) {
    int endRow =
        rowCount + group.parseRecords(fieldOrder.getFields(), start, end, rowCount) - start;
    for (ColumnBuffer column : requiredColumns) {
      endRow = column.findNull(rowCount, endRow);
    }
    if (requiredColumns.length == 0) {
      endRow = findAllNullRow(endRow);
    }
    int validEnd = start + endRow - rowCount;
    if (validEnd < end) {
      for (ColumnBuffer column : columns) {
        column.clearRows(endRow, rowCount + end - start);
      }
    }
    partitionColumn.setNumbers(rowCount, groupPartitions, start, validEnd);
    offsetColumn.setNumbers(rowCount, groupOffsets, start, validEnd);
    arrivalColumn.setNumbers(rowCount, groupArrivals, start, validEnd);
    rowCount = endRow;
    return validEnd;
  }

  /** Returns the first new row that is NULL in every column, or {@code endRow}. */
  private int findAllNullRow(int endRow) {
    int row = rowCount;
    for (int index = 0; index < userColumns.size() && row < endRow; ) {
      ColumnBuffer column = userColumns.get(index++);
      if (!column.isNull[row]) {
        row = column.findNull(row, endRow);
        index = 0;
      }
    }
    return row;
  }

  /** Returns whether the record became a row, and not a rejected record. */
  private boolean convertRecord(
      byte @Nullable [] bytes,
      int start,
      int length,
      int partition,
      long offset,
      long arrivalMillis) {
    String reason = decodeRecord(bytes, start, length);
    return convertPayload(bytes, start, length, partition, offset, arrivalMillis, reason);
  }

  /** Sets {@link #payload} and returns null, or returns why the record is rejected. */
  private @Nullable String decodeRecord(byte @Nullable [] bytes, int start, int length) {
    if (bytes == null && tombstones != null) {
      // Debezium follows each deletion with a null value, for Kafka's log compaction.
      payload.action = RecordPayload.Action.IGNORE;
      return null;
    }
    if (bytes == null || length == 0) {
      return bytes == null ? "Record value is null" : "Record value is empty";
    }
    if (length > MAX_RECORD_BYTES) {
      return "Record is over 1 MiB: " + length + " bytes";
    }
    try {
      decoder.decodeRecord(bytes, start, start + length, payload);
      return null;
    } catch (InvalidRecordException exception) {
      return exception.getMessage();
    }
  }

  /** Like {@link #convertRecord}, after {@link #decodeRecord} has returned {@code reason}. */
  private boolean convertPayload(
      byte @Nullable [] bytes,
      int start,
      int length,
      int partition,
      long offset,
      long arrivalMillis,
      @Nullable String reason) {
    try {
      if (reason != null) {
        throw new InvalidRecordException(reason);
      }
      if (payload.action == RecordPayload.Action.IGNORE) {
        return false;
      }
      readPayload(Objects.requireNonNullElse(payload.convertedBytes, bytes));
      if (!defaultValuesByBuffer.isEmpty()) {
        defaultValuesByBuffer.forEach(this::readDefaultValue);
      }
      if (payload.action == RecordPayload.Action.DELETE) {
        Objects.requireNonNull(tombstones).checkKey(rowCount);
      } else {
        checkValues();
      }
      if (forcedRejectionReason != null) {
        throw new InvalidRecordException(forcedRejectionReason);
      }
    } catch (InvalidRecordException exception) {
      columns.forEach(column -> column.clearRows(rowCount, rowCount + 1));
      rejectedRows.add(
          Arrays.asList(
              exception.getMessage(),
              bytes == null ? null : Arrays.copyOfRange(bytes, start, start + length),
              (long) partition,
              offset,
              arrivalMillis));
      return false;
    }
    partitionColumn.setNumber(rowCount, partition);
    offsetColumn.setNumber(rowCount, offset);
    arrivalColumn.setNumber(rowCount, arrivalMillis);
    if (payload.action == RecordPayload.Action.DELETE) {
      Objects.requireNonNull(tombstones).addTombstone(rowCount);
      columns.forEach(column -> column.clearRows(rowCount, rowCount + 1));
      return false;
    }
    rowCount++;
    return true;
  }

  public Batches takeBatches() {
    convertGroup();
    Batches batches =
        new Batches(
            new Batch(
                columns.stream().map(column -> column.takeVector(rowCount)).toList(), rowCount),
            Vectors.createBatch(
                TableSchema.REJECTED_RECORDS.columns().stream().map(Column::type).toList(),
                rejectedRows),
            tombstones == null ? new Batch(List.of(), 0) : tombstones.takeBatch());
    if (userColumns.stream().mapToLong(ColumnBuffer::getRetainedBytes).sum() > MAX_RETAINED_BYTES) {
      userColumns.forEach(ColumnBuffer::releaseMemory);
    }
    rejectedRows.clear();
    rowCount = 0;
    inputBytes = 0;
    return batches;
  }

  private void readPayload(byte[] bytes) {
    int length = payload.end - payload.start;
    valueReader.remainingPathBytes = RowTextLimit.MAX_PATH_TEXT_BYTES;
    valueReader.addedTextBytes = 0;
    long generatedBytes = 0;
    if (payload.reader == null) {
      inputBytes += payload.convertedBytes == null ? 0 : length;
      scanner.loadText(bytes, payload.start, length);
      defaultValuesByBuffer.forEach((column, _) -> column.hasPathValue = false);
      parseRecord(length);
    } else {
      hasMatchedField = true;
      generatedBytes =
          rowSink.readRecord(payload.reader, bytes, payload.start, payload.end, rowCount);
    }
    // A binary record, or a converted value, can be shorter than the text that it becomes.
    generatedBytes += valueReader.addedTextBytes;
    inputBytes += generatedBytes;
    if (length + generatedBytes > RowTextLimit.MAX_TEXT_BYTES) {
      long textBytes = userColumns.stream().mapToLong(column -> column.measureText(rowCount)).sum();
      if (textBytes > maxRowTextBytes) {
        throw new InvalidRecordException(
            "Record is too large: " + RowTextLimit.describeViolation(textBytes, maxRowTextBytes));
      }
    }
  }

  private void parseRecord(int length) {
    byte[] bytes = scanner.bytes;
    long record = ++recordNumber;
    int position = bytes[0] == '{' ? 0 : findObjectStart();
    FieldNames.Field previous = fieldNames.recordStart;
    recordFields.clear();
    hasMatchedField = false;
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
      position = readField(field, record, bytes, position + field.length);
      previous = field;
      recordFields.add(field);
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
    // With the usual space after the colon in the field's text, the value starts right after it.
    int end = colonPosition + (scanner.bytes[colonPosition + 1] == ' ' ? 2 : 1);
    return fieldNames.resolveField(previous, scanner, start, end);
  }

  private int readField(FieldNames.Field field, long record, byte[] bytes, int position) {
    ColumnBuffer column = field.column;
    if (field.paths != null) {
      hasMatchedField = true;
      int end = field.paths.readValue(scanner, valueReader, rowCount, position);
      if (column == null) {
        return end;
      }
    }
    if (column == null || !column.tryClaimRow(rowCount, record, field.precedence)) {
      return scanner.skipValue(scanner.skipWhitespace(position));
    }
    hasMatchedField = true;
    return valueReader.readValue(column, rowCount, bytes, position);
  }

  private void readDefaultValue(ColumnBuffer column, byte[] value) {
    if (column.lastRecord != recordNumber
        && !column.hasPathValue
        && column.isNull[rowCount]
        && column.error == null) {
      scanner.loadText(value, 0, value.length);
      valueReader.readValue(column, rowCount, scanner.bytes, 0);
    }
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
    // An empty object is the row of NULLs of a producer that omits null fields.
    if (!hasMatchedField && !recordFields.isEmpty()) {
      throw new InvalidRecordException(unmatchedRecordReason);
    }
    for (ColumnBuffer column : requiredColumns) {
      if (column.isNull[rowCount]) {
        throw keyColumns.contains(column.column)
            ? createMissingKeyError(column.column)
            : new InvalidRecordException(
                "Column %s is NOT NULL, but its field is missing or null"
                    .formatted(column.column.name()));
      }
    }
  }

  static InvalidRecordException createMissingKeyError(Column column) {
    return new InvalidRecordException(
        "Column %s is in the primary key, but its field is missing or null"
            .formatted(column.name()));
  }
}
