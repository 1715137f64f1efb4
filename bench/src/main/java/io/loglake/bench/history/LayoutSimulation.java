package io.loglake.bench.history;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.loglake.bench.history.PlannedFile.RowSet;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.EventChunk;
import io.loglake.bench.table.EventOrder;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.compaction.CompactionSettings;
import io.loglake.compaction.MergePreview;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DataFileWriter;
import io.loglake.ingest.IngestSettings;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Replays the checkpoints of a table's history through the product's compaction policy, on metadata
 * alone. Merges take no time. Every machine computes the same files.
 */
final class LayoutSimulation {
  private static final int SAMPLED_SESSION_COUNT = 200_000;
  private static final int SAMPLED_EVENT_COUNT = 200_000;
  private static final int TIME_SAMPLE_SIZE = 4096;
  private static final int HOT_BUCKET_COUNT = 8;
  private static final ImmutableRangeSet<Integer> ALL_BUCKETS =
      toRangeSet(List.of(BucketRange.ALL));
  private static final ImmutableRangeSet<Long> ALL_TIMES = ImmutableRangeSet.of(Range.all());

  private final Dataset dataset;
  private final MergePreview policy;
  private final long targetFileBytes;
  private final long checkpointMillis;
  private final SplittableRandom random = new SplittableRandom(0);

  /** Element {@code b} is the number of sampled sessions in the buckets below {@code b}. */
  private final int[] sessionOffsets = new int[Buckets.BUCKET_COUNT + 1];

  private final List<Integer> hotBuckets;
  private final LongArrayList latenessMillis = new LongArrayList();
  private final double bytesPerRow;
  private final Map<String, PlannedFile> candidatesByPath = new LinkedHashMap<>();
  private final List<PlannedFile> finalFiles = new ArrayList<>();
  private long fileCount;

  /** Measures the distribution of buckets, the lateness and the encoded size on a sample. */
  private LayoutSimulation(Dataset dataset, Settings settings, int blobNodeCount) {
    this.dataset = dataset;
    policy = new MergePreview(CompactionSettings.parse(settings), blobNodeCount);
    targetFileBytes = CompactionSettings.parse(settings).targetFileBytes();
    // Level-0 merges erase the interval, and a short one would only lengthen the replay.
    checkpointMillis = Settings.DEFAULTS.get(IngestSettings.CHECKPOINT_INTERVAL).toMillis();
    EventChunk chunk = new EventChunk(0, 0);
    long firstIndex = dataset.generator().findSessionIndex(dataset.getStartMillis());
    for (int number = 0; number < SAMPLED_SESSION_COUNT; number++) {
      Session event = dataset.generator().openSession(firstIndex + number);
      sessionOffsets[EventOrder.computeBucket(event) + 1]++;
      while (latenessMillis.size() < SAMPLED_EVENT_COUNT && event.advance()) {
        chunk.appendEvent(event);
        latenessMillis.add(event.getArrivalMillis() - event.getEventTimeMillis());
      }
    }
    hotBuckets =
        IntStream.range(0, Buckets.BUCKET_COUNT)
            .boxed()
            .sorted(Comparator.comparingInt(bucket -> -sessionOffsets[bucket + 1]))
            .limit(HOT_BUCKET_COUNT)
            .toList();
    Arrays.parallelPrefix(sessionOffsets, Integer::sum);
    DataFile sample =
        DataFileWriter.writeFile(EventSchema.TABLE_SCHEMA, 1, "sample", chunk.removeBatches())
            .file();
    bytesPerRow = (double) sample.sizeBytes() / sample.rowCount();
  }

  /** Returns the files at the start of the live records. Those that can still merge come last. */
  static List<PlannedFile> planFiles(Dataset dataset, Settings settings, int blobNodeCount) {
    return new LayoutSimulation(dataset, settings, blobNodeCount).replayCheckpoints();
  }

  private List<PlannedFile> replayCheckpoints() {
    long startMillis = dataset.getStartMillis();
    long nowMillis = startMillis;
    for (LongSummaryStatistics times : measureCheckpoints()) {
      nowMillis = Math.min(nowMillis + checkpointMillis, dataset.liveStartMillis());
      if (times.getCount() > 0) {
        RowSet rows =
            new RowSet(startMillis, nowMillis, ALL_BUCKETS, ALL_TIMES, (double) times.getCount());
        addFile(
            0,
            List.of(rows),
            BucketRange.ALL,
            new TimeRange(times.getMin(), times.getMax()),
            nowMillis);
        startMillis = nowMillis;
        runMerges(nowMillis);
      }
    }
    return Stream.concat(finalFiles.stream(), candidatesByPath.values().stream()).toList();
  }

  /**
   * Returns the event times of each checkpoint. Its few late rows decide with which files it
   * merges.
   */
  private List<LongSummaryStatistics> measureCheckpoints() {
    long startMillis = dataset.getStartMillis();
    MissingRows missingRows = new MissingDay(dataset).getInitiallyMissingRows();
    List<LongSummaryStatistics> checkpoints =
        Stream.generate(LongSummaryStatistics::new)
            .limit(Math.ceilDiv(dataset.historyMillis(), checkpointMillis))
            .toList();
    // Tasks share no checkpoint.
    long taskMillis =
        Math.ceilDiv(Duration.ofHours(3).toMillis(), checkpointMillis) * checkpointMillis;
    LongStream.range(0, Math.ceilDiv(dataset.historyMillis(), taskMillis))
        .parallel()
        .map(task -> startMillis + task * taskMillis)
        .forEach(
            taskStartMillis ->
                dataset
                    .generator()
                    .generateEvents(
                        taskStartMillis,
                        Math.min(taskStartMillis + taskMillis, dataset.liveStartMillis()),
                        _ -> true,
                        event -> {
                          if (!missingRows.containsRow(event)) {
                            checkpoints
                                .get(
                                    (int)
                                        ((event.getArrivalMillis() - startMillis)
                                            / checkpointMillis))
                                .accept(event.getEventTimeMillis());
                          }
                        }));
    return checkpoints;
  }

  private void runMerges(long nowMillis) {
    while (policy
            .planMerge(
                candidatesByPath.values().stream().map(PlannedFile::metadata).toList(),
                nowMillis,
                file -> nowMillis - getCandidate(file).createdMillis(),
                this::sampleTimes)
            .orElse(null)
        instanceof MergePreview.Merge merge) {
      applyMerge(merge, nowMillis);
    }
  }

  private void applyMerge(MergePreview.Merge merge, long nowMillis) {
    List<RowSet> rowSets = joinRowSets(merge.inputs());
    TimeRange main = merge.mainTimes();
    boolean separatesOutliers = !main.equals(TimeRange.ALL);
    ImmutableRangeSet<Long> mainTimes =
        separatesOutliers
            ? ImmutableRangeSet.of(Range.closed(main.minMillis(), main.maxMillis()))
            : ALL_TIMES;
    long[] sample =
        separatesOutliers || !merge.timeBoundaries().isEmpty()
            ? sampleTimes(merge.inputs())
            : new long[0];
    LongSummaryStatistics times =
        merge.inputs().stream()
            .flatMapToLong(
                file -> LongStream.of(file.times().minMillis(), file.times().maxMillis()))
            .summaryStatistics();
    merge.inputs().forEach(file -> candidatesByPath.remove(file.path()));
    List<Long> boundaries = merge.timeBoundaries();
    for (int index = 0; index <= boundaries.size(); index++) {
      long minMillis = index == 0 ? main.minMillis() : boundaries.get(index - 1);
      long maxMillis = index == boundaries.size() ? main.maxMillis() : boundaries.get(index) - 1;
      ImmutableRangeSet<Long> partition =
          boundaries.isEmpty()
              ? mainTimes
              : ImmutableRangeSet.of(Range.closed(minMillis, maxMillis));
      double share = computeShare(sample, partition);
      for (List<BucketRange> part : merge.parts()) {
        for (List<RowSet> fileRows :
            cutHotBucket(part, selectRows(rowSets, toRangeSet(part), partition, share))) {
          addFile(
              merge.outputLevel(),
              fileRows,
              new BucketRange(part.getFirst().start(), part.getLast().end()),
              new TimeRange(
                  Math.clamp(minMillis, times.getMin(), times.getMax()),
                  Math.clamp(maxMillis, times.getMin(), times.getMax())),
              nowMillis);
        }
      }
    }
    addFile(
        merge.outputLevel(),
        selectRows(
            rowSets, ALL_BUCKETS, mainTimes.complement(), 1 - computeShare(sample, mainTimes)),
        BucketRange.ALL,
        new TimeRange(times.getMin(), times.getMax()),
        nowMillis);
  }

  /** Returns the rows of each file of {@code part}. A hot bucket is cut by arrival time. */
  private List<List<RowSet>> cutHotBucket(List<BucketRange> part, List<RowSet> rowSets) {
    boolean isHot = part.size() == 1 && part.getFirst().getBucketCount() == 1;
    double sizeBytes = bytesPerRow * rowSets.stream().mapToDouble(RowSet::estimatedRowCount).sum();
    int partFileCount = isHot ? (int) Math.max(1, Math.round(sizeBytes / targetFileBytes)) : 1;
    Map<Integer, List<RowSet>> rowSetsByFile = new TreeMap<>();
    double offsetBytes = 0;
    for (RowSet rows : rowSets) {
      int index =
          Math.min(partFileCount - 1, (int) (partFileCount * offsetBytes / Math.max(1, sizeBytes)));
      rowSetsByFile.computeIfAbsent(index, _ -> new ArrayList<>()).add(rows);
      offsetBytes += bytesPerRow * rows.estimatedRowCount();
    }
    return List.copyOf(rowSetsByFile.values());
  }

  /** Returns the share of {@code sample} in {@code times}, or 1 for an empty sample. */
  private static double computeShare(long[] sample, ImmutableRangeSet<Long> times) {
    return Arrays.stream(sample).map(time -> times.contains(time) ? 1 : 0).average().orElse(1);
  }

  /** {@code timeShare} is the estimated share of rows that {@code times} contains. */
  private List<RowSet> selectRows(
      List<RowSet> rowSets,
      ImmutableRangeSet<Integer> buckets,
      ImmutableRangeSet<Long> times,
      double timeShare) {
    List<RowSet> selected = new ArrayList<>();
    for (RowSet rows : rowSets) {
      ImmutableRangeSet<Integer> commonBuckets = rows.buckets().intersection(buckets);
      ImmutableRangeSet<Long> commonTimes = rows.times().intersection(times);
      if (!commonBuckets.isEmpty() && !commonTimes.isEmpty()) {
        selected.add(
            new RowSet(
                rows.startMillis(),
                rows.endMillis(),
                commonBuckets,
                commonTimes,
                rows.estimatedRowCount()
                    * timeShare
                    * countSessions(commonBuckets)
                    / countSessions(rows.buckets())));
      }
    }
    return selected;
  }

  /** Returns the rows of {@code files}, with adjacent arrival ranges joined. */
  private List<RowSet> joinRowSets(List<DataFile> files) {
    List<RowSet> joined = new ArrayList<>();
    for (RowSet rows :
        files.stream()
            .flatMap(file -> getCandidate(file).rowSets().stream())
            .sorted(Comparator.comparingLong(RowSet::startMillis))
            .toList()) {
      RowSet last = joined.isEmpty() ? null : joined.getLast();
      if (last != null
          && last.endMillis() == rows.startMillis()
          && last.buckets().equals(rows.buckets())
          && last.times().equals(rows.times())) {
        joined.set(
            joined.size() - 1,
            new RowSet(
                last.startMillis(),
                rows.endMillis(),
                rows.buckets(),
                rows.times(),
                last.estimatedRowCount() + rows.estimatedRowCount()));
      } else {
        joined.add(rows);
      }
    }
    return joined;
  }

  private long[] sampleTimes(List<DataFile> files) {
    List<RowSet> rowSets = joinRowSets(files);
    return random
        .ints(TIME_SAMPLE_SIZE, 0, rowSets.size())
        .mapToObj(rowSets::get)
        .mapToLong(
            rows ->
                random.nextLong(rows.startMillis(), rows.endMillis())
                    - latenessMillis.getLong(random.nextInt(latenessMillis.size())))
        .sorted()
        .toArray();
  }

  private void addFile(
      int level, List<RowSet> rowSets, BucketRange buckets, TimeRange times, long nowMillis) {
    if (rowSets.isEmpty()) {
      return;
    }
    Map<Integer, Long> hotRowCounts = new TreeMap<>();
    for (RowSet rows : rowSets) {
      double rowsPerSession = rows.estimatedRowCount() / countSessions(rows.buckets());
      for (int bucket : hotBuckets) {
        if (rows.buckets().contains(bucket)) {
          hotRowCounts.merge(
              bucket,
              (long) (rowsPerSession * (sessionOffsets[bucket + 1] - sessionOffsets[bucket])),
              Long::sum);
        }
      }
    }
    long rowCount =
        Math.max(1, Math.round(rowSets.stream().mapToDouble(RowSet::estimatedRowCount).sum()));
    DataFile metadata =
        new DataFile(
            Long.toString(fileCount++),
            level,
            rowCount,
            (long) (rowCount * bytesPerRow * SegmentEncoder.getSizeFactor(level)),
            0,
            buckets,
            times,
            0,
            hotRowCounts,
            0,
            SegmentEncoder.VERSION,
            0);
    PlannedFile file = new PlannedFile(metadata, rowSets, nowMillis);
    if (policy.isCandidate(metadata)) {
      candidatesByPath.put(metadata.path(), file);
    } else {
      finalFiles.add(file);
    }
  }

  private PlannedFile getCandidate(DataFile file) {
    return Objects.requireNonNull(candidatesByPath.get(file.path()));
  }

  /** Returns the sampled sessions of {@code buckets}, and at least 1. */
  private int countSessions(ImmutableRangeSet<Integer> buckets) {
    return Math.max(
        1,
        buckets.asRanges().stream()
            .mapToInt(
                range ->
                    sessionOffsets[range.upperEndpoint()] - sessionOffsets[range.lowerEndpoint()])
            .sum());
  }

  private static ImmutableRangeSet<Integer> toRangeSet(List<BucketRange> ranges) {
    return ImmutableRangeSet.unionOf(
        ranges.stream().map(range -> Range.closedOpen(range.start(), range.end())).toList());
  }
}
