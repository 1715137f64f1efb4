package io.loglake.scan.group;

import io.loglake.cache.block.PackedArray;
import io.loglake.cache.block.PackedScan;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.EntryIndex;
import io.loglake.scan.filter.KernelDeclinedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers one column of one segment at the first row of each range of a batch. Not thread-safe. */
public final class ColumnReader {
  /** Loading every n-th row first lets the cache misses of several runs overlap. */
  static final int PREFETCH_STRIDE = 16;

  private final SegmentReader reader;
  private final Column column;
  private final CachedColumn values;
  private @Nullable EntryIndex entryIndex;
  private @Nullable PackedScan scan;
  private int[] storedBuffer = new int[0];
  private int[] indexBuffer = new int[0];
  private int[] entryBuffer = new int[0];
  private long @Nullable [] numbersByCode;
  private long readValueCount;

  public ColumnReader(SegmentReader reader, Column column) {
    this.reader = reader;
    this.column = column;
    values = reader.getColumn(column);
    if (values instanceof FixedColumn fixed) {
      fixed.getDictionary().recordBlockRead(fixed.isCoded());
    }
  }

  /** Returns null if the column has no stored integers. */
  @Nullable FixedColumn getFixedColumn() {
    return values instanceof FixedColumn fixed ? fixed : null;
  }

  boolean hasConstantRuns() {
    return values instanceof FixedColumn fixed && !hasEntryPerRow(fixed);
  }

  boolean hasMixedRuns() {
    return !(values instanceof FixedColumn fixed && fixed.getEntryCount() == 0);
  }

  private EntryIndex getEntryIndex() {
    if (entryIndex == null) {
      entryIndex = new EntryIndex(reader, column.fieldId(), (FixedColumn) values);
    }
    return entryIndex;
  }

  /** See {@link ExpressionReader#tryReadNonNullRows}. */
  @Nullable ColumnVector tryReadNonNullRows(RangeBatch batch, IntArrayList groups) {
    if (!(values instanceof FixedColumn fixed && fixed.isSparse())) {
      return null;
    }
    EntryIndex index = getEntryIndex();
    int count =
        batch.isPerRow ? listEntriesOfRows(index, batch) : listEntriesOfRanges(index, batch);
    groups.size(Math.max(groups.size(), count));
    int[] valueGroups = groups.elements();
    PackedArray entries = index.getEntries();
    long[] stored = new long[count];
    for (int value = 0; value < count; value++) {
      stored[value] = entries.getElement(entryBuffer[value]);
      valueGroups[value] = batch.groups[indexBuffer[value]];
    }
    return fixed.decodeStored(stored);
  }

  /**
   * Lists the rows of {@code batch} that have an entry in {@link #indexBuffer}, and their entries
   * in {@link #entryBuffer}. Returns their number.
   */
  private int listEntriesOfRows(EntryIndex entries, RangeBatch batch) {
    ensureCapacity(batch.count + RangeBatch.UNROLLED_ROW_COUNT);
    int[] indexes = indexBuffer;
    int[] rows = batch.rows;
    int count = batch.matchRows(entries::getEntryRows, indexes);
    for (int index = 0; index < count; index++) {
      entryBuffer[index] = entries.findEntry(rows[indexes[index]]);
    }
    return count;
  }

  /** As {@link #listEntriesOfRows}; a range is listed once for each of its entries. */
  private int listEntriesOfRanges(EntryIndex entries, RangeBatch batch) {
    // Without branches in this first pass, the cache misses overlap.
    int[] ranges = new int[batch.count];
    int rangeCount = 0;
    int count = 0;
    for (int range = 0; range < ranges.length; range++) {
      int entryCount =
          Long.bitCount(entries.getEntryRows(batch.rows[range] >>> 6) & batch.masks[range]);
      ranges[rangeCount] = range;
      rangeCount += Integer.signum(entryCount);
      count += entryCount;
    }
    ensureCapacity(count + RangeBatch.UNROLLED_ROW_COUNT);
    for (int index = 0, end = 0; index < rangeCount; index++) {
      int range = ranges[index];
      int word = batch.rows[range] >>> 6;
      int firstEntry = entries.getFirstEntry(word);
      // The selected rows as positions among the entries of the word.
      long bits = Long.compress(batch.masks[range], entries.getEntryRows(word));
      int position = end;
      end += Long.bitCount(bits);
      do {
        for (int step = 0;
            step < RangeBatch.UNROLLED_ROW_COUNT;
            step++, position++, bits &= bits - 1) {
          indexBuffer[position] = range;
          entryBuffer[position] = firstEntry + Long.numberOfTrailingZeros(bits);
        }
      } while (bits != 0);
    }
    return count;
  }

  private void ensureCapacity(int count) {
    indexBuffer = IntArrays.grow(indexBuffer, count, 0);
    entryBuffer = IntArrays.grow(entryBuffer, count, 0);
  }

  /**
   * Sets the mark of each of {@code runs[0..count)} whose rows may differ to {@link
   * Grouping#MIXED}.
   */
  void markMixedRuns(int[] runs, int count, int[] marks) {
    if (!(values instanceof FixedColumn fixed) || hasEntryPerRow(fixed)) {
      Arrays.fill(marks, 0, count, Grouping.MIXED);
    } else if (fixed.getEntryCount() > 0) {
      for (int index = 0; index < count; index++) {
        // A mixed run has entries, so the difference is negative and its sign fills the mark.
        marks[index] |=
            (fixed.getFirstEntry(runs[index]) - fixed.getFirstEntry(runs[index] + 1)) >> 31;
      }
    }
  }

  /** Returns whether the column has stored integers of up to 32 bits. */
  boolean hasStoredInts() {
    return values instanceof FixedColumn fixed && fixed.getEntries().bits() <= Integer.SIZE;
  }

  /** Writes the stored integers of a column that {@link #hasStoredInts}. */
  void readStored(RangeBatch batch, int[] target) {
    FixedColumn fixed = (FixedColumn) values;
    // Only constant runs have ranges that are not single rows.
    if (fixed.getEntryCount() == 0 || !batch.isPerRow) {
      fixed.getRunValues().gatherElements(batch.runs, 0, batch.count, target);
    } else if (hasEntryPerRow(fixed)) {
      readFlatEntries(fixed.getEntries(), batch, target);
    } else {
      if (fixed.isSparse()) {
        Arrays.fill(target, 0, batch.count, 0);
      } else {
        fixed.getRunValues().gatherElements(batch.runs, 0, batch.count, target);
      }
      readListedEntries(getEntries(fixed), listEntries(fixed, batch), target);
    }
  }

  public ColumnVector readValues(RangeBatch batch) {
    if (values instanceof TimeColumn times) {
      return readTimes(times, batch);
    }
    if (!(values instanceof FixedColumn fixed)) {
      RowRanges rows = batch.listFirstRows(reader.getRuns());
      if (SegmentReader.splitRangesByTextBytes(rows, List.of(values)).size() > 1) {
        throw new KernelDeclinedException(
            Counter.DECLINED_MEMORY, "the text exceeds one batch: column=" + column.name());
      }
      return values.readValues(rows);
    }
    if (!hasStoredInts()) {
      return fixed.decodeStored(readStoredLongs(fixed, batch));
    }
    storedBuffer = IntArrays.grow(storedBuffer, batch.count + RowLister.PADDING, 0);
    readStored(batch, storedBuffer);
    if (!fixed.isCoded()) {
      return fixed.decodeStored(widenInts(storedBuffer, batch.count));
    }
    return findNumbersByCode(fixed, batch.count) instanceof long[] numbers
        ? decodeNumbers(storedBuffer, batch.count, numbers)
        : fixed.getDictionary().decodeCodes(Arrays.copyOf(storedBuffer, batch.count), batch.count);
  }

  private static long[] widenInts(int[] unsigned, int count) {
    long[] longs = new long[count];
    for (int index = 0; index < count; index++) {
      longs[index] = Integer.toUnsignedLong(unsigned[index]);
    }
    return longs;
  }

  /** As {@link #readStored}, for 64 bits. */
  private long[] readStoredLongs(FixedColumn fixed, RangeBatch batch) {
    long[] stored = new long[batch.count];
    if (batch.isPerRow && hasEntryPerRow(fixed)) {
      fixed.getEntries().gatherElements(batch.rows, stored);
      return stored;
    }
    if (!(batch.isPerRow && fixed.isSparse() && fixed.getEntryCount() > 0)) {
      fixed.getRunValues().gatherElements(batch.runs, stored);
    }
    if (batch.isPerRow && fixed.getEntryCount() > 0) {
      PackedArray entries = getEntries(fixed);
      for (int index = 0, count = listEntries(fixed, batch); index < count; index++) {
        stored[indexBuffer[index]] = entries.getElement(entryBuffer[index]);
      }
    }
    return stored;
  }

  private PackedArray getEntries(FixedColumn fixed) {
    return fixed.isSparse() ? getEntryIndex().getEntries() : fixed.getEntries();
  }

  private int listEntries(FixedColumn fixed, RangeBatch batch) {
    return !fixed.isSparse() && Condition.hasLongRuns(reader.getRuns())
        ? listEntriesOfRuns(fixed, batch)
        : listEntriesOfRows(getEntryIndex(), batch);
  }

  /**
   * Returns the sum of each range, or null unless the column is flat and 64 of its values cannot
   * overflow.
   */
  @Nullable LongVector trySumRanges(RangeBatch batch) {
    if (!(values instanceof FixedColumn fixed) || fixed.isSparse() || !hasEntryPerRow(fixed)) {
      return null;
    }
    long[] numbers =
        column.type().equals(DataType.INTEGER) ? findNumbersByCode(fixed, batch.count) : null;
    if (numbers == null
        && (fixed.isCoded()
            || fixed.getEntries().bits() > Integer.SIZE
            || fixed.getBase() != (int) fixed.getBase())) {
      return null;
    }
    long[] sums = new long[batch.count];
    boolean[] nulls = new boolean[batch.count];
    // This first pass overlaps the cache misses of all ranges.
    fixed.getEntries().gatherElements(batch.rows, sums);
    for (int range = 0; range < sums.length; range++) {
      int firstRow = batch.rows[range] & -Long.SIZE;
      long sum = 0;
      int valueCount = 0;
      for (long mask = batch.masks[range]; mask != 0; mask &= mask - 1) {
        long stored = fixed.getEntry(firstRow + Long.numberOfTrailingZeros(mask));
        sum += numbers == null ? stored : numbers[(int) stored];
        valueCount += Long.signum(stored);
      }
      sums[range] = numbers == null ? sum + valueCount * fixed.getBase() : sum;
      nulls[range] = valueCount == 0;
    }
    return new LongVector(sums, nulls, sums.length);
  }

  /**
   * Returns null unless the column has coded numbers, and the values read so far justify decoding
   * its dictionary.
   */
  private long @Nullable [] findNumbersByCode(FixedColumn fixed, int valueCount) {
    readValueCount += valueCount;
    if (numbersByCode == null
        && fixed.isCoded()
        && column.type().isLongBacked()
        && fixed.getDictionary().getCodeLimit()
            <= Math.min(readValueCount, ValueDictionary.SMALL_CODE_LIMIT)) {
      int codeLimit = fixed.getDictionary().getCodeLimit();
      numbersByCode =
          ((LongVector)
                  fixed.getDictionary().decodeCodes(Batches.createRange(0, codeLimit), codeLimit))
              .values();
      numbersByCode[ValueDictionary.NULL_CODE] = 0;
    }
    return numbersByCode;
  }

  private static LongVector decodeNumbers(int[] codes, int count, long[] numbers) {
    long[] decoded = new long[count];
    int minCode = Integer.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      minCode = Math.min(minCode, codes[index]);
      decoded[index] = numbers[codes[index]];
    }
    if (minCode != ValueDictionary.NULL_CODE) {
      return new LongVector(decoded, null, count);
    }
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = codes[index] == ValueDictionary.NULL_CODE;
    }
    return new LongVector(decoded, nulls, count);
  }

  private LongVector readTimes(TimeColumn times, RangeBatch batch) {
    Runs runs = reader.getRuns();
    long[] millis = new long[batch.count];
    boolean[] nulls = new boolean[batch.count];
    for (int index = 0; index < millis.length; index++) {
      millis[index] = runs.getMinTime(batch.runs[index]) + times.getOffset(batch.rows[index]);
      nulls[index] = millis[index] == Long.MIN_VALUE;
    }
    return new LongVector(
        millis, runs.getTimes().minMillis() == Long.MIN_VALUE ? nulls : null, millis.length);
  }

  private boolean hasEntryPerRow(FixedColumn fixed) {
    return fixed.getEntryCount() == reader.getRuns().getRowCount();
  }

  private void readListedEntries(PackedArray entries, int count, int[] target) {
    entries.gatherElements(entryBuffer, 0, count, entryBuffer);
    for (int index = 0; index < count; index++) {
      target[indexBuffer[index]] = entryBuffer[index];
    }
  }

  private void readFlatEntries(PackedArray entries, RangeBatch batch, int[] target) {
    if (batch.denseRows == null
        || target.length < batch.count + RowLister.PADDING
        || !PackedScan.canCopy(entries)) {
      entries.prefetchElements(batch.rows, batch.count, PREFETCH_STRIDE);
      entries.gatherElements(batch.rows, 0, batch.count, target);
      return;
    }
    if (scan == null) {
      scan = new PackedScan(entries);
    }
    scan.copyElements(batch.denseRows, batch.firstWord, batch.endWord, target);
  }

  /** As {@link #listEntriesOfRows}, for runs that are long enough to need no index. */
  private int listEntriesOfRuns(FixedColumn fixed, RangeBatch batch) {
    ensureCapacity(batch.count);
    int[] indexes = indexBuffer;
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      int run = batch.runs[index];
      indexes[count] = index;
      // Keeps the index if its run has entries.
      count += (fixed.getFirstEntry(run) - fixed.getFirstEntry(run + 1)) >>> 31;
    }
    Runs runs = reader.getRuns();
    for (int index = 0; index < count; index++) {
      int run = batch.runs[indexes[index]];
      entryBuffer[index] =
          fixed.getFirstEntry(run) + batch.rows[indexes[index]] - runs.getStart(run);
    }
    return count;
  }
}
