package io.loglake.format;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ParquetSchema;
import io.loglake.format.encoding.ParquetSchema.Leaf;
import io.loglake.format.encoding.RleHybrid;
import java.util.Arrays;

/** Encodes the repetition and definition levels of one page of a leaf column at a time. */
final class PageLevels {
  private static final int MIN_SECTION_BYTES = 256;
  private static final int MIN_REPETITION_SECTION_BYTES = 1024;

  private final Leaf leaf;
  private final ByteSink encoded = new ByteSink();

  /** One level a byte, padded for whole words. */
  private byte[] levels = new byte[0];

  private byte[] repetitionLevels = new byte[0];
  private int repetitionBytes;
  private int levelCount;

  PageLevels(Leaf leaf) {
    this.leaf = leaf;
  }

  int getLevelCount() {
    return levelCount;
  }

  /** Encodes the levels of a column that is not a map, and returns its count of values. */
  int encodeFlatLevels(ColumnVector values) {
    levelCount = values.size();
    encoded.clear();
    int valueCount = levelCount - flagValues(values);
    if (leaf.maxDefinitionLevel() == 0) {
      requireNoNull(valueCount == levelCount);
    } else if (valueCount == levelCount) {
      encoded.writeInt(0);
      RleHybrid.writeRun(1, levelCount, 1, encoded);
      finishLevels(0);
    } else {
      writeLevels(levels, 1);
    }
    return valueCount;
  }

  /**
   * Encodes the levels of {@code entries}, a child of {@code maps}, and returns its value count.
   */
  int encodeMapLevels(MapVector maps, ColumnVector entries, int emptyMapLevel) {
    int maxLevel = leaf.maxDefinitionLevel();
    int nullCount = flagValues(entries);
    requireNoNull(nullCount == 0 || maxLevel > emptyMapLevel + 1);
    int capacity = maps.size() + entries.size();
    levels = reserveLevels(levels, capacity);
    repetitionLevels = reserveLevels(repetitionLevels, capacity);
    Arrays.fill(levels, 0, capacity, (byte) maxLevel);
    Arrays.fill(repetitionLevels, 0, capacity, (byte) 1);
    int[] offsets = maps.offsets();
    int count = 0;
    for (int row = 0; row < maps.size(); row++) {
      int length = offsets[row + 1] - offsets[row];
      int emptyMask = (length - 1) >> 31;
      repetitionLevels[count] = 0;
      levels[count] = (byte) (maxLevel + ((emptyMapLevel - maxLevel) & emptyMask));
      if (maps.isNull(row) && length == 0) {
        requireNoNull(emptyMapLevel > 0);
        levels[count] = 0;
      }
      for (int entry = 0; nullCount > 0 && entry < length; entry++) {
        levels[count + entry] =
            (byte) (entries.isNull(offsets[row] + entry) ? maxLevel - 1 : maxLevel);
      }
      count += length - emptyMask;
    }
    levelCount = count;
    encoded.clear();
    writeLevels(repetitionLevels, 1);
    repetitionBytes = encoded.size();
    writeLevels(levels, ParquetSchema.getLevelBits(maxLevel));
    return entries.size() - nullCount;
  }

  /** Moves the values of the rows that {@link #encodeFlatLevels} found present to the front. */
  void removeNulls(long[] numbers) {
    byte[] flags = levels;
    for (int row = 0, count = 0; row < levelCount; row++) {
      numbers[count] = numbers[row];
      count += flags[row];
    }
  }

  /** Starts a page body with the levels. */
  void writeTo(ByteSink body) {
    body.write(encoded.getArray(), 0, repetitionBytes);
    if (repetitionBytes >= MIN_REPETITION_SECTION_BYTES) {
      body.endSection();
    }
    body.write(encoded.getArray(), repetitionBytes, encoded.size() - repetitionBytes);
    if (encoded.size() >= MIN_SECTION_BYTES) {
      body.endSection();
    }
  }

  /** Returns the NULL count. Unless it is zero, {@link #levels} has 1 for each value, else 0. */
  private int flagValues(ColumnVector values) {
    int size = values.size();
    if (values instanceof DictionaryVector dictionaryValues) {
      int[] codes = dictionaryValues.codes();
      int nullCount = 0;
      for (int row = 0; row < size; row++) {
        nullCount += codes[row] >>> 31;
      }
      levels = reserveLevels(levels, size);
      for (int row = 0; nullCount > 0 && row < size; row++) {
        levels[row] = (byte) (~codes[row] >>> 31);
      }
      return nullCount;
    }
    if (!(VectorSlice.getNulls(values) instanceof boolean[] nulls)) {
      return 0;
    }
    byte[] flags = levels = reserveLevels(levels, size);
    for (int row = 0; row < size; row++) {
      flags[row] = (byte) (nulls[row] ? 0 : 1);
    }
    ByteSink.LONGS.set(flags, size, 0L);
    int valueCount = 0;
    for (int row = 0; row < size; row += Long.BYTES) {
      valueCount += Long.bitCount((long) ByteSink.LONGS.get(flags, row));
    }
    return size - valueCount;
  }

  private static byte[] reserveLevels(byte[] array, int count) {
    return array.length < count + Long.BYTES ? new byte[count + count / 4 + Long.BYTES] : array;
  }

  private void writeLevels(byte[] values, int bitWidth) {
    int start = encoded.size();
    encoded.writeInt(0);
    RleHybrid.encodeLevels(values, levelCount, bitWidth, encoded);
    finishLevels(start);
  }

  private void finishLevels(int start) {
    ByteSink.INTS.set(encoded.getArray(), start, encoded.size() - start - Integer.BYTES);
  }

  private void requireNoNull(boolean hasNoNull) {
    if (!hasNoNull) {
      throw new IllegalArgumentException("NULL in a required column: path=" + leaf.path());
    }
  }
}
