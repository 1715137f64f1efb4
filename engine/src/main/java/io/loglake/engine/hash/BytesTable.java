package io.loglake.engine.hash;

import io.loglake.core.vector.BytesVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Assigns dense ids, in order of first appearance, to byte strings and to NULL. */
final class BytesTable extends SlotArray {
  private static final int PREFETCH_ROW_COUNT = 256;
  private static final int LOCATION_WIDTH = 3;

  /** Entries are stored in pages, so that growing copies little and allocates no huge array. */
  private static final int PAGE_BYTES = 1 << 18;

  private byte[][] pages = {new byte[0]};
  private int pageCount = 1;
  private int lastPageBytes;

  /** For each id, its page, start and end. */
  private int[] locations = new int[0];

  private int nullId = -1;

  BytesTable(MemoryAccount memory) {
    super(memory);
  }

  int getNullId() {
    return nullId;
  }

  /** Returns the strings of {@code ids}. */
  BytesVector getEntries(int[] ids) {
    int[] offsets = new int[ids.length + 1];
    boolean[] nulls = nullId < 0 ? null : new boolean[ids.length];
    for (int index = 0; index < ids.length; index++) {
      int location = LOCATION_WIDTH * ids[index];
      offsets[index + 1] =
          Math.addExact(offsets[index], locations[location + 2] - locations[location + 1]);
      if (nulls != null) {
        nulls[index] = ids[index] == nullId;
      }
    }
    byte[] bytes = new byte[offsets[ids.length]];
    for (int index = 0; index < ids.length; index++) {
      int location = LOCATION_WIDTH * ids[index];
      System.arraycopy(
          pages[locations[location]],
          locations[location + 1],
          bytes,
          offsets[index],
          offsets[index + 1] - offsets[index]);
    }
    return new BytesVector(bytes, offsets, nulls, ids.length);
  }

  /**
   * Writes the id of each value; an absent value is inserted, or else gets -1.
   *
   * @param positions if present, the position in {@code vector} of each row, negative for NULL
   */
  void findIds(
      BytesVector vector,
      int @Nullable [] positions,
      int count,
      boolean insertsAbsent,
      long[] ids) {
    for (int start = 0; start < count; start += PREFETCH_ROW_COUNT) {
      int end = Math.min(count, start + PREFETCH_ROW_COUNT);
      for (int row = start; row < end; row++) {
        int position = positions == null ? row : positions[row];
        ids[row] = position < 0 ? 0 : hashEntry(vector, position);
      }
      if (isLarge()) {
        prefetchSlots(ids, start, end);
        prefetchEntries(ids, start, end);
      }
      for (int row = start; row < end; row++) {
        int position = positions == null ? row : positions[row];
        ids[row] =
            position < 0 || vector.isNull(position)
                ? findNullId(insertsAbsent)
                : findId(vector, position, ids[row], insertsAbsent);
      }
    }
  }

  /** Loads the entry in the first slot of each hash if the hashes match, and otherwise entry 0. */
  private void prefetchEntries(long[] hashes, int start, int end) {
    long checksum = 0;
    for (int row = start; row < end; row++) {
      long slot = slots[(int) (hashes[row] >>> shift)];
      int matchMask = (int) ((((slot ^ hashes[row]) >>> 32) - 1) >> 63);
      int location = LOCATION_WIDTH * (Math.max(0, (int) slot - 1) & matchMask);
      byte[] page = pages[locations[location]];
      checksum += locations[location + 1] < page.length ? page[locations[location + 1]] : 0;
    }
    if (checksum == 1) {
      prefetchChecksum++;
    }
  }

  int findId(BytesVector vector, int position, boolean insertsAbsent) {
    return findId(vector, position, hashEntry(vector, position), insertsAbsent);
  }

  int findNullId(boolean insertsAbsent) {
    if (nullId < 0 && insertsAbsent) {
      appendEntry(pages[0], 0, 0);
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
      if (((slot ^ hash) & HASH_MASK) == 0 && matchesEntry(id, vector.bytes(), start, end)) {
        return id;
      }
    }
  }

  private boolean matchesEntry(int id, byte[] source, int start, int end) {
    int location = LOCATION_WIDTH * id;
    return Arrays.equals(
        pages[locations[location]],
        locations[location + 1],
        locations[location + 2],
        source,
        start,
        end);
  }

  private void appendEntry(byte[] source, int start, int length) {
    if (length > pages[pageCount - 1].length - lastPageBytes) {
      reserveBytes(length);
    }
    System.arraycopy(source, start, pages[pageCount - 1], lastPageBytes, length);
    locations = memory.grow(locations, LOCATION_WIDTH * (size + 1L));
    int location = LOCATION_WIDTH * size;
    locations[location] = pageCount - 1;
    locations[location + 1] = lastPageBytes;
    lastPageBytes += length;
    locations[location + 2] = lastPageBytes;
  }

  /** Grows the first page while it is small, and otherwise starts a new page. */
  private void reserveBytes(int length) {
    if (pageCount == 1 && length <= PAGE_BYTES - lastPageBytes) {
      pages[0] = memory.grow(pages[0], lastPageBytes + length);
      return;
    }
    pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
    pages[pageCount++] = memory.grow(new byte[0], Math.max(length, PAGE_BYTES));
    lastPageBytes = 0;
  }
}
