package io.loglake.cache.order;

import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.cache.dictionary.Repeats;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads an input of {@link RowOrder} key by key, and holds one part of it at a time. */
final class InputCursor implements Comparable<InputCursor> {
  /** A sort prefix has a zero sign bit, the bucket and this many leading bits of the key. */
  private static final int PREFIX_KEY_BITS = Long.SIZE - 1 - Buckets.BUCKET_BITS;

  /** 2^64 divided by the golden ratio, whose multiples spread consecutive numbers evenly. */
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Iterator<DensePage> keyParts;
  private final Iterator<DensePage> timeParts;
  private final Iterator<DensePage> clusterParts;
  private final Repeats keyRepeats = new Repeats();

  /** The distinct keys of the current part, with the sort prefix and the first row of each. */
  private ColumnVector keys = new LongVector(new long[0], null, 0);

  private long[] prefixes = new long[0];
  private int[] keyStarts = {0};
  private int keyCount;
  private int key;
  private long[] times = new long[0];
  private int[] positions = new int[0];
  private int @Nullable [] clusterHashes;
  private int partPosition;

  /** {@code firstPosition} is the number of rows in the inputs before {@code input}. */
  InputCursor(RowOrder.Input input, int firstPosition) {
    keyParts = input.keys().iterator();
    timeParts = input.times().iterator();
    clusterParts = input.clusterValues().iterator();
    partPosition = firstPosition;
  }

  /** Decodes the next parts if the current one has no key left. Returns false at the end. */
  boolean findKey() {
    while (key == keyCount) {
      if (!keyParts.hasNext()) {
        return false;
      }
      partPosition += keyStarts[keyCount];
      findKeys(keyParts.next());
      times = RowHashes.hashValues(timeParts.next());
      listPositions(keyStarts[keyCount]);
      if (clusterParts.hasNext()) {
        foldClusterValues(RowHashes.hashValues(clusterParts.next()), keyStarts[keyCount]);
      }
    }
    return true;
  }

  /** Returns a number that orders the current key among all keys with another number. */
  long getPrefix() {
    return prefixes[key];
  }

  /** Compares the current key with one of the same bucket. */
  int compareKey(ColumnVector otherKeys, int position) {
    return KeyOrder.compareKeys(keys, key, otherKeys, position);
  }

  /** Returns the distinct keys of the current part, which stay valid. */
  ColumnVector getKeys() {
    return keys;
  }

  /** Returns the position in {@link #getKeys} of the last key that {@link #moveRows} has moved. */
  int getMovedKey() {
    return key - 1;
  }

  long getMovedPrefix() {
    return prefixes[key - 1];
  }

  /**
   * Moves the rows of the current key in this part to {@code batch}, and those of the next keys
   * whose prefixes ascend below {@code prefixLimit}.
   *
   * @param isNewKey false if the current key is the last one of {@code batch}
   */
  void moveRows(boolean isNewKey, long prefixLimit, KeyBatch batch) {
    int endKey = key + 1;
    while (endKey < keyCount
        && prefixes[endKey] < prefixLimit
        && prefixes[endKey] > prefixes[endKey - 1]) {
      endKey++;
    }
    int rowShift = batch.getRowCount() - keyStarts[key];
    batch.addRows(times, positions, clusterHashes, keyStarts[key], keyStarts[endKey]);
    for (key += isNewKey ? 0 : 1; key < endKey; key++) {
      batch.addKey(keys, key, rowShift + keyStarts[key]);
    }
  }

  @Override
  public int compareTo(InputCursor other) {
    if (getPrefix() != other.getPrefix()) {
      return Long.compare(getPrefix(), other.getPrefix());
    }
    int order = compareKey(other.keys, other.key);
    return order != 0 ? order : partPosition - other.partPosition;
  }

  private void listPositions(int rowCount) {
    int[] target = positions = IntArrays.grow(positions, rowCount, 0);
    for (int row = 0, first = partPosition; row < rowCount; row++) {
      target[row] = first + row;
    }
  }

  private void foldClusterValues(long[] values, int rowCount) {
    int[] target =
        clusterHashes =
            clusterHashes == null ? new int[rowCount] : IntArrays.grow(clusterHashes, rowCount, 0);
    for (int row = 0; row < rowCount; row++) {
      target[row] = (int) (values[row] * HASH_MULTIPLIER >>> Integer.SIZE);
    }
  }

  private void findKeys(DensePage part) {
    keyCount = keyRepeats.findSequences(part.values());
    // NULL sorts first, so the rows with a key are the last of the part.
    int nullCount = part.rowCount() - part.values().size();
    if (part.presence() instanceof long[] presence
        && BitSet.valueOf(presence).previousSetBit(nullCount - 1) >= 0) {
      throw InputMerger.createOrderError(Buckets.NULL_KEY_BUCKET);
    }
    int firstKey = Integer.signum(nullCount);
    keyStarts = IntArrays.grow(keyStarts, keyCount + 2, 0);
    keyStarts[0] = -1;
    System.arraycopy(keyRepeats.listStarts(), 0, keyStarts, firstKey, keyCount + 1);
    keyCount += firstKey;
    keys = KeyOrder.flattenKeys(part.values().gather(keyStarts, keyCount));
    keyStarts[0] = 0;
    prefixes = LongArrays.grow(prefixes, keyCount, 0);
    for (int index = 0; index < keyCount; index++) {
      keyStarts[index + 1] += nullCount;
      prefixes[index] =
          keys.isNull(index)
              ? 0
              : (long) Buckets.computeBucket(keys, index) << PREFIX_KEY_BITS
                  | getLeadingBits(index) >>> (Long.SIZE - PREFIX_KEY_BITS);
    }
    key = 0;
  }

  /** Returns a number whose unsigned order agrees with that of the keys. */
  private long getLeadingBits(int index) {
    if (!(keys instanceof BytesVector text)) {
      return ((LongVector) keys).values()[index] ^ Long.MIN_VALUE;
    }
    int start = text.offsets()[index];
    return text.getLength(index) >= Long.BYTES
        ? ByteBuffer.wrap(text.bytes()).getLong(start)
        : ByteBuffer.allocate(Long.BYTES)
            .put(text.bytes(), start, text.getLength(index))
            .getLong(0);
  }
}
