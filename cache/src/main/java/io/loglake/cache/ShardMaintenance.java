package io.loglake.cache;

import io.loglake.cache.Segment.Structure;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
          .forEach(set -> warmSet(set, OWNED_SCORE));
      shard.publishSets(sets);
      shard.lastAdoptionMillis = table.clock.millis();
    }
    for (List<FileSet> inputs : planMerges(shard.getView(snapshot, true).fileSets)) {
      mergeSets(inputs, OWNED_SCORE);
    }
    if (isOwned) {
      shard.isWarm = !warmOneSet(shard.getView(snapshot, true).fileSets, OWNED_SCORE);
    }
  }

  /** Keeps the compacted files warm. The few level-0 rows are fetched if the owner fails. */
  void maintainStandbyShard() {
    List<DataFile> files =
        table.latest.findFiles(shard.shard.buckets(), TimeRange.ALL).stream()
            .filter(file -> file.level() > 0)
            .toList();
    List<FileSet> sets = new ArrayList<>(shard.coverFiles(files));
    sets.sort(Comparator.comparingLong(set -> -set.maxTimeMillis));
    shard.publishSets(sets);
    warmOneSet(sets, STANDBY_SCORE);
    planMerges(sets).forEach(inputs -> mergeSets(inputs, STANDBY_SCORE));
  }

  private boolean isAdoptionDue() {
    return table.clock.millis() - shard.lastAdoptionMillis >= ADOPTION_INTERVAL_MILLIS;
  }

  /**
   * Warms sets, newest first, up to one large one, so that other shards get their turn. Returns
   * whether it loaded that much.
   */
  private boolean warmOneSet(List<FileSet> sets, float score) {
    long rowCount = 0;
    for (FileSet set : sets) {
      if (columns.isEmpty() || rowCount >= table.segmentRows / 2 || !table.blocks.hasFreeSpace()) {
        break;
      }
      rowCount += warmSet(set, score) ? set.estimatedRowCount : 0;
    }
    return rowCount >= table.segmentRows / 2;
  }

  /**
   * Loads the columns in use that were not prefetched before, and returns whether there were any.
   */
  private boolean warmSet(FileSet set, float score) {
    boolean hasLoaded = false;
    for (Segment segment : set.segments) {
      List<Column> newColumns =
          columns.stream()
              .filter(column -> !segment.prefetchedFieldIds.contains(column.fieldId()))
              .toList();
      while (segment.origin == null || !newColumns.isEmpty()) {
        SegmentLoader.Result result =
            Futures.await(
                table.loader.requestLoad(
                    segment, Structure.RUNS, newColumns, ReadPriority.BACKGROUND, score));
        result.releaseBlocks();
        hasLoaded |= result.fetchedBytes() > 0;
        if (!result.blocks().isEmpty()) {
          newColumns.forEach(column -> segment.prefetchedFieldIds.add(column.fieldId()));
          break;
        }
      }
    }
    return hasLoaded;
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
            set.files.stream().mapToLong(file -> FileSet.estimateWeight(file, shard.shard)).sum();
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

  private void mergeSets(List<FileSet> inputs, float score) {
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
      Column clusterColumn = table.clusterColumns.findColumn(table.getSchema(), List.of());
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
              score,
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
