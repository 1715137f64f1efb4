package io.loglake.cache.shard;

import io.loglake.cache.segment.RowWeights;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.format.SecondaryIndexes;
import io.loglake.format.ValueSearch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Files whose rows in one shard are cached together: one segment, or the parts of one large file.
 */
public final class FileSet {

  /** Bounds the heap of a sort, which is largest if all rows have one bucket key. */
  private static final long MAX_SORT_BYTES_PER_ROW = 100;

  /** The fixed cost of scanning a segment is about that of this many rows. */
  private static final int MIN_DAILY_SEGMENT_ROWS = 32_768;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  final List<DataFile> files;
  final List<Segment> segments;
  final long maxTimeMillis;

  /** The estimate from the metadata of the files alone. */
  private final long fileRowCount;

  /** Whether new views may use this set. The shard's lock guards it. */
  boolean isPublished;

  /** Whether maintenance has warmed this set for the switch to the output of a compaction. */
  volatile boolean isReadyForSwitch;

  /** Whether maintenance has built in this set the indexes that scans read in other shards. */
  volatile boolean hasPrefetchedIndexes;

  /** Whether maintenance has published other sets with the rows of this one. */
  volatile boolean isReplaced;

  volatile long lastUseMillis;

  /** The indexes of each file; empty until a search has opened the files. */
  volatile List<SecondaryIndexes> secondaryIndexes = List.of();

  private final Map<Integer, SearchHistory> searchesByFieldId = new ConcurrentHashMap<>();

  FileSet(TableCache table, Shard shard, List<DataFile> files) {
    this.files = List.copyOf(files);
    fileRowCount = files.stream().mapToLong(file -> estimateRowCount(file, shard)).sum();
    maxTimeMillis = files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow();
    int partCount =
        files.size() > 1
            ? 1
            : (int)
                Math.max(
                    1,
                    Math.round(
                        (double) estimateWeight(table, files.getFirst(), shard)
                            / table.getSegmentRows()));
    segments =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    new Segment(
                        table, shard, this.files, part, partCount, fileRowCount / partCount, null))
            .toList();
  }

  public List<DataFile> getFiles() {
    return files;
  }

  public long getEstimatedRowCount() {
    long rowCount = 0;
    for (Segment segment : segments) {
      rowCount += segment.getEstimatedRowCount();
    }
    return rowCount;
  }

  /** Returns the weight of the files, corrected by the row count that a load has found. */
  long estimateWeight(TableCache table, Shard shard) {
    long weight = files.stream().mapToLong(file -> estimateWeight(table, file, shard)).sum();
    return Math.round((double) weight * getEstimatedRowCount() / fileRowCount);
  }

  public long getMaxTimeMillis() {
    return maxTimeMillis;
  }

  public List<Segment> getSegments() {
    return segments;
  }

  /**
   * Returns the estimated row count, scaled up for wide rows so that segments stay small in bytes.
   */
  static long estimateWeight(TableCache table, DataFile file, Shard shard) {
    long rowCount = estimateRowCount(file, shard);
    double sortShare =
        (double) rowCount
            * MAX_SORT_BYTES_PER_ROW
            / table.getLoader().getMemory().getMaxBuildBytes();
    return Math.max(
        (long) (sortShare * table.getSegmentRows()),
        rowCount
            * Math.max(
                RowWeights.computeRowWeight(file),
                file.sizeBytes() / Math.max(1, file.rowCount()) / 48));
  }

  /**
   * Returns whether {@code file} starts in a set of its own, so that a miss reads its stored
   * segment.
   */
  static boolean isStoredAlone(DataFile file, Shard shard) {
    return SegmentEncoder.hasSegment(file)
        && estimateRowCount(file, shard) >= SegmentEncoder.MIN_ROWS;
  }

  /**
   * Returns whether rows that end at {@code maxMillis} stay apart from rows that end at {@code
   * otherMaxMillis}, given the {@code weight} of both, so that a scan of one day (UTC) loads no
   * other day.
   */
  static boolean shouldSeparateDays(long weight, long maxMillis, long otherMaxMillis) {
    return weight >= MIN_DAILY_SEGMENT_ROWS
        && Math.floorDiv(maxMillis, DAY_MILLIS) != Math.floorDiv(otherMaxMillis, DAY_MILLIS);
  }

  private static long estimateRowCount(DataFile file, Shard shard) {
    long ordinaryRowCount = file.rowCount();
    long hotRowCount = 0;
    for (Map.Entry<Integer, Long> hotBucket : file.hotBucketRowCounts().entrySet()) {
      ordinaryRowCount -= hotBucket.getValue();
      hotRowCount += shard.buckets().contains(hotBucket.getKey()) ? hotBucket.getValue() : 0;
    }
    int overlap =
        Math.min(file.buckets().end(), shard.buckets().end())
            - Math.max(file.buckets().start(), shard.buckets().start());
    long rowCount = ordinaryRowCount * overlap / file.buckets().getBucketCount() + hotRowCount;
    return 1
        + (shard.stripeCount() == 1
            ? rowCount
            : (long) (rowCount * shard.computeTimeShare(file.times())));
  }

  /** Returns false if most rows are known to be in files that do not support {@code search}. */
  boolean mayBeSearched(ValueSearch search, Shard shard) {
    List<SecondaryIndexes> indexes = secondaryIndexes;
    return 2
            * IntStream.range(0, indexes.size())
                .filter(file -> !search.isSupported(indexes.get(file)))
                .mapToLong(file -> estimateRowCount(files.get(file), shard))
                .sum()
        < fileRowCount;
  }

  /** Returns whether the bounds of all files are known to exclude the values of {@code search}. */
  boolean isOutOfBounds(ValueSearch search) {
    List<SecondaryIndexes> indexes = secondaryIndexes;
    return !indexes.isEmpty() && indexes.stream().allMatch(search::isOutOfBounds);
  }

  SearchHistory getSearches(Column column) {
    return searchesByFieldId.computeIfAbsent(column.fieldId(), _ -> new SearchHistory());
  }

  public boolean isFresh() {
    return files.getFirst().level() == 0;
  }
}
