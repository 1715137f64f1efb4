package io.loglake.cache.segment;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** The native memory that all {@link KeyOrdinals} of a node share. Thread-safe. */
public final class KeyOrdinalBudget {
  private final long capacityBytes;
  private final LongConsumer sizeListener;
  private final AtomicLong usedBytes = new AtomicLong();

  /** {@code sizeListener} receives each change of the memory in use. */
  public KeyOrdinalBudget(long capacityBytes, LongConsumer sizeListener) {
    this.capacityBytes = capacityBytes;
    this.sizeListener = sizeListener;
  }

  void addBytes(long sizeBytes) {
    usedBytes.addAndGet(sizeBytes);
    sizeListener.accept(sizeBytes);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  boolean isExhausted() {
    return usedBytes.get() > capacityBytes;
  }
}
