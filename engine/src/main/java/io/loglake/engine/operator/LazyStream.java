package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens each of its streams only when the previous one has ended, and closes it at its end. */
public final class LazyStream implements BatchStream {
  private final Deque<Supplier<BatchStream>> unopened;
  private @Nullable BatchStream current;

  public LazyStream(List<Supplier<BatchStream>> streams) {
    unopened = new ArrayDeque<>(streams);
  }

  /** Wraps a stream that is already open, so that it is closed only once. */
  LazyStream(BatchStream stream) {
    this(List.of());
    current = stream;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (current != null || !unopened.isEmpty()) {
      current = current == null ? unopened.remove().get() : current;
      Batch batch = current.readBatch();
      if (batch != null) {
        return batch;
      }
      closeCurrent();
    }
    return null;
  }

  @Override
  public void close() {
    unopened.clear();
    closeCurrent();
  }

  private void closeCurrent() {
    BatchStream stream = current;
    current = null;
    if (stream != null) {
      stream.close();
    }
  }
}
