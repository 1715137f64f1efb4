package io.loglake.query.worker;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SpillFile;
import io.loglake.engine.memory.Spiller;
import io.loglake.query.trace.TaskTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/** The memory, counters and cancellation state of one task, or of a query on its coordinator. */
public final class QueryAccount implements QueryContext, Spiller, AutoCloseable {
  private static final long MIN_SPILL_BYTES = 8 << 20;
  private static final double SPILL_LIMIT_SHARE = 0.6;

  private final MemoryPool.Owner owner;
  private final MemoryPool.BatchReservation batchReservation;
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);
  private final CompletableFuture<LogLakeException> cancellation = new CompletableFuture<>();

  private final TaskTimer timer = new TaskTimer(System::nanoTime);

  private long reservedBytes;
  private boolean isClosed;

  public QueryAccount(MemoryPool.Owner owner) {
    this.owner = owner;
    batchReservation = owner.createBatchReservation();
  }

  /** Creates an account for a part of the query that {@code request} belongs to. */
  public QueryAccount(MemoryPool pool, Protocol.TaskRequest request) {
    this(
        pool.createQueryOwner(
            request.queryId(),
            request.userName(),
            request.costClass().selectMemoryPriority(request.isLookup()),
            request.maxMemoryBytes()));
  }

  /** Creates an account that shares its limit with no other. */
  public QueryAccount(MemoryPool pool) {
    this(
        pool.createQueryOwner(
            UUID.randomUUID().toString(), MemoryPool.Priority.SCAN, Long.MAX_VALUE));
  }

  TaskTimer getTimer() {
    return timer;
  }

  public MemoryPool.Owner getMemoryOwner() {
    return owner;
  }

  @Override
  public Spiller getSpiller() {
    return this;
  }

  @Override
  public boolean shouldSpill(long heldBytes, long addedBytes) {
    long limitBytes = owner.getLimitBytes();
    return heldBytes > limitBytes / 3
        || (heldBytes > Math.min(MIN_SPILL_BYTES, limitBytes / 32)
            && owner.isMemoryScarce(SPILL_LIMIT_SHARE - (double) addedBytes / limitBytes));
  }

  @Override
  public SpillFile createSpillFile() {
    checkCanceled();
    // The monitor is not held while the disk is accessed, because RPC event loops call close.
    SpillFile file = owner.createSpillFile();
    synchronized (this) {
      if (isClosed) {
        file.close();
        throw cancellation.join();
      }
      spillFiles.add(file);
    }
    return file;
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
      owner.reserve(bytes);
      reservedBytes += bytes;
    }
  }

  @Override
  public synchronized void releaseMemory(long bytes) {
    long releasedBytes = Math.min(bytes, reservedBytes);
    reservedBytes -= releasedBytes;
    owner.release(releasedBytes);
  }

  @Override
  public void addBatchBytes(long bytes) {
    batchReservation.addBytes(bytes);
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
    batchReservation.close();
    synchronized (this) {
      releaseMemory(reservedBytes);
      isClosed = true;
      spillFiles.forEach(SpillFile::close);
    }
  }

  /** Holds one shared exception, because a stack trace per closed task is measurable. */
  private static final class Closed {
    static final LogLakeException CAUSE =
        new LogLakeException(ErrorCode.QUERY_CANCELED, "Query was closed");
  }
}
