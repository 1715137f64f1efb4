package io.loglake.query.worker;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.concurrent.atomic.AtomicLong;

/** The heap memory that the queries of one node share. Thread-safe. */
public final class MemoryPool {
  private final long capacityBytes;
  private final long queryLimitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryPool(long capacityBytes, long queryLimitBytes) {
    this.capacityBytes = capacityBytes;
    this.queryLimitBytes = queryLimitBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getQueryLimitBytes() {
    return queryLimitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Adds {@code bytes} for a query that already holds {@code queryBytes}. */
  void reserve(long bytes, long queryBytes) {
    if (queryBytes + bytes > queryLimitBytes) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "Query needs more memory on one node than query.max_memory allows: neededBytes=%d, limitBytes=%d"
              .formatted(queryBytes + bytes, queryLimitBytes));
    }
    if (reservedBytes.addAndGet(bytes) > capacityBytes) {
      reservedBytes.addAndGet(-bytes);
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Running queries hold all query memory of a node; retry later: capacityBytes="
              + capacityBytes);
    }
  }

  void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }
}
