package io.loglake.cache;

import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.cost.BlockKind;
import io.loglake.core.cost.CostModel;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The blocks that a scan would read from the cache, and the cost of those that are missing. */
public final class ScanDemand {
  private final TableCache table;
  private final Function<Column, BlockKey> textIndexKeys;
  private final List<Miss> misses = new ArrayList<>();
  private long totalBytes;
  private long maxShardBytes;
  private boolean isInMemory = true;

  private record Miss(Segment segment, BlockKey key, long sizeBytes, long loadNanos) {}

  /**
   * Measures {@code columns} in the segments that overlap {@code times}.
   *
   * @param textIndexKeys the key of the index that scans read in place of a wide text column
   */
  public ScanDemand(
      TableCache table,
      TableSnapshot snapshot,
      List<Shard> shards,
      List<Column> columns,
      TimeRange times,
      Function<Column, BlockKey> textIndexKeys) {
    this.textIndexKeys = textIndexKeys;
    this.table = table;
    for (Shard shard : shards) {
      List<Segment> segments = new ArrayList<>();
      for (FileSet set : table.getView(snapshot, shard).getFileSetsSince(times.minMillis())) {
        for (Segment segment : set.getSegments()) {
          if (segment.getTimes().overlaps(times)) {
            segments.add(segment);
          }
        }
      }
      if (!segments.isEmpty()) {
        addShard(segments, columns);
      }
    }
  }

  private void addShard(List<Segment> segments, List<Column> columns) {
    long previousBytes = totalBytes;
    addBlocks(segments, BlockKey.Structure.RUNS, BlockKind.RUNS);
    int firstColumnMiss = misses.size();
    for (Column column : columns) {
      BlockKey key = segments.getFirst().getBlockKey(column);
      if (key == BlockKey.Structure.KEYS || column.type().kind() == TypeKind.MAP) {
        // Keys are loaded with the runs, and both paths decode whole maps from pages.
        continue;
      }
      if (key.isWide()) {
        addBlocks(
            segments.stream().filter(segment -> !segment.getBlocks().contains(key)).toList(),
            textIndexKeys.apply(column),
            BlockKind.TEXT_INDEX);
      } else {
        addBlocks(segments, key, key.getKind());
      }
    }
    if (misses.size() > firstColumnMiss) {
      addSourceRows(misses.subList(firstColumnMiss, misses.size()));
    }
    maxShardBytes = Math.max(maxShardBytes, totalBytes - previousBytes);
  }

  /** Without the file positions of a segment's rows, the load of a column sorts them again. */
  private void addSourceRows(List<Miss> columnMisses) {
    addBlocks(
        columnMisses.stream()
            .map(Miss::segment)
            .distinct()
            .filter(segment -> segment.getBlocks().contains(BlockKey.Structure.RUNS))
            .toList(),
        BlockKey.Structure.SOURCE_ROWS,
        BlockKind.SOURCE_ROWS);
  }

  /** A block of unknown size is assumed to be as dense as the last large one before it. */
  private void addBlocks(List<Segment> segments, BlockKey key, BlockKind kind) {
    double bytesPerRow = CostModel.getBytesPerRow(kind);
    for (Segment segment : segments) {
      BlockGroup group = segment.getBlocks();
      long segmentRowCount = segment.getEstimatedRowCount();
      long sizeBytes = group.findSizeBytes(key);
      if (sizeBytes == 0) {
        sizeBytes = (long) Math.ceil(bytesPerRow * segmentRowCount);
      } else if (segmentRowCount >= SegmentLoader.SMALL_SEGMENT_ROWS) {
        bytesPerRow = (double) sizeBytes / segmentRowCount;
      }
      totalBytes += sizeBytes;
      if (!group.isInMemory(key)) {
        isInMemory = false;
        if (!group.contains(key)) {
          // The first scans of a column also build its bitmaps and run indexes. On a stored
          // segment, the kernels still take less than a streamed scan.
          long indexNanos =
              !segment.isStored()
                      && (key instanceof BlockKey.ColumnValues || key == BlockKey.Structure.TIMES)
                  ? segment.estimateLoadNanos(BlockKind.INDEX)
                  : 0;
          misses.add(
              new Miss(segment, key, sizeBytes, segment.estimateLoadNanos(kind) + indexNanos));
        }
      }
    }
  }

  public boolean isInMemory() {
    return isInMemory;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public long getMaxShardBytes() {
    return maxShardBytes;
  }

  /** Returns the size of the blocks that are in neither tier. */
  public long getMissingBytes() {
    return misses.stream().mapToLong(Miss::sizeBytes).sum();
  }

  /** Returns the CPU time of loading the missing blocks. */
  public long estimateLoadNanos() {
    return misses.stream().mapToLong(Miss::loadNanos).sum();
  }

  /**
   * Counts a request for each missing block, and returns this scan's share of {@link
   * #estimateLoadNanos} among the scans that the loads are expected to serve.
   */
  public double recordMisses() {
    double nanos = 0;
    for (Miss miss : misses) {
      nanos +=
          miss.loadNanos
              / table.getBlocks().recordMiss(miss.segment.getBlocks(), miss.key, miss.sizeBytes);
    }
    return nanos;
  }
}
