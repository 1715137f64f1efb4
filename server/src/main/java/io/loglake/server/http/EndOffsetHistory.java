package io.loglake.server.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The end offsets of one table's partitions at past times of a monotonic clock. If the table has
 * saved all records of a sample, every unsaved record arrived after that sample. Thread-safe.
 */
final class EndOffsetHistory {
  /** A sample is removed if that raises no bound by more than its age divided by this. */
  private static final int RESOLUTION_DIVISOR = 4;

  /** Oldest first. */
  private final List<Sample> samples = new ArrayList<>();

  private final long startNanos;

  private static final class Sample {
    final long timeNanos;
    final long[] endOffsets;

    Sample(long timeNanos, long[] endOffsets) {
      this.timeNanos = timeNanos;
      this.endOffsets = endOffsets;
    }
  }

  EndOffsetHistory(long startNanos) {
    this.startNanos = startNanos;
  }

  /** {@code timeNanos} precedes the request for {@code endOffsets}, which has every partition. */
  synchronized void addSample(long timeNanos, long[] endOffsets) {
    if (!samples.isEmpty() && Arrays.equals(samples.getLast().endOffsets, endOffsets)) {
      samples.removeLast();
    }
    samples.add(new Sample(timeNanos, endOffsets));
    for (int index = samples.size() - 2; index > 0; index--) {
      long nextNanos = samples.get(index + 1).timeNanos;
      if (nextNanos - samples.get(index - 1).timeNanos
          < (timeNanos - nextNanos) / RESOLUTION_DIVISOR) {
        samples.remove(index);
      }
    }
  }

  /**
   * Returns the time of the newest sample whose records are all saved, and removes the older
   * samples. {@code nextOffsets} gives the committed offset of a partition.
   */
  synchronized OptionalLong advanceToSavedSample(IntToLongFunction nextOffsets) {
    for (int index = samples.size() - 1; index >= 0; index--) {
      Sample sample = samples.get(index);
      if (IntStream.range(0, sample.endOffsets.length)
          .allMatch(
              partition -> sample.endOffsets[partition] <= nextOffsets.applyAsLong(partition))) {
        samples.subList(0, index).clear();
        return OptionalLong.of(sample.timeNanos);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns 0 if the newest sample is saved and at most {@code maxSampleAgeNanos} old. Otherwise
   * returns the age of the newest saved sample, or without one the age of this history.
   */
  synchronized long estimateAgeNanos(
      IntToLongFunction nextOffsets, long nowNanos, long maxSampleAgeNanos) {
    OptionalLong savedNanos = advanceToSavedSample(nextOffsets);
    long ageNanos = nowNanos - savedNanos.orElse(startNanos);
    boolean hasUnsavedSample = samples.size() > (savedNanos.isPresent() ? 1 : 0);
    return hasUnsavedSample || ageNanos > maxSampleAgeNanos ? ageNanos : 0;
  }

  synchronized int getSampleCount() {
    return samples.size();
  }
}
