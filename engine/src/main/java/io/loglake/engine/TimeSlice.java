package io.loglake.engine;

import java.util.concurrent.TimeUnit;

/**
 * Makes a computing virtual thread yield, since it would otherwise keep its carrier from all
 * others. Thread-safe.
 */
public final class TimeSlice {
  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private volatile long startNanos = System.nanoTime();

  @SuppressWarnings("ThreadPriorityCheck")
  public void yieldIfExpired() {
    if (Thread.currentThread().isVirtual() && System.nanoTime() - startNanos > DURATION_NANOS) {
      Thread.yield();
      startNanos = System.nanoTime();
    }
  }
}
