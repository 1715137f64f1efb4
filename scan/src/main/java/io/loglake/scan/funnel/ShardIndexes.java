package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.IndexBuilds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests an index that serves a shard only if each of some segments has it. */
final class ShardIndexes {
  private ShardIndexes() {}

  /** Returns the block of a segment that does not suit an index. Others have a first header. */
  static Block createUnusableBlock() {
    return Block.allocate(new long[1]);
  }

  /** Returns whether all {@code readers} have a usable block of {@code type}. */
  static boolean requestAll(List<SegmentReader> readers, IndexType type) {
    boolean isComplete = true;
    for (SegmentReader reader : readers) {
      isComplete &= isSmall(reader) || isUsable(IndexBuilds.requestIndex(reader, type));
    }
    return isComplete && buildSmallIndexes(readers, type);
  }

  /** As the other overload, for a scan that saves {@code savedNanosPerRow}. */
  static boolean requestAll(List<SegmentReader> readers, IndexType type, double savedNanosPerRow) {
    boolean isComplete = true;
    for (SegmentReader reader : readers) {
      if (!isSmall(reader)) {
        Block block = reader.findBlock(type);
        long savedNanos = (long) (savedNanosPerRow * reader.getEstimatedRowCount());
        IndexBuilds.tryRun(() -> reader.recordSaving(type, savedNanos));
        isComplete &= isUsable(block != null ? block : reader.findBlock(type));
      }
    }
    return isComplete && buildSmallIndexes(readers, type);
  }

  private static boolean buildSmallIndexes(List<SegmentReader> readers, IndexType type) {
    boolean isComplete = true;
    // A small segment is replaced before its own requests amortize a build, but the others need it.
    for (int position = readers.size() - 1; position >= 0 && isComplete; position--) {
      SegmentReader reader = readers.get(position);
      if (reader.findBlock(type) == null
          && reader.getContext().recordUse(type)
          && reader.shouldBuildIndex(type)) {
        IndexBuilds.tryRun(() -> reader.getIndex(type));
      }
      isComplete = isUsable(reader.findBlock(type));
    }
    return isComplete;
  }

  static boolean isSmall(SegmentReader reader) {
    return reader.getSegment().getEstimatedRowCount() < SegmentLoader.SMALL_SEGMENT_ROWS;
  }

  private static boolean isUsable(@Nullable Block block) {
    return block != null && block.getHeader(0) != 0;
  }
}
