package io.loglake.compaction;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The set of source offsets that the rows of a table come from. Complete blocks take no memory.
 * Thread-safe.
 */
final class OffsetCoverage {
  private static final int BLOCK_BITS = 16;
  private static final int BLOCK_SIZE = 1 << BLOCK_BITS;
  private static final Block FULL_BLOCK = new Block();
  private final Map<Integer, Map<Long, Block>> blocksByPartition = new ConcurrentHashMap<>();

  private static final class Block {
    final BitSet offsets = new BitSet();
    int count;
  }

  static {
    FULL_BLOCK.offsets.set(0, BLOCK_SIZE);
    FULL_BLOCK.count = BLOCK_SIZE;
  }

  /** Adds an offset and returns whether it is new. */
  boolean addOffset(int partition, long offset) {
    Map<Long, Block> blocks =
        blocksByPartition.computeIfAbsent(partition, _ -> new ConcurrentHashMap<>());
    Block block = blocks.computeIfAbsent(offset >> BLOCK_BITS, _ -> new Block());
    int index = (int) offset & (BLOCK_SIZE - 1);
    synchronized (block) {
      if (block.offsets.get(index)) {
        return false;
      }
      block.offsets.set(index);
      if (++block.count == BLOCK_SIZE) {
        blocks.put(offset >> BLOCK_BITS, FULL_BLOCK);
      }
      return true;
    }
  }

  /**
   * Returns how many offsets from the partition's first added one up to {@code nextOffset} were not
   * added.
   */
  long countMissingOffsets(int partition, long nextOffset) {
    Map<Long, Block> blocks = blocksByPartition.getOrDefault(partition, Map.of());
    long firstOffset =
        blocks.entrySet().stream()
            .mapToLong(
                entry -> (entry.getKey() << BLOCK_BITS) + entry.getValue().offsets.nextSetBit(0))
            .min()
            .orElse(nextOffset);
    return Math.max(
        0,
        nextOffset - firstOffset - blocks.values().stream().mapToLong(block -> block.count).sum());
  }
}
