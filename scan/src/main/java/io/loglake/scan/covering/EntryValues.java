package io.loglake.scan.covering;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Column;
import io.loglake.core.vector.LongVector;
import io.loglake.scan.filter.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The non-NULL values of a long-backed column in the order of a {@link CoveringIndex}. Each has its
 * entry and its offset in that entry.
 */
final class EntryValues {
  private static final int CHUNK_ROWS = 16_384;
  private static final int POSITION_BYTES = Integer.BYTES + Character.BYTES;

  final int fieldId;
  final int valueCount;
  private final long listStarts;
  private final long records;
  private final int width;
  private final long base;

  private record ValuesName(int fieldId) {}

  EntryValues(CoveringIndex index, Column column) {
    fieldId = column.fieldId();
    Block block = index.getPart(new ValuesName(fieldId), () -> buildBlock(index, column));
    width = (int) block.getHeader(0);
    base = block.getHeader(1);
    valueCount = (int) block.getHeader(2);
    listStarts = block.getSection(0);
    records = block.getSection(1);
  }

  int getFirstValue(int list) {
    return NativeMemory.getInt(listStarts, list);
  }

  /**
   * Returns the entry of {@code value}, and a larger number than any entry after the last value.
   */
  int getEntry(int value) {
    return NativeMemory.getInt(records + (long) (POSITION_BYTES + width) * value, 0);
  }

  int getOffset(int value) {
    return NativeMemory.getUnsignedShort(records + (long) (POSITION_BYTES + width) * value, 2);
  }

  /**
   * Adds the selected values of {@code batch}, which start at {@code firstValue}, to {@code
   * target}, which must have room. Returns the first value after the batch.
   *
   * @param valueGroups the result of {@link EntryGroups.Reader#findValueGroups}
   */
  int addValues(
      int firstValue, EntryBatch batch, Slices slices, long valueGroups, ValueList target) {
    int count = target.count;
    int value = firstValue;
    for (int position; (position = getEntry(value) - batch.firstEntry) < batch.count; value++) {
      int offset = getOffset(value) - batch.starts[position];
      int isSelected = (~offset & offset - batch.lengths[position]) >> 31;
      long slice = batch.slices[position];
      int group = Slices.getTarget(slice);
      if (valueGroups != 0) {
        group = (char) (NativeMemory.getUnsignedShort(valueGroups, value) - slices.groupBase);
      } else if (Slices.getKind(slice) == Slices.ROW_GROUPS) {
        group = slices.groups[group + (offset & isSelected)];
      }
      target.groups[count] = group;
      target.ordinals[count] = Slices.getOrdinal(slice);
      target.values[count] =
          base
              + NativeMemory.getUnsigned(
                  records + (long) (POSITION_BYTES + width) * value + POSITION_BYTES, width, 0);
      count -= isSelected;
    }
    target.count = count;
    return value;
  }

  private static Block buildBlock(CoveringIndex index, Column column) {
    RowValues rowValues = new RowValues(index.reader, column);
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(rowValues.span | 1), Byte.SIZE);
    ByteBuffer records =
        ByteBuffer.allocate(Math.multiplyExact(POSITION_BYTES + width, rowValues.values.size() + 2))
            .order(ByteOrder.LITTLE_ENDIAN);
    IntArrayList listStarts = new IntArrayList();
    int[] rows = index.createRowBuffer();
    int count = 0;
    for (int entry = 0; entry < index.entryCount; entry++) {
      if (entry == index.getFirstEntry(listStarts.size())) {
        listStarts.add(count);
      }
      for (int offset = 0, length = index.readRows(entry, rows); offset < length; offset++) {
        if (Bitmaps.isSet(rowValues.nonNullRows, rows[offset])) {
          int start = (POSITION_BYTES + width) * count++;
          records.putInt(start, entry).putChar(start + Integer.BYTES, (char) offset);
          records.putLong(start + POSITION_BYTES, rowValues.getValue(rows[offset]) - rowValues.min);
        }
      }
    }
    listStarts.add(count);
    records.putInt((POSITION_BYTES + width) * count, Integer.MAX_VALUE);
    return Block.create(
        new long[] {width, rowValues.min, count},
        MemorySegment.ofArray(listStarts.toIntArray()),
        MemorySegment.ofBuffer(records.limit((POSITION_BYTES + width) * (count + 1))));
  }

  /** The non-NULL values of a column by row. */
  private static final class RowValues {
    final LongArrayList values = new LongArrayList();
    final long[] nonNullRows;
    final long min;

    /** The unsigned difference between the largest and the smallest value. */
    final long span;

    private final int[] firstValueByWord;

    RowValues(SegmentReader reader, Column column) {
      Runs runs = reader.getRuns();
      CachedColumn source = reader.getColumn(column);
      nonNullRows = Bitmaps.createEmpty(runs.getRowCount());
      RowRanges ranges = new RowRanges();
      for (int run = 0, row = 0; run < runs.getRunCount(); ranges.clear()) {
        for (; run < runs.getRunCount() && ranges.getRowCount() < CHUNK_ROWS; run++) {
          ranges.addRange(run, 0, runs.getLength(run));
        }
        LongVector chunk = (LongVector) source.readValues(ranges);
        for (int position = 0; position < chunk.size(); position++, row++) {
          if (!chunk.isNull(position)) {
            Bitmaps.setBit(nonNullRows, row);
            values.add(chunk.values()[position]);
          }
        }
      }
      firstValueByWord = new int[nonNullRows.length + 1];
      for (int word = 0; word < nonNullRows.length; word++) {
        firstValueByWord[word + 1] = firstValueByWord[word] + Long.bitCount(nonNullRows[word]);
      }
      min = values.longStream().min().orElse(0);
      span = values.longStream().max().orElse(0) - min;
    }

    long getValue(int row) {
      return values.getLong(
          firstValueByWord[row >>> 6] + Long.bitCount(nonNullRows[row >>> 6] & ~(-1L << row)));
    }
  }
}
