package io.loglake.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockCache;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Small segments with the pages of a few keys, which answer lookups on file sets that are not in
 * memory. Thread-safe.
 */
final class KeySegments {
  private static final int MAX_KEY_COUNT = 16;
  private static final int MAX_SEGMENT_COUNT = 2000;
  private static final int MIN_MISS_COUNT = 32;

  /** Loading this many rows of a segment costs about as much as one lookup on its pages. */
  private static final int LOADED_ROWS_PER_MISS = 8192;

  /** Long enough for the passes of one lookup to share a segment. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final Cache<Name, Segment> segments;

  private record Name(FileSet set, List<@Nullable Object> keys) {}

  KeySegments(BlockCache blocks) {
    segments =
        Caffeine.newBuilder()
            .maximumSize(MAX_SEGMENT_COUNT)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<Name, Segment>removalListener(
                (_, segment, _) -> blocks.dropGroup(Objects.requireNonNull(segment).blocks))
            .build();
  }

  /**
   * Returns segments with all rows of {@code set} that have one of {@code keys}, for a lookup that
   * reads whole blocks of {@code columns}.
   */
  List<Segment> findSegments(FileSet set, ColumnVector keys, List<Column> columns) {
    if (keys.size() > MAX_KEY_COUNT
        || set.segments.stream().allMatch(segment -> segment.isReadyForLookup(columns))
        || isHot(set, keys)) {
      return set.segments;
    }
    set.segments.forEach(segment -> recordMiss(segment, columns));
    Segment whole = set.segments.getFirst();
    TableSchema schema = whole.table.getSchema();
    DataType type = schema.getColumn(schema.bucketFieldId()).type();
    Name name =
        new Name(
            set,
            IntStream.range(0, keys.size())
                .mapToObj(position -> Vectors.getValue(keys, type, position))
                .toList());
    return List.of(segments.get(name, _ -> whole.selectKeys(keys)));
  }

  /** Brings a segment into memory once reading its pages has cost as much as loading it. */
  private static void recordMiss(Segment segment, List<Column> columns) {
    int missCount = segment.lookupMissCount.incrementAndGet();
    if (missCount != MIN_MISS_COUNT + segment.estimatedRowCount / LOADED_ROWS_PER_MISS) {
      return;
    }
    List<Object> names = segment.listBlockNames(columns);
    Object missingName =
        names.stream()
            .filter(name -> !segment.blocks.contains(name))
            .findFirst()
            .orElse(Segment.Structure.RUNS);
    var _ =
        segment
            .table
            .loader
            .requestBuild(
                segment,
                ReadPriority.BACKGROUND,
                missCount,
                builder -> {
                  builder.loadFromFiles(missingName, columns, ReadPriority.BACKGROUND);
                  names.stream()
                      .map(name -> segment.table.blocks.tryAcquire(segment.blocks, name, missCount))
                      .filter(Objects::nonNull)
                      .forEach(Block::release);
                })
            .thenAccept(SegmentLoader.Result::releaseBlocks)
            .whenComplete((_, _) -> segment.lookupMissCount.set(0));
  }

  void dropExpiredSegments() {
    segments.cleanUp();
  }

  /**
   * Returns whether the keys may have so many of the rows of {@code set} that it is worth caching.
   */
  private static boolean isHot(FileSet set, ColumnVector keys) {
    long rowCount = 0;
    for (int position = 0; position < keys.size(); position++) {
      int bucket = Buckets.computeBucket(keys, position);
      for (DataFile file : set.files) {
        rowCount +=
            file.buckets().contains(bucket)
                ? file.hotBucketRowCounts()
                        .getOrDefault(bucket, file.rowCount() / file.buckets().getBucketCount())
                    * FileSet.computeRowWeight(file)
                : 0;
      }
    }
    return rowCount > SegmentLoader.SMALL_SEGMENT_ROWS
        || set.files.stream().anyMatch(FileSet::mayHaveWideRun);
  }
}
