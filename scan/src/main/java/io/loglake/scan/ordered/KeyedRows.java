package io.loglake.scan.ordered;

import com.google.common.collect.Lists;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows with the ascending id of each row's key. Columns that no operator reads may be the
 * placeholders of {@link Batches#gatherColumns}.
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyedRows(Batch batch, int[] keyIds) {
  static final KeyedRows EMPTY = new KeyedRows(new Batch(List.of(), 0), new int[0]);
  static final ColumnVector PLACEHOLDER = new ObjectVector(new Object[0], 0);

  /** Sorts {@code batch} by {@code keyIds}, and keeps the order of the rows of each key. */
  static KeyedRows groupByKey(Batch batch, int[] keyIds, MemoryAccount memory) {
    int rowCount = batch.rowCount();
    int signBits = 0;
    int maxKeyId = rowCount == 0 ? 0 : keyIds[0];
    for (int row = 1; row < rowCount; row++) {
      signBits |= keyIds[row] - keyIds[row - 1];
      maxKeyId = Math.max(maxKeyId, keyIds[row]);
    }
    KeyedRows rows = new KeyedRows(batch, keyIds);
    return signBits >= 0
        ? rows
        : rows.gather(
            GroupIndex.create(keyIds, rowCount, maxKeyId + 1).positions(), rowCount, memory);
  }

  int getRowCount() {
    return batch.rowCount();
  }

  int getKeyIdLimit() {
    return batch.rowCount() == 0 ? 0 : keyIds[batch.rowCount() - 1] + 1;
  }

  long getSizeBytes() {
    return batch.getSizeBytes() + (long) Integer.BYTES * keyIds.length;
  }

  /** Returns the rows at {@code positions[0..count)}, whose key ids must ascend. */
  KeyedRows gather(int[] positions, int count, MemoryAccount memory) {
    BitSet columns = new BitSet();
    for (int column = 0; column < batch.columns().size(); column++) {
      columns.set(column, batch.getColumn(column).size() > 0);
    }
    return gather(columns, positions, count, memory);
  }

  /**
   * As {@link #gather(int[], int, MemoryAccount)}, with placeholders for all but {@code columns}.
   */
  KeyedRows gather(BitSet columns, int[] positions, int count, MemoryAccount memory) {
    int[] gatheredIds = memory.grow(new int[0], count);
    for (int index = 0; index < count; index++) {
      gatheredIds[index] = keyIds[positions[index]];
    }
    return new KeyedRows(gatherColumns(columns, positions, count, memory), gatheredIds);
  }

  /** Reserves the result of {@link Batches#gatherColumns} from {@code memory}, and returns it. */
  Batch gatherColumns(BitSet columns, int[] positions, int count, MemoryAccount memory) {
    memory.reserve(
        (Long.BYTES + 1L) * count * columns.cardinality()
            + MemoryAccount.checkArrayLength(
                Batches.measureCopiedBytes(batch, columns, positions, count)));
    return Batches.gatherColumns(batch, columns, positions, count);
  }

  /**
   * Returns {@code columns} in batches of at most {@code maxRowCount} rows, each copied when it is
   * read.
   */
  List<Batch> splitRows(BitSet columns, int maxRowCount) {
    if (batch.rowCount() <= maxRowCount) {
      return List.of(batch);
    }
    return Lists.transform(
        IntStream.iterate(0, start -> start < batch.rowCount(), start -> start + maxRowCount)
            .boxed()
            .toList(),
        start -> {
          int count = Math.min(maxRowCount, batch.rowCount() - start);
          return Batches.gatherColumns(batch, columns, Batches.createRange(start, count), count);
        });
  }
}
