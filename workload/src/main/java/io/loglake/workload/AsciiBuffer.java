package io.loglake.workload;

import io.loglake.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A reusable buffer of ASCII text, large enough for one event. */
final class AsciiBuffer {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private final byte[] bytes = new byte[1024];
  private int length;

  @SuppressWarnings(
      "deprecation") // The text is ASCII, and this overload copies without allocating.
  AsciiBuffer append(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** Appends a non-negative number in decimal. */
  AsciiBuffer append(long number) {
    // 1233 / 4096 approximates log10(2), so the estimate is the digit count or one less.
    int estimate = (Long.SIZE - Long.numberOfLeadingZeros(number | 1)) * 1233 >>> 12;
    int start = length;
    length += estimate + ((number | 1) >= POWERS_OF_TEN[estimate] ? 1 : 0);
    long remainder = number;
    int position = length;
    for (; position - start >= 2; remainder /= 100) {
      int pair = (int) (remainder % 100);
      bytes[--position] = (byte) ('0' + pair % 10);
      bytes[--position] = (byte) ('0' + pair / 10);
    }
    if (position > start) {
      bytes[start] = (byte) ('0' + remainder);
    }
    return this;
  }

  void clear() {
    length = 0;
  }

  void copyTo(VectorBuilder builder) {
    builder.appendBytes(bytes, 0, length);
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }
}
