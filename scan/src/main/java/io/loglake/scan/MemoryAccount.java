package io.loglake.scan;

import io.loglake.engine.QueryContext;

/** Keeps a kernel's reservation with its query at the peak of its estimated heap use. */
final class MemoryAccount implements AutoCloseable {
  private static final long STEP_BYTES = 1 << 20;

  private final QueryContext context;
  private long reservedBytes;

  MemoryAccount(QueryContext context) {
    this.context = context;
  }

  void updateUsage(long usedBytes) {
    if (usedBytes >= reservedBytes + STEP_BYTES) {
      context.reserveMemory(usedBytes - reservedBytes);
      reservedBytes = usedBytes;
    }
  }

  @Override
  public void close() {
    context.releaseMemory(reservedBytes);
    reservedBytes = 0;
  }
}
