package io.loglake.engine.hash;

import io.loglake.core.vector.BytesVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** Assigns dense ids, in order of first appearance, to byte strings and to NULL. */
final class BytesTable extends SlotArray {
  private static final int PREFETCH_ROW_COUNT = 256;
  private byte[] bytes = new byte[0];
  private int[] offsets = new int[0];
  private int nullId = -1;

  BytesTable(MemoryAccount memory) {
    super(memory);
    offsets = memory.grow(offsets, 16);
  }

  int getNullId() {
    return nullId;
  }

  /** Returns the strings by id; the entry of NULL is empty. */
  BytesVector getEntries() {
    return new BytesVector(bytes, offsets, null, size);
  }

  /** Writes the id of each value; an absent value is inserted, or else gets -1. */
  void findIds(BytesVector vector, int count, boolean insertsAbsent, long[] ids) {
    for (int start = 0; start < count; start += PREFETCH_ROW_COUNT) {
      int end = Math.min(count, start + PREFETCH_ROW_COUNT);
      for (int row = start; row < end; row++) {
        ids[row] = hashEntry(vector, row);
      }
      if (isLarge()) {
        prefetchSlots(ids, start, end);
      }
      for (int row = start; row < end; row++) {
        ids[row] =
            vector.isNull(row)
                ? findNullId(insertsAbsent)
                : findId(vector, row, ids[row], insertsAbsent);
      }
    }
  }

  int findId(BytesVector vector, int position, boolean insertsAbsent) {
    return findId(vector, position, hashEntry(vector, position), insertsAbsent);
  }

  int findNullId(boolean insertsAbsent) {
    if (nullId < 0 && insertsAbsent) {
      appendEntry(bytes, 0, 0);
      nullId = size++;
    }
    return nullId;
  }

  private static long hashEntry(BytesVector vector, int position) {
    return Hashes.hashBytes(
        vector.bytes(), vector.offsets()[position], vector.offsets()[position + 1]);
  }

  private int findId(BytesVector vector, int position, long hash, boolean insertsAbsent) {
    int start = vector.offsets()[position];
    int end = vector.offsets()[position + 1];
    for (int index = (int) (hash >>> shift); ; index = (index + 1) & (slots.length - 1)) {
      long slot = slots[index];
      if (slot == 0) {
        if (!insertsAbsent) {
          return -1;
        }
        appendEntry(vector.bytes(), start, end - start);
        return occupySlot(index, hash);
      }
      int id = (int) slot - 1;
      if (((slot ^ hash) & HASH_MASK) == 0
          && Arrays.equals(bytes, offsets[id], offsets[id + 1], vector.bytes(), start, end)) {
        return id;
      }
    }
  }

  private void appendEntry(byte[] source, int start, int length) {
    offsets = memory.grow(offsets, size + 2L);
    bytes = memory.grow(bytes, (long) offsets[size] + length);
    System.arraycopy(source, start, bytes, offsets[size], length);
    offsets[size + 1] = offsets[size] + length;
  }
}
