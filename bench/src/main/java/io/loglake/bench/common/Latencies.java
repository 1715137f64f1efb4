package io.loglake.bench.common;

import java.util.Arrays;
import java.util.Locale;

/**
 * Nearest-rank percentiles in seconds. A failure counts as infinite; all values are NaN without
 * observations.
 */
public record Latencies(
    long count, long failedCount, double p50, double p99, double max, double mean) {
  public static Latencies summarize(java.util.stream.DoubleStream seconds) {
    double[] sorted = seconds.sorted().toArray();
    return new Latencies(
        sorted.length,
        Arrays.stream(sorted).filter(Double::isInfinite).count(),
        getPercentile(sorted, 50),
        getPercentile(sorted, 99),
        getPercentile(sorted, 100),
        Arrays.stream(sorted).average().orElse(Double.NaN));
  }

  private static double getPercentile(double[] sorted, int percent) {
    return sorted.length == 0
        ? Double.NaN
        : sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
  }

  public static String formatSeconds(double seconds) {
    if (!Double.isFinite(seconds)) {
      return Double.isNaN(seconds) ? "none" : "infinite";
    }
    return seconds < 1
        ? String.format(Locale.ROOT, "%.0f ms", seconds * 1000)
        : String.format(Locale.ROOT, "%.2f s", seconds);
  }

  @Override
  public String toString() {
    return "%s / %s / %s (n=%d%s)"
        .formatted(
            formatSeconds(p50),
            formatSeconds(p99),
            formatSeconds(max),
            count,
            failedCount == 0 ? "" : ", failed=" + failedCount);
  }
}
