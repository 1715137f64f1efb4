package io.loglake.query.coordinator;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Queue;
import java.util.function.ToLongFunction;

/**
 * Gives scans of large ranges a later deadline, so that the others overtake them. Arrival order
 * minimizes p99, and with a fixed number of clients no order changes the mean latency. So the slack
 * is the least that brings the median below its target, and there is none if that is out of reach.
 * Thread-safe.
 */
final class SlackPolicy {
  private static final int WINDOW_SIZE = 256;
  private static final int UPDATE_INTERVAL = 16;

  /** The share of the scans that get slack. The median must lie well within the others. */
  private static final double LARGE_SHARE = 0.4;

  /** The part of a target that a mean may reach, which leaves room for the variance. */
  private static final double TARGET_MARGIN = 0.9;

  /** From this multiple of the target, the slack that is needed would nearly double p99. */
  private static final double MAX_MEAN_RATIO = 1.4;

  private final double targetNanos;
  private final Queue<Sample> samples = EvictingQueue.create(WINDOW_SIZE);
  private long sampleCount;
  private long maxSmallRowCount = Long.MAX_VALUE;
  private long largeSlackNanos;

  private record Sample(long rowCount, long slackNanos, long latencyNanos) {}

  SlackPolicy(Duration targetMedian) {
    targetNanos = TARGET_MARGIN * targetMedian.toNanos();
  }

  synchronized long getSlackNanos(long rowCount) {
    return rowCount > maxSmallRowCount ? largeSlackNanos : 0;
  }

  /** Records a scan of {@code rowCount} estimated rows that had got {@code slackNanos}. */
  synchronized void recordScan(long rowCount, long slackNanos, long latencyNanos) {
    samples.add(new Sample(rowCount, slackNanos, latencyNanos));
    if (++sampleCount % UPDATE_INTERVAL != 0) {
      return;
    }
    maxSmallRowCount = computeQuantile(Sample::rowCount, 1 - LARGE_SHARE);
    // The latency in arrival order. The median leaves out expensive scans.
    double meanNanos =
        computeQuantile(sample -> sample.latencyNanos - sample.slackNanos, 0.5)
            + samples.stream().mapToLong(Sample::slackNanos).average().orElseThrow();
    largeSlackNanos =
        (long)
            Math.max(
                0,
                Math.min(
                    (meanNanos - targetNanos) / LARGE_SHARE,
                    (MAX_MEAN_RATIO * targetNanos - meanNanos) * 2 / LARGE_SHARE));
  }

  private long computeQuantile(ToLongFunction<Sample> measure, double quantile) {
    return samples.stream()
        .mapToLong(measure)
        .sorted()
        .toArray()[(int) (quantile * samples.size())];
  }
}
