package io.loglake.core.vector;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A blocking, single-threaded source of batches. The consumer must close it. */
public interface BatchStream extends AutoCloseable {
  /** Returns the next batch, or null at the end. */
  @Nullable Batch readBatch();

  @Override
  default void close() {}

  static BatchStream of(List<Batch> batches) {
    Iterator<Batch> iterator = batches.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /** Passes each remaining batch to {@code consumer} and closes this stream. */
  default void forEachBatch(Consumer<Batch> consumer) {
    try (BatchStream stream = this) {
      for (Batch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
        consumer.accept(batch);
      }
    }
  }

  /** Reads all remaining batches and closes this stream. */
  default List<Batch> readAll() {
    List<Batch> batches = new ArrayList<>();
    forEachBatch(batches::add);
    return batches;
  }
}
