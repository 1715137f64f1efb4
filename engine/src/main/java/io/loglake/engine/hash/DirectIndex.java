package io.loglake.engine.hash;

import io.loglake.engine.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the keys of a one-column {@link TupleTable} within a fixed range, in an array with one
 * slot per value. It replaces a large hash table for dense integers, such as identifiers. The table
 * goes on hashing the keys outside the range.
 */
final class DirectIndex {
  private static final int MAX_KEY_RANGE = 1 << 24;

  /** Clearing this many slots takes about as long as hashing one row. */
  private static final int SLOTS_PER_HASHED_ROW = 64;

  /** The range extends beyond the known keys by this fraction, on both sides. */
  private static final int MARGIN_DIVISOR = 32;

  private final TupleTable table;
  private final long base;
  private final int range;

  /** The id plus one of {@code base + index - 1}. Slot 0 stays empty, for keys out of range. */
  private int[] slots = new int[0];

  private long hashedRowCount;
  private int indexedCount;

  private DirectIndex(TupleTable table, long base, int range) {
    this.table = table;
    this.base = base;
    this.range = range;
  }

  /** Returns an inactive index, or null if the table's keys span more than {@code maxBytes}. */
  static @Nullable DirectIndex tryCreate(TupleTable table, long maxBytes) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int id = 0; id < table.size; id++) {
      long key = table.getValue(id, 0);
      if (key != KeyCodec.NULL_CODE) {
        min = Math.min(min, key);
        max = Math.max(max, key);
      }
    }
    long span = max - min;
    long margin = span / MARGIN_DIVISOR + 1;
    return min > max
            || span < 0
            || span > MAX_KEY_RANGE
            || Integer.BYTES * (span + 2 * margin) > maxBytes
        ? null
        : new DirectIndex(table, min - margin, (int) (span + 2 * margin));
  }

  boolean isActive() {
    return slots.length > 0;
  }

  /** Returns the number of keys that have a slot. */
  int getIndexedCount() {
    return indexedCount;
  }

  /** Builds the array once hashing has cost as much, so that a small input does not allocate it. */
  void recordHashedRows(int rowCount, MemoryAccount memory) {
    hashedRowCount += rowCount;
    if (hashedRowCount * SLOTS_PER_HASHED_ROW >= range) {
      slots = memory.grow(slots, range + 1L);
      for (int id = 0; id < table.size; id++) {
        int slot = computeSlot(table.getValue(id, 0));
        if (slot != 0) {
          slots[slot] = id + 1;
          indexedCount++;
        }
      }
    }
  }

  /** Writes the ids as {@link TupleTable#findIds} does. The index must be active. */
  void findIds(long[][] columns, int count, boolean insertsAbsent, long[] scratch, int[] ids) {
    long[] keys = columns[0];
    int[] idBySlot = slots;
    // Without branches, the cache misses overlap.
    for (int row = 0; row < count; row++) {
      ids[row] = idBySlot[computeSlot(keys[row])] - 1;
    }
    int unresolvedCount = 0;
    for (int row = 0; row < count; row++) {
      scratch[unresolvedCount] = row;
      unresolvedCount += ids[row] >>> 31;
    }
    for (int index = 0; index < unresolvedCount; index++) {
      int row = (int) scratch[index];
      int slot = computeSlot(keys[row]);
      if (slot != 0 && idBySlot[slot] == 0 && insertsAbsent) {
        idBySlot[slot] = table.appendUnhashed(columns, row) + 1;
        indexedCount++;
      }
      ids[row] = slot == 0 ? table.findId(columns, row, insertsAbsent) : idBySlot[slot] - 1;
    }
  }

  private int computeSlot(long key) {
    long offset = key - base;
    return (int) ((offset + 1) & (((offset - range) & ~offset) >> 63));
  }
}
