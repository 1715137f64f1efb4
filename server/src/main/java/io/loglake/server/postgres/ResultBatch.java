package io.loglake.server.postgres;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** A batch of a result, with the writers of its columns' text. */
@SuppressWarnings("ArrayRecordComponent") // A list would cost an interface call for each value.
record ResultBatch(Batch rows, TextColumn[] textColumns) {
  static ResultBatch create(Batch rows, List<DataType> types, ZoneId zone) {
    TextColumn[] textColumns = new TextColumn[types.size()];
    Arrays.setAll(
        textColumns, index -> new TextColumn(rows.getColumn(index), types.get(index), zone));
    return new ResultBatch(rows, textColumns);
  }

  int getRowCount() {
    return rows.rowCount();
  }
}
