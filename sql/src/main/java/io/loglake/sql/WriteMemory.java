package io.loglake.sql;

import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.memory.SpillFile;
import io.loglake.format.RowInsertion;
import java.util.UUID;

/** The heap of one transaction's row changes, which all count toward the limit of one query. */
final class WriteMemory implements AutoCloseable {
  /** Half of what large queries may use of the pool. */
  private static final double DOMINANT_POOL_SHARE = 0.4;

  /** The shares of a query's limit and of the pool that the buffers of one insertion may use. */
  private static final double INSERTION_LIMIT_SHARE = 0.5;

  private static final double INSERTION_POOL_SHARE = 0.2;

  private final MemoryPool pool;
  private final MemoryPool.Owner owner;
  private final RequestMemory reservation;
  private long reservedBytes;

  WriteMemory(MemoryPool pool, UserAccount user) {
    this.pool = pool;
    owner =
        pool.createQueryOwner(
            UUID.randomUUID().toString(),
            user.name(),
            MemoryPool.Priority.SCAN,
            user.getMaxMemoryBytes());
    reservation = new RequestMemory(owner);
  }

  /** Concurrent insertions get ever smaller buffers. Their threads yield to those of scans. */
  RowInsertion.Resources planInsertion() {
    return RowInsertion.Resources.createWithin(
        (long)
            Math.min(
                INSERTION_LIMIT_SHARE * (owner.getLimitBytes() - reservedBytes),
                INSERTION_POOL_SHARE * (pool.getCapacityBytes() - pool.getReservedBytes())),
        Runtime.getRuntime().availableProcessors(),
        BackgroundThreads.createFactory("insert-"));
  }

  SpillFile createSpillFile() {
    return owner.createSpillFile();
  }

  void resizeReservation(long bytes) {
    reservation.resizeReservation(bytes);
    reservedBytes = bytes;
  }

  /**
   * The pool takes the rows and the query that produces them for two statements. If the rows hold
   * most of the memory, no retry helps.
   */
  LogLakeException convertOverload(LogLakeException failure) {
    return failure.getErrorCode() == ErrorCode.OVERLOADED
            && reservedBytes > DOMINANT_POOL_SHARE * pool.getCapacityBytes()
        ? new LogLakeException(
            ErrorCode.OUT_OF_MEMORY,
            "The row changes of the transaction do not fit in the coordinator's query memory; use several transactions: reservedBytes="
                + reservedBytes,
            failure)
        : failure;
  }

  /** Thread-safe. */
  @Override
  public void close() {
    reservation.close();
  }
}
