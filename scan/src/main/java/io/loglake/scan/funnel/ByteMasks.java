package io.loglake.scan.funnel;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Converts between 64 bytes and a word with a bit for each, with vector instructions. */
final class ByteMasks {
  private static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private ByteMasks() {}

  /**
   * Returns the bytes at {@code address} whose 4 bits from {@code shift} are below {@code limit}.
   */
  static long matchNibblesBelow(long address, int shift, int limit) {
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += BYTES.length()) {
      // Flipping the sign bits makes a signed comparison serve as an unsigned one.
      bits |=
          ByteVector.fromMemorySegment(BYTES, MEMORY, address + index, ByteOrder.nativeOrder())
                  .and((byte) (0xf << shift))
                  .lanewise(VectorOperators.XOR, Byte.MIN_VALUE)
                  .lt((byte) (limit << shift ^ Byte.MIN_VALUE))
                  .toLong()
              << index;
    }
    return bits;
  }

  /** Returns the bytes of {@code values} from {@code from} that reach those of {@code limits}. */
  static long matchAtLeast(byte[] values, byte[] limits, int from) {
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += BYTES.length()) {
      bits |=
          ByteVector.fromArray(BYTES, values, from + index)
                  .compare(VectorOperators.GE, ByteVector.fromArray(BYTES, limits, from + index))
                  .toLong()
              << index;
    }
    return bits;
  }

  /** Writes each of the 64 {@code bits} as a byte. */
  static void expandBits(long bits, byte[] target, int position) {
    for (int index = 0; index < Long.SIZE; index += BYTES.length()) {
      ByteVector.zero(BYTES)
          .blend((byte) 1, VectorMask.fromLong(BYTES, bits >>> index))
          .intoArray(target, position + index);
    }
  }

  /**
   * Writes a byte for each bit of {@code selected}: the sum of the {@code weights} of those {@code
   * bitmaps} whose element {@code word} has the bit. It overwrites 64 bytes.
   */
  static void sumBits(
      long[][] bitmaps, byte[] weights, int word, long selected, byte[] target, int position) {
    for (int index = 0; index < Long.SIZE; index += BYTES.length()) {
      ByteVector sums = ByteVector.zero(BYTES);
      int bitmap = 0;
      do {
        // compress drops the bits that are not selected.
        long bits = Long.compress(bitmaps[bitmap][word], selected) >>> index;
        sums = sums.add(weights[bitmap], VectorMask.fromLong(BYTES, bits));
      } while (++bitmap != bitmaps.length);
      sums.intoArray(target, position + index);
    }
  }
}
