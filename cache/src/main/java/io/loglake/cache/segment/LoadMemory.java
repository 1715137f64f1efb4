package io.loglake.cache.segment;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that segment builds use for compressed pages and sort arrays. Large and small builds
 * have separate limits, so fresh rows never wait for a cold scan. The pages that queries read ahead
 * have a third, and the dictionaries and unexpected pages that builds fetch have two more.
 * Thread-safe.
 */
public final class LoadMemory {
  private static final int PERMIT_BYTES = 1024;
  private static final int SMALL_SHARE_DIVISOR = 4;

  private static final int FETCH_SHARE_DIVISOR = 8;

  /** The number of load threads bounds the sum of smaller reads, so they never wait. */
  private static final long MAX_UNRESERVED_FETCH_BYTES = 2 << 20;

  private final Limit small;
  private final Limit large;
  private final Limit readAhead;
  private final Limit smallFetches;
  private final Limit largeFetches;
  private final AtomicLong reservedBytes = new AtomicLong();

  private record Limit(int permitCount, Semaphore permits) {
    static Limit create(long capacityBytes) {
      int permitCount = Math.clamp(capacityBytes / PERMIT_BYTES, 1, Integer.MAX_VALUE);
      return new Limit(permitCount, new Semaphore(permitCount, true));
    }
  }

  LoadMemory(long capacityBytes) {
    small = Limit.create(capacityBytes / SMALL_SHARE_DIVISOR);
    large = Limit.create(capacityBytes - capacityBytes / SMALL_SHARE_DIVISOR);
    readAhead = Limit.create(capacityBytes / SMALL_SHARE_DIVISOR);
    smallFetches = Limit.create(capacityBytes / FETCH_SHARE_DIVISOR);
    largeFetches = Limit.create(capacityBytes / FETCH_SHARE_DIVISOR);
  }

  /** Returns false, without waiting, if other reads hold the memory. */
  public boolean tryReserveReadAhead(long bytes) {
    boolean isReserved = readAhead.permits.tryAcquire(countPermits(bytes));
    reservedBytes.addAndGet(isReserved ? bytes : 0);
    return isReserved;
  }

  public void releaseReadAhead(long bytes) {
    reservedBytes.addAndGet(-bytes);
    readAhead.permits.release(countPermits(bytes));
  }

  private static int countPermits(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, PERMIT_BYTES));
  }

  /** Waits for {@code bytes} and runs {@code build}. A build above the limit runs alone. */
  void runReserved(boolean isSmall, long bytes, Runnable build) {
    runWithinLimit(isSmall ? small : large, bytes, build);
  }

  /**
   * Waits for the {@code bytes} that {@code step}, a part of a build, fetches beyond the build's
   * reservation. A step above the limit runs alone, and one above {@link #getMaxBuildBytes} fails.
   */
  void runFetch(boolean isSmall, long bytes, Runnable step) {
    if (bytes <= MAX_UNRESERVED_FETCH_BYTES) {
      step.run();
    } else if (bytes <= getMaxBuildBytes()) {
      runWithinLimit(isSmall ? smallFetches : largeFetches, bytes, step);
    } else {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "The dictionaries of a segment's files exceed the load memory of a node: sizeBytes=%d, limitBytes=%d"
              .formatted(bytes, getMaxBuildBytes()));
    }
  }

  private void runWithinLimit(Limit limit, long bytes, Runnable build) {
    int permitCount = Math.clamp(bytes / PERMIT_BYTES, 1, limit.permitCount);
    limit.permits.acquireUninterruptibly(permitCount);
    reservedBytes.addAndGet(bytes);
    try {
      build.run();
    } finally {
      reservedBytes.addAndGet(-bytes);
      limit.permits.release(permitCount);
    }
  }

  public long getMaxBuildBytes() {
    return (long) large.permitCount * PERMIT_BYTES;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }
}
