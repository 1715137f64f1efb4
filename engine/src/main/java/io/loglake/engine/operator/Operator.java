package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.BatchMemory;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import org.jspecify.annotations.Nullable;

/** A stream that owns an input and a memory account, and frees both when it ends or is closed. */
abstract class Operator implements BatchStream {
  final BatchStream input;
  final MemoryAccount memory;

  /** The output of an operator that repeats rows, which can be far larger than its input. */
  final BatchMemory outputMemory;

  private boolean isClosed;

  Operator(BatchStream input, QueryContext context) {
    this.input = input;
    memory = new MemoryAccount(context);
    outputMemory = new BatchMemory(context);
  }

  /** Returns the next batch, which may be empty, or null at the end. */
  abstract @Nullable Batch computeBatch();

  /** Drops the references to large state, whose memory is about to be released. */
  void clearState() {}

  @Override
  public final @Nullable Batch readBatch() {
    while (!isClosed) {
      outputMemory.setSize(0);
      memory.getContext().checkCanceled();
      Batch batch = computeBatch();
      if (batch == null) {
        close();
      } else if (batch.rowCount() > 0) {
        return batch;
      }
    }
    return null;
  }

  /** Returns the next batch of the input, after checking for cancellation. */
  final @Nullable Batch readInput() {
    memory.getContext().checkCanceled();
    return input.readBatch();
  }

  @Override
  public final void close() {
    if (!isClosed) {
      isClosed = true;
      try (memory;
          outputMemory;
          input) {
        clearState();
      }
    }
  }
}
