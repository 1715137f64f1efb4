package io.loglake.query.worker;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.engine.QueryContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/** The memory, counters and cancellation state of one task, or of a query on its coordinator. */
public final class QueryAccount implements QueryContext, AutoCloseable {
  private final MemoryPool pool;
  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);
  private final CompletableFuture<LogLakeException> cancellation = new CompletableFuture<>();
  private long reservedBytes;
  private boolean isClosed;

  public QueryAccount(MemoryPool pool) {
    this.pool = pool;
  }

  /** Makes {@link #checkCanceled} and {@link #await} throw {@code cause}. The first cause wins. */
  public void cancel(LogLakeException cause) {
    cancellation.complete(cause);
  }

  /** Runs {@code action} once this account is canceled or closed. */
  public void addCancelAction(Runnable action) {
    var _ = cancellation.thenRun(action);
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns a stage that completes with the cause once this account is canceled or closed. */
  CompletionStage<LogLakeException> getCancellation() {
    return cancellation;
  }

  boolean isCanceled() {
    return cancellation.isDone();
  }

  @Override
  public void checkCanceled() {
    if (cancellation.isDone()) {
      throw cancellation.join();
    }
  }

  @Override
  public synchronized void reserveMemory(long bytes) {
    if (!isClosed) {
      pool.reserve(bytes, reservedBytes);
      reservedBytes += bytes;
    }
  }

  @Override
  public synchronized void releaseMemory(long bytes) {
    long releasedBytes = Math.min(bytes, reservedBytes);
    reservedBytes -= releasedBytes;
    pool.release(releasedBytes);
  }

  @Override
  public void addCount(Counter counter, long amount) {
    counts.addAndGet(counter.ordinal(), amount);
  }

  public long getCount(Counter counter) {
    return counts.get(counter.ordinal());
  }

  /** Returns all counters in the order of {@link Counter}. */
  public List<Long> getCounts() {
    return Stream.of(Counter.values()).map(this::getCount).toList();
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Futures.await(CompletableFuture.anyOf(future, cancellation));
      checkCanceled();
    }
    return Futures.await(future);
  }

  @Override
  public void close() {
    cancel(Closed.CAUSE);
    synchronized (this) {
      releaseMemory(reservedBytes);
      isClosed = true;
    }
  }

  /** Holds one shared exception, because a stack trace per closed task is measurable. */
  private static final class Closed {
    static final LogLakeException CAUSE =
        new LogLakeException(ErrorCode.QUERY_CANCELED, "Query was closed");
  }
}
