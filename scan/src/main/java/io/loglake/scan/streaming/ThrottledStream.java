package io.loglake.scan.streaming;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.scan.task.ScanScope;
import org.jspecify.annotations.Nullable;

/**
 * Holds one of the node's split permits during the first read, in which an aggregate consumes its
 * input. A slow consumer therefore blocks no other query.
 */
final class ThrottledStream implements BatchStream {
  private final ScanScope scope;
  private final BatchStream input;
  private boolean hasStarted;

  ThrottledStream(ScanScope scope, BatchStream input) {
    this.scope = scope;
    this.input = input;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (hasStarted) {
      return input.readBatch();
    }
    hasStarted = true;
    Runnable release = scope.context().acquireSplitPermit();
    try {
      return input.readBatch();
    } finally {
      release.run();
    }
  }

  @Override
  public void close() {
    input.close();
  }
}
