package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;

/**
 * The slots of a linear-probing table that maps hashes to dense ids. A slot holds the high 32 bits
 * of the hash and the id plus one, or 0 if it is empty, so growing never reads a key.
 */
abstract class SlotArray {
  static final long HASH_MASK = 0xFFFF_FFFF_0000_0000L;
  private static final int INITIAL_BITS = 6;
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 16;
  private static final int MAX_QUADRUPLED_SLOT_COUNT = 1 << 20;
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
    if (size > slots.length / 8 * (isLarge() ? 5 : slots.length == MAX_CACHED_SLOT_COUNT ? 4 : 2)) {
      growSlots(slots.length < MAX_QUADRUPLED_SLOT_COUNT ? 2 : 1);
    }
    return size - 1;
  }

  final void reserveSlots(int idCount) {
    int addedBits =
        Integer.numberOfLeadingZeros(slots.length)
            - Integer.numberOfLeadingZeros(
                Math.min(4 * Math.min(idCount, MAX_CACHED_SLOT_COUNT), MAX_CACHED_SLOT_COUNT));
    if (addedBits > 0) {
      growSlots(addedBits);
    }
  }

  private void growSlots(int addedBits) {
    long[] oldSlots = slots;
    slots = memory.grow(new long[0], (long) oldSlots.length << addedBits);
    shift -= addedBits;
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
