package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Fixed-width values as unsigned integers of 1, 2, 4 or 8 bytes in which 0 is NULL: dictionary
 * codes, or offsets from a base value. A run in which all rows are equal stores one value; the
 * other runs store one entry per row or, in a mostly NULL column, per non-NULL row. Entries that
 * are codes may be {@link PackedCodes}.
 */
public final class FixedColumn implements CachedColumn {
  private final DataType type;
  private final ValueDictionary dictionary;
  private final boolean isCoded;
  private final boolean isSparse;
  private final int width;
  private final int entryBits;
  private final long entryMask;
  private final long base;
  private final int entryCount;
  private final long runValues;
  private final long firstEntries;
  private final long entries;
  private final long entryOffsets;

  public FixedColumn(Block block, DataType type, ValueDictionary dictionary) {
    this.type = type;
    this.dictionary = dictionary;
    isCoded = block.getHeader(1) != 0;
    isSparse = block.getHeader(2) != 0;
    width = (int) block.getHeader(3);
    base = block.getHeader(4);
    entryCount = (int) block.getHeader(5);
    entryBits = (int) block.getHeader(6);
    entryMask = -1L >>> -entryBits;
    runValues = block.getSection(0);
    firstEntries = block.getSection(1);
    entries = block.getSection(2);
    entryOffsets = block.getSection(3);
  }

  /**
   * How the integers of a block are stored: {@code width} bytes a run, {@code entryBits} an entry.
   */
  record Layout(boolean isCoded, boolean isSparse, int width, int entryBits, long base) {}

  /** {@code firstEntries} has an index for each run, followed by the number of {@code entries}. */
  static Block createBlock(
      Layout layout,
      long[] runValues,
      int[] firstEntries,
      MemorySegment entries,
      char[] entryOffsets) {
    int entryCount = firstEntries[runValues.length];
    PackedIntegers packedRunValues = new PackedIntegers(layout.width, runValues.length);
    packedRunValues.addValues(runValues, runValues.length);
    return Block.create(
        new long[] {
          ColumnCodec.FIXED,
          layout.isCoded ? 1 : 0,
          layout.isSparse ? 1 : 0,
          layout.width,
          layout.base,
          entryCount,
          layout.entryBits
        },
        packedRunValues.toSegment(),
        MemorySegment.ofArray(entryCount == 0 ? new int[0] : firstEntries),
        entries,
        MemorySegment.ofArray(entryOffsets));
  }

  /**
   * Returns whether the stored integers are codes of {@link #getDictionary}. Such a column is never
   * sparse.
   */
  public boolean isCoded() {
    return isCoded;
  }

  public ValueDictionary getDictionary() {
    return dictionary;
  }

  public boolean isSparse() {
    return isSparse;
  }

  /** Returns the number of entries; 0 if every run is constant. */
  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the index of the first entry of {@code run}; a constant run has no entry. */
  public int getFirstEntry(int run) {
    return entryCount == 0 ? 0 : NativeMemory.getInt(firstEntries, run);
  }

  public boolean isConstant(int run) {
    return getFirstEntry(run) == getFirstEntry(run + 1);
  }

  /** Returns the stored integer of a constant run. */
  public long getRunValue(int run) {
    return NativeMemory.getUnsigned(runValues, width, run);
  }

  public long getEntry(int entry) {
    return PackedCodes.readWord(entries, entryBits, entry) & entryMask;
  }

  /** Returns the offset within its run of an entry of a sparse column. */
  public int getEntryOffset(int entry) {
    return NativeMemory.getUnsignedShort(entryOffsets, entry);
  }

  /** Returns what to add to a stored integer other than 0 of a column without codes. */
  public long getBase() {
    return base;
  }

  /**
   * Returns a bit for each of 64 rows from {@code offset} of {@code run} that has {@code code}.
   * Bits past the end of the run are unspecified.
   */
  public long matchCode(int run, int offset, int code) {
    if (isConstant(run)) {
      return getRunValue(run) == code ? -1 : 0;
    }
    int entry = getFirstEntry(run) + offset;
    if (isPacked()) {
      return PackedCodes.matchCodes(
          entries, entryBits, entry, Math.min(Long.SIZE, getFirstEntry(run + 1) - entry), code);
    }
    long address = entries + (long) width * entry;
    if (width == 1) {
      return code > 0xff ? 0 : CodeMatcher.matchBytes(address, code);
    }
    return CodeMatcher.matchShorts(address, code);
  }

  /** Adds the entries of {@code run}. */
  public void prefetchRun(int run, Prefetcher prefetcher) {
    int firstEntry = getFirstEntry(run);
    int count = getFirstEntry(run + 1) - firstEntry;
    prefetchEntries(firstEntry, count, prefetcher);
    if (isSparse) {
      prefetcher.addRange(entryOffsets + 2L * firstEntry, 2 * count);
    }
  }

  /** Loads the values and entry indexes of the runs of {@code ranges} into the CPU cache. */
  public void prefetchRunValues(RowRanges ranges, Prefetcher prefetcher) {
    ranges.prefetchRunElements(runValues, width, prefetcher);
    if (entryCount > 0) {
      ranges.prefetchRunElements(firstEntries, Integer.BYTES, prefetcher);
    }
  }

  /** Loads the entries of {@code ranges} into the CPU cache. The column must not be sparse. */
  public void prefetchRanges(RowRanges ranges, Prefetcher prefetcher) {
    prefetchRunValues(ranges, prefetcher);
    for (int range = 0; range < ranges.getCount() && entryCount > 0; range++) {
      int run = ranges.getRun(range);
      if (!isConstant(run)) {
        prefetchEntries(
            getFirstEntry(run) + ranges.getOffset(range), ranges.getLength(range), prefetcher);
      }
    }
    prefetcher.loadLines();
  }

  public void prefetchEntries(int firstEntry, int count, Prefetcher prefetcher) {
    // The last word that a reader of packed codes loads ends up to 8 bytes after them.
    prefetcher.addRange(
        entries + ((long) entryBits * firstEntry >>> 3),
        (entryBits * count >>> 3) + (isPacked() ? Long.BYTES : 0));
  }

  /** Copies {@code count} entries of a coded column. May overwrite up to 64 more elements. */
  public void copyCodes(int firstEntry, int count, char[] target, int position) {
    if (isPacked()) {
      PackedCodes.copyCodes(entries, entryBits, firstEntry, count, target, position);
    } else if (width == 2) {
      CodeMatcher.copyShorts(entries + 2L * firstEntry, count, target, position);
    } else {
      for (int index = 0; index < count; index++) {
        target[position + index] = (char) NativeMemory.getUnsignedByte(entries, firstEntry + index);
      }
    }
  }

  private boolean isPacked() {
    return entryBits % Byte.SIZE != 0;
  }

  /** Copies the codes of {@code length} rows from {@code offset} of {@code run}. */
  public void readCodes(int run, int offset, int length, int[] target, int position) {
    if (isConstant(run)) {
      Arrays.fill(target, position, position + length, (int) getRunValue(run));
    } else if (isPacked()) {
      for (int index = 0, first = getFirstEntry(run) + offset; index < length; index++) {
        target[position + index] = (int) getEntry(first + index);
      }
    } else if (width == 1) {
      long source = entries + getFirstEntry(run) + offset;
      for (int index = 0; index < length; index++) {
        target[position + index] = NativeMemory.getUnsignedByte(source, index);
      }
    } else {
      long source = entries + 2L * (getFirstEntry(run) + offset);
      for (int index = 0; index < length; index++) {
        target[position + index] = NativeMemory.getUnsignedShort(source, index);
      }
    }
  }

  /** Copies the stored integers of {@code length} rows from {@code offset} of {@code run}. */
  public void readStored(int run, int offset, int length, long[] target, int position) {
    int firstEntry = getFirstEntry(run);
    int endEntry = getFirstEntry(run + 1);
    if (firstEntry == endEntry || isSparse) {
      Arrays.fill(target, position, position + length, getRunValue(run));
      for (int entry = firstEntry; entry < endEntry; entry++) {
        int index = getEntryOffset(entry) - offset;
        if (index >= 0 && index < length) {
          target[position + index] = getEntry(entry);
        }
      }
    } else {
      for (int index = 0; index < length; index++) {
        target[position + index] = getEntry(firstEntry + offset + index);
      }
    }
  }

  @Override
  public ColumnVector readValues(RowRanges ranges) {
    int rowCount = ranges.getRowCount();
    if (isCoded) {
      int[] codes = new int[rowCount];
      for (int range = 0, position = 0;
          position < rowCount;
          position += ranges.getLength(range++)) {
        readCodes(
            ranges.getRun(range),
            ranges.getOffset(range),
            ranges.getLength(range),
            codes,
            position);
      }
      return dictionary.decodeCodes(codes, rowCount);
    }
    long[] values = new long[rowCount];
    for (int range = 0, position = 0; position < rowCount; position += ranges.getLength(range++)) {
      readStored(
          ranges.getRun(range), ranges.getOffset(range), ranges.getLength(range), values, position);
    }
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    for (int position = 0; position < rowCount; position++) {
      nulls[position] = values[position] == 0;
      hasNull |= nulls[position];
      values[position] += base;
    }
    if (type.kind() != TypeKind.DOUBLE) {
      return new LongVector(values, hasNull ? nulls : null, rowCount);
    }
    double[] doubles = new double[rowCount];
    Arrays.setAll(doubles, position -> Double.longBitsToDouble(values[position]));
    return new DoubleVector(doubles, hasNull ? nulls : null, rowCount);
  }
}
