package io.loglake.workload;

import io.loglake.core.vector.VectorBuilder;
import java.util.Arrays;

/** A reusable buffer of ASCII text, large enough for one event. */
final class TextBuffer {
  private final byte[] bytes = new byte[1024];
  private int length;

  @SuppressWarnings(
      "deprecation") // The text is ASCII, and this overload copies without allocating.
  TextBuffer append(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** Appends a non-negative number in decimal. */
  TextBuffer append(long number) {
    int digitCount = 1;
    for (long bound = 10; digitCount < 19 && number >= bound; bound *= 10) {
      digitCount++;
    }
    length += digitCount;
    long remainder = number;
    for (int index = 1; index <= digitCount; index++) {
      bytes[length - index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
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
