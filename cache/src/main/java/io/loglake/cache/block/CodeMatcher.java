package io.loglake.cache.block;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Compares 64 codes in native memory at once. */
public final class CodeMatcher {
  static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
  private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
  private static final MemorySegment MEMORY = NativeMemory.ALL;

  private CodeMatcher() {}

  /**
   * Returns a bit for each of up to 64 {@code codes} from {@code from} that equals {@code code}. It
   * reads and reports up to 15 more than {@code count}.
   */
  public static long matchInts(int[] codes, int from, int count, int code) {
    long bits = 0;
    int index = 0;
    do {
      bits |= IntVector.fromArray(INTS, codes, from + index).eq(code).toLong() << index;
      index += INTS.length();
    } while (index < count);
    return bits;
  }

  /**
   * Returns a bit for each of the 64 bytes at {@code address} that is below {@code limit}. The
   * bytes are below 128, and {@code limit} is 0 to 128.
   */
  public static long matchBytesBelow(long address, int limit) {
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += BYTES.length()) {
      bits |=
          ByteVector.fromMemorySegment(BYTES, MEMORY, address + index, ByteOrder.nativeOrder())
                  .compare(VectorOperators.LE, (byte) (limit - 1))
                  .toLong()
              << index;
    }
    return bits;
  }

  /** Copies the {@code count} shorts at {@code address}, rounded up to whole vectors. */
  public static void copyShorts(long address, int count, char[] target, int position) {
    for (int index = 0; index < count; index += SHORTS.length()) {
      ShortVector.fromMemorySegment(SHORTS, MEMORY, address + 2L * index, ByteOrder.nativeOrder())
          .intoCharArray(target, position + index);
    }
  }
}
