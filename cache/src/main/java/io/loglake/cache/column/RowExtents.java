package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;

/**
 * The cached form of a {@link RowMapping}. Each run is a list of extents, which are rows at
 * adjacent positions. An extent is two variable-length integers: its distance from the end of the
 * previous extent of the run, in zigzag form, and its length.
 */
final class RowExtents {
  private static final int DIGIT_BITS = 7;
  private static final int CONTINUATION_BIT = 1 << DIGIT_BITS;

  private static final int MAX_EXTENT_BYTES = 8;

  private long address;

  private RowExtents(long address) {
    this.address = address;
  }

  static Block encode(RowMapping rows) {
    int[] firstBytes = new int[rows.runCount + 1];
    byte[] bytes = new byte[MAX_EXTENT_BYTES * rows.runCount + rows.entries.length];
    for (int run = 0; run < rows.runCount; run++) {
      int maxExtentCount = rows.isContiguous(run) ? 1 : rows.getLength(run);
      bytes = ByteArrays.grow(bytes, firstBytes[run] + MAX_EXTENT_BYTES * maxExtentCount);
      firstBytes[run + 1] = encodeRun(rows, run, bytes, firstBytes[run]);
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(firstBytes),
        MemorySegment.ofArray(bytes).asSlice(0, firstBytes[rows.runCount]));
  }

  /** Returns the position of the first row of {@code run} if it is one extent, and else -1. */
  static int findContiguousStart(Block block, int run, int runLength) {
    RowExtents extents =
        new RowExtents(block.getSection(1) + NativeMemory.getInt(block.getSection(0), run));
    int position = extents.readInteger() >>> 1;
    return extents.readInteger() == runLength ? position : -1;
  }

  /** Writes the position of each row of {@code run} to {@code positions}. */
  static void decodeRun(Block block, int run, int[] positions) {
    RowExtents extents =
        new RowExtents(block.getSection(1) + NativeMemory.getInt(block.getSection(0), run));
    long endAddress = block.getSection(1) + NativeMemory.getInt(block.getSection(0), run + 1);
    for (int offset = 0, position = 0; extents.address < endAddress; ) {
      int zigzag = extents.readInteger();
      position += (zigzag >>> 1) ^ -(zigzag & 1);
      for (int end = offset + extents.readInteger(); offset < end; offset++) {
        positions[offset] = position++;
      }
    }
  }

  /** As the methods below, writes to {@code bytes} at {@code offset} and returns the end. */
  private static int encodeRun(RowMapping rows, int run, byte[] bytes, int offset) {
    if (rows.isContiguous(run)) {
      return writeExtent(rows.firstPositions[run], rows.getLength(run), bytes, offset);
    }
    int[] positions = rows.entries;
    for (int entry = rows.firstEntries[run], end = rows.firstEntries[run + 1], previousEnd = 0;
        entry < end; ) {
      int start = entry++;
      while (entry < end && positions[entry] == positions[entry - 1] + 1) {
        entry++;
      }
      offset = writeExtent(positions[start] - previousEnd, entry - start, bytes, offset);
      previousEnd = positions[entry - 1] + 1;
    }
    return offset;
  }

  private static int writeExtent(int distance, int length, byte[] bytes, int offset) {
    return writeInteger(
        length, bytes, writeInteger((distance << 1) ^ (distance >> 31), bytes, offset));
  }

  private static int writeInteger(int value, byte[] bytes, int offset) {
    for (; value >>> DIGIT_BITS != 0; value >>>= DIGIT_BITS) {
      bytes[offset++] = (byte) (value | CONTINUATION_BIT);
    }
    bytes[offset] = (byte) value;
    return offset + 1;
  }

  private int readInteger() {
    int value = 0;
    for (int shift = 0, digit = CONTINUATION_BIT; digit >= CONTINUATION_BIT; shift += DIGIT_BITS) {
      digit = NativeMemory.getUnsignedByte(address++, 0);
      value |= (digit & (CONTINUATION_BIT - 1)) << shift;
    }
    return value;
  }
}
