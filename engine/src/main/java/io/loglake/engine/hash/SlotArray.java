package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;

/**
 * The slots of a linear-probing table that maps hashes to dense ids. A slot holds the high 32 bits
 * of the hash and the id plus one, or 0 if it is empty, so growing never reads a key.
 */
abstract class SlotArray {
  static final long HASH_MASK = 0xFFFF_FFFF_0000_0000L;
  private static final int INITIAL_BITS = 6;
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 15;
  final MemoryAccount memory;
  long[] slots = new long[1 << INITIAL_BITS];
  int shift = Long.SIZE - INITIAL_BITS;
  int size;

  /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
  long prefetchChecksum;

  SlotArray(MemoryAccount memory) {
    this.memory = memory;
  }

  final boolean isLarge() {
    return slots.length > MAX_CACHED_SLOT_COUNT;
  }

  /** Loads the first slot of each hash in a branch-free loop, so that the cache misses overlap. */
  final void prefetchSlots(long[] hashes, int start, int end) {
    long checksum = 0;
    for (int index = start; index < end; index++) {
      checksum += slots[(int) (hashes[index] >>> shift)];
    }
    if (checksum == 1) {
      prefetchChecksum++;
    }
  }

  /** Stores the next id in the empty slot at {@code slotIndex} and returns it. */
  final int occupySlot(int slotIndex, long hash) {
    slots[slotIndex] = (hash & HASH_MASK) | ++size;
    if (size > slots.length / 8 * (isLarge() ? 5 : 2)) {
      growSlots();
    }
    return size - 1;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = memory.grow(new long[0], 2L * oldSlots.length);
    shift--;
    int mask = slots.length - 1;
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = (int) (slot >>> shift);
        while (slots[index] != 0) {
          index = (index + 1) & mask;
        }
        slots[index] = slot;
      }
    }
    memory.release(oldSlots.length > 1 << INITIAL_BITS ? (long) Long.BYTES * oldSlots.length : 0);
  }
}
