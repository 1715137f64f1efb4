package io.loglake.scan.ordered;

import com.google.common.collect.Lists;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.VectorConcatenation;
import java.util.ArrayList;
import java.util.List;

/** Merges the rows that a split has in each segment or file. */
final class KeyedRowsBuilder {
  private final List<Column> columns;
  private final MemoryAccount memory;
  private final List<Batch> parts = new ArrayList<>();
  private int[] keyIds = new int[0];
  private int rowCount;

  KeyedRowsBuilder(List<Column> columns, MemoryAccount memory) {
    this.columns = columns;
    this.memory = memory;
  }

  void addRows(Batch batch, int[] batchKeyIds) {
    memory.reserve(batch.getSizeBytes());
    keyIds = memory.grow(keyIds, (long) rowCount + batch.rowCount());
    System.arraycopy(batchKeyIds, 0, keyIds, rowCount, batch.rowCount());
    rowCount += batch.rowCount();
    parts.add(batch);
  }

  /** Keeps the rows of each key in the order in which they were added. */
  KeyedRows build() {
    if (rowCount == 0) {
      return KeyedRows.EMPTY;
    }
    List<ColumnVector> vectors = new ArrayList<>(columns.size());
    for (Column column : columns) {
      int index = vectors.size();
      vectors.add(
          parts.size() == 1
              ? parts.getFirst().getColumn(index)
              : VectorConcatenation.concatenate(
                  column.type(), Lists.transform(parts, part -> part.getColumn(index)), memory));
    }
    return KeyedRows.groupByKey(new Batch(vectors, rowCount), keyIds, memory);
  }
}
