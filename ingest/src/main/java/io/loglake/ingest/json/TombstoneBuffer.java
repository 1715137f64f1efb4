package io.loglake.ingest.json;

import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the keys of the records that delete a row. */
final class TombstoneBuffer {
  private final List<ColumnBuffer> keySources;
  private final @Nullable ColumnBuffer sequenceSource;
  private final List<ColumnBuffer> sources;
  private final List<ColumnBuffer> columns;
  private int rowCount;

  /** {@code rowColumns} are the converter's buffers for the columns of {@code schema}. */
  TombstoneBuffer(
      PrimaryKey key, TableSchema schema, List<ColumnBuffer> rowColumns, int rowCapacity) {
    List<Column> tombstoneColumns = key.createTombstoneSchema(schema).columns();
    sources =
        tombstoneColumns.stream()
            .map(column -> rowColumns.get(schema.getColumnIndex(column.fieldId())))
            .toList();
    keySources = sources.stream().filter(source -> key.columns().contains(source.column)).toList();
    sequenceSource =
        key.sequenceColumn() instanceof Column column
            ? rowColumns.get(schema.getColumnIndex(column.fieldId()))
            : null;
    columns =
        tombstoneColumns.stream()
            .map(column -> new ColumnBuffer(column, rowCapacity, EpochUnit.MS, false, false))
            .toList();
  }

  int size() {
    return rowCount;
  }

  /** Throws unless {@code row} of the converter has a valid key. Other values do not matter. */
  void checkKey(int row) {
    for (ColumnBuffer source : keySources) {
      if (source.error != null) {
        throw new InvalidRecordException(source.error);
      }
      if (source.isNull[row]) {
        throw RecordConverter.createMissingKeyError(source.column);
      }
    }
  }

  /**
   * Copies {@code row} of the converter. A sequence value of 0 becomes NULL, because Debezium fills
   * a NOT NULL column with it when the source logs only the key.
   */
  void addTombstone(int row) {
    for (int index = 0; index < sources.size(); index++) {
      ColumnBuffer source = sources.get(index);
      if (!source.isNull[row] && !(source.equals(sequenceSource) && source.getNumber(row) == 0)) {
        columns.get(index).copyValue(rowCount, source, row);
      }
    }
    rowCount++;
  }

  Batch takeBatch() {
    var batch =
        new Batch(columns.stream().map(column -> column.takeVector(rowCount)).toList(), rowCount);
    columns.forEach(ColumnBuffer::releaseMemory);
    rowCount = 0;
    return batch;
  }
}
