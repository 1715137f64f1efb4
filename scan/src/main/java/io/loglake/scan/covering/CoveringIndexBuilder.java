package io.loglake.scan.covering;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.scan.KernelDeclinedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds a {@link CoveringIndex} by a counting sort. */
final class CoveringIndexBuilder {
  static final int MAX_ENTRY_ROWS = 0xffff;

  /** An index of more entries than this needs {@link #MIN_ROWS_PER_ENTRY} to be worth its size. */
  private static final int MAX_SMALL_ENTRY_COUNT = 1 << 16;

  private static final int MIN_ROWS_PER_ENTRY = 6;
  private static final int TIME_SAMPLE_COUNT = 31;

  private final Runs runs;
  private final TimeColumn times;
  private final FixedColumn column;
  private final long runOrdinals;
  private final boolean isOfNulls;
  private final long referenceMillis;
  private final int rowWidth;

  /** Per chain: its first row, its first run, and the run after its last. */
  private final IntArrayList chains = new IntArrayList();

  /** Per code: counts in the first pass, and the next free position in the second. */
  private final int[] nextEntries;

  private final int[] nextRows;

  /** Per code: one more than the chain of its last entry, and that entry's length so far. */
  private final int[] lastChains;

  private final int[] lastLengths;

  private long[] records = new long[0];
  private int[] sources = new int[0];
  private byte[] rows = new byte[0];

  CoveringIndexBuilder(
      SegmentReader reader, KeyOrdinals ordinals, FixedColumn column, boolean isOfNulls) {
    this.column = column;
    this.isOfNulls = isOfNulls;
    runs = reader.getRuns();
    times = reader.getTimes();
    runOrdinals = ordinals.getRunOrdinals(reader);
    if (ordinals.getLimit() > Slices.ORDINAL_LIMIT) {
      throw new KernelDeclinedException(
          "too many keys in a shard: keyCount=" + ordinals.getLimit());
    }
    int sampleCount = Math.min(TIME_SAMPLE_COUNT, runs.getRunCount());
    referenceMillis =
        IntStream.range(0, sampleCount)
            .mapToLong(
                sample -> runs.getMaxTime((int) ((long) sample * runs.getRunCount() / sampleCount)))
            .sorted()
            .skip(sampleCount / 2)
            .findFirst()
            .orElse(0);
    rowWidth = runs.getRowCount() <= 1 << 24 ? 3 : 4;
    int codeLimit = isOfNulls ? 1 : column.getDictionary().getCodeLimit();
    nextEntries = new int[codeLimit];
    nextRows = new int[codeLimit];
    lastChains = new int[codeLimit];
    lastLengths = new int[codeLimit];
  }

  Block buildBlock() {
    countEntries();
    int wordCount = (nextEntries.length + 63) >>> 6;
    long[] directory = new long[2 * wordCount + 2];
    IntArrayList listStarts = new IntArrayList();
    int entryCount = 0;
    int rowCount = 0;
    for (int code = 0; code < nextEntries.length; code++) {
      if (nextEntries[code] > 0) {
        directory[2 * (code >>> 6)] |= 1L << code;
        listStarts.add(entryCount);
        entryCount += nextEntries[code];
        nextEntries[code] = entryCount - nextEntries[code];
        rowCount += nextRows[code];
        nextRows[code] = rowCount - nextRows[code];
      }
      directory[2 * (code >>> 6) + 3] = listStarts.size();
    }
    listStarts.add(entryCount);
    if (entryCount > Math.max(MAX_SMALL_ENTRY_COUNT, runs.getRowCount() / MIN_ROWS_PER_ENTRY)) {
      throw new KernelDeclinedException("too many index entries: entryCount=" + entryCount);
    }
    records = new long[2 * entryCount];
    sources = new int[entryCount];
    rows = new byte[Math.multiplyExact(rowWidth, rowCount)];
    writeEntries();
    return Block.create(
        new long[] {
          entryCount, chains.size() / 3, referenceMillis, wordCount, rowWidth, runs.getRowCount()
        },
        MemorySegment.ofArray(directory),
        MemorySegment.ofArray(listStarts.toIntArray()),
        MemorySegment.ofArray(records),
        MemorySegment.ofArray(sources),
        MemorySegment.ofArray(rows),
        MemorySegment.ofArray(chains.toIntArray()));
  }

  private void countEntries() {
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (column.isConstant(run)) {
        int code = (int) column.getRunValue(run);
        if (isIndexed(code)) {
          nextEntries[code]++;
        }
        continue;
      }
      if (run > 0
          && !column.isConstant(run - 1)
          && NativeMemory.getInt(runOrdinals, run - 1) == NativeMemory.getInt(runOrdinals, run)
          && runs.getMaxTime(run - 1) <= runs.getMinTime(run)) {
        chains.set(chains.size() - 1, run + 1);
      } else {
        chains.addElements(chains.size(), new int[] {runs.getStart(run), run, run + 1});
      }
      int chain = chains.size() / 3 - 1;
      for (int entry = column.getFirstEntry(run), end = column.getFirstEntry(run + 1);
          entry < end;
          entry++) {
        int code = (int) column.getEntry(entry);
        if (isIndexed(code)) {
          nextEntries[code] += extendEntry(code, chain) == 0 ? 1 : 0;
          nextRows[code]++;
        }
      }
    }
  }

  private void writeEntries() {
    Arrays.fill(lastChains, 0);
    for (int run = 0, chain = 0; run < runs.getRunCount(); run++) {
      if (column.isConstant(run)) {
        writeRun(run, (int) column.getRunValue(run));
        continue;
      }
      chain += run < chains.getInt(3 * chain + 2) ? 0 : 1;
      for (int offset = 0, length = runs.getLength(run), first = column.getFirstEntry(run);
          offset < length;
          offset++) {
        int code = (int) column.getEntry(first + offset);
        if (isIndexed(code)) {
          writeRow(run, runs.getStart(run) + offset, code, extendEntry(code, chain));
        }
      }
    }
  }

  private void writeRun(int run, int code) {
    if (!isIndexed(code)) {
      return;
    }
    int entry = startEntry(run, code, run);
    int length = runs.getLength(run);
    for (int lane = 0; lane < 4; lane++) {
      int offset = lane == 3 ? length - 1 : Math.min(lane, length - 1);
      records[2 * entry] |= computeMark(run, runs.getStart(run) + offset) << Short.SIZE * lane;
    }
    records[2 * entry + 1] += length;
  }

  private void writeRow(int run, int row, int code, int offset) {
    int entry = offset == 0 ? startEntry(run, code, ~nextRows[code]) : nextEntries[code] - 1;
    long lanes = -1L << Short.SIZE * Math.min(offset, 3);
    records[2 * entry] =
        (records[2 * entry] & ~lanes) | (TimeMarks.LANES * computeMark(run, row) & lanes);
    records[2 * entry + 1]++;
    for (int index = 0, start = rowWidth * nextRows[code]++; index < rowWidth; index++) {
      rows[start + index] = (byte) (row >>> Byte.SIZE * index);
    }
  }

  private int startEntry(int run, int code, int source) {
    int entry = nextEntries[code]++;
    records[2 * entry + 1] =
        (long) NativeMemory.getInt(runOrdinals, run) << Integer.SIZE | (long) code << Short.SIZE;
    sources[entry] = source;
    return entry;
  }

  /** Adds a row of {@code chain} to the last entry of {@code code}; offset 0 starts a new one. */
  private int extendEntry(int code, int chain) {
    int offset =
        lastChains[code] == chain + 1 && lastLengths[code] < MAX_ENTRY_ROWS ? lastLengths[code] : 0;
    lastChains[code] = chain + 1;
    lastLengths[code] = offset + 1;
    return offset;
  }

  private long computeMark(int run, int row) {
    return TimeMarks.computeMark(runs.getMinTime(run) + times.getOffset(row), referenceMillis);
  }

  private boolean isIndexed(int code) {
    return (code == ValueDictionary.NULL_CODE) == isOfNulls;
  }
}
