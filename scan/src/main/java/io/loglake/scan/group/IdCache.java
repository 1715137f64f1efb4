package io.loglake.scan.group;

import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Bitmaps;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Remembers the ids of small non-negative integers, the cache keys, in an array. Not thread-safe.
 */
final class IdCache {
  private static final int INITIAL_SLOT_COUNT = 64;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  private final MemoryAccount memory;

  /** One more than the id of each cache key, or 0. The length is a power of two. */
  private int[] slots;

  private int[] misses = new int[0];
  private int[] distinctMisses = new int[0];

  /** Computes the ids that the cache lacks. */
  interface Resolver {
    /** Returns the ids of the cache keys at {@code indexes[0..count)}. */
    int[] resolveIds(int[] indexes, int count);
  }

  IdCache(MemoryAccount memory) {
    this.memory = memory;
    slots = memory.grow(new int[0], INITIAL_SLOT_COUNT);
  }

  void clear() {
    Arrays.fill(slots, 0);
  }

  /**
   * Writes the id of each of {@code keys[0..count)}. {@code resolver} sees a cache key from 0 to
   * below {@code keyLimit} once, and any other every time.
   */
  void findIds(int[] keys, int count, int keyLimit, int[] ids, Resolver resolver) {
    if (readSlots(slots, keys, count, ids)) {
      return;
    }
    int missCount = listMisses(ids, count);
    int[] resolved =
        resolver.resolveIds(distinctMisses, numberMisses(keys, missCount, keyLimit, ids));
    for (int miss = 0; miss < missCount; miss++) {
      int index = misses[miss];
      ids[index] = resolved[ids[index]];
      if (Integer.compareUnsigned(keys[index], keyLimit) < 0) {
        slots[keys[index]] = ids[index] + 1;
      }
    }
  }

  /** Writes -1 for a miss, and returns whether there was none. */
  private static boolean readSlots(int[] slots, int[] keys, int count, int[] ids) {
    if (Integer.compareUnsigned(uniteBits(keys, count), slots.length) < 0) {
      return readSlotsInRange(slots, keys, count, ids);
    }
    int slotBits = Integer.numberOfTrailingZeros(slots.length);
    int signs = 0;
    for (int index = 0; index < count; index++) {
      int key = keys[index];
      // -1 if 0 <= key < slots.length; otherwise 0.
      int inRangeMask = ((key >>> slotBits) - 1) >> 31;
      int id = (slots[key & (slots.length - 1)] & inRangeMask) - 1;
      ids[index] = id;
      signs |= id;
    }
    return signs >= 0;
  }

  private static boolean readSlotsInRange(int[] slots, int[] keys, int count, int[] ids) {
    for (int index = 0; index < count; index++) {
      ids[index] = slots[keys[index]] - 1;
    }
    return uniteBits(ids, count) >= 0;
  }

  /**
   * Returns the bitwise OR of {@code values[0..count)}. The compiler does not vectorize so simple a
   * loop.
   */
  static int uniteBits(int[] values, int count) {
    IntVector lanes = IntVector.zero(INTS);
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      lanes = lanes.or(IntVector.fromArray(INTS, values, index));
    }
    int union = lanes.reduceLanes(VectorOperators.OR);
    for (; index < count; index++) {
      union |= values[index];
    }
    return union;
  }

  private int listMisses(int[] ids, int count) {
    if (misses.length < count) {
      misses = new int[ids.length];
      distinctMisses = new int[ids.length];
    }
    return listNegatives(ids, count, misses);
  }

  /**
   * Writes the indexes of the negative ones of {@code values[0..count)}, and returns their number.
   */
  static int listNegatives(int[] values, int count, int[] indexes) {
    int negativeCount = 0;
    int index = 0;
    for (; index + Long.SIZE + RangeBatch.UNROLLED_ROW_COUNT <= count; index += Long.SIZE) {
      long signs = 0;
      for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
        signs |= IntVector.fromArray(INTS, values, index + lane).lt(0).toLong() << lane;
      }
      negativeCount = Bitmaps.appendBits(signs, index, indexes, negativeCount);
    }
    for (; index < count; index++) {
      indexes[negativeCount] = index;
      negativeCount += values[index] >>> 31;
    }
    return negativeCount;
  }

  /**
   * Fills {@link #distinctMisses}, returns their count, and sets the id of each miss to its
   * position among them. Until it is resolved, a slot holds the complement of that position.
   */
  private int numberMisses(int[] keys, int missCount, int keyLimit, int[] ids) {
    int distinctCount = 0;
    for (int miss = 0; miss < missCount; miss++) {
      int index = misses[miss];
      int position = distinctCount;
      if (Integer.compareUnsigned(keys[index], keyLimit) < 0) {
        int key = keys[index];
        if (key >= slots.length) {
          slots = memory.grow(slots, 2L * Integer.highestOneBit(key));
        }
        position = slots[key] == 0 ? position : ~slots[key];
        slots[key] = ~position;
      }
      ids[index] = position;
      distinctMisses[distinctCount] = index;
      distinctCount += position == distinctCount ? 1 : 0;
    }
    return distinctCount;
  }
}
