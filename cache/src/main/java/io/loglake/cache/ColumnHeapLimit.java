package io.loglake.cache;

import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.TableCache;
import java.util.Collection;
import java.util.function.ToLongFunction;

/**
 * Bounds the heap of cached columns: a codec for each column, and an entry for each column and
 * segment. The sizes of the tiers do not, because a block can be very small. Thread-safe.
 */
final class ColumnHeapLimit {
  /** A codec with its two dictionaries and the usage of its column. */
  private static final long CODEC_HEAP_BYTES = 1400;

  private static final long ENTRY_HEAP_BYTES = 512;

  /** Fits the widest table with a few segments. */
  private static final long MIN_LIMIT_BYTES = 8 << 20;

  private final long limitBytes;

  ColumnHeapLimit(long heapBytes) {
    limitBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / 6);
  }

  /** Keeps the columns of the most recently queried {@code tables} that fit, and drops the rest. */
  void dropExcessColumns(Collection<TableCache> tables) {
    // The count of all entries needs no pass over them.
    long upperBoundBytes =
        tables.stream().mapToLong(table -> estimateBytes(table, BlockGroup::getEntryCount)).sum();
    if (upperBoundBytes <= limitBytes) {
      return;
    }
    long remainingBytes = limitBytes;
    for (TableCache table : TableCache.sortByLastQuery(tables)) {
      long tableBytes = estimateBytes(table, BlockGroup::countColumnEntries);
      if (tableBytes > remainingBytes) {
        table.dropColumns();
      } else {
        remainingBytes -= tableBytes;
      }
    }
  }

  private static long estimateBytes(TableCache table, ToLongFunction<BlockGroup> entryCounter) {
    long entryCount =
        table.listSegments().stream().map(Segment::getBlocks).mapToLong(entryCounter).sum();
    return CODEC_HEAP_BYTES * table.getCurrentCodecs().getCodecCount()
        + ENTRY_HEAP_BYTES * entryCount;
  }
}
