package io.loglake.writer;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes of converted rows that a writer holds, over all tables. Thread-safe. */
final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Readers stop while this holds, so each exceeds the limit by at most one batch. */
  boolean isExhausted() {
    return usedBytes.get() >= limitBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
