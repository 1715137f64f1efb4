package io.loglake.rpc;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Defers the creation of small messages, so that those of one connection share a packet, a system
 * call and a thread wake-up on each end. Thread-safe. See journal/design/message-overhead.md.
 */
@FunctionalInterface
public interface Coalescer {
  /** A larger message gains little from sharing a packet, and should not be deferred. */
  int MAX_MESSAGE_BYTES = 32 << 10;

  /** Runs every action at once, on the calling thread. */
  Coalescer NONE = (_, action) -> action.run();

  /**
   * Runs {@code action} when the connection next has a packet to send, and after {@code
   * maxDelayNanos} at the latest. It may run on an I/O thread, and must neither block nor throw.
   */
  void deferAction(long maxDelayNanos, Runnable action);

  /**
   * Returns an executor that calls {@link #deferAction}, or a direct one if {@code maxDelayNanos}
   * is below 5 ms.
   */
  default Executor createExecutor(long maxDelayNanos) {
    return maxDelayNanos < TimeUnit.MILLISECONDS.toNanos(5)
        ? Runnable::run
        : action -> deferAction(maxDelayNanos, action);
  }
}
