package io.loglake.engine.function;

import io.loglake.engine.memory.Cancellation;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** SIMD loops over UTF-8 bytes. */
final class ByteSearch {
  private static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;
  private static final int LETTER_COUNT = 26;
  private static final byte CASE_BIT = 0x20;

  private ByteSearch() {}

  /**
   * Returns the first offset of the non-empty {@code needle} within {@code bytes[start..end)}, or
   * -1.
   */
  static int indexOf(byte[] bytes, int start, int end, byte[] needle) {
    int lastIndex = needle.length - 1;
    int offset = start;
    while (offset + lastIndex + SPECIES.length() <= end) {
      // Only offsets that match the needle's first and last byte are compared in full.
      long candidates =
          ByteVector.fromArray(SPECIES, bytes, offset)
              .eq(needle[0])
              .and(ByteVector.fromArray(SPECIES, bytes, offset + lastIndex).eq(needle[lastIndex]))
              .toLong();
      for (; candidates != 0; candidates &= candidates - 1) {
        int candidate = offset + Long.numberOfTrailingZeros(candidates);
        if (bytes[candidate + Math.max(0, lastIndex - 1)] == needle[Math.max(0, lastIndex - 1)]
            && matchesAt(bytes, candidate, needle)) {
          return candidate;
        }
      }
      offset += SPECIES.length();
    }
    for (; offset + lastIndex < end; offset++) {
      if (bytes[offset] == needle[0] && matchesAt(bytes, offset, needle)) {
        return offset;
      }
    }
    return -1;
  }

  static boolean matchesAt(byte[] bytes, int offset, byte[] needle) {
    Cancellation.checkStep(needle.length);
    return Arrays.equals(bytes, offset, offset + needle.length, needle, 0, needle.length);
  }

  static boolean isAscii(byte[] bytes, int start, int end) {
    int offset = start;
    while (offset + SPECIES.length() <= end
        && !ByteVector.fromArray(SPECIES, bytes, offset).lt((byte) 0).anyTrue()) {
      offset += SPECIES.length();
    }
    while (offset < end && bytes[offset] >= 0) {
      offset++;
    }
    return offset == end;
  }

  /** Flips the case of the 26 ASCII letters from {@code firstLetter}. */
  static void flipCase(byte[] bytes, byte firstLetter) {
    int offset = 0;
    for (; offset < SPECIES.loopBound(bytes.length); offset += SPECIES.length()) {
      ByteVector vector = ByteVector.fromArray(SPECIES, bytes, offset);
      vector
          .blend(
              vector.lanewise(VectorOperators.XOR, CASE_BIT),
              vector
                  .compare(VectorOperators.GE, firstLetter)
                  .and(vector.lt((byte) (firstLetter + LETTER_COUNT))))
          .intoArray(bytes, offset);
    }
    for (; offset < bytes.length; offset++) {
      if (bytes[offset] >= firstLetter && bytes[offset] < firstLetter + LETTER_COUNT) {
        bytes[offset] ^= CASE_BIT;
      }
    }
  }
}
