package io.loglake.scan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.scan.streaming.StreamingPath;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a streamed scan, or those of the cache if a cached file proves unreachable before the
 * first batch. After that batch, the coordinator's next attempt selects the cache.
 */
final class CacheFallbackStream implements BatchStream {
  private final StreamingPath path;
  private final Supplier<BatchStream> cachedRowsOpener;
  private BatchStream rows;
  private boolean canFallBack = true;

  CacheFallbackStream(
      StreamingPath path, BatchStream streamedRows, Supplier<BatchStream> cachedRowsOpener) {
    this.path = path;
    this.cachedRowsOpener = cachedRowsOpener;
    rows = streamedRows;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (canFallBack) {
      canFallBack = false;
      try {
        return rows.readBatch();
      } catch (LogLakeException failure) {
        if (failure.getErrorCode() != ErrorCode.UNAVAILABLE || !path.needsCachedRows()) {
          throw failure;
        }
        BatchStream streamedRows = rows;
        rows = BatchStream.of(List.of());
        streamedRows.close();
        rows = cachedRowsOpener.get();
      }
    }
    return rows.readBatch();
  }

  @Override
  public void close() {
    rows.close();
  }
}
