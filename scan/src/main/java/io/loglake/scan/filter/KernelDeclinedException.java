package io.loglake.scan.filter;

import io.loglake.engine.memory.QueryContext.Counter;

/** Abandons a kernel that has produced no output yet, so that the engine runs its operator. */
public final class KernelDeclinedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Counter reason;

  /**
   * {@code EXPLAIN ANALYZE} shows {@code reason}, which is one of the {@code DECLINED} counters.
   */
  public KernelDeclinedException(Counter reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Counter getReason() {
    return reason;
  }
}
