package io.loglake.compaction;

import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.format.DayPartitioner;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One commit: the files that it replaces and how.
 *
 * @param outputLevel the level of merged files; retention keeps each file's level
 * @param retention for RETENTION, the table option that it was planned with
 * @param expiryMillis for RETENTION, the start of the oldest time partition that is kept
 * @param splitsDays whether the output is split at midnights
 * @param minPartCount the least number of bucket ranges of the output, if it is large enough
 */
record JobPlan(
    Operation operation,
    List<DataFile> inputs,
    int outputLevel,
    @Nullable Duration retention,
    long expiryMillis,
    boolean splitsDays,
    int minPartCount) {
  static JobPlan createMerge(List<DataFile> inputs, int outputLevel) {
    return new JobPlan(Operation.COMPACT, inputs, outputLevel, null, Long.MIN_VALUE, false, 1);
  }

  /** Copies a file without the rows of its deletion vector. */
  static JobPlan createPurge(DataFile file) {
    return createMerge(List.of(file), file.level());
  }

  /** Adds a stored segment to a file of an earlier release. */
  static JobPlan createConversion(DataFile file) {
    return createMerge(List.of(file), file.level());
  }

  /**
   * Merges the staged records of a table with a primary key, in up to {@code minPartCount} more
   * tasks.
   */
  static JobPlan createPublication(List<DataFile> inputs, int minPartCount) {
    return new JobPlan(Operation.COMPACT, inputs, 1, null, Long.MIN_VALUE, false, minPartCount);
  }

  static JobPlan createDaySplit(List<DataFile> inputs) {
    return new JobPlan(
        Operation.COMPACT, inputs, CompactionPolicy.INDEXED_LEVEL, null, Long.MIN_VALUE, true, 1);
  }

  static JobPlan createDailyMerge(List<DataFile> inputs, int minPartCount) {
    return new JobPlan(
        Operation.COMPACT,
        inputs,
        CompactionPolicy.DAILY_LEVEL,
        null,
        Long.MIN_VALUE,
        false,
        minPartCount);
  }

  static JobPlan createRetention(List<DataFile> inputs, Duration retention, long expiryMillis) {
    return new JobPlan(Operation.RETENTION, inputs, 0, retention, expiryMillis, false, 1);
  }

  List<List<BucketRange>> partitionBuckets(long targetFileBytes) {
    if (isCopy()) {
      // The copy goes to the same blob nodes.
      DataFile file = inputs.getFirst();
      return List.of(List.of(BucketPaths.parseBuckets(file.path()).orElse(file.buckets())));
    }
    return BucketPartitioner.partitionBuckets(inputs, targetFileBytes, minPartCount);
  }

  /** See {@link DayPartitioner#computeBoundaries}. */
  List<Long> computeTimeBoundaries(long targetFileBytes, Supplier<long[]> sampleTimes) {
    return splitsDays
        ? DayPartitioner.computeBoundaries(
            inputs, CompactionSettings.computeMinSplitBytes(targetFileBytes), sampleTimes)
        : List.of();
  }

  /**
   * Returns whether queries or ingest wait for this job: level-0 files are the costly ones to read.
   */
  boolean isUrgent() {
    return outputLevel < CompactionPolicy.INDEXED_LEVEL;
  }

  /** Splitting a small job by time would only make small files; level-1 files are already split. */
  boolean separatesOutliers(long targetFileBytes) {
    return outputLevel == 1 && computeInputBytes() > targetFileBytes / 3;
  }

  /** Returns whether this job can wait indefinitely: its inputs are already indexed. */
  boolean changesLayout() {
    return isConversion()
        || ((splitsDays || outputLevel == CompactionPolicy.DAILY_LEVEL)
            && inputs.stream().allMatch(file -> file.level() == CompactionPolicy.INDEXED_LEVEL));
  }

  private boolean isConversion() {
    return isCopy() && SegmentEncoder.needsConversion(inputs.getFirst());
  }

  private boolean isCopy() {
    return operation == Operation.COMPACT
        && !splitsDays
        && inputs.size() == 1
        && inputs.getFirst().level() == outputLevel;
  }

  long computeInputBytes() {
    return inputs.stream().mapToLong(DataFile::sizeBytes).sum();
  }

  int countSpannedBuckets() {
    return inputs.stream().mapToInt(file -> file.buckets().end()).max().orElseThrow()
        - inputs.stream().mapToInt(file -> file.buckets().start()).min().orElseThrow();
  }

  long estimateTaskCount(long targetFileBytes) {
    return Math.ceilDiv(computeInputBytes(), targetFileBytes);
  }
}
