package io.loglake.cache;

import io.loglake.core.table.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Segments that hold exactly the rows of one shard at one snapshot.
 *
 * @see ShardCache
 */
public final class ShardView {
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

  /** Returns a reader per segment, newest first. A reader holds nothing until it is used. */
  public List<SegmentReader> openReaders(List<Column> expectedColumns, ReadContext context) {
    List<SegmentReader> readers = new ArrayList<>(segments.size());
    segments.forEach(segment -> readers.add(new SegmentReader(segment, expectedColumns, context)));
    return readers;
  }

  public KeyOrdinals getKeyOrdinals() {
    return shard.table.getKeyOrdinals(shard.shard);
  }
}
