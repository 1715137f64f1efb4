package io.loglake.cache.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.KeySearch;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.RowWeights;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Small segments with the pages of a few keys, which answer lookups on file sets that are not in
 * memory. Thread-safe.
 */
public final class KeySegments {
  /** More keys load the segment, unless their pages have under half of its rows. */
  private static final int MAX_KEY_COUNT = 16;

  private static final long ROWS_PER_KEY_PAGE = 2L * DataFileWriter.COMPACTED_PAGE_ROWS;

  /**
   * Sets share a segment up to this part of the target size. A search for the latest rows skips the
   * older segments.
   */
  private static final int PACK_DIVISOR = 4;

  /** Bounds the dictionaries of one column that the load of a shared segment holds at once. */
  private static final int MAX_PACK_FILE_COUNT = 64;

  private static final int MAX_SEGMENT_COUNT = 2000;
  private static final int MIN_MISS_COUNT = 32;

  /** Loading this many rows of a segment costs about as much as one lookup on its pages. */
  private static final int LOADED_ROWS_PER_MISS = 8192;

  /** The same two figures for the runs and keys of a stored segment. */
  private static final int MIN_STORED_KEY_MISS_COUNT = 4;

  private static final int STORED_KEY_ROWS_PER_MISS = 131_072;

  /** Long enough for the passes of one lookup to share a segment. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private static final List<BlockKey> KEY_BLOCKS =
      List.of(BlockKey.Structure.RUNS, BlockKey.Structure.KEYS);

  private final Cache<KeysInSets, Segment> segments;

  private record KeysInSets(List<FileSet> sets, List<@Nullable Object> keys) {}

  public KeySegments(BlockCache blocks) {
    segments =
        Caffeine.newBuilder()
            .maximumSize(MAX_SEGMENT_COUNT)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<KeysInSets, Segment>removalListener(
                (_, segment, _) -> blocks.dropGroup(Objects.requireNonNull(segment).getBlocks()))
            .build();
  }

  /**
   * Returns segments with all rows of {@code sets} in {@code times} that have one of {@code keys},
   * for a lookup that reads whole blocks of {@code columns}. Small sets that are not in memory
   * share one segment.
   */
  public List<Segment> findSegments(
      List<FileSet> sets,
      ColumnVector keys,
      List<Column> columns,
      TimeRange times,
      ReadContext context) {
    List<Segment> selected = new ArrayList<>();
    List<FileSet> pack = new ArrayList<>();
    long packRowCount = 0;
    int packFileCount = 0;
    for (FileSet set : sets) {
      if (set.segments.stream().noneMatch(segment -> segment.getTimes().overlaps(times))
          || readsWholeSegments(set, keys, columns)) {
        selected.addAll(set.segments);
      } else if (!set.segments.stream().allMatch(segment -> lacksKeys(segment, keys, context))) {
        set.segments.forEach(segment -> recordMiss(segment, columns));
        if (!pack.isEmpty()
            && (packFileCount + set.files.size() > MAX_PACK_FILE_COUNT
                || packRowCount + set.getEstimatedRowCount()
                    > set.segments.getFirst().getTable().getSegmentRows() / PACK_DIVISOR)) {
          selected.add(selectKeys(pack, keys));
          pack = new ArrayList<>();
          packRowCount = 0;
          packFileCount = 0;
        }
        pack.add(set);
        packRowCount += set.getEstimatedRowCount();
        packFileCount += set.files.size();
      }
    }
    if (!pack.isEmpty()) {
      selected.add(selectKeys(pack, keys));
      selected.sort(Comparator.comparingLong(Segment::getMaxFileTimeMillis).reversed());
    }
    return selected;
  }

  private static boolean readsWholeSegments(FileSet set, ColumnVector keys, List<Column> columns) {
    return keys.size()
            > Math.max(
                MAX_KEY_COUNT, set.getEstimatedRowCount() / (ROWS_PER_KEY_PAGE * set.files.size()))
        || set.segments.stream().allMatch(segment -> segment.isReadyForLookup(columns))
        || isHot(set, keys);
  }

  private Segment selectKeys(List<FileSet> sets, ColumnVector keys) {
    Segment whole = sets.getFirst().segments.getFirst();
    TableSchema schema = whole.getTable().getSchema();
    DataType type = schema.getColumn(schema.bucketFieldId()).type();
    KeysInSets keysInSets =
        new KeysInSets(
            sets,
            IntStream.range(0, keys.size())
                .mapToObj(position -> Vectors.getValue(keys, type, position))
                .toList());
    return segments.get(
        keysInSets,
        _ ->
            whole.selectKeys(
                sets.reversed().stream().flatMap(set -> set.files.stream()).toList(), keys));
  }

  /** The keys of a segment are small, so they stay cached when its columns are evicted. */
  private static boolean lacksKeys(Segment segment, ColumnVector keys, ReadContext context) {
    if (!segment.getBlocks().isQuickToRead(BlockKey.Structure.RUNS)
        || !segment.getBlocks().isQuickToRead(BlockKey.Structure.KEYS)) {
      return false;
    }
    try (SegmentReader reader = new SegmentReader(segment, List.of(), context, _ -> {})) {
      return new KeySearch(reader).findRuns(keys).isEmpty();
    }
  }

  /**
   * Brings a segment into memory once reading its pages has cost as much as loading it. With its
   * keys alone most lookups skip the segment, so a stored segment gets those first, and a full
   * cache keeps no more of old rows.
   */
  private static void recordMiss(Segment segment, List<Column> lookupColumns) {
    boolean hasKeys = KEY_BLOCKS.stream().allMatch(segment.getBlocks()::isQuickToRead);
    boolean loadsStoredKeys = segment.isStored() && !hasKeys;
    boolean keepsOnlyKeys =
        loadsStoredKeys || (!segment.isRecent() && !segment.getTable().getBlocks().hasFreeMemory());
    if (keepsOnlyKeys && hasKeys) {
      return;
    }
    long rowCount = segment.getEstimatedRowCount();
    long minMissCount =
        loadsStoredKeys
            ? MIN_STORED_KEY_MISS_COUNT + rowCount / STORED_KEY_ROWS_PER_MISS
            : MIN_MISS_COUNT + rowCount / LOADED_ROWS_PER_MISS;
    int missCount = segment.getLookupMissCount().incrementAndGet();
    // The count is negative while the load runs.
    if (missCount < minMissCount
        || !segment.getLookupMissCount().compareAndSet(missCount, Integer.MIN_VALUE)) {
      return;
    }
    // Behind the loads of a backlog of scans, every lookup would keep reading every file.
    ReadPriority priority = loadsStoredKeys ? ReadPriority.LOOKUP : ReadPriority.BACKGROUND;
    List<Column> columns = keepsOnlyKeys ? List.of() : lookupColumns;
    List<BlockKey> blockKeys = keepsOnlyKeys ? KEY_BLOCKS : segment.listBlockKeys(columns);
    BlockKey missingKey =
        blockKeys.stream()
            .filter(blockKey -> !segment.getBlocks().contains(blockKey))
            .findFirst()
            .orElse(BlockKey.Structure.RUNS);
    var _ =
        segment
            .getTable()
            .getLoader()
            .requestBuild(
                segment,
                priority,
                keepsOnlyKeys ? 0 : missCount,
                builder -> {
                  builder.loadFromFiles(missingKey, columns, priority);
                  blockKeys.stream()
                      .map(
                          blockKey ->
                              segment
                                  .getTable()
                                  .getBlocks()
                                  .tryAcquire(segment.getBlocks(), blockKey, missCount))
                      .filter(Objects::nonNull)
                      .forEach(Block::release);
                })
            .thenAccept(SegmentLoader.Result::releaseBlocks)
            .whenComplete((_, _) -> segment.getLookupMissCount().set(0));
  }

  public void dropExpiredSegments() {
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
                    * RowWeights.computeRowWeight(file)
                : 0;
      }
    }
    return rowCount > SegmentLoader.SMALL_SEGMENT_ROWS
        || set.files.stream().anyMatch(RowWeights::mayHaveWideRun);
  }
}
