package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;

/** Assigns dense ids, in order of first appearance, to tuples of longs. */
final class TupleTable extends SlotArray {
  private static final int BLOCK_ROW_COUNT = 256;
  private static final int ABSENT = -1;
  private static final int COLLISION = -2;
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
    int[] unresolvedRows = new int[Math.min(count, BLOCK_ROW_COUNT)];
    for (int start = 0; start < count; start += BLOCK_ROW_COUNT) {
      int end = Math.min(count, start + BLOCK_ROW_COUNT);
      probeFirstSlots(hashes, start, end, ids);
      for (int column = 0; column < width && size > 0; column++) {
        verifyColumn(columns[column], column, start, end, ids);
      }
      int unresolvedCount = 0;
      int resolvedMinimum = insertsAbsent ? 0 : ABSENT;
      for (int row = start; row < end; row++) {
        unresolvedRows[unresolvedCount] = row;
        unresolvedCount += (ids[row] - resolvedMinimum) >>> 31;
      }
      for (int index = 0; index < unresolvedCount; index++) {
        int row = unresolvedRows[index];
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

  /**
   * Writes a candidate id, ABSENT or COLLISION per row. Without branches, cache misses overlap and
   * none is mispredicted.
   */
  private void probeFirstSlots(long[] hashes, int start, int end, int[] ids) {
    long[] table = slots;
    int hashShift = shift;
    for (int row = start; row < end; row++) {
      long slot = table[(int) (hashes[row] >>> hashShift)];
      int matchMask = (int) ((((slot ^ hashes[row]) >>> 32) - 1) >> 63);
      int occupiedMask = -(int) slot >> 31;
      ids[row] = (((int) slot & matchMask) | (occupiedMask & ~matchMask)) - 1;
    }
  }

  private void verifyColumn(long[] values, int column, int start, int end, int[] ids) {
    long[] stored = tuples;
    for (int row = start; row < end; row++) {
      int candidateMask = ~ids[row] >> 31;
      if (((stored[(ids[row] & candidateMask) * width + column] ^ values[row]) & candidateMask)
          != 0) {
        ids[row] = COLLISION;
      }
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

  /** Gives a tuple the next id but no slot, so only the caller can find it again. */
  int appendUnhashed(long[][] columns, int row) {
    storeTuple(columns, row);
    return size++;
  }

  private int insertTuple(long[][] columns, int row, long hash, int slotIndex) {
    storeTuple(columns, row);
    return occupySlot(slotIndex, hash);
  }

  private void storeTuple(long[][] columns, int row) {
    if ((size + 1L) * width > tuples.length) {
      tuples = memory.grow(tuples, (size + 1L) * width);
    }
    for (int column = 0; column < width; column++) {
      tuples[size * width + column] = columns[column][row];
    }
  }
}
