package io.loglake.ingest.fetch;

import org.apache.kafka.common.utils.Time;

/** A time source for Kafka's client timers that ignores steps of the wall clock. */
public enum MonotonicTime implements Time {
  INSTANCE;

  /** Kafka takes a timestamp of 0 to be long ago. */
  private final long originMillis = System.currentTimeMillis() - Time.SYSTEM.hiResClockMs();

  @Override
  public long milliseconds() {
    return originMillis + hiResClockMs();
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }
}
