package io.loglake.cache.block;

import io.loglake.core.cost.BlockKind;
import io.loglake.core.cost.CostModel;
import io.loglake.core.cost.IndexEstimate;
import org.jspecify.annotations.Nullable;

/** Identifies a block among those of one segment. */
public sealed interface BlockKey {
  /**
   * Returns whether this is a column that is several times larger in the cache than in the files.
   * Such a block takes only spare memory, is evicted first, and never goes to disk.
   */
  default boolean isWide() {
    return false;
  }

  /** Returns whether this is an index that scans can do without. */
  default boolean isOptional() {
    return this instanceof Index index && index.getEstimate() != null;
  }

  /**
   * Returns whether this is an optional index that saves less than a column's disk read, and so
   * takes only the memory that other blocks leave.
   */
  default boolean isBudgeted() {
    return this instanceof Index index
        && index.getEstimate() instanceof IndexEstimate estimate
        && estimate.savedNanos() < CostModel.BLOCK_READ_NANOS_PER_BYTE * estimate.sizeBytes();
  }

  default BlockKind getKind() {
    return switch (this) {
      case Structure.RUNS -> BlockKind.RUNS;
      case Structure.TIMES -> BlockKind.TIMES;
      case Structure.KEYS -> BlockKind.KEYS;
      case Structure.SOURCE_ROWS -> BlockKind.SOURCE_ROWS;
      case ColumnValues _ -> BlockKind.NARROW_COLUMN;
      case Index _ -> BlockKind.INDEX;
    };
  }

  /** The blocks that every segment has. */
  enum Structure implements BlockKey {
    RUNS,
    TIMES,
    KEYS,
    /** The position of each row in the segment's files. */
    SOURCE_ROWS
  }

  /** The values of a stored or derived column, in the codes of one dictionary. */
  non-sealed interface ColumnValues extends BlockKey {}

  /**
   * A block that a scan computes from other blocks of the segment. Keys must be equal only if the
   * blocks are.
   */
  non-sealed interface Index extends BlockKey {
    /** Returns the heap of this key, which all segments share. */
    default long estimateHeapBytes() {
      return 128;
    }

    /** Returns what an optional index costs and saves, or null if a kernel requires this one. */
    default @Nullable IndexEstimate getEstimate() {
      return null;
    }
  }
}
