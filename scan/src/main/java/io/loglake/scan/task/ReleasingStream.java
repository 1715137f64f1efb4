package io.loglake.scan.task;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import org.jspecify.annotations.Nullable;

/** A stream that runs {@code releaseAction} after it has closed {@code rows}. */
public record ReleasingStream(BatchStream rows, Runnable releaseAction) implements BatchStream {
  @Override
  public @Nullable Batch readBatch() {
    return rows.readBatch();
  }

  @Override
  public void close() {
    try {
      rows.close();
    } finally {
      releaseAction.run();
    }
  }
}
