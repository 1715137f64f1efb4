package io.loglake.cache.stored;

import com.google.common.math.LongMath;
import io.loglake.format.encoding.ByteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes one stream slice by slice. Each slice ends with its CRC-32C. */
final class SliceOutput {
  /** This many bits fit a word that starts at any bit of a byte. */
  private static final int MAX_UNALIGNED_BITS = 56;

  private final ByteSink slice = new ByteSink();
  private final List<byte[]> slices = new ArrayList<>();
  private long sizeBytes;

  /** Returns the bits of the largest unsigned one of {@code values[from..to)}. */
  static int computeBits(long[] values, int from, int to) {
    long union = 0;
    for (int index = from; index < to; index++) {
      union |= values[index];
    }
    return Long.SIZE - Long.numberOfLeadingZeros(union);
  }

  /**
   * Returns the greatest common divisor of {@code values}, or 1 if all are 0 or any is negative.
   */
  static long computeDivisor(long[] values, int count) {
    long divisor = 0;
    for (int index = 0; index < count && divisor != 1; index++) {
      if (values[index] < 0) {
        return 1;
      }
      if (divisor == 0 || values[index] % divisor != 0) {
        divisor = LongMath.gcd(divisor, values[index]);
      }
    }
    return Math.max(1, divisor);
  }

  ByteSink getSink() {
    return slice;
  }

  /** Writes a byte with a width, and {@code values[from..to)} in that many bits each. */
  void writePacked(long[] values, int from, int to) {
    int bits = computeBits(values, from, to);
    writePacked(values, from, to, bits > MAX_UNALIGNED_BITS ? Long.SIZE : bits);
  }

  /** As the other overload; {@code bits} is 64 or at most 56. */
  void writePacked(long[] values, int from, int to, int bits) {
    slice.write(bits);
    int length = (int) Math.ceilDiv((long) bits * (to - from), Byte.SIZE);
    byte[] bytes = slice.reserve(length);
    long word = 0;
    for (int index = from, position = slice.size(), usedBits = 0; index < to; index++) {
      word |= values[index] << usedBits;
      ByteSink.LONGS.set(bytes, position, word);
      usedBits += bits;
      position += usedBits >>> 3;
      // Shifts twice, because a shift by 64 would change nothing.
      word = word >>> (usedBits & ~7) / 2 >>> (usedBits & ~7) / 2;
      usedBits &= 7;
    }
    slice.setSize(slice.size() + length);
  }

  /** Writes {@code values[0..count)} as multiples of a divisor above their minimum. */
  void writeNumbers(long[] values, int count) {
    long min = count == 0 ? 0 : Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
    }
    long[] multiples = new long[count];
    for (int index = 0; index < count; index++) {
      multiples[index] = values[index] - min;
    }
    slice.writeZigZag(min);
    divideValues(multiples, count);
    writePacked(multiples, 0, count);
  }

  /** Writes a common divisor of {@code values[0..count)}, and divides them by it. */
  void divideValues(long[] values, int count) {
    long divisor = computeBits(values, 0, count) == Long.SIZE ? 1 : computeDivisor(values, count);
    for (int index = 0; index < count && divisor > 1; index++) {
      values[index] /= divisor;
    }
    slice.writeVarLong(divisor);
  }

  void finishSlice() {
    CRC32C checksum = new CRC32C();
    checksum.update(slice.getArray(), 0, slice.size());
    slice.writeInt((int) checksum.getValue());
    slices.add(slice.toByteArray());
    sizeBytes += slice.size();
    slice.clear();
  }

  List<byte[]> getSlices() {
    return slices;
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
