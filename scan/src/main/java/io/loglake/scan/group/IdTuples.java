package io.loglake.scan.group;

import io.loglake.cache.block.PackedArray;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Numbers tuples of ids, one of each dimension, from 0 as they appear. A tuple is packed into a
 * long with as many bits as each dimension has needed so far. That indexes an array while it is
 * narrow, and otherwise a hash table. Not thread-safe.
 */
final class IdTuples {
  private static final int MIN_SLOT_COUNT = 1 << 8;

  /**
   * An array may have this many slots, and more once it has fewer than two for each tuple looked
   * up.
   */
  private static final int SMALL_ARRAY_SIZE = 1 << 15;

  private static final int MAX_ARRAY_BITS = 20;

  /** A hash table below this size stays in the CPU cache, and is kept sparse. */
  private static final int MAX_SMALL_SLOT_COUNT = 1 << 17;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final MemoryAccount memory;

  /** The first bit of each dimension in a packed tuple, and then the total. */
  private int[] shifts;

  private long[] packedByGroup = new long[0];
  private int groupCount;

  /** The groups below this have no slot. */
  private int firstOpenGroup;

  private long lookupCount;

  /**
   * One more than a group, or 0: by packed tuple if {@link #usesArray}, and otherwise as a
   * linear-probing table.
   */
  private int[] slots = new int[0];

  private boolean usesArray;

  /** Holds all tuples once they need 64 bits or more. */
  private final HashedValues wideTuples;

  private long[] packed = new long[0];
  private int[] misses = new int[0];

  IdTuples(int dimensionCount, MemoryAccount memory) {
    this.memory = memory;
    shifts = new int[dimensionCount + 1];
    wideTuples = new HashedValues(Collections.nCopies(dimensionCount, DataType.INTEGER), memory);
  }

  int getGroupCount() {
    return isWide() ? wideTuples.getCount() : groupCount;
  }

  /** Notes that no tuple so far will be looked up again. Their groups stay. */
  void closeGroups() {
    firstOpenGroup = groupCount;
    Arrays.fill(slots, 0);
  }

  void clear() {
    firstOpenGroup = 0;
    groupCount = 0;

    Arrays.fill(slots, 0);
    wideTuples.clear();
  }

  /** Writes the group of each of the first {@code count} tuples of {@code idsByDimension}. */
  void findGroups(int[][] idsByDimension, int count, int[] groups) {
    lookupCount += count;
    if (!isWide()) {
      updateLayout(idsByDimension, count);
    }
    if (isWide()) {
      System.arraycopy(insertWideTuples(idsByDimension, count), 0, groups, 0, count);
      return;
    }
    packed = memory.grow(packed, count);
    misses = memory.grow(misses, count);
    Arrays.fill(packed, 0, count, 0);
    for (int dimension = 0; dimension < idsByDimension.length; dimension++) {
      packIds(idsByDimension[dimension], count, shifts[dimension], packed);
    }
    packedByGroup = memory.grow(packedByGroup, (long) groupCount + count);
    if (usesArray) {
      readArray(count, groups);
    } else {
      readFirstSlots(count, groups);
    }
    if (IdCache.uniteBits(groups, count) < 0) {
      insertMisses(IdCache.listNegatives(groups, count, misses), groups);
    }
  }

  /** Returns for each dimension the ids of {@code groups}. */
  int[][] getIds(int[] groups) {
    int[][] idsByDimension = new int[shifts.length - 1][groups.length];
    List<ColumnVector> columns = isWide() ? wideTuples.getRows(groups) : null;
    for (int dimension = 0; dimension < idsByDimension.length; dimension++) {
      for (int index = 0; index < groups.length; index++) {
        idsByDimension[dimension][index] =
            (int)
                (columns != null
                    ? ((LongVector) columns.get(dimension)).values()[index]
                    : getId(packedByGroup[groups[index]], dimension));
      }
    }
    return idsByDimension;
  }

  private long getId(long tuple, int dimension) {
    return (tuple & ~(-1L << shifts[dimension + 1])) >>> shifts[dimension];
  }

  private boolean isWide() {
    return shifts[shifts.length - 1] >= Long.SIZE;
  }

  /** Widens the dimensions for the new ids, and chooses between the array and the hash table. */
  private void updateLayout(int[][] idsByDimension, int count) {
    int[] newShifts = new int[shifts.length];
    for (int dimension = 0; dimension < idsByDimension.length; dimension++) {
      newShifts[dimension + 1] =
          newShifts[dimension]
              + Math.max(
                  shifts[dimension + 1] - shifts[dimension],
                  PackedArray.computeBits(IdCache.uniteBits(idsByDimension[dimension], count)));
    }
    int bits = newShifts[idsByDimension.length];
    boolean fitsArray = bits <= MAX_ARRAY_BITS && 1 << bits <= SMALL_ARRAY_SIZE + 2 * lookupCount;
    if (bits == shifts[idsByDimension.length] && fitsArray == usesArray) {
      return;
    }
    if (bits >= Long.SIZE) {
      for (int start = 0; start < groupCount; start += Batches.MAX_ROW_COUNT) {
        int[] groups =
            Batches.createRange(start, Math.min(Batches.MAX_ROW_COUNT, groupCount - start));
        insertWideTuples(getIds(groups), groups.length);
      }
      groupCount = 0;
      firstOpenGroup = 0;
    }
    for (int group = 0; group < groupCount; group++) {
      long tuple = 0;
      for (int dimension = 0; dimension < idsByDimension.length; dimension++) {
        tuple |= getId(packedByGroup[group], dimension) << newShifts[dimension];
      }
      packedByGroup[group] = tuple;
    }
    shifts = newShifts;
    usesArray = fitsArray;
    rebuildSlots(usesArray ? 1 << bits : computeSlotCount(groupCount - firstOpenGroup));
  }

  private static long computeSlotCount(long tupleCount) {
    long size = Long.highestOneBit(tupleCount);
    return Math.max(Math.clamp(16 * size, MIN_SLOT_COUNT, MAX_SMALL_SLOT_COUNT), 4 * size);
  }

  private void rebuildSlots(long slotCount) {
    memory.release((long) Integer.BYTES * slots.length);
    slots = memory.grow(new int[0], slotCount);
    for (int group = firstOpenGroup; group < groupCount; group++) {
      int slot = getFirstSlot(packedByGroup[group]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = group + 1;
    }
  }

  /** Writes -1 for a miss. */
  private void readArray(int count, int[] groups) {
    int[] table = slots;
    long[] tuples = packed;
    for (int index = 0; index < count; index++) {
      groups[index] = table[(int) tuples[index]] - 1;
    }
  }

  /**
   * As {@link #readArray}. A collision counts as a miss, so that no branch keeps cache misses from
   * overlapping.
   */
  private void readFirstSlots(int count, int[] groups) {
    int[] table = slots;
    long[] tuples = packed;
    for (int index = 0; index < count; index++) {
      groups[index] = table[hashTuple(tuples[index])] - 1;
    }
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      // Tuples are not negative, so the negated XOR of different ones is. A miss reads group 0.
      groups[index] = group | (int) (-(packedByGroup[group & ~group >> 31] ^ tuples[index]) >> 63);
    }
  }

  private void insertMisses(int missCount, int[] groups) {
    for (int miss = 0; miss < missCount; miss++) {
      long tuple = packed[misses[miss]];
      int slot = getFirstSlot(tuple);
      while (slots[slot] != 0 && packedByGroup[slots[slot] - 1] != tuple) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        packedByGroup[groupCount++] = tuple;
        slots[slot] = groupCount;
      }
      groups[misses[miss]] = slots[slot] - 1;
      if (!usesArray
          && Integer.bitCount(groupCount - firstOpenGroup) == 1
          && computeSlotCount(groupCount - firstOpenGroup) > slots.length) {
        rebuildSlots(computeSlotCount(groupCount - firstOpenGroup));
      }
    }
  }

  private int getFirstSlot(long tuple) {
    return usesArray ? (int) tuple : hashTuple(tuple);
  }

  private int hashTuple(long tuple) {
    return (int)
        ((tuple ^ tuple >>> 15) * HASH_MULTIPLIER >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  private int[] insertWideTuples(int[][] idsByDimension, int count) {
    return wideTuples.insertRows(
        Arrays.stream(idsByDimension)
            .<ColumnVector>map(ids -> Batches.createLongVector(ids, count))
            .toList(),
        count);
  }

  private static void packIds(int[] ids, int count, int shift, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] |= (long) ids[index] << shift;
    }
  }
}
