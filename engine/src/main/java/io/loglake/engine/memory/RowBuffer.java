package io.loglake.engine.memory;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Retains batches and accounts for their memory; a shared dictionary counts once. */
public final class RowBuffer implements AutoCloseable {
  private final List<DataType> types;
  private final List<ColumnBuffer> columns = new ArrayList<>();
  private long rowCount;
  private final MemoryAccount memory;

  public RowBuffer(List<DataType> types, MemoryAccount memory) {
    this.memory = memory;
    this.types = types;
    types.forEach(_ -> columns.add(new ColumnBuffer()));
  }

  /**
   * Reads and closes {@code input}, and returns all its rows as one batch that {@code memory}
   * accounts for.
   */
  public static Batch materialize(BatchStream input, List<DataType> types, MemoryAccount memory) {
    try (input;
        RowBuffer buffer = new RowBuffer(types, memory)) {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        memory.getContext().checkCanceled();
        buffer.addBatch(batch);
      }
      return buffer.drain(memory);
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  public void addBatch(Batch batch) {
    if (batch.rowCount() == 0) {
      return;
    }
    for (int index = 0; index < types.size(); index++) {
      ColumnVector vector = Batches.slice(batch.getColumn(index), 0, batch.rowCount());
      ColumnBuffer column = columns.get(index);
      long bytes = column.computeRetainedBytes(vector);
      memory.reserve(bytes);
      column.retainedBytes += bytes;
      column.vectors.add(vector);
    }
    rowCount += batch.rowCount();
  }

  /** Moves all rows, column by column, into one batch that {@code resultMemory} accounts for. */
  public Batch drain(MemoryAccount resultMemory) {
    List<ColumnVector> vectors = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      vectors.add(
          VectorConcatenation.concatenate(
              types.get(index), columns.get(index).vectors, resultMemory));
      columns.get(index).clear();
    }
    Batch batch = new Batch(vectors, MemoryAccount.checkArrayLength(rowCount));
    rowCount = 0;
    return batch;
  }

  @Override
  public void close() {
    columns.forEach(ColumnBuffer::clear);
  }

  private final class ColumnBuffer {
    private static final int VECTOR_OVERHEAD_BYTES = 64;
    long retainedBytes;
    final List<ColumnVector> vectors = new ArrayList<>();
    private final Set<BytesVector> dictionaries =
        Collections.newSetFromMap(new IdentityHashMap<>(4));

    long computeRetainedBytes(ColumnVector vector) {
      return VECTOR_OVERHEAD_BYTES
          + switch (vector) {
            case DictionaryVector encoded ->
                4L * encoded.codes().length
                    + (dictionaries.add(encoded.dictionary())
                        ? encoded.dictionary().getSizeBytes()
                        : 0);
            case MapVector maps ->
                5L * maps.offsets().length
                    + computeRetainedBytes(maps.keys())
                    + computeRetainedBytes(maps.values());
            default -> vector.getSizeBytes();
          };
    }

    void clear() {
      vectors.clear();
      dictionaries.clear();
      memory.release(retainedBytes);
      retainedBytes = 0;
    }
  }
}
