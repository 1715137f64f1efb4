package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.MapVector;
import org.jspecify.annotations.Nullable;

/**
 * Text, bytes or maps with one value per row. A text sequence takes three sections: NULL flags,
 * offsets and bytes; or, with dictionary codes, only the third. A map column has NULL flags and
 * entry offsets, followed by the text sequences of its keys and its values.
 */
final class VariableColumn {
  static final int SEQUENCE_SECTION_COUNT = 3;
  private static final long SPARSE_ROW_SPACING = 4;

  private VariableColumn() {}

  static ColumnVector readText(Block block, int[] rows) {
    return readText(block, 0, rows);
  }

  static ColumnVector readMaps(
      Block block, int[] rows, ValueDictionary keyDictionary, ValueDictionary valueDictionary) {
    int[] offsets = readOffsets(block.getSection(1), rows);
    int[] entries = new int[offsets[rows.length]];
    for (int position = 0; position < rows.length; position++) {
      int shift = NativeMemory.getInt(block.getSection(1), rows[position]) - offsets[position];
      for (int entry = offsets[position]; entry < offsets[position + 1]; entry++) {
        entries[entry] = entry + shift;
      }
    }
    return new MapVector(
        offsets,
        readSequence(block, 0, entries, keyDictionary),
        readSequence(block, 1, entries, valueDictionary),
        readNullFlags(block.getSection(0), rows),
        rows.length);
  }

  /** Returns the bytes of the text without codes in the rows {@code [start..end)}. */
  static long measureTextBytes(Block block, int start, int end) {
    if (block.getHeader(0) == ColumnCodec.TEXT) {
      return measureSequence(block, 0, start, end);
    }
    int startEntry = NativeMemory.getInt(block.getSection(1), start);
    int endEntry = NativeMemory.getInt(block.getSection(1), end);
    long sizeBytes = 0;
    for (int sequence = 0; sequence < 2; sequence++) {
      if (block.getHeader(1 + sequence) == 0) {
        sizeBytes +=
            measureSequence(block, 2 + SEQUENCE_SECTION_COUNT * sequence, startEntry, endEntry);
      }
    }
    return sizeBytes;
  }

  private static int measureSequence(Block block, int firstSection, int start, int end) {
    long offsets = block.getSection(firstSection + 1);
    return NativeMemory.getInt(offsets, end) - NativeMemory.getInt(offsets, start);
  }

  private static ColumnVector readSequence(
      Block block, int sequence, int[] entries, ValueDictionary dictionary) {
    int firstSection = 2 + SEQUENCE_SECTION_COUNT * sequence;
    if (block.getHeader(1 + sequence) == 0) {
      return readText(block, firstSection, entries);
    }
    long address = block.getSection(firstSection + 2);
    int[] codes = new int[entries.length];
    for (int index = 0; index < codes.length; index++) {
      codes[index] = NativeMemory.getUnsignedShort(address, entries[index]);
    }
    return dictionary.decodeCodes(codes, codes.length);
  }

  private static BytesVector readText(Block block, int firstSection, int[] rows) {
    long sourceOffsets = block.getSection(firstSection + 1);
    long sourceBytes = block.getSection(firstSection + 2);
    int[] offsets = readOffsets(sourceOffsets, rows);
    byte[] bytes = new byte[offsets[rows.length]];
    if (rows.length > 0 && rows[rows.length - 1] - rows[0] > SPARSE_ROW_SPACING * rows.length) {
      prefetchText(sourceOffsets, sourceBytes, rows, offsets);
    }
    for (int start = 0, end = 1; start < rows.length; start = end++) {
      while (end < rows.length && rows[end] == rows[end - 1] + 1) {
        end++;
      }
      NativeMemory.copyBytes(
          sourceBytes + NativeMemory.getInt(sourceOffsets, rows[start]),
          bytes,
          offsets[start],
          offsets[end] - offsets[start]);
    }
    return new BytesVector(
        bytes, offsets, readNullFlags(block.getSection(firstSection), rows), rows.length);
  }

  /** Loads scattered values in one loop, so that their cache misses overlap. */
  private static void prefetchText(
      long sourceOffsets, long sourceBytes, int[] rows, int[] offsets) {
    Prefetcher prefetcher = new Prefetcher();
    for (int position = 0; position < rows.length; position++) {
      prefetcher.addRange(
          sourceBytes + NativeMemory.getInt(sourceOffsets, rows[position]),
          offsets[position + 1] - offsets[position]);
    }
    prefetcher.loadLines();
  }

  private static int[] readOffsets(long sourceOffsets, int[] rows) {
    int[] offsets = new int[rows.length + 1];
    for (int position = 0; position < rows.length; position++) {
      int length =
          NativeMemory.getInt(sourceOffsets, rows[position] + 1)
              - NativeMemory.getInt(sourceOffsets, rows[position]);
      offsets[position + 1] = Math.addExact(offsets[position], length);
    }
    return offsets;
  }

  private static boolean @Nullable [] readNullFlags(long flags, int[] rows) {
    boolean[] nulls = new boolean[rows.length];
    boolean hasNull = false;
    for (int position = 0; position < rows.length; position++) {
      nulls[position] = NativeMemory.getUnsignedByte(flags, rows[position]) != 0;
      hasNull |= nulls[position];
    }
    return hasNull ? nulls : null;
  }
}
