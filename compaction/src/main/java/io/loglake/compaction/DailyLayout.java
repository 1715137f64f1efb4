package io.loglake.compaction;

import io.loglake.format.DayPartitioner;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of level-3 merges that are not file metadata.
 *
 * @param firstOpenDay earlier days, counted from the epoch, are closed: they expect only late rows
 * @param minPartCount the least number of bucket ranges of a closed day that is large enough
 */
record DailyLayout(long firstOpenDay, int minPartCount) {
  static final DailyLayout NO_CLOSED_DAYS = new DailyLayout(Long.MIN_VALUE, 1);

  /** A file then stays on the nodes of all its buckets until the node count triples. */
  private static final int PARTS_PER_NODE = 2;

  /** A wrong {@code wallMillis} changes only when a day is merged. */
  static DailyLayout create(
      CompactionSettings settings,
      long wallMillis,
      int blobNodeCount,
      @Nullable Duration retention) {
    // Retention by hour or minute would rewrite a daily file for each partition.
    return retention != null && !RetentionPolicy.expiresWholeDays(retention)
        ? NO_CLOSED_DAYS
        : new DailyLayout(
            DayPartitioner.computeDay(wallMillis - settings.getDayCloseDelay().toMillis()),
            Math.max(1, PARTS_PER_NODE * blobNodeCount));
  }
}
