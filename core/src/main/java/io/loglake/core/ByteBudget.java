package io.loglake.core;

/**
 * Bounds the total size of responses that clients have not read yet. One response of any size is
 * admitted while there is no other. Thread-safe.
 */
public final class ByteBudget {
  private final long maxBytes;
  private long reservedBytes;

  public ByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** After a result of true, the caller must {@link #release} the same {@code sizeBytes}. */
  public synchronized boolean tryReserve(long sizeBytes) {
    if (reservedBytes > 0 && reservedBytes + sizeBytes > maxBytes) {
      return false;
    }
    reservedBytes += sizeBytes;
    return true;
  }

  public synchronized void release(long sizeBytes) {
    reservedBytes -= sizeBytes;
  }
}
