package io.loglake.scan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.QueryContext;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.Spiller;
import io.loglake.engine.plan.AggregateCall;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reserves a kernel's result from before it is built until it has been read. Not thread-safe. */
final class ResultMemory implements AutoCloseable {
  /** A long-backed value and its NULL flag. */
  static final long BYTES_PER_VALUE = 9;

  private static final long BYTES_PER_NUMERIC = 48;
  private static final long SLICE_BYTES = 1 << 20;

  private final MemoryAccount memory;

  ResultMemory(QueryContext context) {
    memory = new MemoryAccount(context);
  }

  /** Returns the mean size of a value of {@code parts}. */
  static long estimateValueBytes(List<ColumnVector> parts) {
    return Math.ceilDiv(
        parts.stream().mapToLong(ColumnVector::getSizeBytes).sum(),
        Math.max(1, parts.stream().mapToLong(ColumnVector::size).sum()));
  }

  /**
   * Call before allocating. A result cannot spill, so this throws {@code OUT_OF_MEMORY} where an
   * operator would spill, and the engine computes the aggregate instead.
   */
  void reserveBytes(long bytes) {
    long resultBytes = memory.getUsedBytes() + bytes;
    if (memory.getContext().getSpiller() instanceof Spiller spiller
        && spiller.shouldSpill(resultBytes, bytes)) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY, "Kernel result is too large: resultBytes=" + resultBytes);
    }
    memory.reserve(bytes);
  }

  /** Reserves {@code rowCount} results of {@code call}, and then runs {@code builder}. */
  ColumnVector buildColumn(AggregateCall call, int rowCount, Supplier<ColumnVector> builder) {
    long estimatedBytes =
        rowCount * (call.type().kind() == TypeKind.NUMERIC ? BYTES_PER_NUMERIC : BYTES_PER_VALUE);
    reserveBytes(estimatedBytes);
    ColumnVector column = builder.get();
    memory.release(Math.max(0, estimatedBytes - column.getSizeBytes()));
    return column;
  }

  /**
   * Returns a stream that owns the reservation. It divides a large {@code result} into slices,
   * because its consumer may reserve each batch again.
   */
  BatchStream openStream(Batch result) {
    return new SliceStream(result);
  }

  @Override
  public void close() {
    memory.close();
  }

  private final class SliceStream implements BatchStream {
    private final long sliceRowCount;
    private @Nullable Batch result;
    private int nextRow;

    SliceStream(Batch result) {
      this.result = result;
      sliceRowCount =
          Math.max(1, SLICE_BYTES * result.rowCount() / Math.max(1, memory.getUsedBytes()));
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch rows = result;
      if (rows == null || rows.rowCount() == 0) {
        close();
        return null;
      }
      int rowCount = (int) Math.min(sliceRowCount, rows.rowCount() - nextRow);
      Batch slice = Batches.slice(rows, nextRow, rowCount);
      nextRow += rowCount;
      if (nextRow == rows.rowCount()) {
        close();
      }
      return slice;
    }

    @Override
    public void close() {
      result = null;
      memory.close();
    }
  }
}
