package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.RunBoundaries;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.group.RowLister;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The selected rows of one part, as ranges that each belong to one unit. A range is adjacent
 * selected rows of a run within one word of the row bitmaps. Ranges are numbered from 0 in the
 * order of their segments and rows.
 */
final class PartRanges {
  /** A batch ends with the word that reaches this many rows. */
  private static final int BATCH_ROW_COUNT = 1024;

  private static final int SAMPLE_STRIDE = 31;
  private static final int PREFETCH_STRIDE = 16;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  int count;

  /** By range. */
  int[] runs = new int[0];

  int[] ordinals = new int[0];
  int[] outputGroups = new int[0];
  int[] hiddenGroups = new int[0];

  /** By range; {@link UnitNumbering} fills it. */
  int[] units = new int[0];

  private final FunnelContext context;
  private final RangeBatch batch = new RangeBatch();

  /** The rows of {@link #batch} as a bitmap, within its words. */
  private long[] batchRows = new long[0];

  /** The words that have a selected row: the index of each in the bitmaps, and its first range. */
  private int wordCount;

  private int[] words = new int[0];
  private int[] firstRanges = new int[0];

  /** By word, its selected rows and the first row of each of its ranges. */
  private long[] selectedRows = new long[0];

  private long[] rangeStarts = new long[0];

  /** By word, from {@link RunBoundaries}. */
  private long[] lastRows = new long[0];

  private int[] firstRuns = new int[0];

  /** The index in {@link #words} at which each segment starts, and the last one ends. */
  private final IntArrayList segmentStarts = new IntArrayList();

  PartRanges(FunnelContext context) {
    this.context = context;
    batch.ensureCapacity(BATCH_ROW_COUNT + 2 * Long.SIZE);
  }

  void clear() {
    count = 0;
    wordCount = 0;
    segmentStarts.clear();
    segmentStarts.add(0);
  }

  /** Appends the ranges of the current part of the next segment, without their units. */
  void addSegment(RowSegment segment) {
    int firstIndex = wordCount;
    listWords(segment);
    segmentStarts.add(wordCount);
    readBoundaries(segment.boundaries, firstIndex);
    findRangeStarts(segment, firstIndex);
    if (firstIndex < wordCount) {
      segment.bindGroupings();
    }
    for (int index = firstIndex; index < wordCount; ) {
      context.checkCanceled();
      int firstRange = count;
      int end = listRanges(segment, index);
      int listedCount = batch.count;
      readGroups();
      if (batch.count < listedCount) {
        removeOmittedRanges(index, end);
      } else if (hasEqualNeighbors(firstRange)) {
        mergeRanges(index, end);
      }
      readOrdinals(segment.runOrdinals, firstRange);
      index = end;
    }
  }

  /** Sets the bit in {@code ranges} of each range of a segment that has one of {@code rows}. */
  void markRanges(int segmentIndex, long[] rows, long[] ranges) {
    for (int index = getFirstWord(segmentIndex), end = getFirstWord(segmentIndex + 1);
        index < end;
        index++) {
      long bits = rows[words[index]] & selectedRows[index];
      long ends = getRangeEnds(index);
      // Adding ones to the other rows of a range carries into its end if any of them is set.
      Bitmaps.writeBits(
          ranges, firstRanges[index], Long.compress(((bits & ~ends) + ~ends) | bits, ends));
    }
  }

  /**
   * Writes to {@code target}, for each word of a segment, those of its selected rows that are in
   * {@code rows} and in a range of the bitmap {@code ranges}, which is null for all.
   */
  void selectRows(int segmentIndex, long[] rows, long @Nullable [] ranges, long[] target) {
    for (int index = getFirstWord(segmentIndex), end = getFirstWord(segmentIndex + 1);
        index < end;
        index++) {
      long bits = ranges == null ? -1 : Bitmaps.readBits(ranges, firstRanges[index]);

      target[index] = rows[words[index]] & selectedRows[index] & expandRanges(bits, index);
    }
  }

  /**
   * Passes a result of {@link #selectRows} to {@code consumer} as batches of single rows, whose
   * groups are their units.
   */
  void readRows(int segmentIndex, long[] rowsByWord, Consumer<RangeBatch> consumer) {
    int end = getFirstWord(segmentIndex + 1);
    for (int index = getFirstWord(segmentIndex); index < end; ) {
      context.checkCanceled();
      index = listRows(rowsByWord, index, end);
      resolveRanges();
      if (batch.count > 0) {
        consumer.accept(batch);
      }
    }
  }

  /**
   * Writes one bit for each row that {@link #readRows} passes on, to {@code target}: whether it is
   * in {@code rows}.
   */
  void compressRows(int segmentIndex, long[] rowsByWord, long[] rows, long[] target) {
    int position = 0;
    for (int index = getFirstWord(segmentIndex), end = getFirstWord(segmentIndex + 1);
        index < end;
        index++) {
      Bitmaps.writeBits(target, position, Long.compress(rows[words[index]], rowsByWord[index]));
      position += Long.bitCount(rowsByWord[index]);
    }
  }

  /**
   * Keeps only the first row of each range in a result of {@link #selectRows}, except in {@code
   * keptRuns}.
   */
  void keepFirstRows(
      int segmentIndex, RunBoundaries boundaries, long[] keptRuns, long[] rowsByWord) {
    for (int index = getFirstWord(segmentIndex), end = getFirstWord(segmentIndex + 1);
        index < end;
        index++) {
      rowsByWord[index] &=
          maskFirstRows(rowsByWord[index], getRangeEnds(index))
              | boundaries.expandRuns(keptRuns, words[index]);
    }
  }

  /**
   * Returns a mask that has, of {@code rows}, only the first of each interval. {@code ends} has the
   * last bit of each.
   */
  private static long maskFirstRows(long rows, long ends) {
    // Subtracting the first bit of an interval clears its lowest set bit.
    return ~((rows | ends) - (ends << 1 | 1));
  }

  int getWordCount() {
    return wordCount;
  }

  private int getFirstWord(int segmentIndex) {
    return segmentStarts.getInt(segmentIndex);
  }

  /** Returns a bit for each range of a word: the row before the next range, or the last row. */
  private long getRangeEnds(int index) {
    long starts = rangeStarts[index];
    return (starts & (starts - 1)) >>> 1 | Long.MIN_VALUE;
  }

  private void listWords(RowSegment segment) {
    long capacity = wordCount + (segment.endRow - segment.firstRow) / Long.SIZE + 3L;
    words = context.memory.grow(words, capacity);
    firstRanges = context.memory.grow(firstRanges, capacity);
    selectedRows = context.memory.grow(selectedRows, capacity);
    rangeStarts = context.memory.grow(rangeStarts, capacity);
    lastRows = context.memory.grow(lastRows, capacity);
    firstRuns = context.memory.grow(firstRuns, capacity);
    int index = wordCount;
    for (int word = segment.firstRow >>> 6, end = (segment.endRow + 63) >>> 6; word < end; word++) {
      long rows =
          StepMasks.selectRange(segment.selectedRows, word, segment.firstRow, segment.endRow);
      words[index] = word;
      selectedRows[index] = rows;
      index += StepMasks.testNonZero(rows);
    }
    wordCount = index;
  }

  /** A loop of loads alone overlaps their cache misses. */
  private void readBoundaries(RunBoundaries boundaries, int firstIndex) {
    for (int index = firstIndex; index < wordCount; index++) {
      lastRows[index] = boundaries.getLastRows(words[index]);
      firstRuns[index] = boundaries.getFirstRun(words[index]);
    }
  }

  private void findRangeStarts(RowSegment segment, int firstIndex) {
    System.arraycopy(selectedRows, firstIndex, rangeStarts, firstIndex, wordCount - firstIndex);
    long[] mixedRuns = segment.mixedRuns;
    for (int index = firstIndex; mixedRuns != null && index < wordCount; index++) {
      rangeStarts[index] &=
          maskFirstRows(selectedRows[index], lastRows[index] | Long.MIN_VALUE)
              | segment.boundaries.expandRuns(mixedRuns, words[index]);
    }
  }

  private void reserveRanges() {
    MemoryAccount memory = context.memory;
    // matchChanges reads whole vectors.
    long capacity = count + INTS.length() + 1L;
    runs = memory.grow(runs, capacity);
    ordinals = memory.grow(ordinals, capacity);
    outputGroups = memory.grow(outputGroups, capacity);
    hiddenGroups = memory.grow(hiddenGroups, capacity);
    units = memory.grow(units, capacity);
  }

  /**
   * Fills {@link #batch} with the ranges of the words from {@code index}, and returns the next
   * index.
   */
  private int listRanges(RowSegment segment, int index) {
    int firstIndex = index;
    batch.clear(segment.hasMixedRuns);
    for (; index < wordCount && batch.count < BATCH_ROW_COUNT; index++) {
      firstRanges[index] = count + batch.count;
      RowLister.listRows(
          rangeStarts[index],
          words[index] << 6,
          lastRows[index],
          firstRuns[index],
          batch,
          batch.count);
      batch.count += Long.bitCount(rangeStarts[index]);
    }
    batchRows = context.memory.grow(batchRows, segment.selectedRows.length);
    int endWord = words[index - 1] + 1;
    if (batch.isPerRow && endWord <= segment.selectedRows.length - 2) {
      Arrays.fill(batchRows, words[firstIndex], endWord, 0);
      for (int listed = firstIndex; listed < index; listed++) {
        batchRows[words[listed]] = rangeStarts[listed];
      }
      batch.setSource(batchRows, words[firstIndex], endWord);
    }
    return index;
  }

  /** Deselects the ranges of the words {@code from..to} that {@link #batch} no longer has. */
  private void removeOmittedRanges(int from, int to) {
    Arrays.fill(batchRows, words[from], words[to - 1] + 1, 0);
    for (int range = 0; range < batch.count; range++) {
      Bitmaps.setBit(batchRows, batch.rows[range]);
    }
    for (int index = from, range = firstRanges[from]; index < to; index++) {
      long keptStarts = batchRows[words[index]];
      selectedRows[index] &= expandRanges(Long.compress(keptStarts, rangeStarts[index]), index);
      rangeStarts[index] = keptStarts;
      firstRanges[index] = range;
      range += Long.bitCount(keptStarts);
    }
  }

  /** Returns the rows of a word that are in the ranges with a bit in {@code bits}. */
  private long expandRanges(long bits, int index) {
    // The bit after a range minus the bit of its start is a mask of its rows.
    return (Long.expand(bits, getRangeEnds(index)) << 1) - Long.expand(bits, rangeStarts[index]);
  }

  /** Appends the ranges of {@link #batch} with their groups. */
  private void readGroups() {
    FunnelQuery query = context.getQuery();
    query.findOutputGroups(batch);
    int firstRange = count;
    count = MemoryAccount.checkArrayLength((long) count + batch.count);
    reserveRanges();
    System.arraycopy(batch.runs, 0, runs, firstRange, batch.count);
    System.arraycopy(batch.groups, 0, outputGroups, firstRange, batch.count);
    query.hiddenGrouping.findGroups(batch);
    System.arraycopy(batch.groups, 0, hiddenGroups, firstRange, batch.count);
  }

  /**
   * Tells from a sample whether {@link #mergeRanges} would remove most ranges from {@code first}
   * on.
   */
  private boolean hasEqualNeighbors(int first) {
    int changeCount = 0;
    for (int range = first + 1; range < count; range += SAMPLE_STRIDE) {
      changeCount +=
          StepMasks.testNonZero(
              (runs[range] ^ runs[range - 1])
                  | (outputGroups[range] ^ outputGroups[range - 1])
                  | (hiddenGroups[range] ^ hiddenGroups[range - 1]));
    }
    return 2 * SAMPLE_STRIDE * changeCount < count - first;
  }

  /**
   * Merges the adjacent ranges with equal runs and groups in each of the words {@code from..to}.
   */
  private void mergeRanges(int from, int to) {
    int target = firstRanges[from];
    for (int index = from; index < to; index++) {
      int first = firstRanges[index];
      int length = Long.bitCount(rangeStarts[index]);
      long changes =
          matchChanges(runs, first, length)
              | matchChanges(outputGroups, first, length)
              | matchChanges(hiddenGroups, first, length);
      long kept = (changes << 1 | 1) & Bitmaps.getLowBits(length);
      rangeStarts[index] = Long.expand(kept, rangeStarts[index]);
      firstRanges[index] = target;
      for (; kept != 0; kept &= kept - 1, target++) {
        int range = first + Long.numberOfTrailingZeros(kept);
        runs[target] = runs[range];
        outputGroups[target] = outputGroups[range];
        hiddenGroups[target] = hiddenGroups[range];
      }
    }
    count = target;
  }

  /**
   * Returns a bit for each of at least {@code length} values from {@code first} that differs from
   * the next.
   */
  private static long matchChanges(int[] values, int first, int length) {
    long changes = 0;
    for (int offset = 0; offset < length; offset += INTS.length()) {
      changes |=
          IntVector.fromArray(INTS, values, first + offset)
                  .compare(
                      VectorOperators.NE, IntVector.fromArray(INTS, values, first + offset + 1))
                  .toLong()
              << offset;
    }
    return changes;
  }

  private void readOrdinals(long runOrdinals, int first) {
    if (context.getQuery().keyPosition < 0) {
      Arrays.fill(ordinals, first, count, 0);
      return;
    }
    // This first pass overlaps the cache misses.
    for (int range = first; range < count; range += PREFETCH_STRIDE) {
      ordinals[range] = NativeMemory.getInt(runOrdinals, runs[range]);
    }
    for (int range = first; range < count; range++) {
      ordinals[range] = NativeMemory.getInt(runOrdinals, runs[range]);
    }
  }

  /** Fills {@link #batch} with rows that have their ranges as runs, and returns the next index. */
  private int listRows(long[] rowsByWord, int index, int end) {
    batch.clear(true);
    for (; index < end && batch.count < BATCH_ROW_COUNT; index++) {
      if (rowsByWord[index] != 0) {
        RowLister.listRows(
            rowsByWord[index],
            words[index] << 6,
            getRangeEnds(index),
            firstRanges[index],
            batch,
            batch.count);
        batch.count += Long.bitCount(rowsByWord[index]);
      }
    }
    return index;
  }

  private void resolveRanges() {
    for (int row = 0; row < batch.count; row++) {
      int range = batch.runs[row];
      batch.runs[row] = runs[range];
      batch.groups[row] = units[range];
    }
  }
}
