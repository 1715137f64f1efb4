package io.loglake.engine.memory;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The memory that one operator has reserved from its query. Not thread-safe. */
public final class MemoryAccount implements AutoCloseable {
  private static final long RESERVATION_STEP_BYTES = 16 * 1024;
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;
  private final QueryContext context;
  private final long shareBytes;
  private long usedBytes;
  private long reservedBytes;

  public MemoryAccount(QueryContext context) {
    this(context, Long.MAX_VALUE);
  }

  private MemoryAccount(QueryContext context, long shareBytes) {
    this.context = context;
    this.shareBytes = shareBytes;
  }

  /**
   * Returns an account for a kernel that can leave its work to the engine. While memory is scarce
   * it fails at the operator share, before it makes the query's other threads fail.
   */
  public static MemoryAccount createForKernel(QueryContext context) {
    return new MemoryAccount(context, context.getOperatorMemoryShare());
  }

  public QueryContext getContext() {
    return context;
  }

  /** Call before allocating; throws {@code OUT_OF_MEMORY} at the limit. */
  public void reserve(long bytes) {
    if (usedBytes + bytes > reservedBytes) {
      long additionalBytes = usedBytes + bytes - reservedBytes + RESERVATION_STEP_BYTES;
      if (usedBytes + bytes > shareBytes
          && context.getSpiller() instanceof Spiller spiller
          && spiller.shouldSpill(usedBytes + bytes)) {
        throw new LogLakeException(
            ErrorCode.OUT_OF_MEMORY, "Kernel exceeds its memory share: shareBytes=" + shareBytes);
      }
      context.reserveMemory(additionalBytes);
      reservedBytes += additionalBytes;
    }
    usedBytes += bytes;
  }

  /** Raises the memory in use to {@code totalBytes}, for a caller that measures its own arrays. */
  public void updateUsage(long totalBytes) {
    reserve(Math.max(0, totalBytes - usedBytes));
  }

  public void release(long bytes) {
    usedBytes -= bytes;
    if (reservedBytes - usedBytes > 4 * RESERVATION_STEP_BYTES) {
      context.releaseMemory(reservedBytes - usedBytes);
      reservedBytes = usedBytes;
    }
  }

  /** Returns {@code array}, or a longer copy if it has fewer than {@code minLength} elements. */
  public long[] grow(long[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, Long.BYTES));
  }

  public double[] grow(double[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, Double.BYTES));
  }

  public int[] grow(int[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, Integer.BYTES));
  }

  public byte[] grow(byte[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, 1));
  }

  public boolean[] grow(boolean[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, 1));
  }

  public @Nullable Object[] grow(@Nullable Object[] array, long minLength) {
    return minLength <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, minLength, Long.BYTES));
  }

  /** Returns {@code length} as an array length, or throws {@code OUT_OF_MEMORY}. */
  public static int checkArrayLength(long length) {
    if (length > MAX_ARRAY_LENGTH) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "Operator state exceeds the maximum array length: length=%d, maxLength=%d"
              .formatted(length, MAX_ARRAY_LENGTH));
    }
    return (int) length;
  }

  private int reserveGrowth(int length, long minLength, int elementBytes) {
    int newLength =
        Math.max(checkArrayLength(minLength), (int) Math.min(2L * length, MAX_ARRAY_LENGTH));
    // The old and the new array are both live during the copy.
    reserve((long) newLength * elementBytes);
    release((long) length * elementBytes);
    return newLength;
  }

  /** Releases everything. The account stays usable. */
  @Override
  public void close() {
    if (reservedBytes > 0) {
      context.releaseMemory(reservedBytes);
    }
    reservedBytes = 0;
    usedBytes = 0;
  }

  /**
   * Returns an account for temporary values whose size one batch or the statement's text bounds.
   */
  public static MemoryAccount createUnlimited() {
    return new MemoryAccount(new SimpleQueryContext());
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Releases all that is in use but keeps a small reservation for reuse. */
  public void releaseUsed() {
    release(usedBytes);
  }
}
