package io.loglake.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.compaction.CompactionPolicy.Candidate;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DayPartitioner;
import io.loglake.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the default policy on file metadata alone, for hours of skewed traffic with late rows. */
class CompactionPolicyTest {
  private static final CompactionSettings SETTINGS = CompactionSettings.parse(Settings.DEFAULTS);
  private static final int ROW_BYTES = 35;
  private static final long CHECKPOINT_MILLIS = 10_000;
  private static final long MAX_CHECKPOINT_ROWS = 1_500_000;
  private static final long LATENESS_MILLIS = Duration.ofDays(3).toMillis();
  private static final Map<Integer, Double> HOT_SHARES =
      Map.of(0, 0.02, 8008, 0.05, 20_000, 0.02, 41_111, 0.015, 60_001, 0.01);
  private final CompactionPolicy policy = new CompactionPolicy(SETTINGS);
  private final Map<DataFile, Long> creationMillisByFile = new LinkedHashMap<>();
  private final TreeMap<Long, Long> level2RowCountByMinute = new TreeMap<>();
  private long nowMillis;
  private long createdFileCount;
  private long rewrittenRowCount;

  @ParameterizedTest
  @ValueSource(longs = {20_000, 125_000, 2_000_000})
  void convergesToTargetSizeWithTwoRewrites(long rowsPerSecond) {
    Duration duration = Duration.ofHours(4);
    ingestRows(rowsPerSecond, duration);
    nowMillis += Duration.ofMinutes(10).toMillis();
    runJobs(Duration.ofMinutes(10).toMillis());
    Set<DataFile> files = creationMillisByFile.keySet();
    long filesPerDay = createdFileCount * Duration.ofDays(1).dividedBy(duration);
    double rewriteCount = (double) rewrittenRowCount / (rowsPerSecond * duration.toSeconds());
    double meanBytes = files.stream().mapToLong(DataFile::sizeBytes).average().orElseThrow();
    System.out.printf(
        "%d rows/s: %d files a day, %.3f rewrites, %d live files of %.0f MiB%n",
        rowsPerSecond, filesPerDay, rewriteCount, files.size(), meanBytes / (1 << 20));
    assertThat(filesPerDay).isLessThan(300_000);
    assertThat(rewriteCount).isLessThan(2.01);
    assertThat(meanBytes).isGreaterThan(SETTINGS.targetFileBytes() / 2.0);
    assertThat(files)
        .filteredOn(SETTINGS::isSmall)
        .filteredOn(policy::isCandidate)
        .extracting(file -> DayPartitioner.computeDay(file.times().maxMillis()))
        .doesNotHaveDuplicates();
  }

  @ExpectedFailure(value = "N301", message = "small files")
  @ParameterizedTest
  @ValueSource(longs = {20_000, 125_000, 2_000_000})
  void leavesAtMostOneSmallFileForEachDay(long rowsPerSecond) {
    ingestRows(rowsPerSecond, Duration.ofHours(4));
    nowMillis += Duration.ofMinutes(10).toMillis();
    runJobs(Duration.ofMinutes(10).toMillis());

    assertThat(creationMillisByFile.keySet().stream().filter(SETTINGS::isSmall))
        .extracting(file -> DayPartitioner.computeDay(file.times().maxMillis()))
        .as("days of small files")
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, 60_000})
  void mergesClosedDayWithOneMoreRewrite(long rowsPerSecond) {
    Duration duration = Duration.ofHours(27);
    ingestRows(rowsPerSecond, duration);

    List<DataFile> closedFiles =
        creationMillisByFile.keySet().stream()
            .filter(file -> DayPartitioner.computeDay(file.times().maxMillis()) == 0)
            .toList();
    double rewriteCount = (double) rewrittenRowCount / (rowsPerSecond * duration.toSeconds());
    long lookupFileCount =
        closedFiles.stream().filter(file -> file.buckets().contains(30_000)).count();
    System.out.printf(
        "%d rows/s: %.3f rewrites, %d files of the closed day, %d of them for one key%n",
        rowsPerSecond, rewriteCount, closedFiles.size(), lookupFileCount);
    assertThat(rewriteCount).isLessThan(3);
    assertThat(lookupFileCount).isLessThanOrEqualTo(12);
  }

  @Test
  void spreadsLevel2MergesOverTheirPeriod() {
    ingestRows(1_000_000, Duration.ofMinutes(96));

    // Every eighth of the third period has merges, and none has over twice its share.
    long[] rowCounts = new long[8];
    level2RowCountByMinute
        .subMap(64L, 96L)
        .forEach((minute, rowCount) -> rowCounts[(int) (minute - 64) / 4] += rowCount);
    long meanRowCount = Arrays.stream(rowCounts).sum() / rowCounts.length;
    assertThat(Arrays.stream(rowCounts))
        .allSatisfy(rowCount -> assertThat(rowCount).isBetween(meanRowCount / 2, 2 * meanRowCount));
  }

  private void ingestRows(long rowsPerSecond, Duration duration) {
    long checkpointRows = rowsPerSecond * CHECKPOINT_MILLIS / 1000;
    long writerCount = Math.ceilDiv(checkpointRows, MAX_CHECKPOINT_ROWS);
    for (; nowMillis < duration.toMillis(); nowMillis += CHECKPOINT_MILLIS) {
      for (int writer = 0; writer < writerCount; writer++) {
        addFile(
            0,
            checkpointRows / writerCount,
            List.of(BucketRange.ALL),
            new TimeRange(nowMillis - LATENESS_MILLIS, nowMillis));
      }
      runJobs(0);
      assertThat(creationMillisByFile.keySet().stream().filter(file -> file.level() == 0).count())
          .isLessThanOrEqualTo(7 * writerCount);
    }
  }

  @Test
  void staggersTheFinalMergesOfTheNodesOfOneDepth() {
    int width = Buckets.BUCKET_COUNT / 8;
    List<Long> rewrittenRowCounts = new ArrayList<>();
    for (int minute = 0; minute < 3 * SETTINGS.mergeFactor(); minute++) {
      nowMillis = 60_000L * minute;
      for (int start = 0; start < Buckets.BUCKET_COUNT; start += width) {
        addFile(
            1,
            3_000_000,
            List.of(new BucketRange(start, start + width)),
            new TimeRange(60_000L * minute, 60_000L * (minute + 1)));
      }
      rewrittenRowCount = 0;
      runJobs(0);
      rewrittenRowCounts.add(rewrittenRowCount);
    }
    assertThat(rewrittenRowCounts.reversed().subList(0, SETTINGS.mergeFactor()))
        .filteredOn(rowCount -> rowCount > 0)
        .hasSize(8);
  }

  @Test
  void mergesNodesOfDifferentDepthsOnceIdle() {
    TimeRange times = new TimeRange(0, 60_000);
    int middle = Buckets.BUCKET_COUNT / 2;
    addFile(1, 3_000_000, List.of(BucketRange.ALL), times);
    addFile(1, 2_000_000, List.of(new BucketRange(0, middle)), times);
    addFile(1, 2_000_000, List.of(new BucketRange(middle, Buckets.BUCKET_COUNT)), times);

    runJobs(0);
    assertThat(rewrittenRowCount).isZero();
    runJobs(Duration.ofMinutes(10).toMillis());

    assertThat(rewrittenRowCount).isEqualTo(7_000_000);
    assertThat(creationMillisByFile.keySet()).allMatch(file -> file.level() == 2);
  }

  @Test
  void rewritesSingleLevel1FileOfIdleTable() {
    addFile(1, 3_000_000, List.of(BucketRange.ALL), new TimeRange(0, 60_000));
    nowMillis += Duration.ofMinutes(10).toMillis();

    runJobs(0);
    assertThat(rewrittenRowCount).isZero();

    runJobs(nowMillis);
    assertThat(rewrittenRowCount).isEqualTo(3_000_000);
    assertThat(creationMillisByFile.keySet()).allMatch(file -> file.level() == 2);
  }

  private void runJobs(long idleMillis) {
    while (true) {
      List<Candidate> candidates =
          creationMillisByFile.entrySet().stream()
              .filter(entry -> policy.isCandidate(entry.getKey()))
              .map(entry -> new Candidate(entry.getKey(), nowMillis - entry.getValue()))
              .toList();
      Optional<JobPlan> plan =
          policy
              .planLevel0Merge(candidates)
              .or(
                  () ->
                      policy.planFinalMerge(
                          candidates,
                          idleMillis,
                          DailyLayout.create(SETTINGS, nowMillis, 57, null)));
      if (plan.isEmpty()) {
        return;
      }
      applyJob(plan.get());
    }
  }

  /** Replaces the inputs as a real job would: one file for each part, and one for late rows. */
  private void applyJob(JobPlan plan) {
    List<DataFile> inputs = plan.inputs();
    inputs.forEach(creationMillisByFile::remove);
    long rowCount = inputs.stream().mapToLong(DataFile::rowCount).sum();
    rewrittenRowCount += rowCount;
    if (plan.outputLevel() == 2) {
      level2RowCountByMinute.merge(Duration.ofMillis(nowMillis).toMinutes(), rowCount, Long::sum);
    }
    TimeRange times =
        new TimeRange(
            inputs.stream().mapToLong(file -> file.times().minMillis()).min().orElseThrow(),
            inputs.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow());
    double mainShare = 1;
    if (plan.outputLevel() == 1 && rowCount * ROW_BYTES > SETTINGS.targetFileBytes() / 3) {
      addFile(1, rowCount / 1000, List.of(BucketRange.ALL), times);
      times =
          new TimeRange(
              Math.max(0, times.maxMillis() - SETTINGS.level0Delay().toMillis()),
              times.maxMillis());
      mainShare = 0.999;
    }
    List<Long> boundaries =
        plan.computeTimeBoundaries(SETTINGS.targetFileBytes(), () -> new long[0]);
    for (int index = 0; index <= boundaries.size(); index++) {
      long minMillis = index == 0 ? times.minMillis() : boundaries.get(index - 1);
      long maxMillis = index == boundaries.size() ? times.maxMillis() : boundaries.get(index) - 1;
      addParts(
          plan,
          new TimeRange(minMillis, maxMillis),
          mainShare * (maxMillis - minMillis + 1) / (times.maxMillis() - times.minMillis() + 1));
    }
  }

  private void addParts(JobPlan plan, TimeRange times, double rowShare) {
    List<DataFile> inputs = plan.inputs();
    for (List<BucketRange> part : plan.partitionBuckets(SETTINGS.targetFileBytes())) {
      double partRows =
          rowShare
              * inputs.stream()
                  .mapToDouble(
                      file -> part.stream().mapToDouble(buckets -> countRows(file, buckets)).sum())
                  .sum();
      long fileCount =
          partRows < 1
              ? 0
              : Math.max(1, Math.round(partRows * ROW_BYTES / SETTINGS.targetFileBytes()));
      List<BucketRange> usedBuckets =
          part.stream().flatMap(buckets -> clipToInputs(buckets, inputs).stream()).toList();
      for (int index = 0; index < fileCount; index++) {
        addFile(plan.outputLevel(), (long) (partRows / fileCount), usedBuckets, times);
      }
    }
  }

  private static Optional<BucketRange> clipToInputs(BucketRange buckets, List<DataFile> inputs) {
    return inputs.stream()
        .map(DataFile::buckets)
        .filter(buckets::overlaps)
        .reduce(
            (left, right) ->
                new BucketRange(
                    Math.min(left.start(), right.start()), Math.max(left.end(), right.end())))
        .map(
            used ->
                new BucketRange(
                    Math.max(used.start(), buckets.start()), Math.min(used.end(), buckets.end())));
  }

  private static double countRows(DataFile file, BucketRange buckets) {
    double otherRows =
        file.rowCount()
            - file.hotBucketRowCounts().values().stream().mapToDouble(Long::doubleValue).sum();
    int overlap =
        Math.max(
            0,
            Math.min(buckets.end(), file.buckets().end())
                - Math.max(buckets.start(), file.buckets().start()));
    return otherRows * overlap / file.buckets().getBucketCount()
        + file.hotBucketRowCounts().entrySet().stream()
            .filter(hot -> buckets.contains(hot.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sum();
  }

  private void addFile(int level, long rowCount, List<BucketRange> part, TimeRange times) {
    Map<Integer, Double> hotShares =
        Maps.filterKeys(
            HOT_SHARES, bucket -> part.stream().anyMatch(buckets -> buckets.contains(bucket)));
    double totalShare =
        hotShares.values().stream().mapToDouble(Double::doubleValue).sum()
            + 0.885
                * part.stream().mapToInt(BucketRange::getBucketCount).sum()
                / Buckets.BUCKET_COUNT;
    Map<Integer, Long> hotRowCounts =
        hotShares.entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, hot -> (long) (rowCount * hot.getValue() / totalShare)));
    creationMillisByFile.put(
        new DataFile(
            "file-" + createdFileCount++,
            level,
            rowCount,
            rowCount * ROW_BYTES,
            0,
            new BucketRange(part.getFirst().start(), part.getLast().end()),
            times,
            0,
            hotRowCounts,
            0,
            SegmentEncoder.VERSION,
            0),
        nowMillis);
  }
}
