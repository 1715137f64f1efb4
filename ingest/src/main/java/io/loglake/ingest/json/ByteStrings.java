package io.loglake.ingest.json;

import io.loglake.core.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing sequence of byte strings. Its arrays are reused from batch to batch. */
final class ByteStrings {
  private byte[] bytes = new byte[256];
  private int[] offsets = new int[17];
  private int size;

  int size() {
    return size;
  }

  int getByteCount() {
    return offsets[size];
  }

  long getRetainedBytes() {
    return bytes.length + (long) Integer.BYTES * offsets.length;
  }

  /** Appends a value from a padded array. */
  void appendValue(byte[] source, int start, int length) {
    int offset = offsets[size];
    if (size + 2 > offsets.length || offset + length + JsonScanner.PADDING_BYTES > bytes.length) {
      grow(offset + length);
    }
    if (length <= 2 * Long.BYTES) {
      JsonScanner.WORDS.set(bytes, offset, JsonScanner.readWord(source, start));
      JsonScanner.WORDS.set(
          bytes, offset + Long.BYTES, JsonScanner.readWord(source, start + Long.BYTES));
    } else {
      System.arraycopy(source, start, bytes, offset, length);
    }
    offsets[++size] = offset + length;
  }

  /** Appends empty values until there are {@code newSize}, or removes the values from there on. */
  void setSize(int newSize) {
    if (newSize + 1 > offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * newSize);
    }
    for (int index = size; index < newSize; index++) {
      offsets[index + 1] = offsets[index];
    }
    size = newSize;
  }

  boolean areEqual(int left, int right) {
    return Arrays.equals(
        bytes, offsets[left], offsets[left + 1], bytes, offsets[right], offsets[right + 1]);
  }

  byte[] getValue(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
  }

  boolean isEqual(int index, byte[] source, int start, int length) {
    return Arrays.equals(bytes, offsets[index], offsets[index + 1], source, start, start + length);
  }

  void appendFrom(ByteStrings source, int index) {
    appendValue(
        source.bytes, source.offsets[index], source.offsets[index + 1] - source.offsets[index]);
  }

  BytesVector copyVector(boolean @Nullable [] nulls) {
    return new BytesVector(
        Arrays.copyOf(bytes, offsets[size]), Arrays.copyOf(offsets, size + 1), nulls, size);
  }

  private void grow(int byteCount) {
    if (size + 2 > offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    if (byteCount + JsonScanner.PADDING_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * byteCount + JsonScanner.PADDING_BYTES);
    }
  }
}
