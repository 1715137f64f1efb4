package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeArray;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the bucket key of each run of a segment, for a {@link FixedColumn} or a {@link
 * TextKeyColumn}.
 */
public final class RunKeys implements AutoCloseable {
  private final boolean isText;
  private final List<DensePage> numbers = new ArrayList<>();
  private int runCount;

  /** The sections of a {@link TextKeyColumn}. */
  private final LongArrayList directory = new LongArrayList();

  private final NativeArray offsets = new NativeArray();
  private final NativeArray bytes = new NativeArray();
  private int keyCount;
  private int byteCount;
  private int minKeyBytes = Integer.MAX_VALUE;
  private int maxKeyBytes;
  private boolean hasNullKey;

  public RunKeys(DataType type) {
    isText = !type.isLongBacked();
  }

  /**
   * Adds {@code count} runs. {@code runKeys} has the ascending position of each run's key among the
   * flat {@code keys}, none of which was added before. It is overwritten.
   */
  public void addRuns(ColumnVector keys, int[] runKeys, int count) {
    if (keys instanceof BytesVector text) {
      int usedCount = markKeyStarts(runKeys, count, -1);
      addText(
          KeyPacking.packKeys(usedCount == text.size() ? text : text.gather(runKeys, usedCount)));
    } else {
      numbers.add(DensePage.of(keys.gather(runKeys, count)));
    }
    runCount += count;
  }

  /**
   * As {@link #addRuns}, for text keys in the form of {@link KeyPacking}. The key of the first run
   * may equal that of the last run so far.
   */
  public void addPackedRuns(BytesVector packed, int[] runKeys, int count) {
    int usedCount = markKeyStarts(runKeys, count, isLastKey(packed, runKeys[0]) ? runKeys[0] : -1);
    addText(usedCount == packed.size() ? packed : packed.gather(runKeys, usedCount));
    runCount += count;
  }

  public Block build() {
    if (!isText) {
      return NumberColumnEncoder.encodeNumbers(
          numbers, runCount, RowMapping.ofSingleRows(runCount));
    }
    int keyBytes = minKeyBytes == maxKeyBytes ? maxKeyBytes : 0;
    return Block.create(
        new long[] {ColumnCodec.TEXT, keyCount, hasNullKey ? 1 : 0, keyBytes},
        MemorySegment.ofArray(directory.toLongArray()),
        offsets
            .asSegment()
            .asSlice(0, minKeyBytes < maxKeyBytes ? Integer.BYTES * (keyCount + 1L) : 0),
        bytes.asSegment().asSlice(0, byteCount));
  }

  @Override
  public void close() {
    offsets.close();
    bytes.close();
  }

  /**
   * Extends the directory, moves the distinct {@code runKeys} to the start, and returns their
   * count. Omits {@code addedKey}, the position of a key that was added before, or -1.
   */
  private int markKeyStarts(int[] runKeys, int count, int addedKey) {
    int usedCount = 0;
    for (int index = 0, previousKey = addedKey; index < count; index++) {
      int run = runCount + index;
      if (run % Integer.SIZE == 0) {
        directory.add((long) (keyCount + usedCount) << Integer.SIZE);
      }
      int startsKey = Integer.signum(runKeys[index] - previousKey);
      directory.elements()[run / Integer.SIZE] |= (long) startsKey << run % Integer.SIZE;
      previousKey = runKeys[index];
      runKeys[usedCount] = previousKey;
      usedCount += startsKey;
    }
    return usedCount;
  }

  private boolean isLastKey(BytesVector packed, int position) {
    if (keyCount == 0 || packed.isNull(position) != (hasNullKey && keyCount == 1)) {
      return false;
    }
    int start = NativeMemory.getInt(offsets.getAddress(), keyCount - 1);
    return bytes
            .asSegment()
            .asSlice(start, byteCount - start)
            .mismatch(
                MemorySegment.ofArray(packed.bytes())
                    .asSlice(packed.offsets()[position], packed.getLength(position)))
        < 0;
  }

  private void addText(BytesVector packed) {
    int length = packed.offsets()[packed.size()];
    bytes.ensureCapacity(Math.addExact(byteCount, length));
    offsets.ensureCapacity(Integer.BYTES * (keyCount + packed.size() + 1L));
    NativeMemory.setBytes(bytes.getAddress() + byteCount, packed.bytes(), 0, length);
    for (int key = 0; key < packed.size(); key++) {
      NativeMemory.setInt(offsets.getAddress(), keyCount++, byteCount + packed.offsets()[key]);
      minKeyBytes = Math.min(minKeyBytes, packed.getLength(key));
      maxKeyBytes = Math.max(maxKeyBytes, packed.getLength(key));
      hasNullKey |= packed.isNull(key);
    }
    byteCount += length;
    NativeMemory.setInt(offsets.getAddress(), keyCount, byteCount);
  }
}
