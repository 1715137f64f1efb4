package io.loglake.scan.task;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.Spiller;
import io.loglake.engine.plan.AggregateCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reserves a kernel's result from before it is built until it has been read. Not thread-safe. */
public final class ResultMemory implements AutoCloseable {
  /** A long-backed value and its NULL flag. */
  public static final long BYTES_PER_VALUE = 9;

  private static final long BYTES_PER_NUMERIC = 48;
  private static final long SLICE_BYTES = 1 << 20;

  private final MemoryAccount memory;
  private boolean hasStream;

  public ResultMemory(QueryContext context) {
    memory = new MemoryAccount(context);
  }

  /** Returns the mean size of a value of {@code parts}. */
  public static long estimateValueBytes(List<ColumnVector> parts) {
    return Math.ceilDiv(
        parts.stream().mapToLong(ColumnVector::getSizeBytes).sum(),
        Math.max(1, parts.stream().mapToLong(ColumnVector::size).sum()));
  }

  /**
   * Call before allocating. A result cannot spill, so this throws {@code OUT_OF_MEMORY} where an
   * operator would spill, and the engine computes the aggregate instead.
   */
  public void reserveBytes(long bytes) {
    long resultBytes = memory.getUsedBytes() + bytes;
    if (memory.getContext().getSpiller() instanceof Spiller spiller
        && spiller.shouldSpill(resultBytes, bytes)) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY, "Kernel result is too large: resultBytes=" + resultBytes);
    }
    memory.reserve(bytes);
  }

  /** Reserves {@code rowCount} results of {@code call}, and then runs {@code builder}. */
  public ColumnVector buildColumn(
      AggregateCall call, int rowCount, Supplier<ColumnVector> builder) {
    long estimatedBytes =
        rowCount * (call.type().kind() == TypeKind.NUMERIC ? BYTES_PER_NUMERIC : BYTES_PER_VALUE);
    reserveBytes(estimatedBytes);
    ColumnVector column = builder.get();
    memory.release(Math.max(0, estimatedBytes - column.getSizeBytes()));
    return column;
  }

  /**
   * Returns a stream that takes over the reservation. It divides large batches of {@code result}
   * into slices, because its consumer may reserve each batch again.
   */
  public BatchStream openStream(List<Batch> result) {
    hasStream = true;
    return new SliceStream(result);
  }

  /** Releases the reservation, unless {@link #openStream} has taken it over. */
  @Override
  public void close() {
    if (!hasStream) {
      memory.close();
    }
  }

  private final class SliceStream implements BatchStream {
    private final long sliceRowCount;
    private final Deque<Batch> batches;
    private int nextRow;

    SliceStream(List<Batch> result) {
      batches = new ArrayDeque<>(result);
      batches.removeIf(batch -> batch.rowCount() == 0);
      long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
      sliceRowCount = Math.max(1, SLICE_BYTES * rowCount / Math.max(1, memory.getUsedBytes()));
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch slice = null;
      if (batches.peek() instanceof Batch rows) {
        slice =
            Batches.slice(rows, nextRow, (int) Math.min(sliceRowCount, rows.rowCount() - nextRow));
        nextRow += slice.rowCount();
        if (nextRow == rows.rowCount()) {
          batches.remove();
          nextRow = 0;
        }
      }
      if (batches.isEmpty()) {
        close();
      }
      return slice;
    }

    @Override
    public void close() {
      batches.clear();
      memory.close();
    }
  }
}
