package io.loglake.ingest.json;

import io.loglake.core.vector.MapVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entries of a MAP column. The last of equal keys in a row wins. */
final class MapBuffer {
  /** Rows with more entries are checked for equal keys by hashing. */
  private static final int MAX_PAIRWISE_ENTRIES = 16;

  private final TextBuffer keys = new TextBuffer();
  private final TextBuffer values = new TextBuffer();
  private final BitSet nullValues = new BitSet();
  private final int[] offsets;
  private int rowCount;

  /** One bit per dictionary code, modulo 64, of the current row's keys. */
  private long keyBits;

  MapBuffer(int rowCapacity) {
    offsets = new int[rowCapacity + 1];
  }

  /** Discards the entries of {@code row} and later rows; skipped rows get no entries. */
  void startRow(int row) {
    for (int index = rowCount; index < row; index++) {
      offsets[index + 1] = offsets[index];
    }
    rowCount = row;
    keyBits = 0;
    if (keys.size() > offsets[row]) {
      truncateEntries(offsets[row]);
    }
  }

  /** Appends the key whose opening quote is at {@code start}, and returns its end. */
  int readKey(JsonScanner scanner, byte[] bytes, int start) {
    int end = keys.readString(scanner, bytes, start);
    addKeyBit();
    return end;
  }

  void appendKey(byte[] source, int start, int length) {
    keys.appendValue(source, start, length);
    addKeyBit();
  }

  private void addKeyBit() {
    int code = keys.getLastCode();
    keyBits |= code < 0 ? 0 : 1L << code;
  }

  /** Appends the value whose opening quote is at {@code start}, and returns its end. */
  int readValue(JsonScanner scanner, byte[] bytes, int start) {
    return values.readString(scanner, bytes, start);
  }

  void appendValue(byte[] source, int start, int length) {
    values.appendValue(source, start, length);
  }

  void appendNullValue() {
    nullValues.set(values.size());
    values.setSize(values.size() + 1);
  }

  void finishRow() {
    int firstEntry = offsets[rowCount];
    if (Long.bitCount(keyBits) != keys.size() - firstEntry && mayHaveEqualKeys(firstEntry)) {
      removeEqualKeys(firstEntry);
    }
    offsets[++rowCount] = keys.size();
  }

  long measureText(int row) {
    long byteCount = 0;
    for (int entry = offsets[row]; entry < offsets[row + 1]; entry++) {
      byteCount += keys.getValue(entry).length;
      byteCount += nullValues.get(entry) ? 0 : values.getValue(entry).length;
    }
    return byteCount;
  }

  MapVector takeVector(int size, boolean @Nullable [] nulls) {
    startRow(size);
    boolean[] valueNulls = nullValues.isEmpty() ? null : new boolean[values.size()];
    if (valueNulls != null) {
      nullValues.stream().forEach(entry -> valueNulls[entry] = true);
    }
    nullValues.clear();
    rowCount = 0;
    return new MapVector(
        Arrays.copyOf(offsets, size + 1),
        keys.takeVector(null),
        values.takeVector(valueNulls),
        nulls,
        size);
  }

  long getRetainedBytes() {
    return keys.getRetainedBytes() + values.getRetainedBytes();
  }

  /** The buffer must be empty. */
  void releaseMemory() {
    keys.releaseMemory();
    values.releaseMemory();
  }

  private boolean mayHaveEqualKeys(int firstEntry) {
    if (keys.size() - firstEntry > MAX_PAIRWISE_ENTRIES) {
      return true;
    }
    for (int right = firstEntry + 1; right < keys.size(); right++) {
      for (int left = firstEntry; left < right; left++) {
        if (keys.areEqual(left, right)) {
          return true;
        }
      }
    }
    return false;
  }

  private void removeEqualKeys(int firstEntry) {
    Map<ByteBuffer, byte @Nullable []> entries = new LinkedHashMap<>();
    for (int entry = firstEntry; entry < keys.size(); entry++) {
      entries.put(
          ByteBuffer.wrap(keys.getValue(entry)),
          nullValues.get(entry) ? null : values.getValue(entry));
    }
    truncateEntries(firstEntry);
    entries.forEach(
        (key, value) -> {
          keys.appendValue(
              Arrays.copyOf(key.array(), key.capacity() + JsonScanner.PADDING_BYTES),
              0,
              key.capacity());
          if (value == null) {
            appendNullValue();
          } else {
            appendValue(
                Arrays.copyOf(value, value.length + JsonScanner.PADDING_BYTES), 0, value.length);
          }
        });
  }

  private void truncateEntries(int entryCount) {
    nullValues.clear(entryCount, keys.size());
    keys.setSize(entryCount);
    values.setSize(entryCount);
  }
}
