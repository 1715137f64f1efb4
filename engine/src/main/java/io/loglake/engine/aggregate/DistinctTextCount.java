package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code count(DISTINCT x)} of text. Like {@link DistinctLongCount}, it appends the values to hash
 * partitions, and later removes the duplicates of one partition at a time within the CPU cache.
 */
final class DistinctTextCount implements Accumulator {
  private static final int PARTITION_BITS = 6;
  private static final int MIN_COMPACTED_BYTES = 1 << 17;

  private final MemoryAccount memory;
  private final @Nullable Partition[] partitions = new Partition[1 << PARTITION_BITS];

  /** By group, the values in the partitions. */
  private long[] counts = new long[0];

  /**
   * A linear-probing table of the partition being compacted: one more than an index of its values,
   * or 0.
   */
  private int[] slots = new int[0];

  DistinctTextCount(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    counts = memory.grow(counts, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    ColumnVector input = arguments.getColumn(0);
    DictionaryVector encoded = input instanceof DictionaryVector vector ? vector : null;
    BytesVector text = encoded == null ? (BytesVector) input : encoded.dictionary();
    for (int row = 0; row < arguments.rowCount(); row++) {
      if (!input.isNull(row)) {
        int position = encoded == null ? row : encoded.codes()[row];
        addValue(groups[row], text.bytes(), text.offsets()[position], text.offsets()[position + 1]);
      }
    }
  }

  private void addValue(int group, byte[] source, int start, int end) {
    long hash = Hashes.mix(Hashes.hashBytes(source, start, end) + group);
    int index = (int) (hash >>> (Long.SIZE - PARTITION_BITS));
    Partition partition = partitions[index];
    if (partition == null) {
      partition = new Partition();
      partitions[index] = partition;
    }
    counts[group]++;
    partition.appendValue(hash >>> Integer.SIZE | (long) group << Integer.SIZE, source, start, end);
  }

  @Override
  public LongVector getResults(int start, int count) {
    for (Partition partition : partitions) {
      if (partition != null && partition.getSizeBytes() > partition.compactedBytes) {
        partition.removeDuplicates();
      }
    }
    return new LongVector(Arrays.copyOfRange(counts, start, start + count), null, count);
  }

  private final class Partition {
    /** For each value, its group in the high half and its hash in the low half. */
    private long[] tags = new long[0];

    private int[] offsets = memory.grow(new int[0], 1);
    private byte[] bytes = new byte[0];
    private int size;
    private long compactedBytes;

    long getSizeBytes() {
      return offsets[size] + (long) Long.BYTES * size;
    }

    void appendValue(long tag, byte[] source, int start, int end) {
      if (getSizeBytes() >= Math.max(MIN_COMPACTED_BYTES, 3 * compactedBytes)) {
        removeDuplicates();
      }
      if (size == tags.length || end - start > bytes.length - offsets[size]) {
        tags = memory.grow(tags, size + 1L);
        offsets = memory.grow(offsets, tags.length + 1L);
        bytes = memory.grow(bytes, (long) offsets[size] + end - start);
      }
      storeValue(tag, source, start, end);
    }

    private void storeValue(long tag, byte[] source, int start, int end) {
      System.arraycopy(source, start, bytes, offsets[size], end - start);
      tags[size] = tag;
      offsets[size + 1] = offsets[size] + end - start;
      size++;
    }

    void removeDuplicates() {
      int oldSize = size;
      int slotCount = MemoryAccount.checkArrayLength(4 * Long.highestOneBit(oldSize));
      slots = memory.grow(slots, slotCount);
      Arrays.fill(slots, 0, slotCount, 0);
      size = 0;
      for (int index = 0, start = 0; index < oldSize; index++) {
        int end = offsets[index + 1];
        int slot = findSlot(tags[index], start, end, slotCount - 1);
        if (slots[slot] == 0) {
          storeValue(tags[index], bytes, start, end);
          slots[slot] = size;
        } else {
          counts[(int) (tags[index] >>> Integer.SIZE)]--;
        }
        start = end;
      }
      compactedBytes = getSizeBytes();
    }

    private int findSlot(long tag, int start, int end, int slotMask) {
      for (int slot = (int) tag & slotMask; ; slot = (slot + 1) & slotMask) {
        int index = slots[slot] - 1;
        if (index < 0
            || (tags[index] == tag
                && Arrays.equals(bytes, offsets[index], offsets[index + 1], bytes, start, end))) {
          return slot;
        }
      }
    }
  }
}
