package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.DeltaBinaryPacked;
import io.loglake.format.encoding.PageCodec;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@code DELTA_BYTE_ARRAY} or {@code DELTA_LENGTH_BYTE_ARRAY} page. Each is a
 * prefix of the value before it, followed by a suffix from {@code input}.
 *
 * @param fields the {@code count} prefix lengths, then the start of each suffix in {@code input},
 *     then the end of the last
 * @param prefixBytes the sum of the prefix lengths
 */
record DeltaTextPage(byte[] input, long[] fields, int count, int prefixBytes) {
  /** The result is valid until the next use of {@code codec}. */
  static DeltaTextPage read(Encoding encoding, ByteSource source, int count, PageCodec codec) {
    long[] fields = codec.getLongScratch(2 * count + 1);
    if (encoding == Encoding.DELTA_BYTE_ARRAY) {
      DeltaBinaryPacked.decode(source, Integer.BYTES, fields, 0);
    } else {
      Arrays.fill(fields, 0, count, 0);
    }
    DeltaBinaryPacked.decode(source, Integer.BYTES, fields, count + 1);
    long offset = source.getPosition();
    long prefixBytes = 0;
    fields[count] = offset;
    for (int index = 0; index < count; index++) {
      prefixBytes += fields[index];
      offset += fields[count + 1 + index];
      fields[count + 1 + index] = offset;
    }
    return new DeltaTextPage(source.getArray(), fields, count, Math.toIntExact(prefixBytes));
  }

  /** May overwrite the arrays of {@code unused}. */
  BytesVector decodeAll(@Nullable BytesVector unused) {
    int start = getSuffixOffset(0);
    int byteCount = prefixBytes + getSuffixOffset(count) - start;
    int capacity = byteCount + ByteSink.PADDING_BYTES;
    int[] offsets = FetchedChunk.reuseInts(unused == null ? null : unused.offsets(), count + 1);
    byte[] bytes =
        unused == null
            ? new byte[capacity]
            : unused.bytes().length < capacity ? new byte[capacity + capacity / 8] : unused.bytes();
    if (prefixBytes == 0) {
      for (int index = 0; index <= count; index++) {
        offsets[index] = getSuffixOffset(index) - start;
      }
      System.arraycopy(input, start, bytes, 0, byteCount);
    } else {
      joinValues(bytes, offsets);
    }
    return new BytesVector(bytes, offsets, null, count);
  }

  private void joinValues(byte[] bytes, int[] offsets) {
    for (int index = 0, prefixOffset = 0, previousPrefixLength = 0, offset = 0;
        index < count;
        index++) {
      int prefixLength = (int) fields[index];
      int suffixLength = getSuffixOffset(index + 1) - getSuffixOffset(index);
      // Loading bytes that were just stored stalls, so a prefix comes from an older value while one
      // has it.
      prefixOffset = prefixLength > previousPrefixLength ? offsets[index - 1] : prefixOffset;
      previousPrefixLength = prefixLength;
      copyPadded(bytes, prefixOffset, bytes, offset, prefixLength);
      copyPadded(input, getSuffixOffset(index), bytes, offset + prefixLength, suffixLength);
      offset += prefixLength + suffixLength;
      offsets[index + 1] = offset;
    }
  }

  /**
   * Copies at least {@link ByteSink#PADDING_BYTES}, so that short lengths cause no mispredicted
   * branch.
   */
  private static void copyPadded(byte[] source, int from, byte[] target, int to, int length) {
    if (length > ByteSink.PADDING_BYTES) {
      System.arraycopy(source, from, target, to, length);
      return;
    }
    for (int offset = 0; offset < ByteSink.PADDING_BYTES; offset += Long.BYTES) {
      ByteSink.LONGS.set(target, to + offset, (long) ByteSink.LONGS.get(source, from + offset));
    }
  }

  /** Decodes only the values at {@code indexes}, which ascend, except that -1 gives NULL. */
  BytesVector decodeValues(int[] indexes) {
    int[] offsets = new int[indexes.length + 1];
    boolean[] nulls = new boolean[indexes.length];
    for (int row = 0; row < indexes.length; row++) {
      nulls[row] = indexes[row] < 0;
      offsets[row + 1] = offsets[row] + (nulls[row] ? 0 : getLength(indexes[row]));
    }
    byte[] bytes = new byte[offsets[indexes.length]];
    for (int row = 0, decodedIndex = -1, decodedOffset = 0; row < indexes.length; row++) {
      if (nulls[row]) {
        continue;
      }
      // The value is filled from its end: by the suffixes back to the last decoded value, then by
      // that.
      int missingLength = offsets[row + 1] - offsets[row];
      for (int index = indexes[row]; index > decodedIndex && missingLength > 0; index--) {
        int prefixLength = (int) fields[index];
        if (prefixLength < missingLength) {
          System.arraycopy(
              input,
              getSuffixOffset(index),
              bytes,
              offsets[row] + prefixLength,
              missingLength - prefixLength);
          missingLength = prefixLength;
        }
      }
      System.arraycopy(bytes, decodedOffset, bytes, offsets[row], missingLength);
      decodedIndex = indexes[row];
      decodedOffset = offsets[row];
    }
    return new BytesVector(bytes, offsets, nulls, indexes.length);
  }

  private int getLength(int index) {
    return (int) fields[index] + getSuffixOffset(index + 1) - getSuffixOffset(index);
  }

  private int getSuffixOffset(int index) {
    return (int) fields[count + index];
  }
}
