package io.loglake.compaction;

import io.loglake.core.table.DataFile;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which files hold rows of expired time partitions. */
final class RetentionPolicy {
  /** Bounds one commit. Retention repeats until nothing is left. */
  private static final int MAX_FILE_COUNT = 4096;

  private RetentionPolicy() {}

  /**
   * Returns the start of the oldest partition to keep. A partition is a UTC day, hour or minute:
   * the longest of which {@code retention} has two.
   */
  static long computeExpiryMillis(Duration retention, long nowMillis) {
    long partitionMillis = selectPartition(retention).toMillis();
    long oldestMillis = Math.max(Long.MIN_VALUE / 2, nowMillis - retention.toMillis());
    return oldestMillis - Math.floorMod(oldestMillis, partitionMillis);
  }

  static boolean expiresWholeDays(Duration retention) {
    return selectPartition(retention).equals(Duration.ofDays(1));
  }

  private static Duration selectPartition(Duration retention) {
    return Stream.of(Duration.ofDays(1), Duration.ofHours(1))
        .filter(partition -> retention.compareTo(partition.multipliedBy(2)) >= 0)
        .findFirst()
        .orElse(Duration.ofMinutes(1));
  }

  static boolean hasOnlyNullTimes(DataFile file) {
    return file.times().maxMillis() == Long.MIN_VALUE;
  }

  /** Returns whether {@code file} is dropped without being read. */
  static boolean isFullyExpired(DataFile file, long expiryMillis) {
    return file.times().minMillis() != Long.MIN_VALUE && file.times().maxMillis() < expiryMillis;
  }

  /** Returns the files to drop or rewrite, oldest first. */
  static List<DataFile> selectFiles(List<DataFile> files, long expiryMillis, long targetFileBytes) {
    List<DataFile> affected =
        files.stream()
            .filter(file -> file.times().minMillis() < expiryMillis && !hasOnlyNullTimes(file))
            .toList();
    // A few late rows can be in every level-0 file. Compaction is about to collect them in one
    // file.
    Predicate<DataFile> isLevel0Rewrite =
        file -> file.level() == 0 && !isFullyExpired(file, expiryMillis);
    boolean skipsLevel0 =
        affected.stream().filter(isLevel0Rewrite).mapToLong(DataFile::sizeBytes).sum()
            > targetFileBytes;
    return affected.stream()
        .filter(file -> !skipsLevel0 || !isLevel0Rewrite.test(file))
        .sorted(Comparator.comparingLong(file -> file.times().maxMillis()))
        .limit(MAX_FILE_COUNT)
        .toList();
  }
}
