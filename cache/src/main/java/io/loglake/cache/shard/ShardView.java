package io.loglake.cache.shard;

import com.google.common.collect.Lists;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.segment.ShardReservation;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Segments that hold exactly the rows of one shard at one snapshot.
 *
 * @see ShardCache
 */
public final class ShardView {
  /** The rows to read ahead, in segments of the target size. */
  private static final int READ_AHEAD_SEGMENTS = 3;

  private static final int MAX_READ_AHEAD_COUNT = 16;

  private final List<FileSet> fileSets;
  private final List<Segment> segments;
  private final ShardCache shard;
  private final boolean hasReplacedFiles;
  private final int shardFileCount;

  /** Whether a lookup must read each set by itself, because some are unreadable. */
  private final boolean isolatesSets;

  private volatile long lastUseMillis;

  /** A stored segment loads its times apart from its other blocks. */
  private record ReadAhead(Segment segment, boolean isOfTimes) {}

  public ShardView(ShardCache shard, List<FileSet> fileSets, boolean hasReplacedFiles) {
    this(
        shard,
        fileSets.stream()
            .sorted(Comparator.comparingLong(FileSet::getMaxTimeMillis).reversed())
            .toList(),
        hasReplacedFiles,
        countFiles(fileSets),
        false);
  }

  private ShardView(
      ShardCache shard,
      List<FileSet> sortedSets,
      boolean hasReplacedFiles,
      int shardFileCount,
      boolean isolatesSets) {
    this.isolatesSets = isolatesSets;
    this.shard = shard;
    fileSets = sortedSets;
    this.hasReplacedFiles = hasReplacedFiles;
    this.shardFileCount = shardFileCount;
    segments = new ArrayList<>(sortedSets.size());
    sortedSets.forEach(set -> segments.addAll(set.getSegments()));
  }

  /** Returns a view in which the sets of a lookup share no segment. */
  public ShardView isolateSets() {
    return new ShardView(shard, fileSets, hasReplacedFiles, shardFileCount, true);
  }

  /** Returns a view without the file sets that end before {@code times}. */
  public ShardView omitOlderSets(TimeRange times) {
    List<FileSet> sets = getFileSetsSince(times.minMillis());
    return sets.size() == fileSets.size()
        ? this
        : new ShardView(shard, sets, hasReplacedFiles, shardFileCount, isolatesSets);
  }

  /** Returns the number of files that {@link #omitOlderSets} has left out. */
  public int countOmittedFiles() {
    return shardFileCount - countFiles(fileSets);
  }

  /** Returns the sets that may have rows at or after {@code startMillis}, newest first. */
  public List<FileSet> getFileSetsSince(long startMillis) {
    int count = 0;
    while (count < fileSets.size() && fileSets.get(count).getMaxTimeMillis() >= startMillis) {
      count++;
    }
    return fileSets.subList(0, count);
  }

  /** Notes that a scan, not a lookup, reads {@code times}. Prefetch goes no further back. */
  public void recordScan(TimeRange times) {
    shard.recordScan(times);
  }

  private static int countFiles(List<FileSet> sets) {
    int fileCount = 0;
    for (FileSet set : sets) {
      fileCount += set.getFiles().size();
    }
    return fileCount;
  }

  public List<FileSet> getFileSets() {
    return fileSets;
  }

  public long getLastUseMillis() {
    return lastUseMillis;
  }

  public void setLastUseMillis(long lastUseMillis) {
    this.lastUseMillis = lastUseMillis;
  }

  /**
   * Returns whether some segments were built from files that compaction has since replaced. They
   * hold the right rows, but a miss may fail because the files are deleted.
   */
  public boolean hasReplacedFiles() {
    return hasReplacedFiles;
  }

  /**
   * Returns a reader per segment, newest first. A reader holds nothing until it is used; a miss
   * reads ahead in later segments that overlap {@code times}.
   */
  public List<SegmentReader> openReaders(
      List<Column> expectedColumns, TimeRange times, ReadContext context) {
    return openReaders(segments, expectedColumns, times, context);
  }

  /**
   * Returns readers that have at least the rows of the bucket keys {@code keys}. Where {@code
   * columns} are not in memory, they read only the pages of those keys.
   */
  public List<SegmentReader> openKeyReaders(
      ColumnVector keys, List<Column> columns, TimeRange times, ReadContext context) {
    List<Segment> selected = new ArrayList<>();
    for (List<FileSet> sets : isolatesSets ? Lists.partition(fileSets, 1) : List.of(fileSets)) {
      selected.addAll(
          shard.getTable().keySegments.findSegments(sets, keys, columns, times, context));
    }
    return openReaders(selected, columns, times, context);
  }

  /**
   * Searches the files of the segments that overlap {@code times} and are not cached, for the first
   * of {@code requests} that they support.
   */
  public ValueSegments.Result searchFiles(
      List<ValueSegments.Request> requests, TimeRange times, ValueSegments.Scan scan) {
    ValueSegments.Result result = new ValueSegments.Result();
    for (ValueSegments.Request request : requests) {
      List<FileSet> uncached = new ArrayList<>();
      for (FileSet set : fileSets) {
        if (!set.isFresh() && needsLoad(set, request, times, scan.context())) {
          uncached.add(set);
        }
      }
      if (!uncached.isEmpty()) {
        shard.getTable().valueSegments.searchSets(uncached, request, scan, result);
      }
    }
    return result;
  }

  private static boolean needsLoad(
      FileSet set, ValueSegments.Request request, TimeRange times, ReadContext context) {
    for (Segment segment : set.getSegments()) {
      if (segment.getTimes().overlaps(times)) {
        try (SegmentReader reader = new SegmentReader(segment, List.of(), context, _ -> {})) {
          if (!request.isCached().test(reader)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns readers that have at least the rows that {@link #searchFiles} has found. */
  public List<SegmentReader> openMatchReaders(
      ValueSegments.Result matches,
      List<Column> expectedColumns,
      TimeRange times,
      ReadContext context) {
    return openReaders(
        matches.isEmpty()
            ? segments
            : fileSets.stream().flatMap(set -> matches.getSegments(set).stream()).toList(),
        expectedColumns,
        times,
        context);
  }

  private static List<SegmentReader> openReaders(
      List<Segment> selected, List<Column> expectedColumns, TimeRange times, ReadContext context) {
    List<SegmentReader> readers = new ArrayList<>(selected.size());
    Set<ReadAhead> requested = new HashSet<>();
    ShardReservation reservation = new ShardReservation(selected, expectedColumns, times);
    for (Segment segment : selected) {
      int next = readers.size() + 1;
      readers.add(
          new SegmentReader(
              segment,
              expectedColumns,
              context,
              blockKey ->
                  readAhead(
                      selected.subList(next, selected.size()),
                      requested,
                      blockKey,
                      expectedColumns,
                      times,
                      context)));
      readers.getLast().setReservation(reservation);
    }
    return readers;
  }

  /**
   * Starts to load the next segments that also lack the block {@code blockKey}, each once. Without
   * {@code columns}, a scan is likely to stop early.
   */
  private static void readAhead(
      List<Segment> later,
      Set<ReadAhead> requested,
      BlockKey blockKey,
      List<Column> columns,
      TimeRange times,
      ReadContext context) {
    long rowCount = 0;
    int segmentCount = 0;
    for (Segment segment : later) {
      if (rowCount >= READ_AHEAD_SEGMENTS * (long) segment.getTable().getSegmentRows()
          || segmentCount == MAX_READ_AHEAD_COUNT) {
        return;
      }
      if (segment.getTimes().overlaps(times)
          && !segment.getBlocks().contains(blockKey)
          && (segment.isPartial() || !columns.isEmpty())) {
        // In a full cache, old or evicted blocks would be evicted again before their use.
        boolean isKept =
            segment.isPartial()
                || (segment.isRecent() && segment.getOrigin() == null)
                || segment.getBlocks().isInSharedScan()
                || segment.getTable().getBlocks().hasFreeMemory();
        if (isKept
            && requested.add(
                new ReadAhead(
                    segment, segment.isStored() && blockKey == BlockKey.Structure.TIMES))) {
          segment
              .getTable()
              .getLoader()
              .readAhead(
                  segment,
                  blockKey instanceof BlockKey.ColumnValues ? BlockKey.Structure.RUNS : blockKey,
                  segment.selectLoadedColumns(columns, blockKey),
                  context);
        }
        rowCount += segment.getEstimatedRowCount();
        segmentCount++;
      }
    }
  }

  /** Makes later views of this shard read their snapshot's own files, after a read has failed. */
  public CompletableFuture<Void> stopUsingReplacedFiles(TableSnapshot snapshot) {
    return shard.stopUsingReplacedFiles(this, snapshot);
  }

  /** Returns those files of the segments that match {@code predicate}. */
  public List<DataFile> listFiles(Predicate<DataFile> predicate) {
    return fileSets.stream().flatMap(set -> set.getFiles().stream()).filter(predicate).toList();
  }

  public Shard getShard() {
    return shard.getShard();
  }
}
