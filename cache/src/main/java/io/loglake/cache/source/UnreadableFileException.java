package io.loglake.cache.source;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** No replica of one data file could be read. A scan may be able to do without that file. */
public final class UnreadableFileException extends LogLakeException {
  private static final long serialVersionUID = 1L;

  private final String path;

  private UnreadableFileException(String path, LogLakeException cause) {
    super(ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
    this.path = path;
  }

  /** Returns a store whose unavailable ranged reads fail with this exception. */
  static ObjectStore wrapStore(ObjectStore store) {
    return new ForwardingObjectStore(store) {
      @Override
      public CompletableFuture<List<byte[]>> readRanges(
          String path, List<ByteRange> ranges, ReadPriority priority) {
        return super.readRanges(path, ranges, priority)
            .exceptionally(
                failure -> {
                  LogLakeException cause = LogLakeException.from(failure);
                  throw cause.getErrorCode() == ErrorCode.UNAVAILABLE
                      ? new UnreadableFileException(path, cause)
                      : cause;
                });
      }
    };
  }

  public String getPath() {
    return path;
  }
}
