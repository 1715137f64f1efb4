package io.loglake.engine.memory;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A context with a fixed memory limit and no scheduler, for tests and in-process evaluation. */
public final class SimpleQueryContext implements QueryContext {
  private final long memoryLimitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Map<Counter, Long> counts = new ConcurrentHashMap<>();
  private volatile @Nullable LogLakeException cancellationCause;

  public SimpleQueryContext() {
    this(Long.MAX_VALUE);
  }

  public SimpleQueryContext(long memoryLimitBytes) {
    this.memoryLimitBytes = memoryLimitBytes;
  }

  public void cancel(LogLakeException cause) {
    cancellationCause = cause;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  @Override
  public long getOperatorMemoryShare() {
    return memoryLimitBytes / 2;
  }

  @Override
  public void checkCanceled() {
    LogLakeException cause = cancellationCause;
    if (cause != null) {
      throw cause;
    }
  }

  @Override
  public void reserveMemory(long bytes) {
    if (reservedBytes.addAndGet(bytes) > memoryLimitBytes) {
      reservedBytes.addAndGet(-bytes);
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "Query exceeds its memory limit: requestedBytes=%d, memoryLimitBytes=%d"
              .formatted(bytes, memoryLimitBytes));
    }
  }

  @Override
  public void releaseMemory(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }

  @Override
  public void addCount(Counter counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw LogLakeException.from(exception);
    }
  }
}
