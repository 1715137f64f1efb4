package io.loglake.scan.covering;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.core.table.Column;
import io.loglake.scan.KernelDeclinedException;
import java.util.function.Supplier;

/**
 * The rows of a segment in the order of one coded column, so that a filter on that column reads
 * consecutive memory. Each code has a list of entries, and an entry is rows of one key in time
 * order: either a whole run, or a list of rows from a chain of runs in which the column varies. A
 * chain is adjacent runs of one key in time order. NULL has an index of its own.
 */
public final class CoveringIndex {
  final SegmentReader reader;
  final int entryCount;
  final int chainCount;
  final long referenceMillis;
  private final int fieldId;
  private final boolean isOfNulls;
  private final int wordCount;
  private final int rowWidth;
  private final int segmentRowCount;
  private final long directory;
  private final long listStarts;
  private final long records;
  private final long sources;
  private final long rows;
  private final long chains;

  private record IndexName(int fieldId, boolean isOfNulls, Object numbering) {}

  private record PartName(int fieldId, boolean isOfNulls, Object part) {}

  private CoveringIndex(SegmentReader reader, int fieldId, boolean isOfNulls, Block block) {
    this.reader = reader;
    this.fieldId = fieldId;
    this.isOfNulls = isOfNulls;
    entryCount = (int) block.getHeader(0);
    chainCount = (int) block.getHeader(1);
    referenceMillis = block.getHeader(2);
    wordCount = (int) block.getHeader(3);
    rowWidth = (int) block.getHeader(4);
    segmentRowCount = (int) block.getHeader(5);
    directory = block.getSection(0);
    listStarts = block.getSection(1);
    records = block.getSection(2);
    sources = block.getSection(3);
    rows = block.getSection(4);
    chains = block.getSection(5);
  }

  /** Throws {@link KernelDeclinedException} if {@code column} has no codes or too many entries. */
  public static CoveringIndex open(
      SegmentReader reader, KeyOrdinals ordinals, Column column, boolean isOfNulls) {
    Block block =
        getOrBuildBlock(
            reader,
            new IndexName(column.fieldId(), isOfNulls, ordinals.getBlockName()),
            () ->
                new CoveringIndexBuilder(reader, ordinals, getCodes(reader, column), isOfNulls)
                    .buildBlock());
    return new CoveringIndex(reader, column.fieldId(), isOfNulls, block);
  }

  static FixedColumn getCodes(SegmentReader reader, Column column) {
    if (reader.getColumn(column) instanceof FixedColumn fixed && fixed.isCoded()) {
      return fixed;
    }
    throw new KernelDeclinedException("column without dictionary codes: " + column.name());
  }

  public int getSegmentRowCount() {
    return segmentRowCount;
  }

  /** Returns a block with data of another column in the order of the entries. */
  Block getPart(Object part, Supplier<Block> builder) {
    return getOrBuildBlock(reader, new PartName(fieldId, isOfNulls, part), builder);
  }

  private static Block getOrBuildBlock(SegmentReader reader, Object name, Supplier<Block> builder) {
    Block block = reader.findBlock(name);
    if (block == null && !reader.isIndexWorthBuilding(name)) {
      throw new KernelDeclinedException("the cache has no room for an index");
    }
    return block != null ? block : reader.getDerivedBlock(name, builder);
  }

  /** Returns the number of lists whose code is below {@code code}. */
  int countLists(int code) {
    long word = Math.min(code >>> 6, wordCount);
    return (int) NativeMemory.getLong(directory, 2 * word + 1)
        + Long.bitCount(NativeMemory.getLong(directory, 2 * word) & ~(-1L << code));
  }

  /** Returns the first entry of {@code list}, or the entry count for the list after the last. */
  int getFirstEntry(int list) {
    return NativeMemory.getInt(listStarts, list);
  }

  /** Returns the {@link TimeMarks} of the first three rows and the last, from the lowest lane. */
  long getMarks(int entry) {
    return NativeMemory.getLong(records, 2L * entry);
  }

  int getLength(int entry) {
    return NativeMemory.getUnsignedShort(records, 8L * entry + 4);
  }

  int getCode(int entry) {
    return NativeMemory.getUnsignedShort(records, 8L * entry + 5);
  }

  int getOrdinal(int entry) {
    return NativeMemory.getInt(records, 4L * entry + 3);
  }

  /**
   * Returns the run of {@code entry}, or the complement of the position of its first listed row.
   */
  int getSource(int entry) {
    return NativeMemory.getInt(sources, entry);
  }

  /** Adds the first listed rows of {@code entry}. */
  void prefetchRows(int entry, Prefetcher prefetcher) {
    prefetcher.addRange(rows + (long) rowWidth * ~getSource(entry), rowWidth * getLength(entry));
  }

  int getListedRow(int position) {
    return NativeMemory.getInt(rows + (long) rowWidth * position, 0)
        & -1 >>> (Integer.SIZE - Byte.SIZE * rowWidth);
  }

  /**
   * Returns how many of the {@code count} listed rows from {@code position} precede {@code row}.
   */
  int countRowsBefore(int position, int count, int row) {
    int low = position;
    for (int length = count + 1; length > 1; length -= length >>> 1) {
      low += (getListedRow(low + (length >>> 1) - 1) - row) >> 31 & length >>> 1;
    }
    return low - position;
  }

  /** Returns an array that has room for the rows of any entry. */
  int[] createRowBuffer() {
    return new int[Math.min(segmentRowCount, CoveringIndexBuilder.MAX_ENTRY_ROWS)];
  }

  /** Copies the rows of {@code entry} to {@code target}, and returns their count. */
  int readRows(int entry, int[] target) {
    int length = getLength(entry);
    int source = getSource(entry);
    int firstRow = source < 0 ? 0 : reader.getRuns().getStart(source);
    for (int offset = 0; offset < length; offset++) {
      target[offset] = source < 0 ? getListedRow(~source + offset) : firstRow + offset;
    }
    return length;
  }

  /** Returns the chain that has the listed {@code row}. */
  int findChain(int row) {
    int low = 0;
    for (int length = chainCount; length > 1; length -= length >>> 1) {
      low += ~(row - NativeMemory.getInt(chains, 3L * (low + (length >>> 1)))) >> 31 & length >>> 1;
    }
    return low;
  }

  int getFirstRun(int chain) {
    return NativeMemory.getInt(chains, 3L * chain + 1);
  }

  int getEndRun(int chain) {
    return NativeMemory.getInt(chains, 3L * chain + 2);
  }
}
