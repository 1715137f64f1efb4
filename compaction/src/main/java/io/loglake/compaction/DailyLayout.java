package io.loglake.compaction;

import io.loglake.format.DayPartitioner;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of merges above level 1 that are not file metadata.
 *
 * @param wallMillis the planner's time; a wrong one changes only when files merge
 * @param firstOpenDay earlier days, counted from the epoch, are closed: they expect only late rows
 * @param minPartCount the least number of bucket ranges of a closed day that is large enough
 * @param admitsLayoutChange whether a job of so many bytes that only {@link JobPlan#changesLayout}
 *     may start now
 */
record DailyLayout(
    long wallMillis, long firstOpenDay, int minPartCount, LongPredicate admitsLayoutChange) {
  /** A file then stays on the nodes of all its buckets until the node count triples. */
  private static final int PARTS_PER_NODE = 2;

  static DailyLayout create(
      CompactionSettings settings,
      long wallMillis,
      int blobNodeCount,
      @Nullable Duration retention) {
    return new DailyLayout(
        wallMillis,
        // Retention by hour or minute would rewrite a daily file for each partition.
        retention != null && !RetentionPolicy.expiresWholeDays(retention)
            ? Long.MIN_VALUE
            : DayPartitioner.computeDay(wallMillis - settings.getDayCloseDelay().toMillis()),
        Math.max(1, PARTS_PER_NODE * blobNodeCount),
        _ -> true);
  }

  DailyLayout withAdmission(LongPredicate admitsBytes) {
    return new DailyLayout(wallMillis, firstOpenDay, minPartCount, admitsBytes);
  }
}
