package io.loglake.cache;

import io.loglake.core.table.Column;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Segments that hold exactly the rows of one shard at one snapshot.
 *
 * @see ShardCache
 */
public final class ShardView {
  /** The rows to read ahead, in segments of the target size. */
  private static final int READ_AHEAD_SEGMENTS = 3;

  private static final int MAX_READ_AHEAD_COUNT = 16;

  final List<FileSet> fileSets;
  private final List<Segment> segments;
  private final ShardCache shard;
  private final boolean hasReplacedFiles;
  volatile long lastUseMillis;

  ShardView(ShardCache shard, List<FileSet> fileSets, boolean hasReplacedFiles) {
    this.shard = shard;
    this.fileSets =
        fileSets.stream().sorted(Comparator.comparingLong(set -> -set.maxTimeMillis)).toList();
    this.hasReplacedFiles = hasReplacedFiles;
    segments = this.fileSets.stream().flatMap(set -> set.segments.stream()).toList();
  }

  /**
   * Returns whether some segments were built from files that compaction has since replaced. They
   * hold the right rows, but a miss may fail because the files are deleted.
   */
  public boolean hasReplacedFiles() {
    return hasReplacedFiles;
  }

  /** Makes later views of this shard read their snapshot's own files, after a read has failed. */
  public void stopUsingReplacedFiles() {
    shard.stopUsingReplacedFiles();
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
    for (FileSet set : fileSets) {
      selected.addAll(
          set.segments.stream().anyMatch(segment -> segment.getTimes().overlaps(times))
              ? shard.table.keySegments.findSegments(set, keys, columns)
              : set.segments);
    }
    return openReaders(selected, columns, times, context);
  }

  private static List<SegmentReader> openReaders(
      List<Segment> selected, List<Column> expectedColumns, TimeRange times, ReadContext context) {
    List<SegmentReader> readers = new ArrayList<>(selected.size());
    Set<Segment> requested = new HashSet<>();
    for (Segment segment : selected) {
      int next = readers.size() + 1;
      readers.add(
          new SegmentReader(
              segment,
              expectedColumns,
              context,
              name ->
                  readAhead(
                      selected.subList(next, selected.size()),
                      requested,
                      name,
                      expectedColumns,
                      times,
                      context)));
    }
    return readers;
  }

  /**
   * Starts to load the next segments that also lack the block {@code name}, each once. Without
   * {@code columns}, a scan is likely to stop early.
   */
  private static void readAhead(
      List<Segment> later,
      Set<Segment> requested,
      Object name,
      List<Column> columns,
      TimeRange times,
      ReadContext context) {
    long rowCount = 0;
    int segmentCount = 0;
    for (Segment segment : later) {
      if (rowCount >= READ_AHEAD_SEGMENTS * (long) segment.table.segmentRows
          || segmentCount == MAX_READ_AHEAD_COUNT) {
        return;
      }
      if (segment.getTimes().overlaps(times)
          && !segment.blocks.contains(name)
          && (segment.keys != null || !columns.isEmpty())) {
        // In a full cache, blocks that are read ahead would be evicted before their use.
        boolean isKept =
            segment.keys != null
                || segment.table.blocks.isAwaitedBySharedScan(segment.blocks, name)
                || segment.table.blocks.hasFreeMemory()
                || segment.table.blocks.hasFreeDisk();
        if (isKept && requested.add(segment)) {
          segment.table.loader.readAhead(
              segment,
              name instanceof Integer ? Segment.Structure.RUNS : name,
              columns,
              context.getPriority());
        }
        rowCount += segment.estimatedRowCount;
        segmentCount++;
      }
    }
  }

  public KeyOrdinals getKeyOrdinals() {
    return shard.table.getKeyOrdinals(shard.shard);
  }
}
