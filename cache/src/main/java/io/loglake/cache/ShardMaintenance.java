package io.loglake.cache;

import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.Block;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One round of background work on a shard: it warms the columns in use, switches to the output of
 * compaction once that is warm, and merges small segments.
 */
final class ShardMaintenance implements ReadContext {
  /** Lets prefetched blocks displace those of one-off scans before any query has asked for them. */
  static final float OWNED_SCORE = 16;

  private static final float STANDBY_SCORE = 0.5f;
  private static final long ADOPTION_INTERVAL_MILLIS = 10_000;

  /** Segments below this size are always merged; above it, sizes grow by the merge ratio. */
  private static final int MIN_SEGMENT_ROWS = 8192;

  private static final int MERGE_RATIO = 2;
  private static final float AGE_PENALTY = 2;
  private static final int MAX_SEGMENTS_PER_ROUND = 2;
  private static final double MAX_PREFETCHED_SHARE = 0.6;

  private final ShardCache shard;
  private final TableCache table;
  private final List<Column> columns;
  private final boolean isOwned;

  ShardMaintenance(ShardCache shard) {
    this.shard = shard;
    table = shard.table;
    columns = table.columnUsage.getColumnsInUse(table.clock.millis());
    isOwned = table.ownedShards.contains(shard.shard);
  }

  /** Maintains a shard that this node owns or that queries have recently asked it for. */
  void maintainActiveShard() {
    TableSnapshot snapshot = table.latest;
    ShardView view = shard.getView(snapshot, true);
    if (view.hasReplacedFiles() && isAdoptionDue()) {
      List<FileSet> sets = shard.getView(snapshot, false).fileSets;
      sets.stream()
          .filter(set -> !view.fileSets.contains(set))
          .forEach(
              set ->
                  runThrottled(
                      set.estimatedRowCount,
                      () -> set.segments.forEach(segment -> warmSegment(segment, OWNED_SCORE))));
      shard.publishSets(sets);
      shard.lastAdoptionMillis = table.clock.millis();
    }
    for (List<FileSet> inputs : planMerges(shard.getView(snapshot, true).fileSets)) {
      runThrottled(
          inputs.stream().mapToLong(set -> set.estimatedRowCount).sum(), () -> mergeSets(inputs));
    }
    shard.warmColumns = isOwned && warmOwnedSets() ? columns : List.of();
  }

  /**
   * Copies the compacted files to the disk tier, within the node's budget. The few level-0 rows are
   * fetched if the owner fails.
   */
  void maintainStandbyShard() {
    shard.dropViews();
    List<FileSet> sets =
        new ArrayList<>(
            shard.coverFiles(
                table.latest.findFiles(shard.shard.buckets(), TimeRange.ALL).stream()
                    .filter(file -> file.level() > 0)
                    .toList()));
    sets.sort(Comparator.comparingLong(set -> -set.maxTimeMillis));
    shard.publishSets(sets);
    for (Segment segment : listSegments(sets)) {
      long rowCount = segment.estimatedRowCount;
      if (!columns.isEmpty()
          && !segment.listBlockNames(columns).stream().allMatch(segment.blocks::contains)
          && table.blocks.hasFreeDisk()
          && table.standbyRowBudget.getAndUpdate(budget -> budget > 0 ? budget - rowCount : budget)
              > 0) {
        loadSegment(segment, columns, STANDBY_SCORE);
      }
    }
  }

  private boolean isAdoptionDue() {
    return table.clock.millis() - shard.lastAdoptionMillis >= ADOPTION_INTERVAL_MILLIS;
  }

  /**
   * Limits the concurrency of large work that no query waits for, such as after a compaction of all
   * shards.
   */
  private void runThrottled(long rowCount, Runnable action) {
    int permitCount = rowCount < SegmentLoader.SMALL_SEGMENT_ROWS ? 0 : 1;
    table.largeBuildPermits.acquireUninterruptibly(permitCount);
    try {
      action.run();
    } finally {
      table.largeBuildPermits.release(permitCount);
    }
  }

  /**
   * Warms segments, newest first, while a tier has free space or the shard is below its share of
   * the memory. Stops after a few large ones, so that fresh rows get their turn, and returns
   * whether it reached the end.
   */
  private boolean warmOwnedSets() {
    double shareBytes =
        MAX_PREFETCHED_SHARE
            * table.blocks.getMemoryCapacityBytes()
            / Math.max(1, table.ownedShards.size());
    List<Segment> segments = listSegments(shard.getView(table.latest, true).fileSets);
    long loadedRowCount = 0;
    for (int index = 0; index < segments.size() && !columns.isEmpty(); index++) {
      Segment segment = segments.get(index);
      boolean isPromotionDue =
          !shard.warmColumns.containsAll(columns)
              && table.blocks.hasFreeMemory()
              && !segment.isInMemory(columns);
      if (listNewColumns(segment).isEmpty() && !isPromotionDue) {
        continue;
      }
      if (!table.blocks.hasFreeMemory()
          && !table.blocks.hasFreeDisk()
          && segments.subList(0, index).stream()
                  .mapToLong(newer -> newer.blocks.getSizeBytes())
                  .sum()
              > shareBytes) {
        break;
      }
      if (loadedRowCount >= MAX_SEGMENTS_PER_ROUND * (long) table.segmentRows) {
        return false;
      }
      // Older rows are expected to be read less often.
      float score =
          OWNED_SCORE
              / (1
                  + (float)
                          segments.subList(0, index).stream()
                              .mapToLong(newer -> newer.estimatedRowCount)
                              .sum()
                      / table.segmentRows
                      * AGE_PENALTY);
      loadedRowCount += warmSegment(segment, score) ? segment.estimatedRowCount : 0;
      if (isPromotionDue) {
        segment.listBlockNames(columns).stream()
            .map(name -> table.blocks.tryAcquire(segment.blocks, name, score))
            .filter(Objects::nonNull)
            .forEach(Block::release);
      }
    }
    return true;
  }

  private static List<Segment> listSegments(List<FileSet> sets) {
    return sets.stream().flatMap(set -> set.segments.stream()).toList();
  }

  private List<Column> listNewColumns(Segment segment) {
    return columns.stream()
        .filter(column -> !segment.prefetchedFieldIds.contains(column.fieldId()))
        .toList();
  }

  /**
   * Loads the columns in use that were not prefetched before, and returns whether any was missing.
   */
  private boolean warmSegment(Segment segment, float score) {
    List<Column> newColumns = listNewColumns(segment);
    boolean isMissing =
        segment.origin == null
            || (!newColumns.isEmpty()
                && !segment.listBlockNames(newColumns).stream().allMatch(segment.blocks::contains));
    if (isMissing) {
      loadSegment(segment, newColumns, score);
    }
    newColumns.forEach(column -> segment.prefetchedFieldIds.add(column.fieldId()));
    return isMissing;
  }

  private void loadSegment(Segment segment, List<Column> loadedColumns, float score) {
    Structure required =
        Arrays.stream(Structure.values())
            .filter(name -> !segment.blocks.contains(name))
            .findFirst()
            .orElse(Structure.RUNS);
    Futures.await(
            table.loader.requestLoad(
                segment, required, loadedColumns, ReadPriority.BACKGROUND, score))
        .releaseBlocks();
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
            || !set.segments.getFirst().hasStructure()) {
          continue;
        }
        long weight =
            set.files.stream()
                .mapToLong(file -> FileSet.estimateWeight(table, file, shard.shard))
                .sum();
        if (weight > Math.max(MIN_SEGMENT_ROWS, MERGE_RATIO * inputWeight)
            || inputWeight + weight > table.segmentRows) {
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

  private void mergeSets(List<FileSet> inputs) {
    FileSet merged = shard.getFileSet(inputs.stream().flatMap(set -> set.files.stream()).toList());
    Segment segment = merged.segments.getFirst();
    List<SegmentReader> readers =
        inputs.stream()
            .map(set -> new SegmentReader(set.segments.getFirst(), columns, this, _ -> {}))
            .toList();
    try {
      List<Column> mergedColumns =
          table.getSchema().columns().stream()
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
      table
          .loader
          .requestBuild(
              segment,
              ReadPriority.BACKGROUND,
              OWNED_SCORE,
              builder -> builder.mergeSegments(readers, mergedColumns, clusterColumn))
          .join()
          .releaseBlocks();
      mergedColumns.forEach(column -> segment.prefetchedFieldIds.add(column.fieldId()));
    } finally {
      readers.forEach(SegmentReader::close);
    }
    shard.publishSets(List.of(merged));
  }

  @Override
  public ReadPriority getPriority() {
    return ReadPriority.BACKGROUND;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public void recordHit() {}

  @Override
  public void recordMiss(long remoteBytes) {}
}
