package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import java.util.Arrays;

/** The text keys of a segment: each distinct key once, in the form of {@link KeyPacking}. */
public final class TextKeyColumn implements CachedColumn {
  private final int keyCount;

  /** Whether key 0 is NULL, which sorts first. */
  private final boolean hasNullKey;

  /** The length of every packed key, or 0 if they differ and have {@link #offsets}. */
  private final int keyBytes;

  /**
   * A word for every 32 runs. Its low half has a bit for each run that starts a key, and its high
   * half counts the keys of earlier words.
   */
  private final long directory;

  private final long offsets;
  private final long bytes;

  TextKeyColumn(Block block) {
    keyCount = (int) block.getHeader(1);
    hasNullKey = block.getHeader(2) != 0;
    keyBytes = (int) block.getHeader(3);
    directory = block.getSection(0);
    offsets = block.getSection(1);
    bytes = block.getSection(2);
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the index of the key of {@code run} among the distinct keys. */
  public int findKey(int run) {
    long word = NativeMemory.getLong(directory, run / Integer.SIZE);
    // The shift drops the bits of the runs after this one.
    return (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word << ~run) - 1;
  }

  /** Returns the packed keys at {@code indexes[0..count)}. */
  public BytesVector readPackedKeys(int[] indexes, int count) {
    int[] ends = new int[count + 1];
    boolean[] nulls = hasNullKey ? new boolean[count] : null;
    for (int position = 0; position < count; position++) {
      ends[position + 1] =
          Math.addExact(
              ends[position], getOffset(indexes[position] + 1) - getOffset(indexes[position]));
      if (nulls != null) {
        nulls[position] = indexes[position] == 0;
      }
    }
    byte[] packed = new byte[ends[count]];
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && indexes[end] == indexes[end - 1] + 1) {
        end++;
      }
      NativeMemory.copyBytes(
          bytes + getOffset(indexes[start]), packed, ends[start], ends[end] - ends[start]);
    }
    return new BytesVector(packed, ends, nulls, count);
  }

  @Override
  public ColumnVector readValues(RowRanges ranges) {
    int[] indexes = new int[ranges.getCount()];
    int[] codes = new int[ranges.getRowCount()];
    int count = 0;
    for (int range = 0, position = 0;
        range < indexes.length;
        position += ranges.getLength(range++)) {
      int key = findKey(ranges.getRun(range));
      boolean isNull = hasNullKey && key == 0;
      if (!isNull && (count == 0 || indexes[count - 1] != key)) {
        indexes[count++] = key;
      }
      Arrays.fill(codes, position, position + ranges.getLength(range), isNull ? -1 : count - 1);
    }
    BytesVector keys = KeyPacking.unpackKeys(readPackedKeys(indexes, count));
    return new DictionaryVector(
        codes, new BytesVector(keys.bytes(), keys.offsets(), null, count), codes.length);
  }

  private int getOffset(int key) {
    return keyBytes > 0 ? keyBytes * key : NativeMemory.getInt(offsets, key);
  }
}
