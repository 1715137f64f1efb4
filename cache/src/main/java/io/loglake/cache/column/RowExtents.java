package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.foreign.MemorySegment;

/**
 * The cached form of a {@link RowMapping}. Each run is a list of extents, which are rows at
 * adjacent positions. An extent is two variable-length integers: its distance from the end of the
 * previous extent of the run, in zigzag form, and its length.
 */
final class RowExtents {
  private static final int DIGIT_BITS = 7;
  private static final int CONTINUATION_BIT = 1 << DIGIT_BITS;

  private long address;

  private RowExtents(long address) {
    this.address = address;
  }

  static Block encode(RowMapping rows) {
    int[] firstBytes = new int[rows.runCount + 1];
    ByteArrayList bytes = new ByteArrayList();
    for (int run = 0; run < rows.runCount; run++) {
      if (rows.isContiguous(run)) {
        writeExtent(rows.firstPositions[run], rows.getLength(run), bytes);
      }
      for (int entry = rows.firstEntries[run], end = rows.firstEntries[run + 1], previousEnd = 0;
          entry < end; ) {
        int start = entry++;
        while (entry < end && rows.entries[entry] == rows.entries[entry - 1] + 1) {
          entry++;
        }
        writeExtent(rows.entries[start] - previousEnd, entry - start, bytes);
        previousEnd = rows.entries[entry - 1] + 1;
      }
      firstBytes[run + 1] = bytes.size();
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(firstBytes),
        MemorySegment.ofArray(bytes.elements()).asSlice(0, bytes.size()));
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

  private static void writeExtent(int distance, int length, ByteArrayList bytes) {
    writeInteger((distance << 1) ^ (distance >> 31), bytes);
    writeInteger(length, bytes);
  }

  private static void writeInteger(int value, ByteArrayList bytes) {
    for (; value >>> DIGIT_BITS != 0; value >>>= DIGIT_BITS) {
      bytes.add((byte) (value | CONTINUATION_BIT));
    }
    bytes.add((byte) value);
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
