package io.loglake.engine.expression;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap in which the expressions of one running plan keep results between batches. All plans of
 * the process share a sixteenth of the heap. Not thread-safe.
 */
public final class ResultCacheBudget implements AutoCloseable {
  /** The budget of the plan that the current thread runs. */
  public static final ScopedValue<ResultCacheBudget> CURRENT = ScopedValue.newInstance();

  /** Lets a plan cache small dictionaries while others hold the shared bytes. */
  private static final long PRIVATE_BYTES = 64 << 10;

  private static final long MAX_SHARED_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final AtomicLong SHARED_BYTES = new AtomicLong();

  private long usedBytes;
  private boolean isClosed;

  /** Returns false, and reserves nothing, if {@code bytes} do not fit. */
  boolean tryReserve(long bytes) {
    long addedBytes = computeSharedBytes(usedBytes + bytes) - computeSharedBytes(usedBytes);
    long maxBytes = MAX_SHARED_BYTES - addedBytes;
    if (isClosed
        || (addedBytes > 0
            && SHARED_BYTES.getAndUpdate(total -> total > maxBytes ? total : total + addedBytes)
                > maxBytes)) {
      return false;
    }
    usedBytes += bytes;
    return true;
  }

  void releaseBytes(long bytes) {
    if (!isClosed) {
      SHARED_BYTES.addAndGet(computeSharedBytes(usedBytes - bytes) - computeSharedBytes(usedBytes));
      usedBytes -= bytes;
    }
  }

  private static long computeSharedBytes(long bytes) {
    return Math.max(0, bytes - PRIVATE_BYTES);
  }

  @Override
  public void close() {
    releaseBytes(usedBytes);
    isClosed = true;
  }
}
