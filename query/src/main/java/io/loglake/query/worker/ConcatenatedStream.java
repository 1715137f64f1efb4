package io.loglake.query.worker;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads streams one after another, opening a bounded number ahead of the current one. */
public final class ConcatenatedStream implements BatchStream {
  private final Iterator<Supplier<BatchStream>> unopenedStreams;
  private final int maxOpenCount;
  private final Deque<BatchStream> openStreams = new ArrayDeque<>();

  public ConcatenatedStream(List<Supplier<BatchStream>> streams, int maxOpenCount) {
    unopenedStreams = streams.iterator();
    this.maxOpenCount = maxOpenCount;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      while (openStreams.size() < maxOpenCount && unopenedStreams.hasNext()) {
        openStreams.add(unopenedStreams.next().get());
      }
      if (openStreams.isEmpty()) {
        return null;
      }
      Batch batch = openStreams.element().readBatch();
      if (batch != null) {
        return batch;
      }
      openStreams.remove().close();
    }
  }

  @Override
  public void close() {
    openStreams.forEach(BatchStream::close);
  }
}
