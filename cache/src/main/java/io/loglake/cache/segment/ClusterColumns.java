package io.loglake.cache.segment;

import io.loglake.cache.order.RowHashes;
import io.loglake.cache.order.RowOrder;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster column of a table: the most selective column whose value stays the same over
 * consecutive rows of a key, such as a session id. Sorting each key's rows by it separates
 * interleaved sessions, so every attribute of a session becomes constant within a run.
 */
public final class ClusterColumns {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterColumns.class);
  private static final int COMPACTED_FILE_WEIGHT = 16;
  private static final int PROBED_BUCKET_COUNT = 4;
  private static final int RESAMPLING_RATIO = 4;

  /** A hot key interleaves many sessions, and could otherwise fill the whole sample. */
  private static final int MAX_SAMPLED_KEY_ROWS = 256;

  private static final int MIN_FILE_ROWS = 1000;
  private static final int SAMPLE_RANGE_COUNT = 4;
  private static final int SAMPLE_RANGE_ROWS = 4096;
  private static final int SAMPLE_RANGE_BYTES = 1 << 20;
  private static final int MIN_REPEATED_KEY_ROWS = 200;
  private static final int MAX_PROMPT_ATTEMPTS = 8;
  private static final long RETRY_INTERVAL_MILLIS = 600_000;

  /** The least share of a key's later rows that repeat the value of the row before. */
  private static final double MIN_ADJACENT_SHARE = 0.5;

  /** The least share of a key's later rows that repeat the value of any row before. */
  private static final double MIN_REPEATED_SHARE = 0.85;

  private static final int MAX_SHORT_CLUSTER_ROWS = 8;
  private static final int MIN_PAUSE_RATIO = 100;

  private final FileReaders readers;
  private final Clock clock;
  private final Set<String> sampledPaths = new HashSet<>();
  private long lastAttemptMillis;
  private volatile @Nullable Column column;
  private volatile double sampledRank;

  public ClusterColumns(FileReaders readers, Clock clock) {
    this.readers = readers;
    this.clock = clock;
  }

  /** Returns the cluster column that was found last, or null. */
  public @Nullable Column getColumn() {
    return column;
  }

  /**
   * Returns the cluster column, or null. Takes a sample while none is known, and again if {@code
   * segment} has a much better file than the one that decided.
   */
  public @Nullable Column findColumn(TableSnapshot latest, Segment segment) {
    DataFile file = findBestFile(segment.getFiles().stream()).orElse(null);
    if (file != null && needsSample(file)) {
      // A segment may have only hot keys, or late or fresh rows, in which sessions do not show.
      Stream<DataFile> otherFiles =
          IntStream.range(0, PROBED_BUCKET_COUNT)
              .map(index -> (2 * index + 1) * (Buckets.BUCKET_COUNT / PROBED_BUCKET_COUNT / 2))
              .mapToObj(bucket -> new BucketRange(bucket, bucket + 1))
              .flatMap(buckets -> latest.findFiles(buckets, TimeRange.ALL).stream());
      TableSchema schema = latest.getDefinition().schema();
      for (DataFile sampled :
          List.of(findBestFile(Stream.concat(Stream.of(file), otherFiles)).orElseThrow(), file)) {
        try {
          sampleFile(schema, sampled);
        } catch (LogLakeException failure) {
          // The segment does not need that file, and is correct in any row order.
          LOGGER.info("Cannot sample a file for the cluster column: {}", failure.getMessage());
        }
      }
    }
    return column;
  }

  private boolean needsSample(DataFile file) {
    return column == null || computeFileRank(file) > RESAMPLING_RATIO * sampledRank;
  }

  private static Optional<DataFile> findBestFile(Stream<DataFile> files) {
    return files
        .filter(file -> file.rowCount() >= MIN_FILE_ROWS && file.buckets().getBucketCount() > 1)
        .max(Comparator.comparingDouble(ClusterColumns::computeFileRank));
  }

  /**
   * Grows with the rows of each key, which are few in files of fresh or late rows. A sample in a
   * hot bucket sees only one key, so the rows of such buckets count against a file.
   */
  private static double computeFileRank(DataFile file) {
    long hotRowCount = file.hotBucketRowCounts().values().stream().mapToLong(count -> count).sum();
    return Math.max(0.0, file.rowCount() - 2.0 * hotRowCount)
        / file.buckets().getBucketCount()
        * (file.level() == 0 ? 1 : COMPACTED_FILE_WEIGHT);
  }

  public void restoreColumn(@Nullable Column earlierColumn) {
    if (earlierColumn != null) {
      column = earlierColumn;
    }
  }

  private synchronized void sampleFile(TableSchema schema, DataFile file) {
    if (clock.millis() - lastAttemptMillis > RETRY_INTERVAL_MILLIS) {
      sampledPaths.clear();
    }
    if (!needsSample(file)
        || sampledPaths.size() == MAX_PROMPT_ATTEMPTS
        || sampledPaths.contains(file.path())) {
      return;
    }
    List<Column> columns =
        new ArrayList<>(
            List.of(
                schema.getColumn(schema.bucketFieldId()), schema.getColumn(schema.timeFieldId())));
    schema.columns().stream()
        .filter(
            candidate ->
                !candidate.isHidden()
                    && switch (candidate.type().kind()) {
                      case BIGINT, INTEGER, VARCHAR ->
                          candidate.fieldId() != schema.bucketFieldId();
                      default -> false;
                    })
        .forEach(columns::add);
    int stride = (int) (file.rowCount() / SAMPLE_RANGE_COUNT);
    int rangeRowCount =
        Math.clamp(
            SAMPLE_RANGE_BYTES / Math.max(1, file.widestColumnBytes()), 1, SAMPLE_RANGE_ROWS);
    List<RowRange> rows =
        IntStream.range(0, SAMPLE_RANGE_COUNT)
            .mapToObj(
                index ->
                    new RowRange(index * stride, index * stride + Math.min(stride, rangeRowCount)))
            .toList();
    sampledPaths.add(file.path());
    lastAttemptMillis = clock.millis();
    FetchedRows sample =
        Futures.await(
            readers
                .openReader(file)
                .thenCompose(
                    reader -> reader.fetchRows(columns, rows, FileReaders.INDEX_PRIORITY)));

    long[] keys = RowHashes.hashValues(sample.decodeDensePage(0, null));
    Column best = null;
    int bestCount = 1;
    long[] bestValues = keys;
    for (int index = 2; index < columns.size(); index++) {
      long[] values = RowHashes.hashValues(sample.decodeDensePage(index, null));
      int distinctCount = isStable(keys, values) ? new LongOpenHashSet(values).size() : 0;
      if (distinctCount > bestCount) {
        best = columns.get(index);
        bestCount = distinctCount;
        bestValues = values;
      }
    }
    sampledRank = Math.max(sampledRank, computeFileRank(file));
    if (best != null
        && !best.equals(column)
        && !arePausesEnough(
            keys, RowHashes.hashValues(sample.decodeDensePage(1, null)), bestValues, bestCount)) {
      LOGGER.info("Found the cluster column: name={}, sampledFile={}", best.name(), file.path());
      column = best;
    }
  }

  /**
   * Returns whether pauses give the same runs without reading the column: if it is constant in each
   * key across pauses, or has short clusters that pauses separate.
   */
  private static boolean arePausesEnough(
      long[] keys, long[] times, long[] values, int clusterCount) {
    int pauseCount = 0;
    int changeCount = 0;
    int changeWithoutPauseCount = 0;
    for (int row = 1; row < keys.length; row++) {
      if (keys[row] == keys[row - 1]) {
        boolean isPause = times[row] - times[row - 1] > RowOrder.MAX_GAP_MILLIS;
        boolean isChange = values[row] != values[row - 1];
        pauseCount += isPause ? 1 : 0;
        changeCount += isChange ? 1 : 0;
        changeWithoutPauseCount += isChange && !isPause ? 1 : 0;
      }
    }
    return (changeCount == 0 || keys.length < MAX_SHORT_CLUSTER_ROWS * clusterCount)
        && pauseCount > MIN_PAUSE_RATIO * (changeWithoutPauseCount + 1);
  }

  private static boolean isStable(long[] keys, long[] values) {
    LongSet pairs = new LongOpenHashSet();
    int laterRowCount = 0;
    int adjacentCount = 0;
    int repeatedCount = 0;
    for (int row = 0, keyStart = 0; row < keys.length; row++) {
      keyStart = keys[row] == keys[keyStart] ? keyStart : row;
      // A column that is mostly NULL would otherwise look stable.
      if (row - keyStart >= MAX_SAMPLED_KEY_ROWS || values[row] == Long.MIN_VALUE) {
        continue;
      }
      boolean isRepeated = !pairs.add(keys[row] * 0x9e3779b97f4a7c15L + values[row]);
      if (row > 0 && keys[row] == keys[row - 1]) {
        laterRowCount++;
        adjacentCount += values[row] == values[row - 1] ? 1 : 0;
        repeatedCount += isRepeated ? 1 : 0;
      }
    }
    // Keys with many concurrent sessions lower both shares, so a majority of rows is enough.
    return laterRowCount >= MIN_REPEATED_KEY_ROWS
        && adjacentCount >= MIN_ADJACENT_SHARE * laterRowCount
        && repeatedCount >= MIN_REPEATED_SHARE * laterRowCount;
  }
}
