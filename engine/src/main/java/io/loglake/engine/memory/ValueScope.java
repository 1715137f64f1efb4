package io.loglake.engine.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the intermediate values of the expression that a thread is evaluating, whose size is
 * unknown in advance. Only a few threads of the process hold large values at a time. The others
 * wait without a core, so a holder that has yielded its core gets one again.
 */
public final class ValueScope {
  /** The values of all operands that one evaluation holds at a time. */
  public static final long MAX_LIVE_BYTES = 96 << 20;

  private static final long MIN_TRACKED_BYTES = 64 << 10;
  private static final long MIN_LARGE_BYTES = 8 << 20;
  private static final long HEAP_BYTES_PER_PERMIT = 1L << 30;
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Semaphore PERMITS =
      new Semaphore(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PERMIT, 1, Integer.MAX_VALUE),
          true);
  private static final ThreadLocal<ValueScope> CURRENT = ThreadLocal.withInitial(ValueScope::new);

  private int depth;
  private long maxBytes;
  private long operandBytes;
  private long resultBytes;
  private boolean hasPermit;

  /** Covers the values up to the size that needs a permit. */
  private @Nullable BatchMemory memory;

  private ValueScope() {}

  /** Evaluates a function and its operands. The {@code maxBytes} of the outermost call applies. */
  public static <T> T evaluateCall(long maxBytes, Supplier<T> call) {
    ValueScope scope = CURRENT.get();
    if (scope.depth++ == 0) {
      scope.maxBytes = maxBytes;
      scope.operandBytes = 0;
    }
    long outerBytes = scope.operandBytes;
    try {
      return call.get();
    } finally {
      scope.operandBytes = outerBytes + scope.resultBytes;
      scope.resultBytes = 0;
      if (--scope.depth == 0) {
        scope.releaseValues();
      }
    }
  }

  /** Notes that the result of the current function is about to reach {@code bytes}. */
  static void reserveResult(long bytes) {
    if (bytes >= MIN_TRACKED_BYTES && CURRENT.get().depth > 0) {
      CURRENT.get().growResult(bytes);
    }
  }

  private void growResult(long bytes) {
    resultBytes = Math.max(resultBytes, bytes);
    long liveBytes = operandBytes + resultBytes;
    if (liveBytes > maxBytes) {
      throw new BatchTooLargeException(liveBytes, maxBytes);
    }
    if (memory == null && Cancellation.CONTEXT.isBound()) {
      memory = new BatchMemory(Cancellation.CONTEXT.get());
    }
    if (memory != null && liveBytes > memory.getSizeBytes()) {
      memory.setSize(Math.min(liveBytes + liveBytes / 4, MIN_LARGE_BYTES));
    }
    if (liveBytes >= MIN_LARGE_BYTES && !hasPermit) {
      hasPermit = acquirePermit();
      if (!hasPermit) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "Other statements hold the memory for large values; retry later: bytes=" + liveBytes);
      }
    }
  }

  private void releaseValues() {
    if (hasPermit) {
      hasPermit = false;
      PERMITS.release();
    }
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  private static boolean acquirePermit() {
    if (Uninterruptibles.tryAcquireUninterruptibly(PERMITS, Duration.ZERO)) {
      return true;
    }
    CompletableFuture<Boolean> attempt =
        CompletableFuture.supplyAsync(
            () -> Uninterruptibles.tryAcquireUninterruptibly(PERMITS, PERMIT_TIMEOUT),
            Thread::startVirtualThread);
    try {
      return Cancellation.CONTEXT.isBound()
          ? Cancellation.CONTEXT.get().await(attempt.copy())
          : attempt.join();
    } catch (RuntimeException cancellation) {
      var _ = attempt.thenAccept(isAcquired -> PERMITS.release(isAcquired ? 1 : 0));
      throw cancellation;
    }
  }
}
