package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;

/** Assigns dense ids, in order of first appearance, to tuples of longs. */
final class TupleTable extends SlotArray {
  private static final int PREFETCH_ROW_COUNT = 256;
  private final int width;
  private long[] tuples = new long[0];

  TupleTable(int width, MemoryAccount memory) {
    super(memory);
    this.width = width;
  }

  long getValue(int id, int column) {
    return tuples[id * width + column];
  }

  /** Writes the id of each row of {@code columns}; an absent tuple is inserted, or else gets -1. */
  void findIds(long[][] columns, int count, boolean insertsAbsent, long[] hashes, int[] ids) {
    long[] first = columns[0];
    for (int row = 0; row < count; row++) {
      hashes[row] = Hashes.mix(first[row]);
    }
    for (int column = 1; column < width; column++) {
      long[] values = columns[column];
      for (int row = 0; row < count; row++) {
        hashes[row] = Hashes.mix(hashes[row] + values[row]);
      }
    }
    for (int start = 0; start < count; start += PREFETCH_ROW_COUNT) {
      int end = Math.min(count, start + PREFETCH_ROW_COUNT);
      if (isLarge()) {
        prefetchSlots(hashes, start, end);
        prefetchTuples(hashes, start, end);
      }
      for (int row = start; row < end; row++) {
        ids[row] = findId(columns, row, hashes[row], insertsAbsent);
      }
    }
  }

  int findId(long[][] columns, int row, boolean insertsAbsent) {
    long hash = 0;
    for (long[] values : columns) {
      hash = Hashes.mix(hash + values[row]);
    }
    return findId(columns, row, hash, insertsAbsent);
  }

  private void prefetchTuples(long[] hashes, int start, int end) {
    long checksum = 0;
    for (int row = start; row < end; row++) {
      long slot = slots[(int) (hashes[row] >>> shift)];
      // All ones if the hash bits match, else 0: a mismatch loads the cached first tuple.
      int matchMask = (int) ((((slot ^ hashes[row]) >>> 32) - 1) >> 63);
      checksum += tuples[Math.max(0, ((int) slot & matchMask) - 1) * width];
    }
    if (checksum == 1) {
      prefetchChecksum++;
    }
  }

  private int findId(long[][] columns, int row, long hash, boolean insertsAbsent) {
    long[] table = slots;
    for (int index = (int) (hash >>> shift); ; index = (index + 1) & (table.length - 1)) {
      long slot = table[index];
      if (slot == 0) {
        return insertsAbsent ? insertTuple(columns, row, hash, index) : -1;
      }
      if (((slot ^ hash) & HASH_MASK) == 0 && matchesTuple((int) slot - 1, columns, row)) {
        return (int) slot - 1;
      }
    }
  }

  private boolean matchesTuple(int id, long[][] columns, int row) {
    if (width == 1) {
      return tuples[id] == columns[0][row];
    }
    int offset = id * width;
    long difference = (tuples[offset] ^ columns[0][row]) | (tuples[offset + 1] ^ columns[1][row]);
    for (int column = 2; column < width; column++) {
      difference |= tuples[offset + column] ^ columns[column][row];
    }
    return difference == 0;
  }

  private int insertTuple(long[][] columns, int row, long hash, int slotIndex) {
    if ((size + 1L) * width > tuples.length) {
      tuples = memory.grow(tuples, (size + 1L) * width);
    }
    for (int column = 0; column < width; column++) {
      tuples[size * width + column] = columns[column][row];
    }
    return occupySlot(slotIndex, hash);
  }
}
