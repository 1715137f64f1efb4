package io.loglake.ingest;

import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the wall clock has stepped back, which extends every running timer of a Kafka broker
 * or client by the step. Not thread-safe.
 */
public final class ClockStepDetector {
  /** A smaller step only delays the timers by that much. */
  public static final Duration MIN_STEP = Duration.ofSeconds(10);

  private final InstantSource clock;
  private long maxOffsetMillis;

  public ClockStepDetector(InstantSource clock) {
    this.clock = clock;
    maxOffsetMillis = clock.millis() - readMonotonicMillis();
  }

  /** Compares the clock with its readings at this object's creation and at earlier calls. */
  public boolean hasSteppedBack() {
    // Bounding the offset from both sides keeps a pause of this thread from counting as a step.
    long startMillis = readMonotonicMillis();
    long wallMillis = clock.millis();
    maxOffsetMillis = Math.max(maxOffsetMillis, wallMillis - readMonotonicMillis());
    return wallMillis - startMillis < maxOffsetMillis - MIN_STEP.toMillis();
  }

  private static long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
