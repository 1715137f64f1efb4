package io.loglake.cache.shard;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey.Structure;
import io.loglake.cache.segment.BackgroundReadContext;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.IndexBuilder;
import io.loglake.cache.segment.IndexPolicy;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentBuilder;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One round of background work on a shard: it warms the columns and indexes in use, switches to the
 * output of compaction once that is warm, and merges small segments.
 */
public final class ShardMaintenance {
  /** Lets prefetched blocks displace those of one-off scans before any query has asked for them. */
  public static final float OWNED_SCORE = 16;

  /**
   * The least score of the columns in use of an owned shard, which keeps them above rare columns.
   */
  private static final float MIN_OWNED_SCORE = 1.5f;

  /** Blocks with a lower score are rare or stale, and do not count as memory that a shard needs. */
  static final float MIN_NEEDED_SCORE = 0.05f;

  private static final long SWITCH_INTERVAL_MILLIS = 10_000;

  /** The checks of a shard's indexes become rarer while they find none missing. */
  private static final long MIN_INDEX_CHECK_INTERVAL_MILLIS = 2000;

  /** The score of a retained index stays above that of a single request for this long. */
  private static final long MAX_INDEX_CHECK_INTERVAL_MILLIS = 24_000;

  /** One more fresh segment costs this many scans about as much as a merge and its indexes. */
  private static final int SCANS_PER_FRESH_MERGE = 50;

  private static final long MAX_FRESH_MERGE_INTERVAL_MILLIS = 4000;
  private static final int MODEL_SIZE_DIVISOR = 20;

  /** Segments below this size are always merged; above it, sizes grow by the merge ratio. */
  public static final int MIN_SEGMENT_ROWS = 8192;

  private static final int MERGE_RATIO = 2;
  private static final int LARGE_SEGMENT_DIVISOR = 8;
  private static final float AGE_PENALTY = 2;
  private static final int MAX_SEGMENTS_PER_ROUND = 2;
  private static final double MAX_PREFETCHED_SHARE = 0.6;

  private final ShardCache shard;
  private final TableCache table;
  private final boolean isOwned;
  private List<Column> columns;

  /** Whether scans will soon have to load the output of a compaction themselves. */
  private boolean isSwitchUrgent;

  public ShardMaintenance(ShardCache shard) {
    this.shard = shard;
    table = shard.table;
    columns = table.getColumnUsage().getColumnsInUse(table.getClock().millis());
    isOwned = table.getOwnedShards().contains(shard.shard);
  }

  /**
   * Maintains a shard that this node owns or that queries have recently asked it for. A step that
   * fails on an unreadable file does not hold back the others.
   */
  public void maintainActiveShard() {
    LogLakeException lastFailure = null;
    for (Runnable step :
        List.<Runnable>of(
            this::switchToCompactedFiles,
            this::mergeSmallSets,
            () ->
                shard.warmColumns =
                    isOwned && warmOwnedSets() && warmIndexes() ? columns : List.of())) {
      try {
        step.run();
      } catch (LogLakeException failure) {
        lastFailure = failure;
      }
    }
    if (lastFailure != null) {
      throw lastFailure;
    }
  }

  private void switchToCompactedFiles() {
    TableSnapshot snapshot = table.getLatest();
    ShardView view = shard.getView(snapshot, true);
    shard.isCompactedLoadFailing = shard.isCompactedLoadFailing && view.hasReplacedFiles();
    if (!view.hasReplacedFiles() || !isSwitchDue()) {
      return;
    }
    List<FileSet> sets = shard.getView(snapshot, false).getFileSets();
    List<FileSet> replacedSets = subtractSets(view.getFileSets(), sets);
    List<FileSet> newSets = subtractSets(sets, view.getFileSets());
    List<FileSet> pendingSets = newSets.stream().filter(set -> !set.isReadyForSwitch).toList();
    isSwitchUrgent = isSubstitutionEnding(newSets);
    try {
      for (FileSet set : filterCachedSets(pendingSets, replacedSets)) {
        if (!tryAcquireBudget(List.of(set)) && !isSwitchUrgent) {
          return;
        }
        runThrottled(
            set.getEstimatedRowCount(),
            () -> {
              set.segments.forEach(segment -> warmSegment(segment, OWNED_SCORE));
              buildIndexesInUse(findCachedSources(set, replacedSets), set);
            });
        set.isReadyForSwitch = true;
      }
      publishWarmSets(sets, () -> filterCachedSets(newSets, replacedSets));
      replacedSets.forEach(set -> set.isReplaced = true);
    } catch (LogLakeException failure) {
      shard.isCompactedLoadFailing = true;
      throw failure;
    }
    shard.isCompactedLoadFailing = false;
    shard.lastSwitchMillis = table.getClock().millis();
  }

  /**
   * Publishes {@code sets} once {@code warmedSets} also have the columns that came into use while
   * they were built. Queries have loaded those only into the replaced sets.
   */
  private void publishWarmSets(List<FileSet> sets, Supplier<List<FileSet>> warmedSets) {
    List<Column> warmedColumns;
    do {
      warmedColumns = columns;
      listSegments(warmedSets.get()).forEach(segment -> warmSegment(segment, OWNED_SCORE));
      columns = table.getColumnUsage().getColumnsInUse(table.getClock().millis());
    } while (!warmedColumns.containsAll(columns));
    shard.publishSets(sets);
  }

  /** Rows that were not cached, as in most of a migrated table, need no load either. */
  private static List<FileSet> filterCachedSets(List<FileSet> newSets, List<FileSet> replacedSets) {
    return newSets.stream().filter(set -> !findCachedSources(set, replacedSets).isEmpty()).toList();
  }

  private static List<FileSet> subtractSets(List<FileSet> sets, List<FileSet> removedSets) {
    Set<FileSet> removed = new HashSet<>(removedSets);
    return sets.stream().filter(set -> !removed.contains(set)).toList();
  }

  /** Returns those of {@code replacedSets} that are cached and may have rows of {@code newSet}. */
  private static List<FileSet> findCachedSources(FileSet newSet, List<FileSet> replacedSets) {
    return replacedSets.stream()
        .filter(
            set ->
                set.segments.stream()
                    .anyMatch(
                        segment ->
                            segment.getBlocks().contains(Structure.RUNS)
                                && newSet.files.stream()
                                    .anyMatch(file -> file.times().overlaps(segment.getTimes()))))
        .toList();
  }

  private boolean isSubstitutionEnding(List<FileSet> newSets) {
    return newSets.stream()
        .flatMap(set -> set.files.stream())
        .anyMatch(table::isSubstitutionEnding);
  }

  private boolean tryAcquireBudget(List<FileSet> sets) {
    long rowCount = countRows(sets);
    return rowCount < SegmentLoader.SMALL_SEGMENT_ROWS
        || table.getReplacementBudget().tryAcquireRows(rowCount);
  }

  private static long countRows(List<FileSet> sets) {
    return sets.stream().mapToLong(set -> set.getEstimatedRowCount()).sum();
  }

  /** Queries build the indexes of a small or fresh set, which is soon replaced again. */
  private static boolean isIndexedInBackground(FileSet set) {
    return !set.isFresh() && set.getEstimatedRowCount() >= SegmentLoader.SMALL_SEGMENT_ROWS;
  }

  private void buildIndexesInUse(List<FileSet> replacedSets, FileSet newSet) {
    if (isIndexedInBackground(newSet)) {
      // Few scans may have read the replaced sets, so the next check must come soon.
      shard.indexCheckIntervalMillis = 0;
      Map<IndexType, Float> scoreByType = IndexBuilder.findIndexesInUse(listSegments(replacedSets));
      buildIndexes(newSet, scoreByType);
    }
  }

  private void mergeSmallSets() {
    // A pending switch gets the budget first, and may replace the inputs anyway.
    boolean isSwitchPending = shard.getView(table.getLatest(), true).hasReplacedFiles();
    long nowMillis = table.getClock().millis();
    boolean isFreshMergeDue =
        shard.scansSinceFreshMerge.get() >= SCANS_PER_FRESH_MERGE
            || Math.abs(nowMillis - shard.lastFreshMergeMillis) >= MAX_FRESH_MERGE_INTERVAL_MILLIS;
    for (List<FileSet> inputs : planMerges(shard.listScannedSets())) {
      boolean isFresh = inputs.getFirst().isFresh();
      if (isFresh
          ? isFreshMergeDue
          : countRows(inputs) < SegmentLoader.SMALL_SEGMENT_ROWS
              || (!isSwitchPending && tryAcquireBudget(inputs))) {
        if (isFresh) {
          shard.scansSinceFreshMerge.set(0);
          shard.lastFreshMergeMillis = nowMillis;
        }
        runThrottled(countRows(inputs), () -> mergeSets(inputs));
      }
    }
  }

  private boolean isSwitchDue() {
    return table.getClock().millis() - shard.lastSwitchMillis >= SWITCH_INTERVAL_MILLIS;
  }

  /**
   * Limits the concurrency of large work that no query waits for, such as after a compaction of all
   * shards.
   */
  private void runThrottled(long rowCount, Runnable action) {
    int permitCount = rowCount < SegmentLoader.SMALL_SEGMENT_ROWS ? 0 : 1;
    table.getLargeBuildPermits().acquireUninterruptibly(permitCount);
    try {
      action.run();
    } finally {
      table.getLargeBuildPermits().release(permitCount);
    }
  }

  /**
   * Warms the segments that scans read, newest first, while memory is free or the shard is below
   * its share of the memory. Until scans show how far back they read, only that share is loaded.
   * Stops after a few large ones, so that fresh rows get their turn, and returns whether it reached
   * the end.
   */
  private boolean warmOwnedSets() {
    double shareBytes =
        (double) table.getBlocks().getMemoryCapacityBytes()
            / Math.max(1, table.getOwnedShards().size());
    List<Segment> segments = listSegments(shard.listScannedSets());
    boolean hasScans = shard.findScannedTimes().isPresent();
    for (Segment segment : columns.isEmpty() ? List.<Segment>of() : segments) {
      segment
          .listBlockKeys(columns)
          .forEach(blockKey -> segment.getBlocks().raiseScore(blockKey, MIN_OWNED_SCORE));
    }
    long loadedRowCount = 0;
    for (int index = 0; index < segments.size() && !columns.isEmpty(); index++) {
      Segment segment = segments.get(index);
      boolean isPromotionDue =
          !shard.warmColumns.containsAll(columns)
              && table.getBlocks().hasFreeMemory()
              && !segment.isInMemory(columns);
      if (listNewColumns(segment).isEmpty() && !isPromotionDue) {
        continue;
      }
      boolean mayExceedShare = hasScans && canPrefetch(segment.getTimes().maxMillis());
      if (!mayExceedShare
          && segments.subList(0, index).stream()
                  .mapToLong(newer -> newer.getBlocks().getSizeBytes())
                  .sum()
              > shareBytes * (hasScans && segment.isRecent() ? 1 : MAX_PREFETCHED_SHARE)) {
        break;
      }
      if (loadedRowCount >= MAX_SEGMENTS_PER_ROUND * (long) table.getSegmentRows()) {
        return false;
      }
      // Older rows are expected to be read less often.
      float score =
          OWNED_SCORE
              / (1
                  + (float)
                          segments.subList(0, index).stream()
                              .mapToLong(newer -> newer.getEstimatedRowCount())
                              .sum()
                      / table.getSegmentRows()
                      * AGE_PENALTY);
      loadedRowCount +=
          warmSegment(segment, hasScans ? score : MIN_OWNED_SCORE)
              ? segment.getEstimatedRowCount()
              : 0;
      if (isPromotionDue) {
        segment.listBlockKeys(columns).stream()
            .map(blockKey -> table.getBlocks().tryAcquire(segment.getBlocks(), blockKey, score))
            .filter(Objects::nonNull)
            .forEach(Block::release);
      }
    }
    return true;
  }

  /**
   * Builds the indexes that scans read for the same times in the node's busiest shard, newest
   * first. A standby must have them when it takes over, although few scans or none read it. Returns
   * false if a shard that was not yet warm needs another round.
   */
  private boolean warmIndexes() {
    boolean wasWarm = !shard.warmColumns.isEmpty();
    long nowMillis = table.getClock().millis();
    if (columns.isEmpty()
        || (wasWarm
            ? Math.abs(nowMillis - shard.lastIndexCheckMillis) < shard.indexCheckIntervalMillis
            : shard.hasRecentQuery())) {
      return true;
    }
    List<FileSet> modelSets = findModelSets();
    long indexedRowCount = 0;
    for (FileSet set : modelSets.isEmpty() ? List.<FileSet>of() : shard.listScannedSets()) {
      if (!isIndexedInBackground(set)
          || (set.hasPrefetchedIndexes && !table.isRecent(set.maxTimeMillis))
          || !set.segments.stream().allMatch(segment -> segment.isInMemory(columns))) {
        continue;
      }
      if (indexedRowCount >= MAX_SEGMENTS_PER_ROUND * (long) table.getSegmentRows()) {
        return wasWarm;
      }
      indexedRowCount += prefetchIndexes(set, modelSets, wasWarm) ? set.getEstimatedRowCount() : 0;
    }
    shard.lastIndexCheckMillis = nowMillis;
    shard.indexCheckIntervalMillis =
        Math.clamp(
            indexedRowCount > 0 || modelSets.isEmpty() ? 0 : 2 * shard.indexCheckIntervalMillis,
            MIN_INDEX_CHECK_INTERVAL_MILLIS,
            MAX_INDEX_CHECK_INTERVAL_MILLIS);
    return true;
  }

  /**
   * Keeps the required indexes of {@code set} above those of one-off scans, builds missing ones,
   * and returns whether there were any. Cheap optional ones are built once, in free memory, and are
   * the first to go because no scan has saved anything by them.
   */
  private boolean prefetchIndexes(FileSet set, List<FileSet> modelSets, boolean wasWarm) {
    boolean addsOptional =
        !set.hasPrefetchedIndexes && !shard.hasRecentQuery() && table.getBlocks().hasFreeMemory();
    // The scans of a shard that is about to become ready would build them even in a full cache.
    boolean addsRequired =
        table.isRecent(set.maxTimeMillis)
            && (canPrefetch(set.maxTimeMillis) || (!wasWarm && !set.hasPrefetchedIndexes));
    if (!addsOptional && !addsRequired) {
      return false;
    }
    Map<IndexType, Float> scoreByType =
        IndexBuilder.findIndexesInUse(listSegments(findCachedSources(set, modelSets)));
    scoreByType
        .keySet()
        .removeIf(type -> addsOptional ? IndexPolicy.isCostly(type) : type.isOptional());
    scoreByType.replaceAll((type, _) -> type.isOptional() ? 0 : MIN_OWNED_SCORE);
    boolean isMissing = false;
    for (Segment segment : set.segments) {
      isMissing |= !IndexBuilder.retainIndexes(segment, scoreByType);
    }
    if (isMissing) {
      buildIndexes(set, scoreByType);
    }
    set.hasPrefetchedIndexes = true;
    return isMissing;
  }

  /** Returns the large sets of the most scanned other shard, if possible not of a hot key. */
  private List<FileSet> findModelSets() {
    List<FileSet> sets =
        table.getShards().values().stream()
            .filter(other -> !other.equals(shard) && other.hasRecentQuery())
            .max(
                Comparator.comparing((ShardCache other) -> !other.isOneBucket())
                    .thenComparingDouble(ShardCache::getScanScore))
            .stream()
            .flatMap(other -> other.listScannedSets().stream())
            .toList();
    // Small sets of late rows overlap all others, but scans need other indexes in them.
    long maxRowCount = sets.stream().mapToLong(FileSet::getEstimatedRowCount).max().orElse(0);
    return sets.stream()
        .filter(set -> set.getEstimatedRowCount() * MODEL_SIZE_DIVISOR >= maxRowCount)
        .toList();
  }

  /** Rows of the last day may also displace optional indexes and shards that are out of use. */
  private boolean canPrefetch(long maxTimeMillis) {
    return table.getBlocks().hasFreeMemory()
        || (table.isRecent(maxTimeMillis) && table.getBlocks().hasReclaimableMemory());
  }

  private static List<Segment> listSegments(List<FileSet> sets) {
    return sets.stream().flatMap(set -> set.segments.stream()).toList();
  }

  private List<Column> listNewColumns(Segment segment) {
    return columns.stream()
        .filter(column -> !segment.getPrefetchedFieldIds().contains(column.fieldId()))
        .toList();
  }

  /**
   * Loads the columns in use that were not prefetched before, and returns whether any was missing.
   */
  private boolean warmSegment(Segment segment, float score) {
    List<Column> newColumns = listNewColumns(segment);
    boolean isMissing =
        segment.getOrigin() == null
            || (!newColumns.isEmpty()
                && !segment.listBlockKeys(newColumns).stream()
                    .allMatch(segment.getBlocks()::contains));
    if (isMissing) {
      loadSegment(segment, newColumns, score);
    }
    newColumns.forEach(column -> segment.getPrefetchedFieldIds().add(column.fieldId()));
    return isMissing;
  }

  private void loadSegment(Segment segment, List<Column> loadedColumns, float score) {
    Structure required =
        Arrays.stream(Structure.values())
            .filter(blockKey -> !segment.getBlocks().contains(blockKey))
            .findFirst()
            .orElse(Structure.RUNS);
    Futures.await(
            requestBuild(
                segment,
                score,
                builder -> builder.loadFromFiles(required, loadedColumns, ReadPriority.BACKGROUND)))
        .releaseBlocks();
  }

  private CompletableFuture<SegmentLoader.Result> requestBuild(
      Segment segment, float score, Consumer<SegmentBuilder> action) {
    return table.getLoader().requestBackgroundBuild(segment, isDeferred(segment), score, action);
  }

  /**
   * Returns whether a build of {@code segment} yields to scans. It does not if it has fresh rows,
   * if scans may wait for it, or if the node serves no scans yet.
   */
  private boolean isDeferred(Segment segment) {
    return !isSwitchUrgent
        && segment.getFiles().getFirst().level() > 0
        && (shard.hasRecentQuery()
            ? listSegments(shard.getView(table.getLatest(), true).getFileSets()).stream()
                .noneMatch(segment::equals)
            : table.getShards().values().stream()
                .anyMatch(other -> other.hasRecentQuery() && !other.warmColumns.isEmpty()));
  }

  private void buildIndexes(FileSet set, Map<IndexType, Float> scoreByType) {
    for (Segment segment : set.segments) {
      if (isSwitchUrgent) {
        IndexBuilder.buildIndexes(segment, scoreByType);
      } else {
        Futures.await(
            table.getLoader().runDeferred(() -> IndexBuilder.buildIndexes(segment, scoreByType)));
      }
    }
  }

  /**
   * Groups loaded sets that are adjacent in time, given newest first, so that sizes are geometric.
   */
  private List<List<FileSet>> planMerges(List<FileSet> sets) {
    List<List<FileSet>> merges = new ArrayList<>();
    for (boolean isFresh : new boolean[] {true, false}) {
      List<FileSet> inputs = new ArrayList<>();
      long inputWeight = 0;
      for (FileSet set : sets) {
        if (set.isFresh() != isFresh
            || set.segments.size() > 1
            || isKeptStored(set)
            || isLargeAndFresh(set)
            || !set.segments.getFirst().hasStructure()) {
          continue;
        }
        long weight = set.estimateWeight(table, shard.shard);
        if (weight > Math.max(MIN_SEGMENT_ROWS, MERGE_RATIO * inputWeight)
            || inputWeight + weight > table.getSegmentRows()
            || wouldSoonBeSplit(inputs, set)
            || (!inputs.isEmpty()
                && FileSet.shouldSeparateDays(
                    inputWeight + weight, inputs.getFirst().maxTimeMillis, set.maxTimeMillis))) {
          merges.add(inputs);
          inputs = new ArrayList<>();
          inputWeight = 0;
        }
        inputs.addFirst(set);
        inputWeight += weight;
      }
      merges.add(inputs);
    }
    merges.removeIf(inputs -> inputs.size() < 2);
    return merges;
  }

  /**
   * A merged set is quicker to scan, but a miss sorts its rows again. So only stored segments of
   * the last day merge, which the cache protects.
   */
  private boolean isKeptStored(FileSet set) {
    return FileSet.isStoredAlone(set.files.getFirst(), shard.shard)
        && !table.isRecent(set.maxTimeMillis);
  }

  /**
   * Returns whether {@code set} is a large stored segment and {@code newerSets} have a file of
   * level 1. Its compaction would undo their merge, and all rows would be loaded and indexed again.
   */
  private boolean wouldSoonBeSplit(List<FileSet> newerSets, FileSet set) {
    return set.files.size() == 1
        && FileSet.isStoredAlone(set.files.getFirst(), shard.shard)
        && set.getEstimatedRowCount() >= table.getSegmentRows() / LARGE_SEGMENT_DIVISOR
        && newerSets.stream()
            .flatMap(newer -> newer.files.stream())
            .anyMatch(file -> file.level() == 1);
  }

  /** A merge would copy the many fresh rows of a hot key again and again within a minute. */
  private boolean isLargeAndFresh(FileSet set) {
    return set.isFresh()
        && shard.isOneBucket()
        && set.getEstimatedRowCount() >= SegmentLoader.SMALL_SEGMENT_ROWS;
  }

  private void mergeSets(List<FileSet> inputs) {
    FileSet merged = shard.getFileSet(inputs.stream().flatMap(set -> set.files.stream()).toList());
    Segment segment = merged.segments.getFirst();
    segment.correctRowCount(countRows(inputs));
    DictionaryLease dictionaries = table.leaseDictionaries();
    ReadContext context = new BackgroundReadContext(dictionaries);
    List<SegmentReader> readers =
        inputs.stream()
            .map(set -> new SegmentReader(set.segments.getFirst(), columns, context, _ -> {}))
            .toList();
    try (dictionaries) {
      List<Column> mergedColumns =
          Stream.concat(table.getSchema().columns().stream(), columns.stream())
              .distinct()
              .filter(
                  column ->
                      columns.contains(column)
                          || readers.stream().allMatch(reader -> reader.isCached(column)))
              .toList();
      // A loader thread must not wait for another load, so the inputs are acquired first.
      Column clusterColumn = table.getClusterColumn();
      readers.forEach(
          reader ->
              reader.acquireBlocks(
                  Stream.concat(mergedColumns.stream(), Stream.ofNullable(clusterColumn))
                      .toList()));
      // The wait ignores interrupts, because the build reads the blocks of the readers.
      requestBuild(
              segment,
              OWNED_SCORE,
              builder -> builder.mergeSegments(readers, mergedColumns, clusterColumn))
          .join()
          .releaseBlocks();
      mergedColumns.forEach(column -> segment.getPrefetchedFieldIds().add(column.fieldId()));
    } finally {
      readers.forEach(SegmentReader::close);
    }
    buildIndexesInUse(inputs, merged);
    publishWarmSets(List.of(merged), () -> List.of(merged));
    inputs.forEach(set -> set.isReplaced = true);
  }
}
