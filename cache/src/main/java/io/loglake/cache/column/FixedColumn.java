package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.PackedArray;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;

/**
 * Fixed-width values as packed unsigned integers in which 0 is NULL: dictionary codes, or offsets
 * from a base value. A constant run stores one value; the other runs store one entry per row or, in
 * a sparse column, per non-NULL row. A flat column has no constant runs, so the index of an entry
 * is its row.
 */
public final class FixedColumn implements CachedColumn {
  /** Header fields. The last is followed by the {@link CodeSample} of a coded column. */
  static final int IS_CODED = 1;

  private static final int IS_SPARSE = 2;
  private static final int IS_FLAT = 3;
  private static final int BASE = 4;
  private static final int ENTRY_COUNT = 5;
  private static final int ENTRY_BITS = 6;
  private static final int RUN_VALUE_BITS = 7;

  private final DataType type;
  private final ValueDictionary dictionary;
  private final boolean isCoded;
  private final boolean isSparse;
  private final int runValueBits;
  private final long runValueMask;
  private final int entryBits;
  private final long entryMask;
  private final long base;
  private final int entryCount;
  private final long runValues;
  private final long firstEntries;
  private final int firstEntryStride;
  private final long entries;
  private final long entryOffsets;

  FixedColumn(Block block, DataType type, ValueDictionary dictionary, Runs runs) {
    this.type = type;
    this.dictionary = dictionary;
    isCoded = block.getHeader(IS_CODED) != 0;
    isSparse = block.getHeader(IS_SPARSE) != 0;
    base = block.getHeader(BASE);
    entryCount = (int) block.getHeader(ENTRY_COUNT);
    entryBits = (int) block.getHeader(ENTRY_BITS);
    // A shift by -n is one by 64 - n, and leaves the lowest n bits.
    entryMask = -1L >>> -entryBits;
    runValueBits = (int) block.getHeader(RUN_VALUE_BITS);
    runValueMask = -1L >>> -runValueBits;
    runValues = block.getSection(0);
    boolean isFlat = block.getHeader(IS_FLAT) != 0;
    firstEntries = isFlat ? runs.getStartsAddress() : block.getSection(1);
    firstEntryStride = isFlat ? Runs.RECORD_BYTES : Integer.BYTES;
    entries = block.getSection(2);
    entryOffsets = block.getSection(3);
  }

  static long[] getCodeSample(long[] header) {
    return Arrays.copyOfRange(header, RUN_VALUE_BITS + 1, header.length);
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
    return entryCount == 0
        ? 0
        : NativeMemory.getInt(firstEntries + (long) firstEntryStride * run, 0);
  }

  public boolean isConstant(int run) {
    return getFirstEntry(run) == getFirstEntry(run + 1);
  }

  /** Returns the stored integer of a constant run. */
  public long getRunValue(int run) {
    return PackedCodes.readWord(runValues, runValueBits, run) & runValueMask;
  }

  public long getEntry(int entry) {
    return PackedCodes.readWord(entries, entryBits, entry) & entryMask;
  }

  public PackedArray getEntries() {
    return new PackedArray(entries, entryBits);
  }

  /** Returns {@link #getRunValue} of each run. In a sparse column it is 0 for the mixed runs. */
  public PackedArray getRunValues() {
    return new PackedArray(runValues, runValueBits);
  }

  /** Returns the offset within its run of an entry of a sparse column. */
  public int getEntryOffset(int entry) {
    return NativeMemory.getUnsignedShort(entryOffsets, entry);
  }

  /** Returns what to add to a stored integer other than 0 of a column without codes. */
  public long getBase() {
    return base;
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
    ranges.prefetchRunElements(runValues, runValueBits, prefetcher);
    if (entryCount > 0) {
      ranges.prefetchRunElements(firstEntries, Byte.SIZE * firstEntryStride, prefetcher);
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

  /** Copies {@code count} codes of up to 16 bits. May overwrite up to 64 more elements. */
  public void copyCodes(int firstEntry, int count, char[] target, int position) {
    if (isPacked()) {
      PackedCodes.copyCodes(entries, entryBits, firstEntry, count, target, position);
    } else if (entryBits == Character.SIZE) {
      CodeMatcher.copyShorts(entries + 2L * firstEntry, count, target, position);
    } else {
      for (int index = 0; index < count; index++) {
        target[position + index] = (char) NativeMemory.getUnsignedByte(entries, firstEntry + index);
      }
    }
  }

  private boolean isPacked() {
    return entryBits != Byte.SIZE && entryBits != Character.SIZE;
  }

  /** Copies the codes of {@code length} rows from {@code offset} of {@code run}. */
  public void readCodes(int run, int offset, int length, int[] target, int position) {
    if (isConstant(run)) {
      Arrays.fill(target, position, position + length, (int) getRunValue(run));
    } else if (isPacked()) {
      for (int index = 0, first = getFirstEntry(run) + offset; index < length; index++) {
        target[position + index] = (int) getEntry(first + index);
      }
    } else if (entryBits == Byte.SIZE) {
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
      return dictionary.decodeCodes(readRangeCodes(ranges), rowCount);
    }
    long[] values = new long[rowCount];
    for (int range = 0, position = 0; position < rowCount; position += ranges.getLength(range++)) {
      readStored(
          ranges.getRun(range), ranges.getOffset(range), ranges.getLength(range), values, position);
    }
    return decodeStored(values);
  }

  @Override
  public long measureTextBytes(RowRanges ranges) {
    return isCoded
        ? dictionary.measureCopiedText(ranges.getRowCount(), () -> readRangeCodes(ranges))
        : 0;
  }

  private int[] readRangeCodes(RowRanges ranges) {
    int rowCount = ranges.getRowCount();
    int[] codes = new int[rowCount];
    for (int range = 0, position = 0; position < rowCount; position += ranges.getLength(range++)) {
      readCodes(
          ranges.getRun(range), ranges.getOffset(range), ranges.getLength(range), codes, position);
    }
    return codes;
  }

  /** Returns the values of the stored integers {@code values}, which it overwrites. */
  public ColumnVector decodeStored(long[] values) {
    int rowCount = values.length;
    if (isCoded) {
      int[] codes = new int[rowCount];
      for (int position = 0; position < rowCount; position++) {
        codes[position] = (int) values[position];
      }
      return dictionary.decodeCodes(codes, rowCount);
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
