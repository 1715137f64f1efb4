package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/**
 * A set of pairs of a group id and a long. Unlike a hash table it takes no cache miss per pair:
 * pairs are appended to hash partitions, and duplicates are removed later from one partition at a
 * time. Not thread-safe.
 */
public final class DistinctPairs {
  public static final int PARTITION_COUNT = 64;

  private static final int PARTITION_BITS = Integer.numberOfTrailingZeros(PARTITION_COUNT);
  private static final int SAMPLE_INTERVAL = 16;
  private static final int MIN_CAPACITY = 16;

  /** A partition grows fourfold below this capacity, and twofold from there. */
  private static final int MAX_QUADRUPLED_CAPACITY = 1 << 14;

  private final MemoryAccount memory;
  private final int[][] groupsByPartition = new int[PARTITION_COUNT][0];
  private final long[][] valuesByPartition = new long[PARTITION_COUNT][0];
  private final int[] sizes = new int[PARTITION_COUNT];

  /**
   * A linear-probing table of the partition being compacted: one more than an index of its pairs,
   * or 0.
   */
  private int[] slots = new int[0];

  /** Whether the last compaction freed over half of its partition. */
  private boolean hasManyDuplicates;

  public DistinctPairs(MemoryAccount memory) {
    this.memory = memory;
  }

  public void addPair(int group, long value) {
    int partition = (int) (hashPair(group, value) >>> (Long.SIZE - PARTITION_BITS));
    if (sizes[partition] == groupsByPartition[partition].length) {
      ensureCapacity(partition);
    }
    int index = sizes[partition]++;
    groupsByPartition[partition][index] = group;
    valuesByPartition[partition][index] = value;
  }

  /** Removes the duplicates of {@code partition}, and returns the number of its pairs. */
  public int compactPartition(int partition) {
    int size = sizes[partition];
    long slotCount = 4 * Long.highestOneBit(Math.max(1, size - 1));
    slots = memory.grow(slots, slotCount);
    Arrays.fill(slots, 0, (int) slotCount, 0);
    int shift = Long.numberOfLeadingZeros(slotCount - 1);
    int[] groups = groupsByPartition[partition];
    long[] values = valuesByPartition[partition];
    int count = 0;
    for (int index = 0; index < size; index++) {
      int group = groups[index];
      long value = values[index];
      int slot = (int) (hashPair(group, value) << PARTITION_BITS >>> shift);
      // With the pair appended first, an empty slot compares equal too, so only a collision takes
      // the branch.
      groups[count] = group;
      values[count] = value;
      int match = getPairIndex(slot, count);
      while (((values[match] ^ value) | (groups[match] ^ group)) != 0) {
        slot = (slot + 1) & (int) (slotCount - 1);
        match = getPairIndex(slot, count);
      }
      slots[slot] = match + 1;
      count = Math.max(count, match + 1);
    }
    sizes[partition] = count;
    return count;
  }

  /**
   * Returns the array whose start has the groups of {@code partition}, until the next pair is
   * added.
   */
  public int[] getGroups(int partition) {
    return groupsByPartition[partition];
  }

  /** Like {@link #getGroups}, for the values. */
  public long[] getValues(int partition) {
    return valuesByPartition[partition];
  }

  /** Returns the index of the pair in {@code slot}, or {@code emptyIndex}. */
  private int getPairIndex(int slot, int emptyIndex) {
    // An empty slot gives -1, which without its sign bit exceeds every index.
    return Math.min((slots[slot] - 1) & Integer.MAX_VALUE, emptyIndex);
  }

  private void ensureCapacity(int partition) {
    int capacity = groupsByPartition[partition].length;
    // While partitions are small, a few of them tell whether compacting the others would free
    // space.
    if (hasManyDuplicates
        || capacity >= MAX_QUADRUPLED_CAPACITY
        || partition % SAMPLE_INTERVAL == 0) {
      hasManyDuplicates = compactPartition(partition) < capacity / 2;
    }
    if (!hasManyDuplicates) {
      long newCapacity =
          Math.max(MIN_CAPACITY, (capacity < MAX_QUADRUPLED_CAPACITY ? 4L : 2L) * capacity);
      groupsByPartition[partition] = memory.grow(groupsByPartition[partition], newCapacity);
      valuesByPartition[partition] = memory.grow(valuesByPartition[partition], newCapacity);
    }
  }

  private static long hashPair(int group, long value) {
    return Hashes.mix(value + group * Hashes.FIRST_MULTIPLIER);
  }
}
