package io.loglake.core.table;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import java.util.List;

/**
 * The columns and the sort order of a table. Rows of a file are sorted by bucket, bucket key, time,
 * source partition and source offset, with NULL first and text by unsigned bytes.
 *
 * @param columns the user columns in declaration order, then the hidden columns
 * @param bucketFieldId the {@code bucket_by} column, or {@code _source_offset} without that option
 * @param timeFieldId the {@code time_column}, or {@code _arrival_time} without that option
 * @param partitionFieldIds the {@code partition_by} columns
 */
public record TableSchema(
    List<Column> columns, int bucketFieldId, int timeFieldId, List<Integer> partitionFieldIds) {
  /** The schema of the files behind {@code system.rejected_records}. */
  public static final TableSchema REJECTED_RECORDS =
      new TableSchema(
          List.of(
              new Column(10, "reason", DataType.VARCHAR, false),
              new Column(13, "payload", DataType.BINARY, true),
              Column.SOURCE_PARTITION,
              Column.SOURCE_OFFSET,
              Column.ARRIVAL_TIME),
          Column.SOURCE_PARTITION.fieldId(),
          Column.ARRIVAL_TIME.fieldId(),
          List.of());

  /** Returns whether the time of a row is its {@code _arrival_time}. */
  public boolean usesArrivalTime() {
    return timeFieldId == Column.ARRIVAL_TIME.fieldId();
  }

  public boolean hasDroppedColumn() {
    return columns.stream().anyMatch(Column::isDropped);
  }

  public int getColumnIndex(int fieldId) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).fieldId() == fieldId) {
        return index;
      }
    }
    throw new LogLakeException(
        ErrorCode.UNDEFINED_COLUMN, "Column does not exist: fieldId=" + fieldId);
  }

  public Column getColumn(int fieldId) {
    return columns.get(getColumnIndex(fieldId));
  }
}
