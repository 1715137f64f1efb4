package io.loglake.scan.task;

import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.core.table.Shard;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.ScanFilter;
import java.util.List;

/**
 * The input of a kernel: a bucket range with its segments in the task's time range. No bucket key
 * is in two splits of a task. Not thread-safe.
 */
public final class Split implements AutoCloseable {
  private final ScanTask task;
  private final Shard shard;
  private final List<SegmentReader> segments;
  private final ScanFilter filter;
  private final int prunedFileCount;
  private final ValueSegments.Result matches;

  Split(
      ScanTask task,
      Shard shard,
      List<SegmentReader> segments,
      ScanFilter filter,
      int prunedFileCount,
      ValueSegments.Result matches) {
    this.task = task;
    this.shard = shard;
    this.segments = segments;
    this.filter = filter;
    this.prunedFileCount = prunedFileCount;
    this.matches = matches;
  }

  public Shard getShard() {
    return shard;
  }

  /**
   * Returns the segments, newest first. Each pins its blocks from their first use until its close.
   */
  public List<SegmentReader> getSegments() {
    return segments;
  }

  /** Returns the WHERE clause, which the kernel must apply to each segment. */
  public ScanFilter getFilter() {
    return filter;
  }

  /** Returns the numbering of the bucket keys that all segments share. */
  public KeyOrdinals getOrdinals() {
    return task.getDictionaries().getKeyOrdinals(shard);
  }

  /** Returns whether a file search has reduced all segments to a few rows. */
  public boolean hasOnlyRareValues() {
    return matches.hasOnlyRareValues();
  }

  /** Adds the files of this split and the task's cache hits so far to the query's counters. */
  public void recordFiles() {
    QueryContext context = task.context;
    context.addCount(Counter.FILES_SCANNED, sumLongs(segments, SegmentReader::getFileCount));
    context.addCount(Counter.FILES_PRUNED, prunedFileCount);
    if (!matches.isEmpty()) {
      context.addCount(Counter.PATH_FILE_SEARCH, 1);
      context.addCount(Counter.PAGES_PRUNED, matches.getPrunedPages().pageCount());
      context.addCount(Counter.BYTES_PRUNED, matches.getPrunedPages().sizeBytes());
    }
    task.recordHits();
  }

  @Override
  public void close() {
    segments.forEach(SegmentReader::close);
  }
}
