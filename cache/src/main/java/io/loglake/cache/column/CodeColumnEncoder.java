package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Lays out dictionary codes as a {@link FixedColumn}. */
final class CodeColumnEncoder {
  /** Longer runs are compared from end to end, which is several times faster on whole bytes. */
  private static final int MAX_PACKED_RUN_LENGTH = 256;

  private CodeColumnEncoder() {}

  /** Encodes the {@code codes} at the positions of {@code rows}. */
  static Block encodeCodes(char[] codes, RowMapping rows) {
    long[] runValues = new long[rows.runCount];
    int[] firstEntries = new int[rows.runCount + 1];
    int allBits = 0;
    int mixedRunCount = 0;
    for (int run = 0; run < rows.runCount; run++) {
      boolean isConstant = isConstant(codes, rows, run);
      int runValue = isConstant ? codes[rows.firstPositions[run]] : 0;
      runValues[run] = runValue;
      allBits |= runValue;
      mixedRunCount += isConstant ? 0 : 1;
      firstEntries[run + 1] = firstEntries[run] + (isConstant ? 0 : rows.getLength(run));
    }
    char[] entries = new char[firstEntries[rows.runCount]];
    for (int run = 0; run < rows.runCount; run++) {
      if (firstEntries[run] < firstEntries[run + 1]) {
        copyCodes(codes, rows, run, entries, firstEntries[run]);
      }
    }
    for (char code : entries) {
      allBits |= code;
    }
    int bits = Math.max(Byte.SIZE, Integer.SIZE - Integer.numberOfLeadingZeros(allBits));
    if (bits > PackedCodes.MAX_BITS
        || (bits > Byte.SIZE && entries.length / MAX_PACKED_RUN_LENGTH > mixedRunCount)) {
      bits = Character.SIZE;
    }
    return FixedColumn.createBlock(
        new FixedColumn.Layout(true, false, Math.ceilDiv(bits, Byte.SIZE), bits, 0),
        runValues,
        firstEntries,
        switch (bits) {
          case Byte.SIZE -> MemorySegment.ofArray(narrowCodes(entries));
          case Character.SIZE -> MemorySegment.ofArray(entries);
          default -> PackedCodes.packCodes(entries, bits);
        },
        new char[0]);
  }

  private static boolean isConstant(char[] codes, RowMapping rows, int run) {
    int first = rows.firstPositions[run];
    if (rows.isContiguous(run)) {
      int end = first + rows.getLength(run);
      return Arrays.equals(codes, first, end - 1, codes, first + 1, end);
    }
    for (int entry = rows.firstEntries[run]; entry < rows.firstEntries[run + 1]; entry++) {
      if (codes[rows.entries[entry]] != codes[first]) {
        return false;
      }
    }
    return true;
  }

  private static void copyCodes(char[] codes, RowMapping rows, int run, char[] target, int start) {
    int length = rows.getLength(run);
    if (rows.isContiguous(run)) {
      System.arraycopy(codes, rows.firstPositions[run], target, start, length);
      return;
    }
    int firstEntry = rows.firstEntries[run];
    for (int offset = 0; offset < length; offset++) {
      target[start + offset] = codes[rows.entries[firstEntry + offset]];
    }
  }

  private static byte[] narrowCodes(char[] codes) {
    byte[] bytes = new byte[codes.length];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) codes[index];
    }
    return bytes;
  }
}
