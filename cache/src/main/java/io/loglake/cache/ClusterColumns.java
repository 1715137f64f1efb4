package io.loglake.cache;

import com.google.common.hash.Hashing;
import io.loglake.core.Futures;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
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
final class ClusterColumns {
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

  private final FileReaders readers;
  private final Clock clock;
  private final Set<String> sampledPaths = new HashSet<>();
  private long lastAttemptMillis;
  private volatile @Nullable Column column;
  private volatile double sampledRank;

  ClusterColumns(FileReaders readers, Clock clock) {
    this.readers = readers;
    this.clock = clock;
  }

  /** Returns the cluster column that was found last, or null. */
  @Nullable Column getColumn() {
    return column;
  }

  /**
   * Returns the cluster column, or null. Takes a sample while none is known, and again if {@code
   * segment} has a much better file than the one that decided.
   */
  @Nullable Column findColumn(TableSnapshot latest, Segment segment) {
    DataFile file = findBestFile(segment.files.stream()).orElse(null);
    if (file != null && needsSample(file)) {
      // A segment may have only hot keys, or late or fresh rows, in which sessions do not show.
      Stream<DataFile> otherFiles =
          IntStream.range(0, PROBED_BUCKET_COUNT)
              .map(index -> (2 * index + 1) * (Buckets.BUCKET_COUNT / PROBED_BUCKET_COUNT / 2))
              .mapToObj(bucket -> new BucketRange(bucket, bucket + 1))
              .flatMap(buckets -> latest.findFiles(buckets, TimeRange.ALL).stream());
      TableSchema schema = latest.getDefinition().schema();
      sampleFile(schema, findBestFile(Stream.concat(Stream.of(file), otherFiles)).orElseThrow());
      sampleFile(schema, file);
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

  void restoreColumn(@Nullable Column earlierColumn) {
    if (earlierColumn != null) {
      column = earlierColumn;
    }
  }

  /** Returns numbers that are equal for equal values, however they are encoded. */
  static long[] hashValues(ColumnVector values) {
    long[] hashes = new long[values.size()];
    if (values instanceof LongVector longs) {
      System.arraycopy(longs.values(), 0, hashes, 0, longs.size());
      for (int position = 0; longs.nulls() != null && position < longs.size(); position++) {
        if (longs.isNull(position)) {
          hashes[position] = Long.MIN_VALUE;
        }
      }
      return hashes;
    }
    for (int position = 0; position < values.size(); position++) {
      hashes[position] =
          values.isNull(position)
              ? Long.MIN_VALUE
              : switch (values) {
                case DictionaryVector encoded ->
                    position > 0 && encoded.codes()[position] == encoded.codes()[position - 1]
                        ? hashes[position - 1]
                        : hashText(encoded.dictionary(), encoded.codes()[position]);
                case BytesVector text -> hashText(text, position);
                default -> 0;
              };
    }
    return hashes;
  }

  private static long hashText(BytesVector text, int position) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(text.bytes(), text.offsets()[position], text.getLength(position))
        .asLong();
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
    List<Column> columns = new ArrayList<>(List.of(schema.getColumn(schema.bucketFieldId())));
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
    FetchedRows sample =
        Futures.await(
            readers
                .openReader(file)
                .thenCompose(
                    reader -> reader.fetchRows(columns, rows, FileReaders.INDEX_PRIORITY)));
    sampledPaths.add(file.path());
    lastAttemptMillis = clock.millis();
    long[] keys = hashValues(sample.decodeColumn(0));
    Column best = null;
    int bestCount = 1;
    for (int index = 1; index < columns.size(); index++) {
      long[] values = hashValues(sample.decodeColumn(index));
      int distinctCount = isStable(keys, values) ? new LongOpenHashSet(values).size() : 0;
      if (distinctCount > bestCount) {
        best = columns.get(index);
        bestCount = distinctCount;
      }
    }
    sampledRank = Math.max(sampledRank, computeFileRank(file));
    if (best != null && !best.equals(column)) {
      LOGGER.info("Found the cluster column: name={}, sampledFile={}", best.name(), file.path());
      column = best;
    }
  }

  private static boolean isStable(long[] keys, long[] values) {
    LongSet pairs = new LongOpenHashSet();
    int laterRowCount = 0;
    int adjacentCount = 0;
    int repeatedCount = 0;
    for (int row = 0, keyStart = 0; row < keys.length; row++) {
      keyStart = keys[row] == keys[keyStart] ? keyStart : row;
      if (row - keyStart >= MAX_SAMPLED_KEY_ROWS) {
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
